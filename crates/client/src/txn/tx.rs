//! One attempt's view of the store: reads that are all of one height, and writes that wait to be signed.
//!
//! Fetched rows are private to this module, and every method that tells anything of one names its key as read.
//! So nothing that a caller writes or stores can rest on a value that the seats do not check. Of a key that only
//! rules out a choice, they may check no more than that it still holds a value: see [`while_occupied`].
//! If that choice is worse than the only one offered, they may check nothing: see [`Tx::may_drop_fallbacks`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use proofs::claims::{Claims, GUARDS_MAX, Guard, Name};
use proofs::codec::List;
use proofs::read::{HolderProof, ProvenRow, ReadProof};
use proofs::registry::Sharing;
use proofs::row::Row;
use proofs::transaction::{BadTransaction, Basis, CHOICES_MAX, Offer, Part, Read, WINDOW_BLOCKS, Write};
use proofs::{CertifiedHeader, Folder, Height, Key, Position, Rule, Value};
use tokio::time::Instant;

use crate::client::Core;
use crate::rpc::allowances::{ReadKind, ReadPermit};
use crate::state::lease::Clocks;
use crate::txn::listings::Listings;
use crate::{At, Attempt, Client, Error, Lease, Rows};

/// How the nonce starts of a transaction that only checks its reads. A refusal that is certified writes nothing either, and a block
/// shows nothing else that tells the two apart.
pub(crate) const CHECK_MARK: &[u8] = b"check";

/// A proof without runs is sent only if the window will cover its fold for this many more blocks.
const FOLD_MARGIN_BLOCKS: u64 = 12;
/// An idle host checks a header about every 3 s. A tip of this age leaves two-thirds of the window.
const CHECKED_TIP_AGE_MAX: Duration = Duration::from_secs(4);
/// Shared rows that are larger than this are not kept once they have been read.
const SHARED_BYTES_MAX: usize = 4 << 10;
/// Before protocol version 3, an offer has a choice for each subset of so many keys.
const RESTLESS_MAX: usize = CHOICES_MAX.ilog2() as usize;

/// A transaction being put together. It commits only if nothing that it has read has changed by then.
#[derive(Clone)]
pub struct Tx(Arc<Shared>);

struct Shared {
    core: Arc<Core>,
    started: Instant,
    deadline: Instant,
    /// The client's height when the attempt began, or a higher one that the request asked for.
    floor: Height,
    /// The clocks before its nonce was drawn.
    began: Clocks,
    /// The client's lease when the attempt began. A later one may be of a height above the reads.
    lease: Option<Lease>,
    listings: Arc<Listings>,
    draft: Mutex<TxChanges>,
}

#[derive(Default)]
struct TxChanges {
    /// Fixed by the first read.
    header: Option<CertifiedHeader>,
    /// Whether that header was chosen before any read, so that a keeper may not hold its height.
    is_presumed: bool,
    /// Set when the caller did the reading, at a height of its own.
    named_height: Option<Height>,
    read_at: Option<Instant>,
    rows: BTreeMap<Key, ProvenRow>,
    /// The proofs that held keys were read with, each with its keys in order.
    proofs: Vec<(Vec<Key>, Box<ReadProof>)>,
    /// Whether to use none of `proofs`, and fetch whole ones instead.
    proves_whole: bool,
    lists: BTreeMap<Folder, Vec<Row>>,
    checked: BTreeSet<Read>,
    writes: BTreeMap<Key, Option<Value>>,
    choices: Vec<Vec<Write>>,
    claims: Option<Arc<Claims>>,
    /// The keys whose values rule out a choice, and where each was last written.
    occupied: BTreeMap<Key, Position>,
    /// Those of them that rule out a choice which is better than any that is free.
    ahead: BTreeSet<Key>,
    /// Whether the best free choice rests on none of the others.
    may_drop_fallbacks: bool,
    /// Those others, once the offer has only the best choice and so does not depend on them.
    dropped: BTreeSet<Key>,
    /// Those in `occupied` that may be written again without spoiling the offer, which then has only the best choice.
    restless: Vec<Key>,
    /// Whether those of `writes` whose keys were not read are wanted whatever the keys hold.
    overwrites: bool,
    /// Whether to send it even if it writes nothing.
    needs_certifying: bool,
    /// Whether a check of its reads is all that its caller has asked for.
    is_check: bool,
    needs_fresh_reads: bool,
    is_fresh: bool,
    /// How long its request has waited for room, if the request has yet to pass a shard's admission.
    admission_wait: Option<std::time::Duration>,
    /// Whether it has read through a snapshot, which names nothing as read.
    has_unnamed_reads: bool,
    refusal_guards: Option<List<Guard, GUARDS_MAX>>,
}

