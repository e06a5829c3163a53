//! Rebuilding a certified block from its pieces, which the seats that voted for it hold.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofs::body::{Body, Runs};
use proofs::committee::{Committee, Seats};
use proofs::pieces::{Gathered, Share};
use proofs::pool::MemberId;
use proofs::{CertifiedHeader, Height, PeerKey, codec};

use super::{Context, Done, Finished};
use crate::effect::{Disk, Effect};
use crate::keeper;
use crate::message::{AskId, Message, Question};
use crate::record::Shelved;
use crate::time::{Tick, ms};

const ASK_AGAIN: Duration = ms(700);
/// Questions about pieces are numbered by their block's height, from here.
const FIRST_ASK: u64 = 1 << 62;

/// Why a block is being rebuilt.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wanted {
    pub by_keeper: bool,
    /// To put back our own pieces of it.
    pub to_mend: bool,
}

#[derive(Default)]
struct Rebuilding {
    wanted: Wanted,
    gathering: Option<Gathering>,
    ask_at: Tick,
}

struct Gathering {
    header: CertifiedHeader,
    committee: Committee,
    pieces: Gathered,
    /// The members that have not given their pieces, the next to ask first.
    holders: VecDeque<MemberId>,
}

pub struct Rebuilt {
    header: CertifiedHeader,
    runs: Option<Arc<Runs>>,
    share: Option<Share>,
}

#[derive(Default)]
pub struct Rebuilder(BTreeMap<Height, Rebuilding>);

impl Rebuilder {
    pub fn want(&mut self, height: Height) -> &mut Wanted {
        &mut self.0.entry(height).or_default().wanted
    }

    pub fn is_mending(&self) -> bool {
        self.0.values().any(|each| each.wanted.to_mend)
    }

    pub fn advance(&mut self, cx: &mut Context) {
        for (height, rebuilding) in &mut self.0 {
            if !cx.is_time(rebuilding.ask_at) {
                continue;
            }
            rebuilding.ask_at = cx.wake_by(cx.now.tick + ASK_AGAIN);
            rebuilding.gathering = rebuilding.gathering.take().or_else(|| Gathering::start(cx, *height));
            rebuilding.gathering.iter_mut().for_each(|gathering| gathering.ask(cx));
        }
    }

    /// Takes an answer, if it is to one of our questions.
    pub fn hear(&mut self, cx: &mut Context, from: PeerKey, id: AskId, share: Share) -> Option<()> {
        let height = Height(id.0.checked_sub(FIRST_ASK)?);
        let gathering = self.0.get_mut(&height)?.gathering.as_mut()?;
        let holder =
            gathering.committee.pool().find(&from).filter(|holder| gathering.holders.contains(holder))?;
        gathering.pieces.add(share).ok()?;
        gathering.holders.retain(|other| *other != holder);
        if gathering.pieces.missing() == 0 {
            let Rebuilding { wanted, gathering, .. } = self.0.remove(&height)?;
            let (Gathering { header, committee, pieces, .. }, me) = (gathering?, cx.me.key);
            cx.out.work(move || {
                let pool = committee.pool();
                let body = pieces.rebuild().and_then(|bytes| codec::decode::<Body>(&bytes).ok());
                let body = |is_wanted| body.as_ref().filter(|_| is_wanted);
                let runs = body(wanted.by_keeper)
                    .map(|body| Arc::new(body.runs(height, pool.federation().settings.shards)));
                let seats = pool.find(&me).map_or(Seats::default(), |me| committee.seats_of(me));
                let share = body(wanted.to_mend).map(|body| body.code().share(seats));
                Done(Finished::Rebuilt(Box::new(Rebuilt { header, runs, share })))
            });
        }
        Some(())
    }
}

impl Gathering {
    fn start(cx: &mut Context, height: Height) -> Option<Self> {
        let header = cx.chain.header(height)?;
        let pool = cx.chain.pool(header.epoch).cloned().or_else(|| cx.chain.stored.pool(header.epoch))?;
        let committee = pool.committee(header.round);
        let mut holders = VecDeque::from(committee.members());
        let first = holders.iter().position(|holder| pool.key(*holder) == cx.me.key);
        holders.rotate_left(first.unwrap_or(cx.random() as usize % holders.len()));
        Some(Self { pieces: Gathered::new(header.body), header, committee, holders })
    }

    /// Asks half as many again as are needed, since up to a third did not vote.
    fn ask(&mut self, cx: &mut Context) {
        let mut wanted = self.pieces.missing() * 3 / 2 + 1;
        for _ in 0..self.holders.len() {
            let Some(holder) = self.holders.front().copied().filter(|_| wanted > 0) else { break };
            self.holders.rotate_left(1);
            wanted = wanted.saturating_sub(self.committee.seats_of(holder).count());
            let contact = &self.committee.pool().member(holder).contact;
            let (id, question) = (AskId(FIRST_ASK + self.header.height.0), Question::Share(self.header.id()));
            cx.out.push(Effect::Learn(contact.clone()));
            cx.out.send(contact.key, Message::Ask { id, known: cx.chain.tip().height, question });
        }
    }
}

impl Rebuilt {
    pub fn deliver(self, cx: &mut Context) {
        if let Some(runs) = self.runs {
            cx.out.push(Effect::Keeper(keeper::Input::Rebuilt { height: self.header.height, runs }));
        }
        if let Some(share) = self.share {
            cx.out.disk(Disk::Shelve(Shelved::Share(Box::new(self.header.leaf().clone()), share)));
        }
    }
}
