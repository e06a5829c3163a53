//! How an honest client turns what it wants into a take, so that its claim stands at once and is its best choice.

use std::collections::BTreeSet;

use super::{Against, Guard, Resource, View, WISHES_MAX, Wish};
use crate::codec::List;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    /// The pages may have been read from a stale peer.
    First,
    /// The pages were read at a height that the log reached after the request began, such as an earlier attempt's.
    Fresh,
}

/// A take's wishes, and the guards that must go with it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Asked {
    /// If there are none, all that was wanted is taken. A first attempt then sends the guards alone, and may answer
    /// "taken" once those commit.
    pub wishes: List<Wish, WISHES_MAX>,
    /// For each wish, its place among those that were wanted.
    pub ranks: Vec<usize>,
    pub guards: Vec<Guard>,
}

impl Asked {
    /// Cuts `wanted`, best first, down to the lanes that `views` show to be free. Nothing is free in a page that has no
    /// view.
    pub fn new(resource: &Resource, wanted: &[Wish], views: &[View], attempt: Attempt) -> Self {
        let view = |page| views.iter().find(|view| view.page() == page);
        let free = |(rank, wish): (usize, &Wish)| {
            let span = wish.span();
            let views = span.pages().map(|(page, _)| view(page)).collect::<Option<Vec<_>>>()?;
            let lanes = wish.lanes().iter().filter(|lane| views.iter().all(|view| view.is_free(span, *lane)));
            Some((rank, Wish::new(span, lanes.collect(), wish.count())?))
        };
        let (ranks, wishes): (Vec<_>, Vec<_>) =
            wanted.iter().enumerate().filter_map(free).take(WISHES_MAX).unzip();

        let has_passed = attempt == Attempt::First && ranks.first() != Some(&0);
        let better = match ranks.last() {
            _ if !has_passed && ranks.len() < 2 => &[],
            Some(worst) => &wanted[..*worst],
            None => wanted,
        };
        let guard = |page| {
            let until = view(page).and_then(View::next_lapse);
            let against =
                if has_passed { Against::Freeing { until } } else { Against::FreeingIfPassedOver { until } };
            Guard { resource: resource.clone(), page, against }
        };
        let pages =
            BTreeSet::from_iter(better.iter().flat_map(|wish| wish.span().pages()).map(|(page, _)| page));
        Self { wishes: List::first_of(wishes), ranks, guards: pages.into_iter().map(guard).collect() }
    }
}
