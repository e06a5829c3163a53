//! Random blocks of odd transactions and registry actions, held against a plain model. Every kind of read is proved.

use std::collections::{BTreeMap, BTreeSet};

use fixtures::{Contents, Dice, Draft, Log, STEWARD, found, secret, voting};
use harborline_protocol::ledger::State;
use proofs::chunk::Chunk;
use proofs::codec::{List, decode, encode};
use proofs::outcome::{Denial, Verdict};
use proofs::read::{ChangesProof, HistoryProof, HolderProof, KnownRuns, ListProof, ReadProof, Watched};
use proofs::registry::{
    Action, BrokerOp, Card, EpochSet, GovernanceOp, InvitationRights, Namespace, Registry, Report,
    Resolution, Sharing, Topic, Voter, cosigned_digest,
};
use proofs::row::Row;
use proofs::settings::Settings;
use proofs::transaction::{Basis, Offer, Part, Read, SignedTransaction, Write};
use proofs::{
    BrokerId, CertifiedHeader, Epoch, Folder, Hash, Height, Key, PeerId, PeerKey, Position, Shard, Shards,
    Time, Value,
};

use crate::{Counts, Follower, again, search};

const FOLDERS: [&str; 14] = [
    "dock/", "dock//", "dock/a/", "dock/é/", "held/", "held/a/", "held/b/", "@b0/", "@b1/", "@b1/x/",
    "@b10/", "late/", "/", "@/",
];

fn folder(dice: &mut Dice) -> Folder {
    let count = if dice.one_in(8) { FOLDERS.len() } else { 10 };
    dice.pick(&FOLDERS[..count]).parse().unwrap()
}

/// Names that are each other's prefixes, differ in one bit, or are as long as can be.
fn key_in(dice: &mut Dice, folder: &Folder, variety: u64) -> Key {
    let (number, room) = (dice.below(variety), Key::BYTES_MAX - folder.as_str().len());
    let tail =
        String::from_iter(format!("{:b}", number / 4).chars().map(|bit| if bit == '0' { ' ' } else { '`' }));
    let name = match number % 4 {
        0 => tail,
        1 => format!("\u{10ffff}{tail}"),
        2 => "~".repeat(room - tail.len()) + &tail,
        _ => "a".repeat(1 + (number as usize / 4) % room),
    };
    format!("{folder}{name}").parse().unwrap()
}

struct World {
    dice: Dice,
    log: Log,
    variety: u64,
    /// Each key's last write in each block.
    rows: BTreeMap<Key, Vec<Row>>,
    /// Every name that has a key, enrolled or not, and each broker's present root and witness.
    names: BTreeMap<PeerKey, String>,
    witnesses: Vec<String>,
    /// Transactions that are sent late, or again, each with the keys that it truly proves.
    stock: Vec<(SignedTransaction, BTreeSet<Key>)>,
    decided: BTreeMap<Hash, Height>,
    known: BTreeMap<Shard, KnownRuns>,
    counts: Counts,
}

impl World {
    fn key(&mut self) -> Key {
        let folder = folder(&mut self.dice);
        key_in(&mut self.dice, &folder, self.variety)
    }

    fn name(&mut self, name: String) -> String {
        self.names.insert(secret(&name).peer_key(), name.clone());
        name
    }

    fn any_peer(&mut self) -> String {
        let registry = self.log.tip.registry.clone();
        let enrolled = Vec::from_iter(registry.peers().map(|(_, peer)| self.names[&peer.key].clone()));
        let all = Vec::from_iter(self.names.values().cloned());
        if self.dice.one_in(12) || enrolled.is_empty() {
            self.dice.pick(&all)
        } else {
            self.dice.pick(&enrolled)
        }
    }

    fn part(&mut self, own: &str, size: u64) -> Part {
        let read = |world: &mut Self| match world.dice.one_in(5) {
            true => Read::Folder(folder(&mut world.dice)),
            false => Read::Key(world.key()),
        };
        let reads = List::first_of((0..self.dice.below(3) * self.dice.below(2)).map(|_| read(self)));
        let write = |world: &mut Self| {
            let mut key = world.key();
            if key.namespace().starts_with('@') && !world.dice.one_in(10) {
                key = key_in(&mut world.dice, &own.parse().unwrap(), world.variety);
            }
            let len = world.dice.pick(&[0, 1, 1, 9, 100, if size < 9 { Value::BYTES_MAX } else { 2 }]);
            let value = Value::new(vec![world.dice.below(256) as u8; len]).ok();
            let basis = world.dice.pick(&[Basis::Unread, Basis::Read, Basis::Overwrite]);
            Write { key, value: value.filter(|_| !world.dice.one_in(4)), basis }
        };
        Part { reads, writes: List::first_of((0..self.dice.below(size + 1)).map(|_| write(self))) }
    }

