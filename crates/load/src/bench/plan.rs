//! Streams one part of a trace, however long, and hands over each operation when it is due.
//!
//! The whole trace is looked over first, so that a bad line stops the run before it has written anything.

use std::collections::{BTreeSet, HashMap};
use std::io::BufRead;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use std::{slice, thread};

use anyhow::Result;
use serde::Deserialize;
use tokio::time::Instant;

use crate::Part;
use crate::lines::{self, Lines};
use crate::trace::Op;

/// Parsing runs this far ahead, so that a burst of operations does not wait for it.
const PARSED_AHEAD: usize = 8192;

pub struct Plan {
    trace: Lines,
    part: Part,
    pub survey: Survey,
}

#[derive(Default)]
pub struct Survey {
    pub brokers: BTreeSet<u32>,
    /// When the last operation of any part is due.
    pub last_ms: u64,
    /// The bookings that are later released or replaced, and how often. Only these need be remembered.
    pub wanted: HashMap<u64, u32>,
}

impl Plan {
    pub fn new(trace: &Path, part: Part) -> Result<Self> {
        let trace = Lines::open(trace)?;
        let surveys = lines::scan(slice::from_ref(&trace), |survey: &mut Survey, _, line| {
            let op: Op = lines::parse(line)?;
            survey.last_ms = survey.last_ms.max(op.at_ms);
            if part.holds(op.broker) {
                survey.brokers.insert(op.broker);
                op.ask.earlier().inspect(|&id| *survey.wanted.entry(id).or_default() += 1);
            }
            Ok(())
        })?;
        let mut survey = Survey::default();
        for Survey { brokers, last_ms, wanted } in surveys {
            survey.brokers.extend(brokers);
            survey.last_ms = survey.last_ms.max(last_ms);
            wanted.into_iter().for_each(|(id, times)| *survey.wanted.entry(id).or_default() += times);
        }
        Ok(Self { trace, part, survey })
    }

    /// Calls `begin` with each operation and the time that it was due, until the trace ends or `begin` fails.
    pub fn follow(&self, start: Instant, mut begin: impl FnMut(Op, Instant) -> Result<()>) -> Result<()> {
        #[derive(Deserialize)]
        struct Whose {
            broker: u32,
        }
        let parse = |line: &[u8]| -> Result<Option<Op>> {
            let ours = !line.is_empty()
                && (self.part == Part::WHOLE || self.part.holds(lines::parse::<Whose>(line)?.broker));
            ours.then(|| lines::parse(line)).transpose()
        };
        thread::scope(|scope| {
            let (parsed, ops) = mpsc::sync_channel(PARSED_AHEAD);
            scope.spawn(move || {
                let lines = self.trace.reader(0).split(b'\n');
                let mut ops = lines.filter_map(|line| {
                    line.map_err(Into::into).and_then(|line| parse(line.trim_ascii())).transpose()
                });
                ops.try_for_each(|op| parsed.send(op).ok());
            });
            for op in ops {
                let op = op?;
                let due = start + Duration::from_millis(op.at_ms);
                thread::sleep(due.saturating_duration_since(Instant::now()));
                begin(op, due)?;
            }
            Ok(())
        })
    }
}
