//! What a peer counts, and the Prometheus text that shows it.

use std::fmt::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use protocol::gate::{Closings, SIGNALS};
use protocol::runtime::Histogram;
use protocol::wire::{Answer, Message, Query, SeatMessage};

use crate::Status;

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }

    /// Counts the nanoseconds that `work` takes.
    pub fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        self.0.fetch_add(start.elapsed().as_nanos() as u64, Ordering::Relaxed);
        result
    }

    fn get(&self) -> f64 {
        self.0.load(Ordering::Relaxed) as f64
    }

    fn seconds(&self) -> f64 {
        self.get() / 1e9
    }
}

/// What a message is for.
#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Votes,
    Leading,
    Parts,
    Shreds,
    Folds,
    Steps,
    Feeds,
    Rows,
    Archive,
    Pieces,
    Registry,
    Transactions,
    Log,
    Indexes,
}

impl Kind {
    const ALL: [Self; 14] = {
        use Kind::*;
        [
            Votes,
            Leading,
            Parts,
            Shreds,
            Folds,
            Steps,
            Feeds,
            Rows,
            Archive,
            Pieces,
            Registry,
            Transactions,
            Log,
            Indexes,
        ]
    };

    pub fn of(message: &Message) -> Self {
        use SeatMessage::*;
        match message {
            Message::Seat(Vote { .. } | Certificates(_)) => Self::Votes,
            Message::Seat(Proposal(_) | NonceRoots(_) | SpareRoots(_) | RootsTaken(_) | StepTimes(..)) => {
                Self::Leading
            }
            Message::Seat(Decided(_)) => Self::Leading,
            Message::Seat(WantIndex(_) | IndexSignature(..) | RootsIndexed(..)) => Self::Indexes,
            Message::Seat(
                Fold(_)
                | Witness { .. }
                | WantAttestation { .. }
                | Attestation { .. }
                | FoldCertificate { .. },
            ) => Self::Folds,
            Message::Seat(Part(_) | Taken(_)) => Self::Parts,
            Message::Seat(Shred { .. } | WantShreds { .. } | Instalment { .. } | WantInstalment { .. }) => {
                Self::Shreds
            }
            Message::Seat(_) => Self::Steps,
            Message::Feed { .. }
            | Message::WantFeed(_)
            | Message::Backlog { .. }
            | Message::Ask { query: Query::Feed { .. } | Query::Segments { .. }, .. }
            | Message::Answer { answer: Answer::Feed { .. }, .. } => Self::Feeds,
            Message::Ask { query: Query::Share(_) | Query::Inherited(_), .. }
            | Message::Answer { answer: Answer::Share(_) | Answer::Inherited(..), .. } => Self::Pieces,
            Message::Ask { query: Query::Registry(_) | Query::Roster(_), .. }
            | Message::Answer { answer: Answer::Registry(..) | Answer::Roster(_), .. } => Self::Registry,
            Message::Ask { query: Query::Keeper(_) | Query::Forward(_), .. }
            | Message::Answer { answer: Answer::Keeper(_), .. } => Self::Rows,
            Message::Parcel(_)
            | Message::Ask { query: Query::Archive(_) | Query::Handover(_), .. }
            | Message::Answer {
                answer:
                    Answer::Pieces(_)
                    | Answer::Manifest(_)
                    | Answer::PreRecovery(_)
                    | Answer::Wants(_)
                    | Answer::Kept,
                ..
            } => Self::Archive,
            Message::Submit { .. }
            | Message::Relay(_)
            | Message::Allowance(..)
            | Message::WantAllowance(_)
            | Message::LoadReport(_)
            | Message::Receipts { .. }
            | Message::Rejection(_) => Self::Transactions,
            _ => Self::Log,
        }
    }
}

#[derive(Default)]
pub struct Metrics {
    /// Messages and bytes, by kind.
    sent: [[Counter; 2]; Kind::ALL.len()],
    keeper_closings: [Counter; SIGNALS.len()],
    pub join_proof_bytes: Counter,
    pub malformed_messages: Counter,
    pub refused_messages: Counter,
    pub refused_reads: Counter,
    pub syncs: Counter,
    pub wal_time: Counter,
    pub node_time: Counter,
    pub node_job_time: Counter,
    pub archive_job_time: Counter,
    pub keeper_time: Counter,
    pub keeper_job_time: Counter,
}

impl Metrics {
    pub fn note_sent(&self, kind: Kind, copies: usize, bytes: usize) {
        let [messages, all_bytes] = &self.sent[kind as usize];
        messages.add(copies);
        all_bytes.add(copies * bytes);
    }

    pub fn note_keeper_closings(&self, closings: Closings) {
        let some = self.keeper_closings.iter().zip(closings).filter(|(_, more)| *more > 0);
        some.for_each(|(counter, more)| counter.add(more as usize));
    }

    fn gate_closings(&self, of_writes: Closings) -> String {
        let name = "harborline_gate_closings_total";
        let mut text =
            format!("# HELP {name} Limits set on clients, by the longest wait.\n# TYPE {name} counter\n");
        for ((signal, writes), reads) in SIGNALS.iter().zip(of_writes).zip(&self.keeper_closings) {
            let _ = writeln!(text, "{name}{{gate=\"writes\",signal=\"{signal}\"}} {writes}");
            let _ = writeln!(text, "{name}{{gate=\"reads\",signal=\"{signal}\"}} {}", reads.get());
        }
        text
    }

    fn sent_by_kind(&self) -> String {
        let mut text = String::new();
        for (place, what) in ["messages", "bytes"].into_iter().enumerate() {
            let name = format!("harborline_offered_{what}_total");
            let _ =
                writeln!(text, "# HELP {name} The {what} handed to links, by kind.\n# TYPE {name} counter");
            for kind in Kind::ALL {
                let label = format!("{kind:?}").to_lowercase();
                let _ =
                    writeln!(text, "{name}{{kind=\"{label}\"}} {}", self.sent[kind as usize][place].get());
            }
        }
        text
    }