    fn offer(&mut self) -> (SignedTransaction, BTreeSet<Key>) {
        let signer = secret(&self.any_peer());
        let broker = self.log.tip.registry.find(&signer.peer_key()).map_or(0, |(_, peer)| peer.broker.0);
        let (own, size) = (format!("@b{broker}/"), if self.dice.one_in(40) { 60 } else { 2 });
        let mut draft = Draft { signer, ..self.log.draft(0, "") };
        draft.offer.common = self.part(&own, size);
        let choices = self.dice.pick(&[0, 0, 0, 1, 2, 5, 32]);
        draft.offer.choices = List::first_of((0..choices).map(|_| self.part(&own, 1)));
        let written = draft.offer.parts().flat_map(|part| &part.writes).map(|write| write.key.clone());
        let held = BTreeSet::from_iter(written.filter(|key| ["held", "late"].contains(&key.namespace())));
        let (mut proved, mut holders) = (BTreeSet::new(), Vec::new());
        for key in held.into_iter().filter(|_| !self.dice.one_in(30)).collect::<Vec<_>>() {
            let whole = self.log.prove(key.as_str());
            // A proof from the tree alone, whatever the runs have.
            let folded = self.log.view(key.as_str(), |view| {
                let (path, mut rows) = (proofs::row::Path::of(&key), vec![None]);
                let tree =
                    view.tree.prove(&[path.span()], view.rows, |kept| rows[0] = Some(kept.row)).unwrap();
                HolderProof::Folded { entry: view.entry.clone(), tree, rows: List::first_of(rows) }
            });
            let proof = if self.dice.one_in(2) { folded } else { HolderProof::Whole(whole) };
            if self.changed(key.as_str(), proof.as_of()).is_none() {
                proved.insert(key.clone());
            }
            holders.push((List::first_of([key]), proof));
        }
        draft.offer.holders = List::first_of(holders);
        if self.dice.one_in(8) {
            let back = self.dice.pick(&[1, 2, 63, 64, 65, 66]);
            let other = self.dice.pick(&[self.log.tip.id.height.minus(back), Height(0), Height(u64::MAX)]);
            if std::mem::replace(&mut draft.offer.read_height, other) != other {
                proved.clear();
            }
        }
        match draft.offer.sign(draft.federation, &draft.signer) {
            Ok(signed) => (signed, proved),
            Err(_) => self.offer(),
        }
    }

    fn card(&mut self, broker: BrokerId) -> Card {
        let fresh = format!("n{}", self.dice.below(40));
        let name = self.name(fresh);
        let address = format!("{name}:1").parse().ok().filter(|_| !self.dice.one_in(5));
        let voter = Some(Voter::of(&voting(&name))).filter(|_| !self.dice.one_in(4));
        Card::sign((self.log.genesis.id(), broker), &secret(&name), name.parse().unwrap(), address, voter)
    }

