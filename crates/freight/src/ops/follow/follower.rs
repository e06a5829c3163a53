//! A watch that moves from version 1's folder to version 2's when the log switches, so that one cursor serves for both.
//! It also stops at the blocks in which holds may have lapsed.

use async_recursion::async_recursion as boxed;
use client::{Changes, Client, Place, Watch, Watched};
use proofs::{Folder, Height, Rule};

use crate::ops::follow::lapses::Lapses;

pub struct Follower {
    client: Client,
    old: Folder,
    place: Place,
    watch: Option<(Watched, Watch)>,
    pub lapses: Lapses,
}

/// The last height under version 1, once the client knows of the switch.
fn last_old_height(client: &Client) -> Option<Height> {
    let tip = client.tip();
    tip.protocol.has(Rule::Claims).then(|| tip.v2_since.minus(1))
}

impl Follower {
    pub fn new(client: &Client, old: Folder, from: Place) -> Self {
        Self { client: client.clone(), old, place: from, watch: None, lapses: Lapses::default() }
    }

    /// Every change up to here has been returned.
    pub fn place(&self) -> Place {
        self.watch.as_ref().map_or(self.place, |(_, watch)| watch.place())
    }

    /// Has the changes after `place` returned again.
    pub fn go_back(&mut self, place: Place) {
        (self.place, self.watch) = (place, None);
    }

    /// Whether only version 2's rows can change after this place.
    pub fn has_switched(&self) -> bool {
        last_old_height(&self.client).is_some_and(|last| last <= self.place().height())
    }

    /// Waits for a change to the old folder or, after the switch, to `new` if that is known. At the switch it may return with
    /// none, and it does so while a lapse is due.
    #[boxed]
    pub async fn next(&mut self, new: Option<Watched>) -> Result<Changes, client::Error> {
        let new = new.filter(|_| self.has_switched());
        let (has_switched, wanted) =
            (new.is_some(), new.unwrap_or_else(|| Watched::Folder(self.old.clone())));
        self.place = self.place();
        self.watch.take_if(|(watched, _)| *watched != wanted);
        let (_, watch) =
            self.watch.get_or_insert_with(|| (wanted.clone(), self.client.watch(wanted, self.place)));
        let (client, lapses) = (self.client.clone(), self.lapses.clone());
        if has_switched {
            return watch.next_or(move |_| lapses.is_any_due(client.tip().time)).await;
        }
        let changes =
            watch.next_or(move |height| last_old_height(&client).is_some_and(|last| last <= height)).await?;
        if let Some(last) = last_old_height(&self.client).filter(|last| *last < changes.to.height()) {
            (self.place, self.watch) = (self.client.vouched_place(last.max(self.place.height())), None);
        }
        Ok(Changes { to: self.place(), ..changes })
    }
}
