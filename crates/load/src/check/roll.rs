//! The roll of a trace's operations, with how each one ended. It keeps only where each line is, and reads
//! the line again when it is wanted.

use std::slice;

use anyhow::Result;
use rayon::prelude::*;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::meaning::Earlier;
use super::violation::{Kind, Violations};
use crate::Part;
use crate::freight::ReadBackLine;
use crate::history::Ending;
use crate::lines::{self, Lines, Span};
use crate::trace::{Ask, Follows, Op};

#[derive(Clone, Copy, Deserialize)]
struct Ended {
    id: u64,
    result: Ending,
    choice: Option<u32>,
}

/// Both lists are sorted by id.
pub struct Roll {
    trace: Lines,
    asked: Vec<(u64, Span)>,
    ended: Vec<Ended>,
}

impl Roll {
    pub fn new(trace: Lines, part: Part, histories: &[Lines]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Asked {
            id: u64,
            broker: u32,
        }
        let asked = lines::scan(slice::from_ref(&trace), |asked: &mut Vec<_>, span, line| {
            let Asked { id, broker } = lines::parse(line)?;
            asked.extend(part.holds(broker).then_some((id, span)));
            Ok(())
        });
        let mut asked = asked?.concat();
        asked.par_sort_unstable_by_key(|asked| asked.0);
        let ended = lines::scan(histories, |ended: &mut Vec<Ended>, _, line| {
            if ReadBackLine::is(line) { Ok(()) } else { lines::parse(line).map(|line| ended.push(line)) }
        });
        let mut ended = ended?.concat();
        ended.par_sort_unstable_by_key(|ended| ended.id);
        Ok(Self { trace, asked, ended })
    }

    pub fn op<A: DeserializeOwned>(&self, id: u64) -> Result<Option<Op<A>>> {
        let found = self.asked.binary_search_by_key(&id, |asked| asked.0).ok();
        found.map(|found| lines::parse(&self.trace.line(self.asked[found].1)?)).transpose()
    }

    /// The operation that a history's line names. It is a violation if there is none.
    pub fn op_for<A: DeserializeOwned>(&self, id: u64, violations: &Violations) -> Result<Option<Op<A>>> {
        let op = self.op(id)?;
        if op.is_none() {
            violations.add(Kind::NotInTrace, id, "is in a history, but not in the trace");
        }
        Ok(op)
    }

    fn ended(&self, id: u64) -> Option<Ended> {
        self.ended.binary_search_by_key(&id, |ended| ended.id).ok().map(|found| self.ended[found])
    }

    /// The booking that `op` releases or replaces, if it names one of its own broker's.
    pub fn earlier(&self, op: &Op) -> Result<Option<Earlier>> {
        let Some(id) = op.ask.follows() else { return Ok(None) };
        let Some(Op { ask: Ask::Book(book), broker, .. }) = self.op(id)? else { return Ok(None) };
        let (result, choice) =
            self.ended(id).map_or((Ending::Unknown, None), |ended| (ended.result, ended.choice));
        Ok((broker == op.broker).then(|| Earlier {
            book,
            result,
            choice: choice.map(|choice| choice as usize),
        }))
    }

    pub fn endings(&self) -> impl Iterator<Item = Ending> {
        self.ended.iter().map(|ended| ended.result)
    }

    /// Checks that each operation was asked for once, and ended once.
    pub fn call(&self, violations: &Violations) {
        self.asked.par_iter().filter(|asked| self.ended(asked.0).is_none()).for_each(|asked| {
            violations.add(Kind::Missing, asked.0, "is in the trace, but in no history");
        });
        for pair in self.asked.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            violations.add(Kind::Repeated, pair[0].0, "is in the trace more than once");
        }
        for pair in self.ended.windows(2).filter(|pair| pair[0].id == pair[1].id) {
            violations.add(Kind::Repeated, pair[0].id, "is in the histories more than once");
        }
    }
}
