//! Who is at the other end of a link, and so whose budget pays for what the link asks.
//!
//! Every link starts as a stranger. Only checking something against the log gives a [`Caller`] of a better class.

use crate::pass::Pass;
use crate::pool::Pool;
use crate::registry::{EnrolmentClaim, Invitation, Registry};
use crate::{BrokerId, CertifiedHeader, FederationId, Height, PeerKey, Time};

/// The kinds of callers, which have separate budgets. The most trusted is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// The link's own key is that of a member of the pool.
    Member,
    /// A broker's root key, which must not wait among the stolen keys that it is to revoke.
    Root,
    Enrolled,
    /// An invitation's key, or a key whose proof of enrolment has expired. A revoked key stays able to show one.
    Provisional,
    /// Anyone can make any number of these.
    Stranger,
}

/// What work is charged to: a class, then a broker, then a key. Strangers have no broker.
pub type Payer = (Class, Option<BrokerId>, PeerKey);

/// A link's verified class and owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    class: Class,
    broker: Option<BrokerId>,
    key: PeerKey,
    link: PeerKey,
    may_read: bool,
}

/// A caller whose key is proved to have been enrolled at one height.
#[derive(Clone, Copy, Debug)]
pub struct ProvedCaller {
    caller: Caller,
    height: Height,
}

/// A caller that holds the key of a signed invitation.
#[derive(Clone, Copy, Debug)]
pub struct InvitedCaller {
    caller: Caller,
    invitation: Invitation,
}

impl Caller {
    /// `link` is the key that the handshake proved.
    pub fn stranger(link: PeerKey) -> Self {
        Self { class: Class::Stranger, broker: None, key: link, link, may_read: false }
    }

    /// A stranger on the same link that speaks for the key that signed `pass`, if the pass was made for this link.
    pub fn with_pass(self, federation: FederationId, pass: &Pass) -> Option<Self> {
        Some(Self { key: pass.verify(federation, self.link)?, ..Self::stranger(self.link) })
    }

    fn of(self, class: Class, broker: BrokerId, may_read: bool) -> Self {
        Self { class, broker: Some(broker), may_read, ..self }
    }

    pub fn as_member(self, pool: &Pool) -> Option<Self> {
        let broker = pool.member(pool.find(&self.link)?).broker;
        Some(Self::stranger(self.link).of(Class::Member, broker, true))
    }

    /// The registry has no index of root keys, so `broker` must be named.
    pub fn as_root(self, registry: &Registry, broker: BrokerId) -> Option<Self> {
        let root = self.of(Class::Root, broker, registry.find(&self.key).is_some());
        registry.is_root(broker, &self.key).then_some(root)
    }

    pub fn as_enrolled(self, registry: &Registry) -> Option<Self> {
        Some(self.of(Class::Enrolled, registry.find(&self.key)?.1.broker, true))
    }

    /// For a peer that holds no registry.
    pub fn proved_by(self, claim: &EnrolmentClaim, header: &CertifiedHeader) -> Option<ProvedCaller> {
        let broker = claim.check(&self.key, header)?;
        Some(ProvedCaller { caller: self.of(Class::Enrolled, broker, true), height: header.height })
    }

    /// `pass` must be signed by the invitation's key, since anyone can copy an invitation out of the log.
    pub fn invited_by(
        self,
        federation: FederationId,
        invitation: Invitation,
        pass: &Pass,
    ) -> Option<InvitedCaller> {
        let caller = self.with_pass(federation, pass).filter(|caller| caller.key == invitation.terms.key)?;
        invitation.is_signed(federation).then_some(InvitedCaller { caller, invitation })
    }

    pub fn class(&self) -> Class {
        self.class
    }

    pub fn broker(&self) -> Option<BrokerId> {
        self.broker
    }

    /// The key that the link speaks for: the one that signed its pass, or else its own.
    pub fn key(&self) -> PeerKey {
        self.key
    }

    /// Where answers go. One key may have any number of links.
    pub fn link(&self) -> PeerKey {
        self.link
    }

    pub fn payer(&self) -> Payer {
        (self.class, self.broker, self.key)
    }

    /// Whether the link may be given rows, blocks and the archive.
    pub fn may_read(&self) -> bool {
        self.may_read
    }
}

impl ProvedCaller {
    pub fn height(&self) -> Height {
        self.height
    }

    /// What the proof makes of the caller once the log has reached `tip`.
    pub fn at(&self, tip: Height) -> Caller {
        let expired = Caller { class: Class::Provisional, may_read: false, ..self.caller };
        if tip.since(self.height) < EnrolmentClaim::LIFE_BLOCKS { self.caller } else { expired }
    }
}

impl InvitedCaller {
    /// The caller, for as long as its invitation can be used. `now` is the log's time.
    pub fn in_registry(&self, registry: &Registry, now: Time) -> Option<Caller> {
        Some(self.caller.of(Class::Provisional, registry.inviter(&self.invitation, now)?, false))
    }
}
