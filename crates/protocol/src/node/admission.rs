//! A member's [`Gate`]: what its clients' work waits for, and the allowances that go with its answers.

use std::time::Duration;

use proofs::Height;
use proofs::caller::Class;

use crate::gate::{Closings, Gate, STALL, Wait};
use crate::runtime::{Context, Effect, Origin, Tick};
use crate::seat::{Host, Seat};
use crate::wire::{Message, Service};

#[derive(Default)]
pub struct Admission {
    gate: Gate,
    /// When the log last moved, and when it last did so after a stall.
    moved_at: Tick,
    resumed_at: Tick,
    height: Height,
    round: u32,
    usual_gap: Duration,
}

impl Admission {
    pub fn closings(&self) -> Closings {
        self.gate.closings
    }

    /// Call this before `message` is handled.
    pub fn receive(&mut self, cx: &mut Context<impl Host>, seat: &Seat, origin: &Origin, message: &Message) {
        let submitted = match message {
            Message::Submit { transactions, .. } => &transactions[..],
            Message::Ask { .. } | Message::WantAllowance(_) => &[],
            Message::LoadReport(report) => return self.gate.report(cx.now.tick, &origin.link(), *report),
            _ => return,
        };
        let (now, link, mut allowance) = (cx.now.tick, origin.link(), None);
        if cx.chain.is_member(&cx.me.key) {
            // Work waits for a leader only as blocks pass it by, so a stall does not age it.
            let age = |queued: Tick| self.moved_at.since(queued.max(self.resumed_at));
            let transaction = submitted.last().map(|last| &last.transaction);
            let for_log = seat.expected_wait(now, &origin.caller, transaction, age);
            let wait = Wait { here: origin.waited(now), for_log };
            let (class, broker, key) = origin.caller.payer();
            let class = if cx.chain.is_member(&link) { Class::Member } else { class };
            allowance = self.gate.receive(now, (link, (class, broker, key)), submitted.len(), wait);
        }
        if matches!(message, Message::WantAllowance(_)) {
            allowance = Some(self.gate.when_asked(now, &link));
        }
        allowance.into_iter().for_each(|it| cx.out.send(link, Message::Allowance(Service::Writes, it)));
    }

    /// Adds allowances to the receipts and rejections among the effects from the `first` on.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, seat: &Seat, first: usize) {
        let (now, moved_at) = (cx.now.tick, cx.chain.moved_at);
        if moved_at != self.moved_at {
            let gap = moved_at.since(std::mem::replace(&mut self.moved_at, moved_at));
            // A member that defers certificates takes several blocks at once.
            let height = cx.chain.tip().height;
            let blocks = height.since(std::mem::replace(&mut self.height, height));
            let block_gap = gap.div_f64(blocks.max(1) as f64);
            self.usual_gap = (self.usual_gap * 15 + block_gap.min(2 * STALL)) / 16;
            let tip = cx.chain.tip();
            let rounds = tip.round.0.saturating_sub(std::mem::replace(&mut self.round, tip.round.0));
            let is_timed = tip.quiet == 0 && u64::from(rounds) == blocks;
            self.gate.note_block(tip.weight.into(), is_timed.then_some(block_gap));
            self.resumed_at = if gap > STALL { moved_at } else { self.resumed_at };
            if !cx.chain.is_member(&cx.me.key) {
                self.gate.closings = std::mem::take(&mut self.gate).closings;
            }
        }
        // An idle log is slow on purpose, and so is the tip of a member that defers certificates.
        self.gate.set_silence(
            now.since(moved_at),
            if cx.chain.tip().quiet > 0 || seat.may_lag() { STALL / 2 } else { self.usual_gap },
        );
        let allowances = Vec::from_iter(cx.out.pending()[first..].iter().filter_map(|effect| match effect {
            Effect::Send(to, Message::Receipts { .. } | Message::Rejection(_)) => {
                Some((to[0], self.gate.with_answer(now, &to[0])?))
            }
            _ => None,
        }));
        allowances.into_iter().for_each(|(to, it)| cx.out.send(to, Message::Allowance(Service::Writes, it)));
    }
}