impl TxChanges {
    /// Whether it has read a block of that `protocol`, or of a later one.
    fn has(&self, rule: Rule) -> bool {
        self.header.as_ref().is_some_and(|header| header.protocol.has(rule))
    }
}

impl Tx {
    #[boxed]
    pub async fn get(&self, key: &Key) -> Result<Option<Value>, Error> {
        Ok(self.get_all(std::slice::from_ref(key)).await?.pop().flatten())
    }

    /// Reads all of `keys` in one round trip. A key that this transaction has written holds what it wrote.
    #[boxed]
    pub async fn get_all(&self, keys: &[Key]) -> Result<Vec<Option<Value>>, Error> {
        self.fetch(keys.iter()).await?;
        let value = |key| {
            let stored = self.row(key).and_then(|row| row.value);
            self.0.draft.lock().writes.get(key).cloned().unwrap_or(stored)
        };
        Ok(keys.iter().map(value).collect())
    }

    /// Every key directly in `folder`, in order. Any other write there before this commits is a conflict.
    #[boxed]
    pub async fn list(&self, folder: &Folder) -> Result<Vec<(Key, Value)>, Error> {
        while !self.0.draft.lock().lists.contains_key(folder) {
            let _permit = self.admit_read(&folder.hash()).await?;
            let (client, at) = (Client { core: self.0.core.clone(), _tasks: Arc::default() }, self.at());
            let listing = self.0.listings.list(&client, folder, at, self.0.deadline).boxed().await?;
            if let At::Exactly(read_height) = at
                && read_height < listing.header.height
            {
                return Err(Error::TooOld { read_height });
            }
            self.keep(listing.header, |draft| _ = draft.lists.insert(folder.clone(), listing.rows));
        }
        self.check(Read::Folder(folder.clone()));
        let draft = self.0.draft.lock();
        let stored = draft.lists[folder].iter().map(|row| (&row.key, &row.value));
        let merged: BTreeMap<_, _> =
            stored.chain(draft.writes.iter().filter(|(key, _)| folder.holds(key))).collect();
        Ok(merged.into_iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect())
    }

    pub fn put(&self, key: Key, value: Value) {
        self.write(key, Some(value));
    }

    pub fn delete(&self, key: Key) {
        self.write(key, None);
    }

    /// Sets what the transaction asks of resources. That commits with its writes, all or nothing. It can make no choices.
    pub fn claim(&self, claims: impl Into<Arc<Claims>>) {
        self.0.draft.lock().claims = Some(claims.into());
    }

    /// Whether its reads reflect every write that was confirmed before the request began.
    pub fn is_fresh(&self) -> bool {
        self.0.draft.lock().is_fresh
    }

    /// Says that the refusal which the body is about to give stays true unless one of `guards` is tripped. Without any, a
    /// refusal that rests on a [snapshot](Self::snapshot) is stored only after a proof of freshness.
    pub fn guard_refusal(&self, guards: List<Guard, GUARDS_MAX>) {
        self.0.draft.lock().refusal_guards = Some(guards);
    }

    /// Has nothing sent unless the reads reflect every write that was confirmed before the request began. That takes a
    /// block more. It is for a transaction that would do harm just by being seen, since even one that conflicts is.
    pub fn send_only_if_fresh(&self) {
        self.0.draft.lock().needs_fresh_reads = true;
    }

