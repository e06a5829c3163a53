//! Receipts: files that prove, to anyone who has the genesis file, between which heights a broker held a door.
//!
//! That a claim was committed proves nothing, since it may have been queued. So a receipt has the facility's deed, its
//! lanes' names and all that counts in the appointment's pages, under one certified header. The verifier replays them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use borsh::{BorshDeserialize, BorshSerialize};
use client::{KeyRange, Snapshot};
use futures::future::try_join_all;
use jiff::tz::TimeZone;
use proofs::claims::{
    self, Claim, Edit, Entry, Fact, Hold, Label, Limits, Moment, Page, Position, Shown, Tag, Target, Tenure,
    View,
};
use proofs::codec::{self, List};
use proofs::provenance::{Provenance, ReceiptFile, Vouched, Witnesses};
use proofs::read::{Scan, ScanProof, Sieve};
use proofs::row::Row;
use proofs::{BadProof, BrokerId, CertifiedHeader, Genesis, Height, Key, Rule, Time};

use crate::fetch::survey::header_of;
use crate::model::name::{Id, Name};
use crate::model::old_keys;
use crate::model::site::Site;
use crate::model::time::{DAY_MINUTES, Span};
use crate::model::title::Title;
use crate::replay::frozen::{self, Era, Unmeasured};
use crate::replay::judge::{Judged, Rows, Scope, judge};
use crate::replay::marks::{Mark, marks};
use crate::replay::stretch::page_of;
use crate::replay::survey::{Survey, counted};
use crate::replay::timeline::made;
use crate::{Error, Freight, State};

/// What [`Freight::receipt`] gives.
#[derive(Clone, Debug)]
pub enum Receipt {
    /// The transaction of a revision that protocol version 1 made.
    Transaction(Box<ReceiptFile>),
    Claims(Box<ClaimReceipt>),
}

/// A claim that an appointment held a door.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ClaimReceipt {
    pub provenance: Provenance,
    pub subject: Subject,
    /// Each range that the verifier needs, with its proofs.
    pub scans: List<(KeyRange, List<ScanProof, 4096>), 4096>,
}

/// Which claims a receipt is about.
#[derive(Clone, Debug)]
pub struct Subject {
    pub facility: Label,
    pub holder: BrokerId,
    pub tag: Tag,
    /// Those of the revision, or all that the appointment has had if those few would mislead.
    pub pages: List<Page, 255>,
    /// The transaction that moved or ended the appointment, for a receipt of where it was until then.
    pub before: Option<Position>,
    /// Whether the pages are shown without their evicted rows, as they must be after a flood.
    pub skips_evicted: bool,
    /// Gifts under that id which these pages cannot rule out, and the appointment's whole history does. Only a modified owner makes one.
    pub strays: List<Position, { 2 * Limits::PROTOCOL.counted_rows }>,
}

proofs::extended!(Subject { facility, holder, tag, pages, before, skips_evicted } + { strays });

/// What a receipt proves.
#[derive(Clone, Debug, PartialEq)]
pub struct DoorHeld {
    pub holder: BrokerId,
    pub id: String,
    pub facility: String,
    pub door: String,
    pub start: String,
    pub minutes: u32,
    /// It has no position if the door was booked under protocol version 1.
    pub from: Moment,
    /// There is none if the door is still held at the receipt's own height. It has no position if the claim lapsed.
    pub until: Option<Moment>,
    /// Present if the claim had not been confirmed or approved by then, and so was no firm booking.
    pub hold: Option<Hold>,
    /// Whether the facility's owner gave it some of that door and time. The holder has then not signed for all of it.
    pub is_given: bool,
    /// Every mark beside its claims of those days, up to the receipt's own height.
    pub marks: Vec<Mark>,
}

/// The rows that have been proved, by range.
#[derive(Default)]
struct Evidence(BTreeMap<KeyRange, Arc<[Row]>>);

