//! The commands that change the registry: who is a broker, and which peers each has.
//!
//! They speak to the federation directly, and not through a gateway, since they sign with a broker's root key and
//! no peer is ever given that.

mod closed;
mod feasible;
mod invitations;
mod peers;
mod pending;
mod proposals;
pub mod resolve;
mod standby;

use std::collections::BTreeSet;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use operator::Unfinished;
use operator::members::code::Rights;
use operator::members::invitations::ShutOut;
use operator::members::names::no_peer_named;
use operator::members::root::{Root, Signer};
use operator::members::thefts::Theft;
use operator::members::{code, join, retire, root, sibling, thefts};
use proofs::registry::{Applicant, BrokerOp, Card, Peer, Refusal, Rollout, SeatChange, Topic};
use proofs::{PeerId, PeerKey, Protocol, Rule};

use self::pending::PendingRevocation;

/// A newcomer that uses its invitation at the last moment asks for the sealing key a little later.
const ASKING_TIME_MAX: Duration = Duration::from_secs(600);

/// How long a forced removal waits for the log to show whom a name means.
const NAMING_TIME_MAX: Duration = Duration::from_secs(30);

const RESEALED: &str =
    "the sealing key is replaced: no revoked peer can open a load that is booked from now on";
const RESEALED_BUT_OPEN: &str = "the sealing key is replaced, and a peer that joins from now on gets it only from `harborline grant NAME`";
const CODES_STILL_WORK: &str = "Until then, whoever has a code of yours that has not expired can still join, and write as your \
    broker. And a peer in another folder that runs release 0.2.0, and has made such a code, still hands that newcomer the \
    sealing key: delete the file `inviting` there";
const NOT_RESEALED: Unfinished = Unfinished(
    "the peer is revoked, but may still be able to open new loads. Run `harborline rekey --sealing-only`",
);