    /// Fails unless [`Self::is_fresh`]. A body that passes the error on is run again after a proof of freshness.
    pub fn require_fresh(&self) -> Result<(), Error> {
        self.send_only_if_fresh();
        if self.is_fresh() { Ok(()) } else { Err(Error::Stale { height: self.0.floor }) }
    }

    /// Fails as [`Self::require_fresh`] does, unless its reads are made under a [`Lease`] that still holds. A proof that was
    /// made within the request lasts no longer than any other, since the machine may have slept.
    pub fn require_recent(&self) -> Result<(), Error> {
        if self.lease().is_some_and(|lease| self.0.core.holds(&lease)) {
            return Ok(());
        }
        self.0.draft.lock().is_fresh = false;
        self.require_fresh()
    }

    /// The lease that its reads are made under, which may have ended since.
    pub fn lease(&self) -> Option<Lease> {
        self.0.lease
    }

    /// Says that nothing that goes with the best free choice rests on what [`Self::choose`] has told of worse ones. If
    /// those keep changing, the best is then offered alone.
    pub fn may_drop_fallbacks(&self) {
        self.0.draft.lock().may_drop_fallbacks = true;
    }

    pub(crate) fn began(&self) -> Clocks {
        self.0.began
    }

    pub(crate) fn note_fresh(&self) {
        self.0.draft.lock().is_fresh = true;
    }

    pub(crate) fn note_unnamed_reads(&self) {
        self.0.draft.lock().has_unnamed_reads = true;
    }

    /// Leaves only what makes sure that a refusal is true where it is stored.
    pub(crate) fn withdraw_for_refusal(&self) {
        self.withdraw_writes();
        let draft = &mut *self.0.draft.lock();
        match draft.refusal_guards.take() {
            Some(guards) => draft.claims = Some(Arc::new(Claims { guards, ..Claims::default() })),
            None => draft.needs_fresh_reads |= draft.has_unnamed_reads,
        }
    }

    pub(crate) fn needs_fresh_reads(&self) -> bool {
        self.0.draft.lock().needs_fresh_reads
    }

    pub(crate) fn new(
        core: Arc<Core>,
        min_height: Height,
        deadline: Instant,
        listings: Arc<Listings>,
    ) -> Self {
        core.follow_host();
        let (started, began, lease) = (Instant::now(), core.clocks(), core.lease());
        let floor = core.height().max(min_height).max(lease.map_or(Height(0), |lease| lease.height));
        Self(Arc::new(Shared {
            floor,
            began,
            lease,
            core,
            started,
            deadline,
            listings,
            draft: Mutex::default(),
        }))
    }

    /// Reads at the client's tip, if a host keeps that recent. No read then needs a certificate checked, and all are of one
    /// height. It suits claims, which the seats fit around whatever has been taken since.
    pub(crate) fn read_at_checked_tip(&self) {
        let (core, tip) = (&self.0.core, self.0.core.tip());
        if core.config.host.is_some() && tip.height >= self.0.floor && core.age(&tip) <= CHECKED_TIP_AGE_MAX {
            let draft = &mut *self.0.draft.lock();
            (draft.header, draft.is_presumed) = (Some(tip), true);
        }
    }

    /// Like [`Self::at`], for a reader that can make use of an answer of a greater height.
    pub(crate) fn at_or_later(&self) -> At {
        match self.at() {
            At::Exactly(height) if self.0.draft.lock().is_presumed => At::Preferably(height),
            at => at,
        }
    }

    /// An answer of a greater height has not shown what this transaction's height held.
    pub(crate) fn insist_on_height(&self) {
        self.0.draft.lock().is_presumed = false;
    }

    pub(crate) fn write(&self, key: Key, value: Option<Value>) {
        self.0.draft.lock().writes.insert(key, value);
    }

    pub(crate) fn check(&self, read: Read) {
        self.0.draft.lock().checked.insert(read);
    }