enum Unproved {
    /// The evidence lacks these ranges.
    Lacks(Vec<KeyRange>),
    /// The evidence lacks version 1's record of an appointment whose holder the genesis file does not name.
    LacksRecord(BrokerId, Id),
    /// A page has a flood, so it must be shown without its evicted rows.
    Flooded,
    Untrue(&'static str),
}

const NEVER_STOOD: Unproved = Unproved::Untrue("its rows do not show that the appointment held a door");

impl Evidence {
    fn add(
        &mut self,
        header: &CertifiedHeader,
        range: KeyRange,
        proofs: &[ScanProof],
    ) -> Result<(), BadProof> {
        let rows = alone(&range).check_all(header.table, proofs)?.remove(0).rows;
        self.0.insert(range, rows.into_iter().filter(|row| row.value.is_some()).collect());
        Ok(())
    }

    fn ranges(&self, ranges: impl IntoIterator<Item = KeyRange>) -> Result<Vec<Arc<[Row]>>, Unproved> {
        let (had, lacked): (Vec<_>, Vec<_>) =
            ranges.into_iter().partition(|range| self.0.contains_key(range));
        if lacked.is_empty() {
            Ok(had.iter().map(|range| self.0[range].clone()).collect())
        } else {
            Err(Unproved::Lacks(lacked))
        }
    }

    fn rows(&self, keys: &[Key]) -> Result<Vec<Option<Row>>, Unproved> {
        Ok(self.ranges(keys.iter().map(KeyRange::only))?.iter().map(|rows| rows.first().cloned()).collect())
    }

    /// Where `holder` keeps version 1's record of `id`. Only the holder writes there, so a row also shows its name.
    fn record_key(&self, genesis: &Genesis, holder: BrokerId, id: Id) -> Result<Key, Unproved> {
        let is_its = |row: &&Row| row.writer.broker == holder && old_keys::is_record(&row.key);
        let shown = || Some(&self.0.values().flat_map(|rows| rows.iter()).find(is_its)?.key.namespace()[1..]);
        let name = genesis.registry().broker(holder).map(|broker| &*broker.name).or_else(shown);
        let name = name.and_then(|name| name.parse::<proofs::registry::Name>().ok());
        name.map(|name| old_keys::record_key(&name, id)).ok_or(Unproved::LacksRecord(holder, id))
    }

    fn survey(
        &self,
        genesis: &Genesis,
        header: &CertifiedHeader,
        subject: &Subject,
    ) -> Result<Survey, Unproved> {
        let id = Name::of_label(&subject.facility).ok_or(NEVER_STOOD)?;
        let title = Title::new(&id, None, &self.rows(&Title::keys(&id, None))?).ok_or(NEVER_STOOD)?;
        let (mut cells, mut rows) = (Vec::new(), Vec::new());
        for page in subject.pages.iter().copied().collect::<BTreeSet<_>>() {
            let [after, before] = old_keys::around_cells(&id, [page; 2]);
            let old = self.ranges(
                genesis.may_have_old_rows(header).then(|| KeyRange::strictly_between(&after, &before)),
            )?;
            let old = old.iter().flat_map(|rows| rows.iter()).filter_map(|row| frozen::parse_cell(&id, row));
            let old = Unmeasured::new(&title, old);
            let records = old.in_doubt().into_iter().map(|(holder, id)| self.record_key(genesis, holder, id));
            let old = old.measure(self.rows(&records.collect::<Result<Vec<_>, _>>()?)?.iter().flatten());
            let skips_evicted = subject.skips_evicted && !old.iter().any(|cells| cells.is_inherited);
            let sieve = if skips_evicted { Sieve::counted } else { Sieve::first };
            let its = self.ranges([counted(&title.resource, [page; 2], old.len(), sieve)])?.remove(0);
            let is_whole =
                || Sieve::first(Limits::PROTOCOL.counted_rows).skips_none(its.iter().map(|row| &row.key));
            if !subject.skips_evicted && !is_whole() {
                return Err(Unproved::Flooded);
            }
            cells.extend(old);
            rows.push(its);
        }
        let [mut lane_names, plan] = Site::ranges(&title.resource);
        // A receipt names its ranges, and those of version 2 have always named this one.
        if !header.protocol.has(Rule::BoundedLaneNames) {
            lane_names = lane_names.sieved(Sieve::first(usize::MAX));
        }
        let head = self.ranges([lane_names, plan])?;
        let site = Arc::new(Site::new(title, &head[0], head[1].first()));
        Ok(Survey::new(site, header.clone(), [], &rows, &cells))
    }