const NONE_REPLACED: Unfinished = Unfinished(
    "this run has replaced no key, since the card's was enrolled before it. If an earlier run replaced the peer, \
     nothing is left to do. If not, its old key is still enrolled: `harborline revoke` it, or replace it by a card \
     from a new folder",
);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Print a code that lets new peers join your broker. The peer in --dir then hands each the sealing key
    #[command(
        after_help = "Examples:\n  harborline invite --root acme.root --dir ~/peer\n  harborline invite --laptops 40 --hours 72\n  harborline invite --broker b1 --kiosk"
    )]
    Invite {
        /// How long the code lasts
        #[arg(long, default_value_t = 24.0)]
        hours: f32,
        /// The peer may read and keep rows, but neither write, vote nor open loads
        #[arg(long)]
        kiosk: bool,
        /// How many peers the code enrols
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=4096))]
        laptops: u16,
        /// The peer stays on, and shares your broker's seats. Otherwise it votes only while no such peer is present
        #[arg(long, conflicts_with = "kiosk")]
        voter: bool,
        #[command(flatten)]
        signer: Signer,
    },
    /// List your broker's open invitations, and cancel them
    #[command(
        subcommand,
        after_help = "Example:\n  harborline invitations list\n  harborline invitations cancel --all --root acme.root"
    )]
    Invitations(invitations::Command),
    Join(join::Args),
    Apply(join::Apply),
    /// Enrol the peer whose card this is
    #[command(
        after_help = "Examples:\n  harborline enrol \"$CARD\" --root acme.root\n  harborline enrol \"$CARD\" --replacing ann-laptop"
    )]
    Enrol {
        /// As `harborline apply` printed it
        card: String,
        /// Give this peer the card's keys instead. It keeps its number, and fetches its shards anew. Leave the old
        /// peer running until `harborline stop` no longer refuses. Invitations are cancelled and the sealing key is
        /// replaced, as by `revoke`
        #[arg(long, value_name = "PEER")]
        replacing: Option<String>,
        /// Replace it even if that stops the log, or may lose rows
        #[arg(long, requires = "replacing")]
        force: bool,
        /// The old keys are still in your hands, so replace no sealing key, as with `retire`
        #[arg(long, requires = "replacing")]
        retire: bool,
        /// The peer may neither write nor open loads
        #[arg(long, conflicts_with = "replacing")]
        read_only: bool,
        /// The peer stays on, and shares your broker's seats, as with `invite --voter`
        #[arg(long, conflicts_with = "replacing")]
        voter: bool,
        /// Enrol the card's key though it has been revoked or retired. Whoever has a copy of its folder is enrolled with it
        #[arg(long)]
        reinstate: bool,
        #[command(flatten)]
        signer: Signer,
    },
    /// Give the keys for sealed loads to each of your peers that may write, or to the peers that you name, which may be kiosks
    #[command(
        after_help = "Examples:\n  harborline grant --root acme.root\n  harborline grant gate-kiosk --root acme.root"
    )]
    Grant {
        /// Their names or their numbers
        peers: Vec<String>,
        /// Grant them though you have given an order to revoke them as stolen
        #[arg(long, requires = "peers")]
        reinstate: bool,
        #[command(flatten)]
        signer: Signer,
    },
    /// Take away a lost or stolen peer's rights from the next block on, cancel your open invitations, and replace the key
    /// that loads are sealed to. Peers that joined by a code after that one get the new key only once `grant` has named them
    #[command(after_help = "Example:\n  harborline revoke ann-laptop --root acme.root")]
    Revoke(Removal),
    /// Take away the rights of a peer that is still in your hands, and replace no key
    #[command(after_help = "Example:\n  harborline retire old-office --root acme.root")]
    Retire(Removal),
    /// Have a peer share your broker's seats from the next draw on
    #[command(after_help = "Example:\n  harborline voter new-office --root acme.root")]
    Voter {
        /// Its name or its number
        peer: String,
        /// Have it vote only while no regular voter of yours is present
        #[arg(long)]
        standby: bool,
        /// Go ahead even if that stops the log
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        signer: Signer,
    },
    /// Take your broker out of the federation for good. Its peers are revoked, its doors and pallets are freed, and its
    /// facilities take no more bookings
    #[command(after_help = "Example:\n  harborline leave acme --root acme.root")]
    Leave {
        /// Your broker's name, to confirm
        name: String,
        /// Go ahead even if that may stop the log, or lose rows
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        signer: Signer,
    },
    Peers(peers::Args),
    /// Make a broker's root key, and print the card that others admit it by
    #[command(after_help = "Example:\n  harborline keygen acme.root --name acme")]
    Keygen {
        file: PathBuf,
        #[arg(long)]
        name: proofs::registry::Name,
    },
    /// Replace your broker's root key, and its key for sealed loads
    #[command(after_help = "Example:\n  harborline rekey new.root --root acme.root")]
    Rekey {
        /// A file that `harborline keygen` made
        #[arg(required_unless_present = "sealing_only")]
        file: Option<PathBuf>,
        /// Go back to a root key that your broker has had
        #[arg(long, requires = "file")]
        force: bool,
        /// Keep the root key, and replace only the key for sealed loads. Without --fresh-proofs this also cancels your
        /// invitations, as `revoke` does
        #[arg(long, conflicts_with = "file")]
        sealing_only: bool,
        /// Whether every booking that is sealed to your broker must first prove that it has your newest key, as it must by
        /// default. With `false` a proof lasts a minute, and a frozen machine may seal loads to a stolen key. The choice stays
        /// until you give this flag again
        // Leases save a trip through the log where both firms allow them. They are off by default for that leak: see
        // journal/bugs/keys/sealed-under-a-lease.md.
        #[arg(long, conflicts_with = "file", value_name = "BOOL")]
        fresh_proofs: Option<bool>,
        #[command(flatten)]
        signer: Signer,
    },
    /// Change the brokers, their stake or the namespaces, with over two-thirds of the stake
    #[command(
        subcommand,
        after_help = "Example:\n  harborline resolution propose --declare gate --root acme.root\n  \
        harborline resolution list\n  harborline resolution approve 0 --root bolt.root"
    )]
    Resolution(resolve::Command),
}

