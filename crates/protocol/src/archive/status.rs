//! Whether the archive is keeping up. Status, health, the metrics and `doctor` all report this one account.

use std::sync::Arc;

use proofs::Height;
use proofs::registry::{EpochSet, Health, Registry};
use proofs::settings::Settings;

/// However short the epochs are, archivists get this long. That is 20 s or more, and outlasts three dead repairers.
const GRACE_BLOCKS_MIN: u64 = 100;

#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Of the whole archive, when this peer last read the registry.
    pub health: Health,
    /// How many epochs were overdue then.
    pub overdue_epochs: u32,
    pub bytes: u64,
    pub bytes_max: Option<u64>,
    /// How many vaults this peer has work left in, once it knows its duties.
    pub filling: Option<usize>,
    /// Which bundle this peer owes and has failed to store, and why.
    pub failure: Option<Arc<str>>,
}

/// An epoch is overdue once it has been closed for longer than this and is not safe. A busy epoch is safe after a little over half of that.
pub fn grace_blocks(settings: Settings) -> u64 {
    settings.epoch_blocks.max(GRACE_BLOCKS_MIN)
}

/// `safe` must be as of `height`. Beside a later height, a registry that is merely old would show a lag.
pub fn overdue_epochs(settings: Settings, safe: &EpochSet, height: Height) -> u32 {
    let first_not_due = settings.epoch_of(height.minus(grace_blocks(settings))).0.max(1);
    safe.stretches(1..first_not_due, false).iter().map(|stretch| stretch.end - stretch.start).sum()
}

impl Status {
    /// All that is wrong, and what to do about it. Only a whole `registry` shows late snapshots.
    pub fn warning(&self, registry: Option<&Registry>) -> Option<String> {
        let behind = (self.overdue_epochs > 0).then(|| {
            format!(
                "the archive is behind by {} of the log's epochs, from epoch {} on, so voters keep those blocks and their \
                 disks grow",
                self.overdue_epochs,
                self.health.archived.next()
            )
        });
        let late = (registry.map(Registry::late_snapshots).filter(|count| *count > 0))
            .map(|count| format!("the archive's snapshots of {count} of the shards are late"));
        let own = self.own_fault();
        let elsewhere = (own.is_none() && (behind.is_some() || late.is_some())).then(|| {
            "some peers are down, slow or out of room, so run `harborline doctor` at each firm's office"
                .into()
        });
        let all = Vec::from_iter([behind, late, own, elsewhere].into_iter().flatten());
        (!all.is_empty()).then(|| all.join("; "))
    }

    fn own_fault(&self) -> Option<String> {
        let failure = self.failure.as_ref().map(|failure| format!("this peer cannot store {failure}"));
        failure.or_else(|| {
            let most = self.bytes_max.filter(|most| self.bytes > most - most / 10)?;
            Some(format!(
                "this peer's part of the archive takes {:.1} of its {} MB. Raise archive_megabytes in settings.toml, and \
                 restart the peer",
                self.bytes as f64 / 1e6,
                most / 1_000_000
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_is_overdue_once_the_next_has_closed_and_later_safe_ones_do_not_hide_it() {
        let mut safe = EpochSet::of(1..3);
        let overdue = |safe: &EpochSet, height| overdue_epochs(Settings::default(), safe, Height(height));
        assert_eq!([0, 3001, 4000, 4001, 9001].map(|height| overdue(&safe, height)), [0, 0, 0, 1, 6]);
        safe.add(4..9);
        assert_eq!(overdue(&safe, 9001), 1);
    }

    #[test]
    fn short_epochs_get_the_same_time_as_those_of_a_hundred_blocks() {
        let settings = Settings { epoch_blocks: 4, ..Settings::default() };
        let overdue = |height| overdue_epochs(settings, &EpochSet::default(), Height(height));
        assert_eq!([104, 105].map(overdue), [0, 1]);
    }

    #[test]
    fn a_peer_warns_before_its_room_is_gone_and_blames_others_only_if_it_has_no_fault() {
        let warning = |bytes, overdue_epochs| {
            Status { bytes, bytes_max: Some(10_000_000), overdue_epochs, ..Status::default() }.warning(None)
        };
        assert_eq!(warning(9_000_000, 0), None);
        assert!(warning(9_100_000, 0).unwrap().contains("9.1 of its 10 MB"));
        assert!(warning(0, 2).unwrap().contains("some peers"));
        assert!(!warning(9_100_000, 2).unwrap().contains("some peers"));
    }
}