    fn action(&mut self) -> SignedTransaction {
        let (tip, federation) = (self.log.tip.clone(), self.log.genesis.id());
        let (registry, epoch, height) = (&tip.registry, tip.header().epoch, tip.id.height);
        let id = BrokerId(self.dice.below(registry.brokers().count() as u64 + 1) as u32);
        let root_of = |world: &Self, id| {
            registry.broker(id).map_or("b0".into(), |broker| world.names[&broker.root].clone())
        };
        let (root, peer) = (root_of(self, id), self.any_peer());
        let own =
            Vec::from_iter(registry.peers_of(id).map(|(id, _)| id).chain([PeerId(u32::MAX), PeerId(0)]));
        let shard = Shard(self.dice.below(tip.table.shards().count() as u64 + 1) as u16);
        let sequence =
            registry.account(id).map_or(u64::MAX, |account| account.sequence + self.dice.below(5) / 3);
        let order = |order| (root.clone(), Action::BrokerOp { broker: id, sequence, order });
        let (signer, action) = match self.dice.below(24) {
            0..3 => order(BrokerOp::Enrol { card: self.card(id), may_write: !self.dice.one_in(4) }),
            3 => order(BrokerOp::Revoke(self.dice.pick(&own))),
            4 => order(BrokerOp::Rotate(self.dice.pick(&own), self.card(id))),
            5 => {
                let name = self.dice.pick(&self.witnesses);
                let witness = Some(Voter::of(&voting(&name))).filter(|_| !self.dice.one_in(5));
                order(BrokerOp::Rekey { root: None, witness })
            }
            6 => {
                let name = format!("code{}", self.dice.below(9));
                let expires = self.dice.pick(&[Time(0), Time(u64::MAX), Time(tip.header().time.0 + 900)]);
                let (may_write, may_vote) = (!self.dice.one_in(4), !self.dice.one_in(4));
                let terms = InvitationRights {
                    broker: id,
                    key: secret(&name).peer_key(),
                    expires,
                    may_write,
                    may_vote,
                };
                (name, Action::Join(terms.sign(federation, &secret(&root)), self.card(id)))
            }
            7 => {
                let count = registry.brokers().count() as u32;
                self.name(format!("b{count}"));
                let governance_ops = self.dice.some(2, |dice| match dice.below(12) {
                    0 => GovernanceOp::Remove(id),
                    4 => {
                        let sharing = dice.pick(&[Sharing::Open, Sharing::Held { steward: None }]);
                        GovernanceOp::Declare(Namespace { name: "late".parse().unwrap(), sharing })
                    }
                    _ => GovernanceOp::Stake(id, dice.pick(&[0, 1, 7, u32::MAX])),
                });
                let resolution = Resolution {
                    sequence: registry.resolutions(),
                    governance_ops: List::first_of(governance_ops),
                };
                let signers = Vec::from_iter((0..count).map(BrokerId).filter(|_| !self.dice.one_in(6)));
                let approve = |id| resolution.approve(federation, id, &secret(&root_of(self, id)));
                let approvals = List::first_of(signers.into_iter().map(approve));
                (peer, Action::Resolve(resolution, approvals))
            }
            8 => (peer, Action::Leave),
            9 => (peer, Action::Move(format!("h:{}", self.dice.below(3)).parse().unwrap())),
            10..13 => (peer, Action::Filled(List::first_of(tip.table.shards().all().chain([shard])))),
            13 => {
                let at = self.log.genesis.federation().settings.checkpoint_by(height);
                let state = if at.0 == 0 { tip.clone() } else { self.log.block(at.0).state.clone() };
                let broker = registry.find(&secret(&peer).peer_key()).map_or(0, |(_, peer)| peer.broker.0);
                let digest = cosigned_digest(federation, state.id, state.header().brokers);
                (peer, Action::Cosign(at, voting(&format!("b{broker}")).sign(&digest)))
            }
            14..19 => {
                let vault = registry.vault(shard).cloned().unwrap_or_default();
                let assignments = vault
                    .assignments
                    .iter()
                    .filter_map(|assignment| Some((registry.peer(assignment.peer)?.key, assignment.since)));
                let assignments = Vec::from_iter(assignments.chain([(secret(&peer).peer_key(), height)]));
                let (key, assignment) = self.dice.pick(&assignments);
                let since = vault.renewal.map_or(height, |renewal| renewal.since);
                let edges =
                    List::<u32, 32>::first_of(self.dice.some(5, |dice| dice.pick(&[0, 1, 2, 5, u32::MAX])));
                let epochs = if self.dice.one_in(5) {
                    decode(&encode(&edges)).unwrap()
                } else {
                    EpochSet::of(0..u32::MAX)
                };
                let keeper = vault.renewal.and_then(|renewal| registry.peer(renewal.keeper));
                let (key, report) = match self.dice.below(8) {
                    0 => (keeper.map_or(key, |keeper| keeper.key), Report::Snapshot(since, Hash::ZERO)),
                    1 => (key, Report::Missed(since)),
                    2 => {
                        (key, Report::Faults(vault.audit.map_or(height, |audit| audit.0), (0..200).collect()))
                    }
                    _ => (key, Report::Held { assignment, epochs, snapshots: List::first_of([since]) }),
                };
                (self.names[&key].clone(), Action::Archive(shard, report))
            }
            _ => (
                peer,
                Action::Present(self.dice.pick(&[epoch, epoch, epoch.next(), Epoch(0), Epoch(u32::MAX)])),
            ),
        };
        self.log.act(&signer, action)
    }

    /// The last height after `since` at which a key, or any key in a folder, was written.
    fn changed(&self, name: &str, since: Height) -> Option<Height> {
        let named = self.rows.iter().filter(|(key, _)| key.as_str() == name || key.split().0 == name);
        named.map(|(_, rows)| rows[rows.len() - 1].position.height).max().filter(|height| *height > since)
    }

