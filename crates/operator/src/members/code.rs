//! Invitations, and the text that they and cards are passed around as.

use std::time::Duration;

use anyhow::{Context, Result};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use proofs::BlockId;
use proofs::codec::{self, List};
use proofs::registry::{BrokerOp, Invitation, InvitationRights, ListedInvitation, Refusal, Rollout};
use proofs::{Contact, FederationId, Hash, SecretKey};

use super::root::Root;

const CONTACTS_MAX: usize = 8;

/// So that a code never starts with a dash, and its format can change.
const PREFIX: &str = "hl1";

/// All that a new peer needs. It is a secret until it is used up, is cancelled or has expired, and opens no load.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Code {
    pub federation: FederationId,
    pub invitation: Invitation,
    /// The seed of the invitation's key.
    pub seed: [u8; 32],
    /// The block that closed the last epoch, so that keys which were retired before it can fool no one.
    pub pin: BlockId,
    /// Enough that one is nearly always honest and there, even just after a fifth of all peers have gone.
    pub contacts: List<Contact, CONTACTS_MAX>,
    /// Whether a sibling has been told to hand the newcomer the sealing key, so that it is worth waiting for.
    pub has_sibling: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rights {
    All,
    /// It may write, and never holds a seat.
    Writer,
    Kiosk,
}

impl Root {
    pub async fn invite(&self, lasts: Duration, rights: Rights, rollout: Option<Rollout>) -> Result<Code> {
        let (federation, tip) = (self.client.genesis().federation(), self.client.latest().await?);
        let pin = self.client.opening(tip.epoch).await?;
        let seed = rand::random();
        let key = SecretKey::from_seed(seed).peer_key();
        let terms = InvitationRights {
            broker: self.broker,
            key,
            // It expires by the log's clock, which may be behind this machine's.
            expires: tip.time + lasts,
            may_write: rights != Rights::Kiosk,
            may_vote: rights == Rights::All,
        };
        let mut contacts: Vec<_> = self.contacts.iter().take(1).cloned().collect();
        if tip.epoch.0 > 0 {
            let committee = self.client.committee(&tip).await?;
            // Those who signed the newest block are up. Any other may be the one that keeps its address.
            let signers = committee.holders_of(tip.sealed().votes.seats.iter());
            let mut members = Vec::from_iter(
                committee.pool().members().filter(|(id, member)| member.is_present || signers.contains(id)),
            );
            members.sort_by_cached_key(|(id, _)| (!signers.contains(id), rand::random::<u32>()));
            let members = members.into_iter().map(|(_, member)| member.contact.clone());
            let others = members.filter(|member| contacts.iter().all(|own| own.key != member.key));
            let others = join_all(others.take(CONTACTS_MAX).map(|it| self.client.whereabouts(it))).await;
            contacts.extend(others);
        }
        if self.lists_invitations() {
            // A code that has expired already needs no place on the list, and `join` says why it does not work.
            self.order_unless(Refusal::Expired, BrokerOp::Invite(ListedInvitation { terms, rollout }))
                .await?;
        }
        Ok(Code {
            federation: federation.id,
            invitation: terms.sign_for(rollout, federation.id, &self.keys.root()),
            seed,
            pin,
            contacts: List::first_of(contacts),
            has_sibling: false,
        })
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (Hash::of("code", bytes).number() as u32).to_le_bytes()
}

pub fn write(value: &impl BorshSerialize) -> String {
    let bytes = codec::encode(value);
    PREFIX.to_owned() + &BASE64_URL_SAFE_NO_PAD.encode([&bytes[..], &checksum(&bytes)].concat())
}

/// Ignores what email adds when it wraps or quotes a line: white space, `>` and `=`. No code has any of those.
pub fn read<T: BorshDeserialize>(text: &str) -> Result<T> {
    let text = text.replace(|each: char| each.is_whitespace() || ">=".contains(each), "");
    let bytes = text.strip_prefix(PREFIX).and_then(|text| BASE64_URL_SAFE_NO_PAD.decode(text).ok());
    let whole =
        bytes.as_ref().and_then(|all| all.split_last_chunk()).filter(|(bytes, sum)| checksum(bytes) == **sum);
    let (bytes, _) = whole.context("nothing changed: that code is cut short or mistyped. Copy all of it")?;
    codec::decode(bytes).ok().context(
        "nothing changed: that code is of another kind, or another release made it. Ask for a new one from this release",
    )
}
