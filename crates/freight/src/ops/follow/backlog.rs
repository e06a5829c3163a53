//! What a broker's feed has yet to tell, by facility or trailer. An owner can make its own unreadable, so one that stays
//! so is set aside, and holds back only the feed's cursor.

use std::collections::BTreeMap;

use async_recursion::async_recursion as boxed;
use client::Place;
use proofs::claims::Resource;
use proofs::row::Row;
use tokio::task::JoinSet;

use crate::model::name::Id;
use crate::ops::follow::lapses::Lapse;

/// A feed that would keep more than this fails. Its cursor loses nothing.
const BYTES_MAX: usize = 16 << 20;

/// What may have changed appointments or pallets.
#[derive(Clone, Default)]
pub struct Causes {
    pub copies: Vec<Row>,
    pub lapses: Vec<Lapse>,
    /// The appointments that a plan may have stranded or allowed again, with no note.
    pub suspects: Vec<Id>,
}

pub type ByResource = BTreeMap<Resource, Causes>;

#[derive(Default)]
pub struct Backlog {
    /// Each with a place that its causes follow.
    aside: BTreeMap<Resource, (Place, Causes)>,
    probes: JoinSet<Resource>,
}

impl Causes {
    pub fn add(&mut self, later: Self) {
        self.copies.extend(later.copies);
        self.lapses.extend(later.lapses);
        self.suspects.extend(later.suspects);
    }

    fn bytes(&self) -> usize {
        let rows: usize = self.copies.iter().map(|row| size_of::<Row>() + row.bytes()).sum();
        rows + size_of_val(&self.lapses[..]) + size_of_val(&self.suspects[..])
    }
}

impl Backlog {
    /// Keeps the `causes` at `resource`, which follow the place `from`, until `probe` has read that resource.
    pub fn set_aside(
        &mut self,
        resource: Resource,
        (from, causes): (Place, Causes),
        probe: impl Future<Output = ()> + Send + 'static,
    ) {
        self.aside.insert(resource.clone(), (from, causes));
        self.probes.spawn(async move {
            probe.await;
            resource
        });
    }

    /// Takes from `causes` those of the resources that are set aside.
    pub fn hold_back(&mut self, causes: &mut ByResource) {
        for (resource, (_, earlier)) in &mut self.aside {
            earlier.add(causes.remove(resource).unwrap_or_default());
        }
    }

    /// Waits for a resource that can be read again, and gives up its causes. A cancelled call loses none.
    #[boxed]
    pub async fn next(&mut self) -> (Place, ByResource) {
        match self.probes.join_next().await {
            Some(Ok(resource)) => {
                let (from, causes) =
                    self.aside.remove(&resource).expect("each probe is of one that is set aside");
                (from, [(resource, causes)].into())
            }
            Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            _ => std::future::pending().await,
        }
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.aside.values().map(|(from, _)| *from)
    }

    pub fn names(&self) -> Vec<String> {
        self.aside.keys().map(|resource| resource.name.to_string()).collect()
    }

    pub fn bytes(&self) -> usize {
        self.aside.values().map(|(_, causes)| causes.bytes()).sum()
    }

    pub fn is_full(&self) -> bool {
        self.bytes() > BYTES_MAX
    }
}