#[derive(Debug, clap::Args)]
pub struct Removal {
    /// Its name or its number. If that could mean two peers, or the log is stalled, write id:NUMBER
    peer: String,
    /// Go ahead even if that stops the log, or may lose rows
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    signer: Signer,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Invite { hours, kiosk, laptops, voter, signer } => {
            let lasts =
                Duration::try_from_secs_f32(hours * 3600.0).context("--hours must be a positive number")?;
            let rights = if kiosk { Rights::Kiosk } else { Rights::All };
            let root = signer.open().await?;
            let is_upgraded = if laptops > 1 {
                operator::runs(&root.client, Protocol::V2).await?
            } else {
                has_standby(&root)
            };
            ensure!(is_upgraded || laptops == 1, client::Error::Refused(Refusal::NotUpgraded));
            if !voter && !kiosk {
                standby::check_newcomer_stands_by(&root).await?;
            }
            let rollout = NonZero::new(laptops)
                .filter(|_| is_upgraded)
                .map(|peers| Rollout { peers, is_standby: !voter });
            invitations::warn_if_older_codes_end(&root).await?;
            let mut code = root.invite(lasts, rights, rollout).await?;
            let siblings = if kiosk { Vec::new() } else { signer.siblings(&root).await? };
            if !siblings.is_empty() && root.doubts_newcomers().await? {
                warn!(
                    "Your broker has revoked a peer, and this log's protocol version cannot tell this code from a stolen \
                     one. Run `harborline grant NAME` for each peer that joins, or finish the upgrade first"
                );
            } else if !kiosk {
                for home in siblings {
                    sibling::expect_newcomer(&home, code.invitation.terms.expires + ASKING_TIME_MAX)?;
                    code.has_sibling = true;
                }
                if !code.has_sibling {
                    warn!(
                        "--dir has no peer of yours to hand on the sealing key: run `harborline grant` after the join"
                    );
                }
            }
            if root.lists_invitations() {
                warn!("This is invitation {}", invitations::id_of(code.invitation.terms.key));
            }
            say!("{}", code::write(&code));
        }
        Command::Invitations(command) => invitations::run(command).await?,
        Command::Join(args) => join::run(args).await?,
        Command::Apply(args) => join::apply(args).await?,
        Command::Enrol { card, replacing, force, retire, read_only, voter, reinstate, signer } => {
            let (card, root): (Card, _) = (code::read(&card)?, signer.open().await?);
            let (name, key) = (card.name.clone(), card.key);
            let read_only = read_only || replacing.is_none() && card.voter.is_none();
            ensure!(
                card.is_for(root.client.genesis().id(), root.broker),
                "nothing changed: that card was made for another broker or another federation"
            );
            ensure!(
                !voter || card.voter.is_some(),
                "nothing changed: that card was made with --kiosk, and cannot vote. Run `harborline apply` again without that flag"
            );
            let own = root.client.registry(Topic::Broker(root.broker)).await?;
            let is_enrolled = |(_, peer): (_, &Peer)| {
                peer.broker == root.broker && peer.voter == card.voter && !(read_only && peer.may_write)
            };
            let is_enrolled = own.find(&key).is_some_and(is_enrolled);
            // A run that was cut short leaves this, but so does a wrong name, or a card from the stolen folder itself.
            let replaces_no_key = replacing.is_some() && own.find(&key).is_some();
            let mut may_write = own.find(&key).map_or(!read_only, |(_, peer)| peer.may_write);
            let reseals = replacing.is_some() && !retire;
            signer.clear_keys(&root, &[key], reinstate).await?;
            let has_the_key = |id: &PeerId| own.peer(*id).is_some_and(|peer| peer.key == key);
            let mut theft = None;
            let order = match replacing {
                // A run that was cut short has given that peer the card's name and key.
                Some(old) if is_enrolled && root.peers_named(&old, &own).iter().all(has_the_key) => None,
                Some(old) => {
                    let id = root.peer(&old).await?;
                    ensure!(
                        card.voter.is_none() || own.peer(id).is_none_or(|peer| peer.voter.is_some()),
                        "nothing changed: {old} has no vote, and that card would give it a share of your broker's seats. \
                         Run `harborline apply` again with --kiosk, and enrol the card that it prints"
                    );
                    if card.voter.is_some() {
                        warn!(
                            "Start {name} now, if it is not running: it takes over {old}'s seats, and the log may wait for it"
                        );
                    }
                    if !force {
                        root.check_rows_outlive(id).await?;
                        root.check_log_outlives(SeatChange::Replace(id, card.clone().into())).await?;
                    }
                    if reseals && root.lists_invitations() {
                        root.order(BrokerOp::CancelInvitations(None)).await?;
                    }
                    let stolen = own.peer(id).filter(|old| reseals && old.key != key);
                    theft = stolen.map(|old| root.theft_of(id, old.key));
                    may_write = own.peer(id).is_some_and(|peer| peer.may_write);
                    Some(BrokerOp::Rotate(id, card))
                }
                None if is_enrolled => {
                    if let Some((id, _)) =
                        own.find(&key).filter(|(id, _)| voter && own.is_standby(root.broker, *id))
                    {
                        let role = set_role(&root, (id, &name), false, false).await;
                        role.with_context(|| {
                            format!("{name} is a standby voter, which `harborline voter` changes")
                        })?;
                    }
                    None
                }
                None if !voter && has_standby(&root) => {
                    if card.voter.is_some() {
                        standby::check_newcomer_stands_by(&root).await?;
                    }
                    Some(BrokerOp::EnrolStandby { card, may_write: !read_only })
                }
                None => Some(BrokerOp::Enrol { card, may_write: !read_only }),
            };
            let is_closed = own.closed_at().is_some();
            let enrol = async {
                match order {
                    order if may_write && !is_closed => root.enrol(key, order).await,
                    Some(order) => root.order(order).await.map(Some),
                    None => Ok(None),
                }
            };
            let height = signer.noting(theft.as_ref(), enrol).await?;
            match height {
                Some(height) => say!("{name} is enrolled, at height {height}"),
                None if may_write && !is_closed => {
                    say!("{name} is enrolled already, and has the sealing keys")
                }
                None => say!("{name} is enrolled already"),
            }
            if may_write && is_closed {
                closed::hand_over_keys(&root, &signer, Some(key))
                    .await
                    .context(Unfinished("it is enrolled, but may lack the sealing keys"))?;
            }
            if reseals {
                shut_out(&root, &signer, Some(own.next_peer()), theft.as_ref()).await?;
            } else if retire && !may_write {
                // A kiosk keeps its number, and so its right to open loads, if it had that.
                grant(&root, &signer, &[])
                    .await
                    .context(Unfinished("it is enrolled, but may lack its grant. Run `harborline grant`"))?;
            }
            ensure!(!replaces_no_key, NONE_REPLACED);
        }
        Command::Grant { peers, reinstate, signer } => {
            let (root, mut ids) = (signer.open().await?, BTreeSet::new());
            for name in &peers {
                ids.insert(root.peer(name).await?);
            }
            let own = root.client.registry(Topic::Broker(root.broker)).await?;
            let with_key = |id| {
                own.peer(id).map(|it| (id, it.key)).context("nothing changed: that peer has been revoked")
            };
            let named = ids.into_iter().map(with_key).collect::<Result<Vec<_>>>()?;
            let keys = Vec::from_iter(named.iter().map(|(_, key)| *key));
            if !keys.is_empty() {
                signer.clear_keys(&root, &keys, reinstate).await?;
            }
            if own.closed_at().is_some() {
                for key in keys.iter().copied().map(Some).chain(keys.is_empty().then_some(None)) {
                    closed::hand_over_keys(&root, &signer, key).await?;
                }
                return Ok(());
            }
            let granted = grant(&root, &signer, &named).await?;
            let writers = own.peers_of(root.broker).filter(|(_, entry)| entry.peer.may_write);
            let left_out =
                Vec::from_iter(writers.filter(|(_, it)| !granted.contains(&it.peer.key)).map(|(id, _)| id));
            match (&peers[..], &left_out[..]) {
                ([], []) => say!("every peer that may write has the sealing keys"),
                ([], _) => say!(
                    "every peer that may write has the sealing keys, but for {}. A thief may have enrolled those: run \
                     `harborline grant NAME` for each that is yours, and revoke the others",
                    thefts::in_words(&own, &left_out)
                ),
                ([peer], _) => say!("{peer} has the sealing keys"),
                _ => say!("{} have the sealing keys", peers.join(", ")),
            }
        }
        Command::Revoke(removal) => removal.revoke().await?,
        Command::Retire(removal) => {
            let root = removal.open().await?;
            removal.order(&root, root.peer(&removal.peer).await?, None).await?;
            check_none_is_named(&root, &removal.peer).await?;
        }
        Command::Voter { peer, standby, force, signer } => {
            let root = signer.open().await?;
            root.client.fresh_height().await?;
            let id = root.peer(&peer).await?;
            set_role(&root, (id, &peer), standby, force).await?;
            if standby && let Ok(own) = root.client.known_registry(Topic::Broker(root.broker)).await {
                standby::warn_if_no_regular_is_left(&own, root.broker, id);
            }
        }
        Command::Leave { name, force, signer } => {
            let root = signer.open().await?;
            let own = root.client.broker_name(root.broker).await?;
            ensure!(*own == name, "nothing changed: that is {own}'s root key, and not {name}'s");
            say!("{name} has left the federation, at height {}", root.resign(force).await?);
            warn!(
                "Leave its peers running until they stop by themselves: they still hold seats, and pieces of the archive"
            );
        }
        Command::Peers(args) => peers::run(args).await?,
        Command::Keygen { file, name } => {
            let keys = root::Keys::create(&file)?;
            say!("{}", code::write(&Applicant::sign(keys.card(name), &keys.root())));
        }
        Command::Rekey { file: None, fresh_proofs, signer, .. } => {
            let root = signer.open().await?;
            let Some(is_demanded) = fresh_proofs else {
                say_resealed(reseal(&root, &signer, None, None).await?);
                return Ok(());
            };
            root.demand_fresh_proofs(is_demanded).await?;
            signer.flag_thefts(&root, None).await?;
            root.replace_sealing_key().await?;
            say!("the sealing key is replaced");
        }
        Command::Rekey { file: Some(file), force, signer, .. } => {
            let keys = root::Keys::read(&file)?;
            let (root, old) = signer.open_or_as(Some(keys)).await?;
            signer.hand_on_notes(old, &file, keys)?;
            signer.flag_thefts(&root, None).await?;
            say!("the keys are replaced, at height {}", root.rekey(old, keys, force).await?);
            warn!("Only the old root key opens the backups that you have. Make new ones, and destroy those");
        }
        Command::Resolution(command) => resolve::run(command).await?,
    }
    Ok(())
}