    pub fn text(&self, status: &Status, links: links::Counters) -> String {
        let (node, archive) = (&status.node, status.node.archive.health);
        let duty = node.seat.duty_times;
        let [parent, payload, proposal, decided, voted] = duty.until.map(|sum| sum.as_secs_f64());
        #[rustfmt::skip]
        let all = [
            ("height", node.tip.height.0 as f64, "The highest certified block that this peer knows."),
            ("serving", f64::from(status.serving), "1 if this peer can answer for all of its shards."),
            ("window_bytes", node.seat.window_bytes as f64, "Memory that the window of recent writes takes."),
            ("join_proof_bytes", self.join_proof_bytes.get(), "Headers and rosters fetched before first serving."),
            ("archived_epoch", f64::from(archive.archived.0), "Every epoch up to this one is in the archive."),
            ("archive_overdue_epochs", f64::from(node.archive.overdue_epochs), "Epochs that should be in the archive by now, and are not."),
            ("archive_late_snapshots", node.registry.as_ref().map_or(0, |it| it.late_snapshots()) as f64, "Shards whose snapshots are late. Only the pool's members can tell."),
            ("archive_failing", f64::from(node.archive.failure.is_some()), "1 if this peer cannot store some of its part of the archive."),
            ("archive_weakest_places", f64::from(archive.weakest.unwrap_or(200)), "Sound places in the weakest vault. It needs 50."),
            ("archive_fragile_vaults", f64::from(archive.fragile), "Vaults that the loss of one peer's disk would end."),
            ("archive_repairing_vaults", f64::from(archive.repairing), "Vaults with 170 sound places or fewer."),
            ("archive_snapshots", f64::from(archive.snapshots), "Shards that have a snapshot in the archive."),
            ("archive_bytes", node.archive.bytes as f64, "Disk that this peer's part of the archive takes."),
            ("archive_limit_bytes", node.archive.bytes_max.unwrap_or(u64::MAX) as f64, "The most that it may take."),
            ("archive_filling_vaults", node.archive.filling.unwrap_or(0) as f64, "Vaults in which this peer has work left."),
            ("connections", links.connections as f64, "Open connections, clients' included."),
            ("handshakes_total", links.handshakes as f64, "Connections made."),
            ("displaced_calls_total", links.displaced_calls as f64, "Calls hung up on during their handshakes, to make room."),
            ("vote_messages_sent_total", self.sent[Kind::Votes as usize][0].get(), "Votes and certificates sent to others."),
            ("sent_bytes_total", links.sent_bytes as f64, "Bytes sent, before encryption."),
            ("sent_messages_total", links.sent_messages as f64, "Messages sent."),
            ("received_bytes_total", links.received_bytes as f64, "Bytes received, after decryption."),
            ("received_messages_total", links.received_messages as f64, "Messages received."),
            ("unsent_messages_total", links.dropped_messages as f64, "Messages for slow or unreachable peers."),
            ("refused_messages_total", self.refused_messages.get(), "Messages that this peer was too busy for."),
            ("refused_reads_total", self.refused_reads.get(), "Questions from keys not known to be enrolled."),
            ("malformed_messages_total", self.malformed_messages.get(), "Messages that did not decode."),
            ("syncs_total", self.syncs.get(), "Times that votes have waited for the disk."),
            ("duty_rounds_total", duty.rounds as f64, "Notarized rounds in which this peer held a seat."),
            ("duty_foreseen_total", duty.foreseen as f64, "Those whose block it began to decide before the proposal."),
            ("duty_seconds_total", duty.whole.as_secs_f64(), "The length of those rounds."),
            ("duty_receiving_seconds_total", duty.receiving.as_secs_f64(), "From each payload's first shred until there were enough."),
            ("duty_checking_seconds_total", duty.checking.as_secs_f64(), "From enough shreds until the payload was checked."),
            ("duty_parent_seconds_total", parent, "From each round's start until this peer had the parent's state."),
            ("duty_payload_seconds_total", payload, "From each round's start until the payload was checked."),
            ("duty_proposal_seconds_total", proposal, "From each round's start until the proposal came."),
            ("duty_decided_seconds_total", decided, "From each round's start until the block was decided."),
            ("duty_voted_seconds_total", voted, "From each round's start until the vote was synced and sent."),
            ("journal_seconds_total", self.wal_time.seconds(), "Time spent writing the journal and shelf."),
            ("node_seconds_total", self.node_time.seconds(), "Time that the one thread of agreement was busy."),
            ("node_job_seconds_total", self.node_job_time.seconds(), "Time that its workers were busy."),
            ("archive_job_seconds_total", self.archive_job_time.seconds(), "Time that the archivist was busy."),
            ("keeper_seconds_total", self.keeper_time.seconds(), "Time that the keepers' threads were busy."),
            ("keeper_job_seconds_total", self.keeper_job_time.seconds(), "Time that their workers were busy."),
        ];
        let help = "Weight that this peer's broker may still add to the log.";
        let budget = node.seat.budget_left.map(|left| ("budget_left_bytes", left as f64, help));
        let help = "The stages of the transactions that this peer has batched.";
        let stages =
            Histogram::family("harborline_batcher_stage_seconds", help, node.seat.batcher_stages.named());
        let labelled = [self.sent_by_kind(), self.gate_closings(node.gate_closings), stages].concat();
        all.into_iter().chain(budget).fold(labelled, |mut text, (name, value, help)| {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            let name = format!("harborline_{name}");
            let _ = writeln!(text, "# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}");
            text
        })
    }
}