    /// `booked` has the keys that this block has written, each with whether any write asked to overwrite.
    fn judge(
        &self,
        parent: &State,
        (signed, proved): &(SignedTransaction, BTreeSet<Key>),
        booked: &BTreeMap<Key, bool>,
    ) -> Verdict {
        let (offer, registry) = (signed.offer(), &parent.registry);
        let signer = registry.peers().find(|(_, peer)| peer.key == signed.signer() && peer.may_write);
        let Some((_, signer)) = signer else { return Verdict::Denied(Denial::Signer) };
        let oldest =
            offer.holders.iter().map(|(_, proof)| proof.as_of()).fold(offer.read_height, Height::min);
        if parent.id.height.since(oldest) > 64 {
            return Verdict::TooOld;
        }
        let sharing = |key: &Key| {
            registry.namespaces().iter().find(|each| *each.name == *key.namespace()).map(|each| each.sharing)
        };
        let (mut name, mut conflicts) = (0u16.., Vec::new());
        let mut stops = Vec::new();
        for part in offer.parts() {
            let changed = |what: &str| self.changed(what, offer.read_height);
            let mut found =
                Vec::from_iter(part.reads.iter().map(|read| (name.next().unwrap(), changed(read.as_str()))));
            for Write { key, basis, .. } in &part.writes {
                let name = name.next().unwrap();
                let then = self
                    .rows
                    .get(key)
                    .into_iter()
                    .flatten()
                    .rfind(|row| row.position.height <= offer.read_height);
                let is_free =
                    then.is_none_or(|row| row.value.is_none() || row.writer.broker == signer.broker);
                let is_read = match sharing(key) {
                    None if key.namespace() == format!("@b{}", signer.broker) => *basis == Basis::Read,
                    None => return Verdict::Denied(Denial::Key { name }),
                    Some(Sharing::Open) => *basis != Basis::Overwrite,
                    Some(Sharing::Held { steward }) if steward == Some(signer.broker) => true,
                    Some(Sharing::Held { .. }) if is_free && proved.contains(key) => true,
                    Some(Sharing::Held { .. }) => return Verdict::Denied(Denial::Held { name }),
                };
                let hides = sharing(key).is_some() && booked.get(key) == Some(&false);
                found.push((
                    name,
                    if is_read { changed(key.as_str()) } else { hides.then(|| parent.id.height.next()) },
                ));
            }
            let all_names = Vec::from_iter(offer.names());
            stops.push(found.iter().filter(|(_, at)| at.is_some()).all(|(n, _)| {
                Key::new(all_names[usize::from(*n)])
                    .is_ok_and(|key| self.rows[&key].last().unwrap().value.is_none())
            }));
            conflicts.push(
                found.into_iter().find_map(|(name, at)| Some(Verdict::Conflict { name, changed_at: at? })),
            );
        }
        let free = stops[1..]
            .iter()
            .position(|s| *s)
            .filter(|c| conflicts[c + 1].is_none())
            .or((conflicts.len() == 1).then_some(0));
        match (conflicts[0], free) {
            (Some(conflict), _) => conflict,
            (None, Some(choice)) => Verdict::Committed { choice: choice as u8 },
            (None, None) => conflicts[1].unwrap(),
        }
    }