    /// Gets `keys` in one round trip, and tells nothing of them yet.
    pub(crate) async fn fetch(&self, keys: impl Iterator<Item = &Key>) -> Result<(), Error> {
        let keys = Vec::from_iter(keys.filter(|key| !self.has_or_recalls(key)).cloned());
        // Most calls find their keys fetched. A read's future is large, and would be copied with each caller's.
        if keys.is_empty() { Ok(()) } else { Box::pin(self.fetch_missing(keys)).await }
    }

    /// Whether `key` needs no read: it has been fetched, or the transaction's header shows what it holds.
    fn has_or_recalls(&self, key: &Key) -> bool {
        let (core, TxChanges { rows, header, .. }) = (&self.0.core, &mut *self.0.draft.lock());
        if rows.contains_key(key) {
            return true;
        }
        let recalled =
            header.as_ref().and_then(|header| core.key_material.at(key, header, &core.config.genesis));
        recalled.map(|row| rows.insert(key.clone(), row)).is_some()
    }

    /// Like [`Self::prefetch`], for a few keys that many transactions read. Transactions of one height share one proof.
    #[boxed]
    pub async fn prefetch_shared(&self, keys: &[Key]) -> Result<(), Error> {
        if keys.iter().all(|key| self.has_or_recalls(key)) {
            return Ok(());
        }
        let Some(height) = self.header().map(|header| header.height) else {
            return self.fetch(keys.iter()).await;
        };
        let read = || async {
            self.fetch(keys.iter()).await?;
            Ok::<_, Error>(Vec::from_iter(keys.iter().map(|key| self.peek(key))))
        };
        let is_small = |rows: &Vec<ProvenRow>| {
            rows.iter().filter_map(ProvenRow::row).map(Row::bytes).sum::<usize>() <= SHARED_BYTES_MAX
        };
        let rows = self.0.core.shared_rows.get((height, keys.to_vec()), read, is_small).await?;
        self.0.draft.lock().rows.extend(keys.iter().cloned().zip(rows));
        Ok(())
    }

    async fn fetch_missing(&self, mut keys: Vec<Key>) -> Result<(), Error> {
        keys.sort_unstable();
        keys.dedup();
        loop {
            keys.retain(|key| !self.0.draft.lock().rows.contains_key(key));
            if keys.is_empty() {
                return Ok(());
            }
            let _permit = self.admit_read(&keys[0].folder_hash()).await?;
            let mut proofs = Vec::new();
            let show = |rows: &[ProvenRow], proof| {
                if rows.iter().any(|row| self.is_held(row.key())) {
                    proofs.push((rows.iter().map(|row| row.key().clone()).collect(), proof));
                }
            };
            let read = match self.gathered(&keys).await {
                Some(read) => read,
                None => {
                    Box::pin(self.0.core.read_showing(&keys, self.at_or_later(), self.0.deadline, show))
                        .await?
                }
            };
            if let At::Preferably(height) = self.at_or_later()
                && height < read.header.height
            {
                let earlier = read.rows.iter().map(|row| row.unchanged_since(height));
                match earlier.collect::<Option<Vec<_>>>() {
                    Some(rows) => self.0.draft.lock().rows.extend(keys.iter().cloned().zip(rows)),
                    None => self.insist_on_height(),
                }
                continue;
            }
            self.keep(read.header, |draft| {
                draft.rows.extend(keys.iter().cloned().zip(read.rows));
                draft.proofs.extend(proofs);
            });
        }
    }

    /// What `keys` hold, if the client is busy and has had them proved with other callers'. A held key needs a proof of its own.
    async fn gathered(&self, keys: &[Key]) -> Option<Rows> {
        let Shared { core, deadline, .. } = &*self.0;
        let height = core.gathers_at(self.at_or_later(), keys.len())?;
        keys.iter().all(|key| !self.is_held(key)).then_some(())?;
        let (header, rows) = core.gather_keys(keys, height, *deadline)?.await.ok()?;
        Some(Rows { header, rows })
    }

