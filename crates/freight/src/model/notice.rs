//! What an owner's edit tells the holder of a claim, as a note beside that claim.

use proofs::claims::{Edit, Entry, Fact, Note};

const STRANDED: u8 = 1;
const RESTORED: u8 = 2;
/// Comes before a reason, and names the rules by which a plan strands. It is a control character, which every release drops.
const RULES: u8 = 2;
const REASON_CHARS_MAX: usize = 300;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The plan no longer allows the claim, for this reason.
    Stranded(String),
    /// The plan allows the claim again.
    Restored,
}

fn tidy(reason: &str) -> String {
    reason.chars().filter(|each| !each.is_control()).take(REASON_CHARS_MAX).collect()
}

impl Notice {
    pub fn encode(&self) -> Note {
        match self {
            Self::Stranded(reason) => {
                Note::first_of([STRANDED, RULES].into_iter().chain(tidy(reason).into_bytes()))
            }
            Self::Restored => Note::first_of([RESTORED]),
        }
    }

    /// A holder writes the notices that its owner has left out, so either party's note may be one.
    pub fn in_entry(entry: &Entry) -> Option<Self> {
        let Fact::Amendment { edit: Edit::Note(note), .. } = &entry.fact else { return None };
        Self::parse(note)
    }

    pub fn last_in<'a>(entries: impl Iterator<Item = &'a Entry>) -> Option<(&'a Entry, Self)> {
        entries
            .filter_map(|entry| Some((entry, Self::in_entry(entry)?)))
            .max_by_key(|(entry, _)| entry.position)
    }

    /// Whether `entry` says that a claim is stranded, and comes from a release that judges plans otherwise.
    pub fn is_by_other_rules(entry: &Entry) -> bool {
        let Fact::Amendment { edit: Edit::Note(note), .. } = &entry.fact else { return false };
        note.starts_with(&[STRANDED]) && !note.starts_with(&[STRANDED, RULES])
    }

    pub fn parse(note: &[u8]) -> Option<Self> {
        match note {
            [STRANDED, reason @ ..] => Some(Self::Stranded(tidy(&String::from_utf8_lossy(reason)))),
            [RESTORED] => Some(Self::Restored),
            _ => None,
        }
    }
}