    /// The prover calls this too, to learn what else the verifier will need.
    fn replay(
        &self,
        genesis: &Genesis,
        header: &CertifiedHeader,
        subject: &Subject,
    ) -> Result<DoorHeld, Unproved> {
        let survey = self.survey(genesis, header, subject)?;
        let (holder, tag) = (subject.holder, subject.tag);
        let judged = &subject.judge(&survey);
        let counts = |claim: &&Claim| {
            (claim.holder, claim.tag) == (holder, tag)
                && (claim.origin.is_none() || judged.counts(claim.target))
        };
        let own = survey.views.iter().flat_map(View::claims).filter(counts);
        let lapses = own.clone().filter(|claim| claim.state == claims::State::Lapsed);
        let lapse = lapses.filter_map(|claim| Some(Moment { time: claim.hold?.lapse, position: None })).max();
        let lapse = lapse.filter(|_| !own.clone().any(|claim| claim.is_live()));
        // A note or a confirmation ends nothing, unless its transaction also takes more time.
        let is_end = |entry: &&Entry| {
            !matches!(entry.fact, Fact::Amendment { edit: Edit::Note(_) | Edit::Confirm, .. })
                || own.clone().any(|claim| made(claim) == entry.moment())
        };
        let mut changes = own.clone().flat_map(|claim| &claim.amendments).filter(is_end).map(Entry::moment);
        let mut end = |position| changes.find(|moment| moment.position == Some(position));
        let end = subject.before.map(|position| end(position).ok_or(NEVER_STOOD)).transpose()?.or(lapse);
        let shown = if subject.skips_evicted { Shown::SinceEvictions } else { Shown::All };

        let (mut tenures, mut are_cells, mut holds) = (Vec::<Tenure>::new(), true, Vec::new());
        let mut is_given = false;
        for sheet in &survey.sheets {
            let earlier = end.map_or_else(|| sheet.clone(), |end| sheet.before(end));
            let mut later = sheet.counted()[earlier.counted().len()..].iter();
            if subject.skips_evicted && later.any(|entry| entry.fact == Fact::Eviction) {
                return Err(Unproved::Untrue("rows of that time have been evicted since, and are not shown"));
            }
            // A hold stands until just before its lapse.
            let now =
                end.map_or(header.time, |end| Time(end.time.0.saturating_sub(end.position.is_none().into())));
            let view = earlier.at(now);
            // A claim that has had all of its time vacated holds none.
            let live = view.live().filter(counts).filter(|claim| !claim.live.is_empty());
            holds.extend(live.clone().filter_map(|claim| claim.hold));
            is_given |= live.clone().any(|claim| claim.origin.is_some());
            for target in BTreeSet::from_iter(live.map(|claim| claim.target)).into_iter().take(CLAIMS_MAX) {
                are_cells &= matches!(target, Target::Old(_));
                tenures.push(earlier.tenure(holder, target, now, shown).ok_or(NEVER_STOOD)?);
            }
        }
        let from = tenures.iter().map(|tenure| tenure.from).max().ok_or(NEVER_STOOD)?;
        let areas = tenures.into_iter().flat_map(|tenure| tenure.areas).collect();
        let (lane, span): (_, Span) = crate::replay::story::first_stretch(areas).ok_or(NEVER_STOOD)?;
        // A borrowed lane stands for its door only in these pages, and only until the owner names that door again.
        let door = survey.door(lane).filter(|_| are_cells || survey.site.lanes.label(lane).is_some());
        let door = door.ok_or(Unproved::Untrue("its claim is on a lane that names no door"))?;
        let zone =
            survey.site.published.as_ref().map_or(TimeZone::UTC, |published| published.schedule.zone.clone());
        Ok(DoorHeld {
            holder,
            id: Id::of_tag(tag).to_string(),
            facility: survey.site.id().to_string(),
            door: door.to_string(),
            start: span.start.in_zone(&zone),
            minutes: span.minutes(),
            from,
            until: end,
            hold: holds.into_iter().min_by_key(|hold| hold.lapse),
            is_given,
            marks: marks(judged, survey.site.resource().owner),
        })
    }
}

impl Subject {
    /// What counts of its rows in `survey`, which has its pages.
    fn judge(&self, survey: &Survey) -> Judged {
        let all = survey.views.iter().flat_map(View::claims);
        let own = all.filter(|claim| (claim.holder, claim.tag) == (self.holder, self.tag));
        let rows = Rows { claims: own.map(Cow::Borrowed).collect(), ..Rows::default() };
        // A verifier does not know who has left the federation.
        let strays = &self.strays.iter().copied().map(Target::Claim).collect();
        judge(rows, Scope::Days(strays), (survey.site.resource().owner, false))
    }
}

/// A receipt is about this many claims of a page at most, which is one for each five minutes. Each takes a replay.
const CLAIMS_MAX: usize = 288;

fn alone(range: &KeyRange) -> Scan {
    Scan::new(vec![(range.clone(), None)]).expect("one range is in order")
}

impl Receipt {
    pub fn to_file(&self) -> Vec<u8> {
        match self {
            Self::Transaction(receipt) => receipt.to_file(),
            Self::Claims(receipt) => receipt.to_file(),
        }
    }
}

impl ClaimReceipt {
    pub const MAGIC: &[u8; 24] = proofs::version::APPOINTMENT_RECEIPT;