    /// The newest write to a key that has been fetched. The transaction now commits only if the key is unchanged.
    pub(crate) fn row(&self, key: &Key) -> Option<Row> {
        let draft = &mut *self.0.draft.lock();
        draft.checked.insert(Read::Key(key.clone()));
        draft.rows.get(key).expect("the key has been fetched").row().cloned()
    }

    /// The same for a marker that can no longer be begun. Its key stays out of the transaction, and so out of the block.
    pub(crate) fn closed_marker(&self, key: &Key) -> Option<Row> {
        self.0.draft.lock().rows.get(key).expect("the key has been fetched").row().cloned()
    }

    /// Adds the next best choice, which sets `keys` to `value` unless one of them has changed. Those keys are named
    /// as read in the choice alone, so that a lost race for one falls through to the next choice.
    ///
    /// If a key holds a value, and is not among those `vacated`, no choice is added and that row is the error.
    pub(crate) fn choice(&self, keys: &[Key], value: &Value, vacated: &[Key]) -> Result<(), Box<Row>> {
        let draft = &mut *self.0.draft.lock();
        let mut rows =
            keys.iter().filter(|key| !vacated.contains(key)).filter_map(|key| draft.rows[key].row());
        if let Some(row) = rows.find(|row| row.value.is_some()) {
            draft.occupied.insert(row.key.clone(), row.position);
            draft.ahead.extend(draft.choices.is_empty().then(|| row.key.clone()));
            return Err(row.clone().into());
        }
        let write = |key: &Key| Write { key: key.clone(), value: Some(value.clone()), basis: Basis::Read };
        draft.choices.push(keys.iter().map(write).collect());
        Ok(())
    }

    pub(crate) fn occupied(&self) -> BTreeMap<Key, Position> {
        self.0.draft.lock().occupied.clone()
    }

    /// Finds the keys that ruled out a choice `earlier` too, and have been written since. Call it once the body has run.
    pub(crate) fn bear_with_rewrites(&self, earlier: &BTreeMap<Key, Position>) {
        let draft = &mut *self.0.draft.lock();
        let is_restless = |(key, at): &(&Key, &Position)| {
            earlier.get(*key).is_some_and(|first| first < *at)
                && !draft.checked.contains(&Read::Key((*key).clone()))
                && !draft.choices.is_empty()
        };
        let mut restless = Vec::from_iter(draft.occupied.iter().filter(is_restless));
        if restless.is_empty() {
            return;
        }
        if draft.may_drop_fallbacks {
            draft.dropped = draft.occupied.keys().filter(|key| !draft.ahead.contains(key)).cloned().collect();
        }
        restless.retain(|(key, _)| !draft.dropped.contains(key));
        restless.sort_by_key(|(_, at)| std::cmp::Reverse(*at));
        let most = if draft.has(Rule::Turns) { usize::MAX } else { RESTLESS_MAX };
        draft.restless = restless.into_iter().take(most).map(|(key, _)| key.clone()).collect();
        draft.choices.truncate(1);
        // One of those writes may be this very booking, made through another client.
        draft.needs_fresh_reads = true;
    }

    /// Which of the body's choices has committed, if the offer's choice number `committed` has.
    pub(crate) fn chosen(&self, committed: u8) -> usize {
        if self.0.draft.lock().restless.is_empty() { committed.into() } else { 0 }
    }

    /// Leaves only the best choice. The others' keys are named as read, so the seats check all that was seen of them.
    pub(crate) fn withdraw_fallbacks(&self) {
        let TxChanges { choices, checked, .. } = &mut *self.0.draft.lock();
        checked.extend(choices.drain(1..).flatten().map(|write| Read::Key(write.key)));
        // The best choice names its own keys.
        choices[0].iter().for_each(|write| _ = checked.remove(&Read::Key(write.key.clone())));
    }

