//! The registry that a recovered federation starts with. Brokers and peers keep their numbers, so rows keep
//! their writers, and keepers keep their shards.

use std::collections::BTreeSet;

use super::bundle::{Bundle, pre_recovery_digest};
use super::predecessor::{PreRecoveryEpochs, Predecessor};
use super::vault::Elders;
use super::{
    Account, Entry, EpochSet, GovernanceOp, Invitations, PreRecovery, Presence, Refusal, Registry, Vault,
};
use crate::codec::List;
use crate::settings::Settings;
use crate::{BrokerId, Epoch, Leaf, PeerId, PeerKey, Shard};

/// Whom a recovery leaves behind for good.
#[derive(Clone, Debug, Default)]
pub struct Dropped {
    pub brokers: Vec<BrokerId>,
    pub peers: Vec<PeerId>,
}

impl Registry {
    /// This must be the registry that `last` left. Only the peers that are known to be `alive` are present, since
    /// drawing the dead would stop the log again. Any other is back with its first heartbeat.
    pub fn recovered(
        &self,
        settings: Settings,
        last: &Leaf,
        alive: impl Fn(&PeerKey) -> bool,
        dropped: &Dropped,
    ) -> Result<Self, Refusal> {
        let mut draft = self.draft(settings, last, last.header.time);
        dropped.peers.iter().for_each(|peer| draft.revoke(*peer));
        let removals = Vec::from_iter(dropped.brokers.iter().copied().map(GovernanceOp::Remove));
        removals.iter().try_for_each(|removal| draft.governance_op(removal))?;
        draft.supersede_proposals(&removals);
        draft.close_archive();
        let (mut registry, origin) = (draft.registry, draft.height);
        for (id, entry) in registry.clone().rows.peers.iter() {
            let is_present = entry.peer.address.is_some() && alive(&entry.peer.key);
            let presence = if is_present { Presence::Present(Epoch(0)) } else { Presence::Never };
            registry.put(PeerId(id), Some(Entry { presence, arrived: origin.next(), ..entry.clone() }));
        }
        // Invitations were signed for the old identity.
        let is_outdated =
            |account: &Account| account.vacated.is_some() || !account.invitations.listed.is_empty();
        for (id, account) in registry.clone().rows.accounts.iter().filter(|(_, it)| is_outdated(it)) {
            let invitations = Invitations { listed: List::default(), ..account.invitations };
            registry.rows.accounts.set(id, Some(Account { vacated: None, invitations, ..account.clone() }));
        }
        registry.forget_readiness();
        // They were signed for the old identity.
        registry.rows.checkpoints = Default::default();
        if registry.line().is_empty() { Err(Refusal::NoVoters) } else { Ok(registry) }
    }

    /// Files every epoch of `predecessor`'s log in new vaults, which have no archivists yet. `old` is the registry that
    /// its last block left, and the `seated`, likeliest first, may have pieces of the epochs that were not yet safe.
    pub fn inherit_archive<'a>(
        &mut self,
        old: &Self,
        Settings { shards, epoch_blocks, .. }: Settings,
        predecessor: &Predecessor,
        seated: impl IntoIterator<Item = &'a PeerId> + Copy,
    ) {
        let (epochs, nothing) = (PreRecoveryEpochs::new(Some(predecessor), epoch_blocks), Vault::default());
        let earlier: u32 = old.rows.vaults.iter().map(|(_, vault)| vault.former.count).sum();
        let inherit = |own: Shard| {
            let (mut digests, mut sources, mut is_all_safe) = (Vec::new(), BTreeSet::from([own]), true);
            let numbers = (u32::from(own.0)..).step_by(shards.count());
            for (number, heights) in numbers.map_while(|number| Some((number, epochs.heights(number)?))) {
                let epoch = number.checked_sub(earlier).map(|nth| Bundle::Epoch(Epoch(nth + 1)));
                let was = epoch.unwrap_or(Bundle::PreRecovery(number));
                let vault = old.vault(was.vault(shards)).unwrap_or(&nothing);
                // Only the last was never filed.
                let digest = vault.digest(was, shards).unwrap_or_else(|| predecessor.last.id().root);
                let anew = |_| pre_recovery_digest(*heights.start(), digest, &epochs.lost(&heights));
                digests.push(epoch.map_or(digest, anew));
                sources.insert(was.vault(shards));
                is_all_safe &= vault.is_safe(was, shards);
            }
            // If the list has no room for all, those who hold most come first.
            let sources = sources.iter().filter_map(|number| old.vault(*number));
            let likeliest = (sources.clone().flat_map(Vault::peers))
                .chain(seated.into_iter().copied().filter(|_| !is_all_safe))
                .chain(sources.flat_map(|vault| vault.elders.iter().copied()));
            let mut met = BTreeSet::new();
            let listed: Elders =
                List::first_of(likeliest.filter(|id| self.entry(*id).is_some() && met.insert(*id)));
            let elders = List::first_of(BTreeSet::from_iter(listed));
            let former = digests.len() as u32;
            Vault {
                epochs: List::first_of(digests),
                former: PreRecovery { count: former, ..PreRecovery::default() },
                safe: former,
                saved: EpochSet::of(0..former),
                elders,
                ..Vault::default()
            }
        };
        self.rows.vaults = shards.all().map(inherit).collect();
    }
}