async fn set_role(root: &Root, (id, name): (PeerId, &str), is_standby: bool, is_forced: bool) -> Result<()> {
    if !is_forced {
        root.check_log_outlives(SeatChange::Standby(id, is_standby)).await?;
    }
    let height = root.order(BrokerOp::SetStandby(id, is_standby)).await?;
    let role = if is_standby { "standby" } else { "regular" };
    say!("{name} is a {role} voter from height {height}. Seats follow within two epochs");
    Ok(())
}

/// Protocol version 1 has only regular voters.
fn has_standby(root: &Root) -> bool {
    root.client.tip().protocol.has(Rule::StandbyVoters)
}

impl Removal {
    async fn open(&self) -> Result<Root> {
        let root = self.signer.open_in_the_roots_turns().await?;
        if !self.force {
            root.see_the_present().await?;
        } else if !self.peer.starts_with("id:")
            && !matches!(tokio::time::timeout(NAMING_TIME_MAX, root.see_the_present()).await, Ok(Ok(())))
        {
            // A member that lags may know only an earlier peer of that name.
            let known = root.client.known_registry(Topic::Broker(root.broker)).await?;
            let ids = root.peers_named(&self.peer, &known).into_iter().map(|id| format!(" It was id:{id}."));
            bail!(
                "nothing changed: the log has not been seen to move, so it is not known which peer is named {} now.{} \
                 To send the order all the same, write id:NUMBER in place of the name",
                self.peer,
                String::from_iter(ids)
            );
        }
        Ok(root)
    }