    /// Their keys are named as read, since the answer rests on their being free.
    pub(crate) fn withdraw_choices(&self) {
        let TxChanges { choices, checked, .. } = &mut *self.0.draft.lock();
        checked.extend(choices.drain(..).flatten().map(|write| Read::Key(write.key)));
    }

    /// Forgets all that was to be written, and keeps what has been read.
    pub(crate) fn withdraw_writes(&self) {
        let draft = &mut *self.0.draft.lock();
        (draft.writes, draft.choices, draft.claims, draft.is_check) = Default::default();
    }

    /// Leaves nothing to send.
    pub(crate) fn withdraw_offer(&self) {
        self.withdraw_writes();
        self.0.draft.lock().needs_certifying = false;
    }

    /// Each key that it writes, in any choice.
    pub(crate) fn written_keys(&self) -> Vec<Key> {
        let draft = self.0.draft.lock();
        draft.writes.keys().chain(draft.choices.iter().flatten().map(|write| &write.key)).cloned().collect()
    }

    /// Writes `key` if `choice` commits. With no choices, the common part is choice 0.
    pub(crate) fn write_with(&self, choice: usize, key: Key, value: Option<Value>) {
        let draft = &mut *self.0.draft.lock();
        match draft.choices.get_mut(choice) {
            Some(writes) => writes.push(Write { key, value, basis: Basis::Unread }),
            None => _ = draft.writes.insert(key, value),
        }
    }

    /// Lets writes to open keys that were not read commit even if those keys have changed.
    pub(crate) fn overwrite(&self) {
        self.0.draft.lock().overwrites = true;
    }

    pub(crate) fn require_admission(&self, waited: std::time::Duration) {
        self.0.draft.lock().admission_wait = Some(waited);
    }

