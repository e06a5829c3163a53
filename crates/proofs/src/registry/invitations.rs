//! Which of a broker's invitations still enrol peers.
//!
//! An invitation is a paper that the root key has signed, and until protocol version 4 the registry first saw it when it
//! was used. So nothing could list it or take it back. Now a broker lists each one, and **once it has listed or cancelled
//! any, only those on its list work**.

use super::enact::unless;
use super::{Account, Invitations, ListedInvitation, NextRegistry, Refusal, Registry};
use crate::codec::List;
use crate::{BrokerId, PeerId, PeerKey, Time};

impl Account {
    /// The listed invitations that can still enrol a peer at the log's time `now`.
    pub fn open_invitations(&self, now: Time) -> impl Iterator<Item = &ListedInvitation> {
        let mut uses = std::collections::BTreeMap::<PeerKey, usize>::new();
        self.spent.iter().for_each(|(key, _)| *uses.entry(*key).or_default() += 1);
        let has_room =
            move |it: &ListedInvitation| uses.get(&it.terms.key).is_none_or(|uses| *uses < it.peers());
        self.invitations.listed.iter().filter(move |it| now < it.terms.expires && has_room(it))
    }

    /// The key and the expiry of each invitation that has been used, once for each use.
    pub fn invitation_uses(&self) -> &[(PeerKey, Time)] {
        &self.spent
    }

    pub(super) fn has_cancelled(&self, invitation: &PeerKey) -> bool {
        let Invitations { listed, listed_since } = &self.invitations;
        listed_since.is_some() && listed.iter().all(|it| it.terms.key != *invitation)
    }
}

impl Registry {
    /// The number that the next peer will get.
    pub fn next_peer(&self) -> PeerId {
        PeerId(self.rows.peers.len())
    }
}

impl NextRegistry<'_> {
    pub(super) fn list_invitation(&mut self, broker: BrokerId, new: ListedInvitation) -> Result<(), Refusal> {
        // A root key that was replaced earlier in this block must leave nothing on the list.
        self.check_root_stands(broker)?;
        unless(new.terms.broker == broker, Refusal::NotRoot)?;
        unless(self.time < new.terms.expires, Refusal::Expired)?;
        self.relist(broker, |it| it.terms.key != new.terms.key, Some(new))
    }

    /// Cancels the invitation that has `key`, or else all of them.
    pub(super) fn cancel_invitations(
        &mut self,
        broker: BrokerId,
        key: Option<PeerKey>,
    ) -> Result<(), Refusal> {
        self.relist(broker, |it| key.is_some_and(|key| it.terms.key != key), None)
    }

    fn relist(
        &mut self,
        broker: BrokerId,
        keeps: impl Fn(&ListedInvitation) -> bool,
        new: Option<ListedInvitation>,
    ) -> Result<(), Refusal> {
        let account = self.account(broker)?;
        let listed = account.open_invitations(self.time).copied().filter(keeps).chain(new).collect();
        let invitations = Invitations {
            listed: List::new(listed).map_err(|_| Refusal::NoRoom)?,
            listed_since: account.invitations.listed_since.or(Some(self.registry.next_peer())),
        };
        self.put_account(broker, Account { invitations, ..account });
        Ok(())
    }
}