    async fn revoke(&self) -> Result<()> {
        let (peer, root) = (&self.peer, self.open().await?);
        let pending = PendingRevocation::of(&self.signer.dir, &root, peer);
        let (next_peer, theft) = match root.find_peer(peer).await? {
            Some(id) => {
                let own = root.client.known_registry(Topic::Broker(root.broker)).await?;
                let key = own.peer(id).with_context(|| no_peer_named(peer))?.key;
                let theft = root.theft_of(id, key);
                pending.begin(own.next_peer(), (id, key));
                self.order(&root, id, Some(&theft)).await?;
                (Some(own.next_peer()), Some(theft))
            }
            None if pending.has_begun() => {
                say!("{peer} is revoked already");
                let (next_peer, stolen) = pending.read();
                (next_peer, stolen.map(|(id, key)| root.theft_of(id, key)))
            }
            None => bail!(
                "{}. If a `revoke` of it was cut short, run `harborline rekey --sealing-only`",
                no_peer_named(peer)
            ),
        };
        let shut_out = shut_out(&root, &self.signer, next_peer, theft.as_ref()).await;
        shut_out.map(|()| pending.end()).and(check_none_is_named(&root, peer).await)
    }

    /// Takes the peer out of the registry.
    async fn order(&self, root: &Root, id: PeerId, theft: Option<&Theft>) -> Result<()> {
        let Self { peer, force, .. } = self;
        let own = root.client.known_registry(Topic::Broker(root.broker)).await?;
        let cancels = theft.is_some() && root.lists_invitations();
        let order: fn(PeerId) -> BrokerOp = match (cancels, force) {
            (true, true) => |peer| BrokerOp::RevokeStolen { peer, is_forced: true },
            (true, false) => |peer| BrokerOp::RevokeStolen { peer, is_forced: false },
            (false, true) => BrokerOp::Revoke,
            (false, false) => BrokerOp::Retire,
        };
        if !force {
            root.check_can_spare(id).await?;
        }
        let height = self.signer.noting(theft, root.remove(id, order)).await?;
        say!("{peer} is revoked: nothing that it signs is saved after height {height}");
        let open = own.account(root.broker).map(|it| invitations::open_ids(it, root.client.tip().time));
        if let Some(open) = open.filter(|open| cancels && !open.is_empty()) {
            say!(
                "These invitations are cancelled: {}. The peers that they have enrolled stay",
                open.join(", ")
            );
        }
        own.entry(id).and_then(retire::parting_words).inspect(|words| warn!("{words}"));
        standby::warn_if_no_regular_is_left(&own, root.broker, id);
        Ok(())
    }
}