    /// Waits for the keepers of `folder` to have room, if this is among a request's first reads.
    pub(crate) async fn admit_read(&self, folder: &proofs::Hash) -> Result<Option<ReadPermit<'_>>, Error> {
        let waited = |draft: &TxChanges| draft.admission_wait.filter(|_| draft.read_at.is_none());
        let Some(waited) = waited(&self.0.draft.lock()) else { return Ok(None) };
        self.0.core.admit_read(folder, ReadKind::OfAWrite, waited).await.map(Some)
    }

    /// Has held keys proved as of the read height, which takes more bytes and lasts longer in the window.
    pub(crate) fn prove_whole(&self) {
        self.0.draft.lock().proves_whole = true;
    }

    fn is_held(&self, key: &Key) -> bool {
        matches!(self.0.core.sharing(key), Some(Sharing::Held { .. }))
    }

    /// The proof that `keys` were read with, less its runs, if the window is likely to cover those.
    fn folded_proof(&self, keys: &[Key]) -> Option<HolderProof> {
        let (core, draft) = (&self.0.core, self.0.draft.lock());
        if draft.proves_whole || draft.named_height.is_some() {
            return None;
        }
        // A proof's tree shows every key that was read, so one that is mostly about other keys would save nothing.
        let mut proofs = draft.proofs.iter().filter(|(read, _)| read.len() <= 2 * keys.len());
        let proof = proofs.find_map(|(read, proof)| {
            let places: Option<Vec<_>> = keys.iter().map(|key| read.binary_search(key).ok()).collect();
            proof.without_runs(places?)
        })?;
        let oldest = core.height().minus(WINDOW_BLOCKS - FOLD_MARGIN_BLOCKS).max(core.settings().origin);
        (proof.as_of() >= oldest).then_some(proof)
    }

    /// Has the seats judge every read as of `height`.
    pub(crate) fn name_height(&self, height: Height) {
        self.0.draft.lock().named_height = Some(height);
    }

    /// Whether it has read key material that is newer than its named height, and so cannot depend on that.
    pub(crate) fn has_read_newer_key_material(&self) -> bool {
        let draft = self.0.draft.lock();
        draft.rows.values().filter_map(ProvenRow::row).any(|row| {
            draft.named_height.is_some_and(|named| named < row.position.height)
                && Key::is_key_material(row.key.as_str().as_bytes())
        })
    }

    /// Depends on nothing that it has read so far. None of its writes may rest on that.
    pub(crate) fn forget_reads(&self) {
        self.0.draft.lock().checked.retain(|read| read.as_str() == Read::TURN);
    }

    /// Has the seats certify that the reads still hold, even if nothing is written.
    pub(crate) fn certify(&self) {
        self.0.draft.lock().needs_certifying = true;
    }

    /// Marks a transaction that is sent only to have its reads checked.
    pub(crate) fn mark_as_check(&self) {
        self.0.draft.lock().is_check = true;
    }

    /// What a key that has been fetched holds. The transaction does not depend on it.
    pub(crate) fn peek(&self, key: &Key) -> ProvenRow {
        self.0.draft.lock().rows[key].clone()
    }

    /// Reads at the height of `header` from now on, unless an earlier answer has fixed another.
    pub(crate) fn fix(&self, header: CertifiedHeader) {
        self.keep(header, |_| {});
    }

    pub(crate) fn at(&self) -> At {
        self.0
            .draft
            .lock()
            .header
            .as_ref()
            .map_or(At::AtLeast(self.0.floor), |header| At::Exactly(header.height))
    }

    /// Two first reads at once may come back at different heights. The later to arrive is then made again.
    fn keep(&self, header: CertifiedHeader, put: impl FnOnce(&mut TxChanges)) {
        let (draft, height) = (&mut *self.0.draft.lock(), header.height);
        if draft.header.get_or_insert(header).height == height {
            draft.read_at = Some(Instant::now());
            put(draft);
        }
    }

    pub(crate) fn reader(&self) -> (&Arc<Core>, Instant) {
        (&self.0.core, self.0.deadline)
    }

    pub(crate) fn choice_count(&self) -> usize {
        self.0.draft.lock().choices.len()
    }

    pub(crate) fn header(&self) -> Option<CertifiedHeader> {
        self.0.draft.lock().header.clone()
    }

    /// Whether there is anything to write or to certify.
    pub(crate) fn has_offer(&self) -> bool {
        let draft = self.0.draft.lock();
        !draft.writes.is_empty()
            || !draft.choices.is_empty()
            || draft.claims.is_some()
            || draft.needs_certifying
    }

    /// What is to be signed, unless there is nothing to write or to certify.
    pub(crate) async fn offer(&self) -> Result<Option<Offer>, Error> {
        if !self.has_offer() {
            return Ok(None);
        }
        let Shared { core, deadline, draft, .. } = &*self.0;
        let (named_height, common, choices) = {
            let TxChanges {
                named_height,
                checked,
                writes,
                choices,
                occupied,
                dropped,
                restless,
                overwrites,
                ..
            } = &mut *draft.lock();
            let must_not_change = |key: &&Key| !restless.contains(key) && !dropped.contains(key);
            checked.extend(occupied.keys().filter(must_not_change).cloned().map(Read::Key));
            let unread = if *overwrites { Basis::Overwrite } else { Basis::Unread };
            let write = |(key, value): (Key, _)| Write {
                basis: if checked.remove(&Read::Key(key.clone())) { Basis::Read } else { unread },
                key,
                value,
            };
            let mut writes = Vec::from_iter(std::mem::take(writes).into_iter().map(write));
            let choices = if restless.is_empty() {
                choices.drain(..).map(|writes| part(Vec::new(), writes)).collect::<Result<_, _>>()?
            } else {
                writes.extend(choices.drain(..).flatten());
                while_occupied(restless)?
            };
            let common = part(std::mem::take(checked).into_iter().collect(), writes)?;
            (*named_height, common, List::new(choices).map_err(|_| BadTransaction::TooManyKeys)?)
        };
        let read_height = match named_height.or(self.header().map(|header| header.height)) {
            Some(height) => height,
            None => {
                let tip = core.recent(*deadline).await?;
                self.keep(tip.clone(), |_| {});
                tip.height
            }
        };
        let mut nonce = core.nonce();
        if draft.lock().is_check {
            nonce[..CHECK_MARK.len()].copy_from_slice(CHECK_MARK);
        }
        let mut offer = Offer {
            nonce,
            read_height,
            common,
            choices,
            holders: List::default(),
            action: None,
            claims: draft.lock().claims.take(),
        };
        core.learn_namespaces(&offer, *deadline).await?;
        let is_held = |key: &&Key| self.is_held(key);
        let written = offer.parts().flat_map(|part| &part.writes).map(|write| &write.key);
        let deeds = offer.claims.iter().flat_map(|claims| &claims.deeds).flat_map(Name::deed_keys);
        let named = deeds.chain(offer.claims.as_ref().and_then(|claims| claims.origin_key()));
        let held = Vec::from_iter(BTreeSet::from_iter(written.filter(is_held).cloned().chain(named)));
        // One that is too old already is aborted before the seats look for proofs.
        if !held.is_empty() && core.height().since(read_height) <= WINDOW_BLOCKS {
            let prove = async |(shard, places): (_, Vec<usize>)| {
                let keys = List::first_of(places.into_iter().map(|place| held[place].clone()));
                if let Some(proof) = self.folded_proof(&keys) {
                    return Ok((keys, proof));
                }
                let read = core.read_shard(shard, &keys, At::Exactly(read_height), *deadline).await?;
                Ok::<_, Error>((keys, HolderProof::Whole(*read.proof)))
            };
            let holders = try_join_all(core.by_shard(&held).into_iter().map(prove)).await?;
            offer.holders = List::new(holders).map_err(|_| BadTransaction::TooManyKeys)?;
        }
        draft.lock().proofs = Vec::new();
        Ok(Some(offer))
    }

    /// The record of this attempt, as far as its reads go.
    pub(crate) fn attempt(&self) -> Attempt {
        let draft = self.0.draft.lock();
        let header = draft.header.as_ref().filter(|_| draft.named_height.is_none());
        let rows = draft.rows.iter().filter(|_| header.is_some());
        Attempt {
            started: self.0.started,
            read: draft.read_at,
            sent: None,
            answered: None,
            ended: Instant::now(),
            read_height: draft.named_height.or(header.map(|header| header.height)),
            read_time: header.map(|header| header.time),
            reads: rows.map(|(key, row)| (key.clone(), row.value().cloned())).collect(),
            lists: draft.lists.clone().into_iter().collect(),
            checked: Vec::new(),
            writes: Vec::new(),
            ticket: None,
            fate: None,
        }
    }
}