    pub fn to_file(&self) -> Vec<u8> {
        codec::encode(&(Self::MAGIC, self))
    }

    /// What `file` proves, and the block that all of that rests on.
    pub fn verify(
        file: &[u8],
        genesis: &Genesis,
        witnesses: Witnesses,
    ) -> Result<(Vouched, DoorHeld), BadProof> {
        let claim = file.strip_prefix(Self::MAGIC).and_then(|rest| codec::decode::<Self>(rest).ok());
        let Self { provenance, subject, scans } =
            claim.ok_or(BadProof("it is damaged, or is not a receipt"))?;
        let (under, mut evidence) = (provenance.verify(genesis, witnesses)?, Evidence::default());
        scans.into_iter().try_for_each(|(range, proofs)| evidence.add(&under.header, range, &proofs))?;
        match evidence.replay(genesis, &under.header, &subject) {
            Ok(held) => Ok((under, held)),
            Err(Unproved::Untrue(why)) => Err(BadProof(why)),
            Err(_) => Err(BadProof("it lacks rows that decide who held the door")),
        }
    }
}

impl Freight {
    /// Proves the door and the time of the appointment's newest revision, or of the one at `height`, to anyone who has the
    /// genesis file. For an appointment that has ended, it proves what that held until then. The load stays sealed.
    #[boxed]
    pub async fn receipt(&self, id: &str, height: Option<Height>) -> Result<Receipt, Error> {
        let none =
            || Error::NotFound("the appointment has no such revision: its history shows those it has".into());
        match self.client().reach(height.unwrap_or_default()).await {
            Err(client::Error::TooNew { .. }) => return Err(none()),
            reached => reached?,
        }
        let (id, snapshot) =
            (self.parse_id(id)?, &self.at_least(height.unwrap_or_default()).snapshot().await?);
        let story = self.story(snapshot, id).await?;
        let moments = Vec::from_iter(story.moments());
        let (newest, mut heights) =
            (story.newest(), Vec::from_iter(moments.iter().map(|it| self.lineage().height_of(*it))));
        if let Some(height) = height.filter(|height| *height > Height(0) && newest.is_lapse()) {
            let dates =
                try_join_all([height.previous(), height].map(|it| self.client().block_time(it))).await?;
            let is_then = dates[0] < newest.moment.time && newest.moment.time <= dates[1];
            heights[moments.len() - 1] = is_then.then_some(height);
        }
        let index = heights.iter().rposition(|each| height.is_none() || *each == height);
        let placed = index.map(|index| (index, story.revision(index)));
        let has_claims = |placed: &crate::replay::story::Placed| {
            placed.moment != Moment::default()
                || placed.state == State::Booked && self.era(snapshot) == Era::Frozen
        };
        let Some((index, placed)) = placed.filter(|(_, placed)| has_claims(placed)) else {
            let (key, heights) = self.old_heights(id, header_of(snapshot).height).await?;
            let found = heights.into_iter().rfind(|each| height.is_none_or(|height| height == *each));
            let receipt = crate::receipt(self.client(), &key, found.ok_or_else(none)?).await?;
            return Ok(Receipt::Transaction(Box::new(receipt.ok_or_else(none)?)));
        };
        let has_ended = matches!(placed.state, State::Cancelled | State::Evicted);
        let changed = if has_ended { Some(placed.moment) } else { story.moved_after(index) };
        let before = story.freed_at(index).or(changed).or(story.judged().spared());
        // An extension releases nothing, so only the claim that it adds shows where this revision ended.
        let next = moments.iter().position(|it| Some(*it) == before).map(|next| story.revision(next).span);
        let longer = next.filter(|it| it.start <= placed.span.start && placed.span.end <= it.end);
        let [first, last] = longer.filter(|it| it.minutes() <= DAY_MINUTES).unwrap_or(placed.span).pages();
        // A verifier would take the hold for lapsed.
        let stopped = |lapse| story.survey.time < lapse && lapse <= story.survey.header.time;
        if before.is_none() && newest.hold.is_some_and(|hold| stopped(hold.lapse)) {
            return Err(Error::Conflict(
                "no receipt can be made of a hold that was open when this log was closed. Ask the federation that is \
                 restored from it"
                    .into(),
            ));
        }
        let subject = Subject {
            facility: placed.site.id().label(),
            holder: self.broker_id(),
            tag: id.tag(),
            pages: List::first_of(first.through(last)),
            before: before.and_then(|moment| moment.position),
            skips_evicted: false,
            strays: List::default(),
        };
        Ok(Receipt::Claims(Box::new(Box::pin(self.prove(snapshot, subject, story.judged())).await?)))
    }