    fn check_reads(&mut self) {
        let (table, height) = (self.log.tip.header().table, self.log.tip.id.height);
        let (folder, limit) = (folder(&mut self.dice), self.dice.pick(&[1, 3, 1000]));
        let mut keys = self.dice.some(5, |dice| key_in(dice, &folder, self.variety));
        keys.push(key_in(&mut self.dice, &folder, self.variety));
        let (rows, shard) = (&self.rows, self.log.shard(keys[0].as_str()));
        let (from, known) = (height.minus(self.dice.below(70)), self.known.entry(shard).or_default());
        self.log.view_of(shard, |view| {
            let read: ReadProof = again(&ReadProof::prove_knowing(view, &keys, known.stretch()).unwrap());
            for (proven, key) in read.check_knowing(table, &keys, known).unwrap().iter().zip(&keys) {
                assert_eq!(proven.row(), rows.get(key).and_then(|rows| rows.last()));
            }
            let (mut listed, mut after) = (Vec::new(), None);
            for _ in 0..20 {
                let proof = again(&ListProof::prove(view, &folder, after.as_ref(), limit).unwrap());
                let page = proof.check(table, &folder, after.as_ref()).unwrap();
                listed.extend(page.rows().to_vec());
                after = page.next().cloned();
                if after.is_none() {
                    break;
                }
            }
            let own = rows.iter().filter(|(key, _)| folder.holds(key));
            let live = own.clone().filter(|(key, _)| after.as_ref().is_none_or(|last| *key <= last));
            let live = live.map(|(_, rows)| &rows[rows.len() - 1]).filter(|row| row.value.is_some());
            assert!(listed.iter().eq(live));

            let watched = Watched::Folder(folder.clone());
            let changes = again(&ChangesProof::prove(view, &watched, from).unwrap())
                .check(table, &watched, from)
                .unwrap();
            let is_within = |row: &&Row| from < row.position.height && row.position.height <= changes.to();
            let mut expected = Vec::from_iter(own.flat_map(|(_, rows)| rows).filter(is_within));
            expected.sort_by_key(|row| row.position);
            assert!(changes.rows().iter().eq(expected));

            let history =
                again(&HistoryProof::prove(view, &keys[0]).unwrap()).check(table, &keys[0]).unwrap();
            let heights = rows.get(&keys[0]).into_iter().flatten().map(|row| row.position.height);
            assert!(history.heights().iter().copied().eq(heights));

            let chunk = again(&Chunk::prove(view.tree, view.rows, Some(&keys[0]), limit * 100).unwrap());
            for kept in chunk.check(view.entry.entry.tree, Some(&keys[0])).unwrap().rows {
                let folded = rows[&kept.row.key]
                    .iter()
                    .rfind(|row| row.position.height <= view.entry.entry.folded.height);
                assert_eq!(Some(&kept.row), folded);
            }
        });
    }

    fn block(&mut self, follower: &mut Follower, load: (u64, u64), folds: u64) {
        let (parent, height) = (self.log.tip.clone(), self.log.tip.id.height.next());
        let mut sent = Vec::from_iter((0..self.dice.below(load.0)).map(|_| self.offer()));
        self.stock.extend(sent.iter().filter(|_| self.dice.one_in(3)).cloned());
        sent.retain(|_| !self.dice.one_in(6));
        sent.extend((0..self.dice.below(load.1)).map(|_| (self.action(), BTreeSet::new())));
        self.stock.extend(sent.last().cloned());
        for _ in 0..self.dice.below(4).min(self.stock.len() as u64) {
            let back = self.dice.pick(&[3, 30, 300]);
            sent.push(self.dice.pick(&self.stock[self.stock.len().saturating_sub(back)..]));
        }
        self.log.skipped = self.dice.pick(&[0, 0, 0, 0, 0, 0, 1, 20, 1000]);
        let mut contents = vec![Contents {
            transactions: sent.iter().map(|each| each.0.clone()).collect(),
            folds: Vec::new(),
        }];
        for shard in parent.table.shards().all() {
            let cuts = &parent.table.entry(shard).unwrap().cuts;
            if !cuts.is_empty() && self.dice.one_in(folds) {
                contents.push(
                    self.log.folding(again(&self.log.fold_of(shard, self.dice.pick(cuts).link.height.0))),
                );
            }
        }
        let ((pool, opening), payload) = (self.log.opening(), self.log.checked(&contents));
        let ran = parent.decide(&pool, &opening, &payload);
        let (state, outcomes) = (ran.block.state.clone(), &ran.block.step.changes.outcomes);

        let mut order = BTreeMap::new();
        for each in &sent {
            let is_repeat =
                self.decided.get(&each.0.id().0).is_some_and(|at| parent.id.height.since(*at) < 64);
            let outcome = outcomes.get(&each.0.id());
            assert_eq!(outcome.is_none(), is_repeat || each.0.read_height() >= height);
            order.extend(outcome.map(|outcome| (outcome.index, (each, outcome.verdict))));
        }
        let mut booked = BTreeMap::new();
        for (index, (each, verdict)) in order {
            let is_first = self.decided.insert(each.0.id().0, height).is_none();
            let kind = format!("{verdict:?}").replace(|each: char| each.is_ascii_digit(), "");
            *self
                .counts
                .entry(if each.0.action().is_some() { format!("action {kind}") } else { kind })
                .or_default() += 1;
            assert!(is_first || !matches!(verdict, Verdict::Committed { .. }), "it committed twice");
            if each.0.action().is_some() {
                continue;
            }
            let expected = self.judge(&parent, each, &booked);
            let is_full = verdict == Verdict::Full && matches!(expected, Verdict::Committed { .. });
            assert!(verdict == expected || is_full, "{verdict:?}, not {expected:?}, at {height}");
            let (Verdict::Committed { choice }, offer): (_, Offer) = (verdict, each.0.offer()) else {
                continue;
            };
            let writer = parent.registry.writer(&each.0.signer()).unwrap();
            for Write { key, value, basis } in offer.writes(choice).cloned() {
                *booked.entry(key.clone()).or_default() |= basis == Basis::Overwrite;
                let rows = self.rows.entry(key.clone()).or_default();
                rows.pop_if(|row| row.position.height == height);
                rows.push(Row { key, value, writer, position: Position { height, index } });
            }
        }

        let header = follower.follow(&self.log, &ran, &mut self.dice);
        self.log.push(ran.block);
        check_registry(&state.registry, &header, state.table.shards());
        for from in [0, self.dice.below(height.0)].into_iter().filter(|_| height.0 % 12 == 0) {
            let trusted = if from == 0 {
                self.log.genesis.header()
            } else {
                self.log.block(from).state.header().clone()
            };
            if let Some(route) = state.registry.route(Height(from)) {
                let leaf = self.log.block(route.end().unwrap().height.0).state.leaf.clone();
                again(&route).verify(&self.log.genesis, &trusted, leaf).unwrap();
                *self.counts.entry("routes".into()).or_default() += 1;
            }
        }
        self.check_reads();
    }
}