/// Choices that write nothing, of which one commits just if each of `keys`, which all held values, still holds one.
///
/// There is one that reads each subset of `keys`, after all that read more. The seats stop at a choice whose changed keys
/// were all last deleted. So if they reach one that has not changed, each key that it leaves out holds a value: the
/// choice that reads that key besides was passed over for that key alone.
///
/// More than [`RESTLESS_MAX`] keys need protocol version 3. One choice then reads them all, and the next reads none.
fn while_occupied(keys: &[Key]) -> Result<Vec<Part>, BadTransaction> {
    if keys.len() > RESTLESS_MAX {
        return Ok(vec![part(keys.iter().cloned().map(Read::Key).collect(), Vec::new())?, Part::default()]);
    }
    let reads = |subset: usize| {
        let keys = keys.iter().enumerate().filter(|(place, _)| subset >> place & 1 == 1);
        keys.map(|(_, key)| Read::Key(key.clone())).collect()
    };
    (0..1 << keys.len()).rev().map(|subset| part(reads(subset), Vec::new())).collect()
}

fn part(reads: Vec<Read>, writes: Vec<Write>) -> Result<Part, BadTransaction> {
    match (List::new(reads), List::new(writes)) {
        (Ok(reads), Ok(writes)) => Ok(Part { reads, writes }),
        _ => Err(BadTransaction::TooManyKeys),
    }
}
