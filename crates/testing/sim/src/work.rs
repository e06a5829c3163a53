//! What brokers do. They share a few slots in a few folders, so that they are often in each other's way.

use std::time::Duration;

use client::{Booking, Error, Request};
use futures::future::join_all;
use proofs::read::Watched;
use proofs::transaction::{NAMES_MAX, Read};
use proofs::{Folder, Height, Key, Value};

use crate::brokers::Office;
use crate::kinds::Work;
use crate::plan::{WRITERS, text};

const FOLDERS: usize = 4;
const SLOTS: usize = 6;

impl Work {
    /// An error is no failure while there are faults. A wrong answer panics. With nothing else to do, it books.
    pub(crate) async fn perform(self, office: &Office) -> Result<(), Error> {
        let (sim, books) = (&office.sim, &office.books);
        let ticket = books.tickets.borrow().iter().rev().nth(sim.within(0..20)).copied();
        let won = matches!(self, Self::Move | Self::Release).then(|| books.won.borrow_mut().pop()).flatten();
        match (self, won, ticket) {
            (Self::Race, ..) => {
                let race = sim.now_ms() / 2000;
                let slots: Vec<_> =
                    (0..3).map(|slot| vec![text(format!("dock/race/{race}-{slot}"))]).collect();
                let racer =
                    async |_| office.book(&Booking::new(slots.clone(), office.fresh_value()), false).await;
                join_all((0..3).map(racer)).await;
            }
            (Self::BookOnce, ..) => {
                books.unfinished.borrow_mut().push(office.booking());
                office.finish_bookings().await?;
            }
            (Self::Move, replaces @ Some(_), _) => {
                office.book(&Booking { replaces, ..office.booking() }, false).await?;
            }
            (Self::Release, Some(won), _) => {
                office.request("release", None, async |request: Request| request.release(&won).await).await?;
            }
            (Self::Transfer, ..) => office.transfer().await?,
            (Self::Census, ..) => office.census().await?,
            (Self::Trespass, ..) => {
                let theirs = format!("@b{}/own/0", sim.within(0..WRITERS));
                let key = text(sim.one_of(&[&*theirs, "nowhere/0", "held/0/0", "held/0/1"]));
                let writes = [(office.slot(), None), (key, Some(office.fresh_value()))];
                office.request("put", None, async |request: Request| request.put(&writes).await).await?;
            }
            (Self::Overwrite, ..) => {
                let slot = office.slot();
                let put = async |_| {
                    let writes = [(slot.clone(), sim.chance(0.5).then(|| office.fresh_value()))];
                    office.request("put", None, async |request: Request| request.put(&writes).await).await
                };
                join_all((0..4).map(put)).await;
            }
            (Self::Guard, ..) => {
                office.book(&office.booking(), false).await?;
                let won = books.won.borrow().last().and_then(|won| won.keys.first().cloned());
                if let Some(slot) = won {
                    office.guard(slot).await?;
                }
            }
            (Self::Read, ..) => office.get(&[office.slot(), office.slot(), office.slot()]).await?,
            (Self::List, ..) => office.list(&office.folder()).await?,
            (Self::Watch, ..) if sim.chance(0.3) => office.guard(office.slot()).await?,
            (Self::Watch, ..) => {
                let watched = sim.one_of(&[Watched::Key(office.slot()), Watched::Folder(office.folder())]);
                let from = office.height().minus(sim.one_of(&[0, 3, 20]));
                office.watch(&watched, from, from.plus(25), Duration::from_secs(6)).await?;
            }
            (Self::LookUp, ..) if sim.chance(0.2) => office.history(&office.slot()).await?,
            (Self::LookUp, _, Some(ticket)) => _ = office.look_up(ticket).await?,
            (Self::Dawdle, ..) if office.height() > Height(64) => office.dawdle().await,
            (Self::Overload, ..) if sim.plan.peers.len() < 8 && sim.chance(0.004) => office.overload().await,
            _ => _ = office.book(&office.booking(), false).await?,
        }
        Ok(())
    }
}