/// A revocation that was cut short, or whose end a recovery has lost, is finished first.
async fn grant(root: &Root, signer: &Signer, named: &[(PeerId, PeerKey)]) -> Result<Vec<PeerKey>> {
    let unfinished = signer.flag_thefts(root, None).await?;
    if unfinished.is_some() {
        warn!(
            "This log lacks the end of a `revoke` that this root key has run, so the sealing key is replaced first"
        );
        shut_out(root, signer, unfinished, None).await?;
    }
    root.grant(named).await
}

/// Replaces the sealing key, once a key that had it is out of the registry. `next_peer` is the number that the next peer to
/// join was to get until then, if that is known.
async fn shut_out(
    root: &Root,
    signer: &Signer,
    next_peer: Option<PeerId>,
    theft: Option<&Theft>,
) -> Result<()> {
    // Only its words are kept: an undecided write here must not make the revocation look undecided.
    reseal(root, signer, next_peer, theft)
        .await
        .map(say_resealed)
        .map_err(|why| anyhow!("{why:#}"))
        .context(NOT_RESEALED)
}

/// The invitations go first, or the thief could join again and be handed the new key.
async fn reseal(
    root: &Root,
    signer: &Signer,
    next_peer: Option<PeerId>,
    theft: Option<&Theft>,
) -> Result<ShutOut> {
    let invitations = root.shut_out_invitations(next_peer).await?;
    let has_flagged = signer.flag_thefts(root, theft).await?.is_some();
    if has_flagged || invitations == ShutOut::Doubted {
        signer.siblings(root).await?.iter().try_for_each(sibling::expect_no_one)?;
    }
    root.replace_sealing_key().await.map(|()| invitations)
}

fn say_resealed(invitations: ShutOut) {
    match invitations {
        ShutOut::Cancelled => say!("{RESEALED}. No earlier invitation works"),
        ShutOut::Doubted => {
            say!("{RESEALED_BUT_OPEN}");
            warn!("Warning: {}. {CODES_STILL_WORK}", invitations::CANNOT_CANCEL);
        }
    }
}

/// A name may have been looked up in an old registry. Once an order is saved, no member can show one from before it.
async fn check_none_is_named(root: &Root, name: &str) -> Result<()> {
    let check = async {
        match root.peers_named(name, &root.client.known_registry(Topic::Broker(root.broker)).await?)[..] {
            [] => Ok(()),
            [id, ..] => bail!(
                "id:{id} is named {name} too, and is not revoked. `harborline peers` lists those that are left"
            ),
        }
    };
    check.await.context(Unfinished("another of that name may be enrolled"))
}
