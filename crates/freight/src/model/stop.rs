//! A stop: a firm's own name for one visit of a load, and the row that leads from that name to an appointment.
//!
//! The appointment's sealed load has the stop's name too, and has the last word. The row only says where to look.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::claims::Tag;
use proofs::row::Row;
use proofs::{Hash, Value, codec};
use serde::Serialize;

use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::same::strictest_reading;
use crate::{Error, SealingKey};

/// The same for every spelling of a load's name and of its stop's.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct StopName {
    load: String,
    stop: String,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct StopRow {
    /// Counts the stop's writes. A new sealing key renames its row, and a restore loses the order of the old row and the new.
    pub serial: u32,
    /// There is none once the stop has been cancelled.
    pub appointment: Option<Tag>,
}

impl StopName {
    pub fn new(load: &str, stop: &str) -> Result<Self, Error> {
        Load::new(load, None)?.at_stop(Some(stop))?;
        Ok(Self { load: strictest_reading(load), stop: strictest_reading(stop) })
    }

    /// What the stop's row is named by while `key` is announced. Only that key's holders can test a guess against it.
    pub fn hidden_by(&self, key: &SealingKey) -> Id {
        Id::of(Hash::of("name of a stop", &(key.seed(), &self.load, &self.stop)))
    }

    pub fn has_load(&self, load: &Load) -> bool {
        self.load == strictest_reading(&load.load)
    }

    /// Whether `load` names a stop, and not this one.
    pub fn is_other_than(&self, load: &Load) -> bool {
        load.stop.as_deref().is_some_and(|stop| self.stop != strictest_reading(stop))
    }
}

impl StopRow {
    pub fn parse(row: &Row) -> Option<Self> {
        codec::decode(row.value.as_ref()?.as_bytes()).ok()
    }

    pub fn to_value(self) -> Value {
        Value::new(codec::encode(&self)).expect("it is short")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored rows are named so.
    #[test]
    fn a_stop_has_one_name_however_it_is_saved_and_that_never_changes() {
        let hidden = |load, stop| {
            StopName::new(load, stop).unwrap().hidden_by(&SealingKey::from_seed([1; 32])).to_string()
        };
        for (load, stop) in [("0098812", "01"), (" 98812.0", "1.0"), ("#98812", " 1 "), ("98,812", "1")] {
            assert_eq!(hidden(load, stop), "8914189d7a4022f19110");
        }
        assert_eq!(hidden("L-0048", "Pickup"), hidden("l48", "PICKUP"));
        for (one, other) in
            [("1-12", "11-2"), ("7001.1", "7001.01"), ("12,005", "12,5"), ("L10", "L100"), ("--", "++")]
        {
            assert!(hidden(one, "1") != hidden(other, "1") && hidden("L", one) != hidden("L", other));
        }
    }
}