impl Office {
    pub fn folder(&self) -> Folder {
        text(format!("{}/{}/", self.sim.one_of(&["dock", "dock", "held"]), self.sim.within(0..FOLDERS)))
    }

    fn slot(&self) -> Key {
        text(format!("{}{}", self.folder(), self.sim.within(0..SLOTS)))
    }

    /// Some choices take two slots, which may be in two shards. Each booking also writes a key of the broker's own.
    fn booking(&self) -> Booking {
        let choice = |_| (0..self.sim.one_of(&[1, 1, 2])).map(|_| self.slot()).collect();
        let value = self.fresh_value();
        let also = vec![(text(format!("@b{}/loads/{value}", self.number)), Some(value.clone()))];
        Booking { also, ..Booking::new((0..self.sim.within(1..=4)).map(choice).collect(), value) }
    }

    async fn transfer(&self) -> Result<(), Error> {
        let counter = |number: usize| text(format!("dock/count-{}/n", number % 3));
        let from = self.sim.within(0..3);
        let deltas: [(Key, i64); 2] = [(counter(from), self.sim.one_of(&[-1, 1])), (counter(from + 1), 1)];
        let done =
            self.request("transfer", None, async |request: Request| request.add(&deltas).await).await?;
        let model = &self.sim.oracle().model;
        for (position, (key, delta)) in
            done.position.iter().flat_map(|at| deltas.iter().map(|each| (*at, each)))
        {
            let count = |value: Option<&Value>| value.map_or(0, |value| text::<i64>(value.to_string()));
            let [before, after] = model.around(key, position).map(count);
            assert_eq!(before + delta, after, "an update to {key} was lost");
        }
        Ok(())
    }

    async fn census(&self) -> Result<(), Error> {
        let (folder, key) = (&self.folder(), &text::<Key>(format!("@b{}/census/n", self.number)));
        let census = |tx: client::Tx| async move {
            let count = tx.list(folder).await?.len() as u64;
            tx.put(key.clone(), text(count.to_string()));
            Ok(count)
        };
        let done =
            self.request("census", None, async |request: Request| request.transact(census).await).await?;
        let (model, position) = (&self.sim.oracle().model, done.position.expect("it wrote"));
        let keys = (0..SLOTS).map(|slot| text(format!("{folder}{slot}")));
        let count = keys.filter(|key| model.around(key, position)[0].is_some()).count();
        assert_eq!(done.value, count as u64, "a listing of {folder} had a phantom");
        Ok(())
    }

    /// One of these is likely to be decided exactly at the window's edge. Some read a key that changed just after.
    async fn dawdle(&self) {
        let is_spoiled = self.sim.chance(0.5);
        let tip = self.sim.oracle().saved;
        let submit = async |age| {
            let (read_height, own) = (tip.minus(age), text(format!("@b{}/late/{age}", self.number)));
            let changed = self.sim.oracle().model.last_written_at(read_height.next());
            let reads = Vec::from_iter(changed.filter(|_| is_spoiled).map(Read::Key));
            let writes = [(own, Some(self.fresh_value()))];
            self.request("late", None, async |request: Request| {
                request.submit(self.client.vouched_place(read_height), &reads, &writes).await
            })
            .await
        };
        join_all((61..=65).map(submit)).await;
    }

    async fn overload(&self) {
        let reads: Vec<_> = (1..NAMES_MAX).map(|key| Read::Key(text(format!("dock/{key:x}")))).collect();
        let submit = async |number| {
            let writes = [(text(format!("@b{}/heavy/{number}", self.number)), Some(self.fresh_value()))];
            let submit = async |request: Request| {
                request.submit(self.client.vouched_place(self.height()), &reads, &writes).await
            };
            self.request("heavy", None, submit).await
        };
        join_all((0..32).map(submit)).await;
    }
}