    /// Fetches proofs until they convince the verifier, and have it count no gift or mark that the appointment's `whole` history
    /// rules out.
    async fn prove(
        &self,
        snapshot: &Snapshot,
        mut subject: Subject,
        whole: &Judged,
    ) -> Result<ClaimReceipt, Error> {
        let (header, mut evidence, mut scans) = (header_of(snapshot), Evidence::default(), Vec::new());
        let mut is_widened = false;
        let refusal = |why| Error::Conflict(format!("no receipt can be made: {why}"));
        loop {
            let genesis = self.client().genesis();
            if let Ok(survey) = evidence.survey(genesis, &header, &subject) {
                let local = subject.judge(&survey);
                if !is_widened && local.is_misleading(whole) {
                    let pages = whole.claims().iter().map(page_of).chain(subject.pages.iter().copied());
                    (subject.pages, is_widened) = (List::first_of(BTreeSet::from_iter(pages)), true);
                    continue;
                }
                if local.claims().iter().any(|it| whole.strays().contains(&it.target)) {
                    let rows = survey.sheets.iter().flat_map(|it| it.counted()).map(|it| it.position);
                    subject.strays =
                        List::first_of(rows.filter(|it| whole.strays().contains(&Target::Claim(*it))));
                }
            }
            let lacked = match evidence.replay(genesis, &header, &subject) {
                Ok(_) => break,
                Err(Unproved::Untrue(why)) => return Err(refusal(why)),
                Err(Unproved::Lacks(ranges)) => ranges,
                Err(Unproved::LacksRecord(holder, id)) => {
                    let record = KeyRange::only(&old_keys::record_key(&self.name_of(holder).await?, id));
                    let is_new = !evidence.0.contains_key(&record);
                    vec![
                        is_new
                            .then_some(record)
                            .ok_or_else(|| refusal("an old cell's length cannot be shown"))?,
                    ]
                }
                Err(Unproved::Flooded) => {
                    (subject.skips_evicted, evidence, scans) = (true, Evidence::default(), Vec::new());
                    continue;
                }
            };
            let asked = Vec::from_iter(lacked.iter().map(alone));
            let proved = try_join_all(Vec::from_iter(asked.iter().map(|scan| snapshot.prove(scan)))).await?;
            for (range, proofs) in lacked.into_iter().zip(proved) {
                evidence.add(&header, range.clone(), &proofs).map_err(|BadProof(why)| refusal(why))?;
                scans.push((range, List::new(proofs).map_err(|_| refusal("a page is too large"))?));
            }
        }
        let scans = List::new(scans).map_err(|_| refusal("it would need too many proofs"))?;
        Ok(ClaimReceipt { provenance: self.client().provenance(&header).await?, subject, scans })
    }
}