fn check_registry(registry: &Registry, header: &CertifiedHeader, shards: Shards) {
    let mut keys = BTreeSet::new();
    for (id, peer) in registry.peers() {
        let entry = registry.entry(id).unwrap();
        assert!(keys.insert(peer.key) && registry.find(&peer.key).unwrap().0 == id);
        assert!(!registry.account(peer.broker).unwrap().is_removed);
        assert!(entry.filling.iter().all(|(shard, _)| entry.shards.contains(shard)));
        for shard in shards.all() {
            let is_listed = registry.keepers(shard).any(|keeper| keeper.key == peer.key);
            assert!(is_listed == entry.shards.contains(&shard) || !is_listed && !entry.presence.is_present());
            let has_part = registry.vault(shard).unwrap().peers().any(|other| other == id);
            assert_eq!(has_part, entry.duties.iter().any(|duty| duty.vault == shard), "a duty is wrong");
        }
        again(&registry.registry_proof(Topic::Place(peer.key)))
            .check(header, Topic::Place(peer.key))
            .unwrap();
    }
    let vaults = Vec::from_iter(shards.all().map(|shard| registry.vault(shard).unwrap()));
    for vault in vaults {
        assert!(vault.safe <= vault.epochs());
    }
}

fn run(seed: u64) -> Counts {
    let mut dice = Dice::new(seed);
    let settings = Settings {
        shards: Shards::new(dice.pick(&[1, 2, 8])).unwrap(),
        epoch_blocks: dice.pick(&[2, 3, 8, 24]),
        crew: dice.pick(&[1, 5]),
        fold_period: dice.pick(&[1, 4, 64]),
        fold_periods_max: dice.pick(&[1, 16]),
        keepers_per_shard: dice.pick(&[1, 3, 20]),
        keeper_term_blocks: dice.pick(&[16, 16_384]),
        presence_epochs: 2,
        ..Settings::default()
    };
    let log = Log::new(found(&[(1, 2); STEWARD as usize + 2], settings));
    let (variety, folds) = (dice.pick(&[3, 12, 200, 4000]), dice.pick(&[1, 5, 400]));
    let load = dice.pick(&[(12, 2), (3, 16), (30, 8)]);
    let mut follower = Follower::of(&log);
    let (rows, names, stock, decided, known, counts) = Default::default();
    let witnesses = Vec::from_iter((0..7).map(|number| format!("b{number}")));
    let mut world = World { dice, log, variety, rows, names, witnesses, stock, decided, known, counts };
    for name in (0..5).flat_map(|broker| ["", ".0", ".1"].map(|peer| format!("b{broker}{peer}"))) {
        world.name(name);
    }
    (0..400).for_each(|_| world.block(&mut follower, load, folds));
    world.counts
}

#[test]
fn the_ledger_agrees_with_a_plain_model() {
    let sights = [
        "Committed { choice:  }",
        "Conflict { name: , changed_at: Height() }",
        "Denied(Held { name:  })",
        "TooOld",
    ];
    search(3, run, &sights);
}
