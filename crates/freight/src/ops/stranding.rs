//! Which appointments a plan strands, and telling their holders.
//!
//! An edit puts a note beside each claim whose appointment it strands, or allows again. Seats copy the note to the
//! holder's folder, so it reaches the holder's feed and raises the appointment's sequence.

use std::collections::{BTreeMap, BTreeSet};

use client::{Snapshot, Tx};
use proofs::claims::{
    Against, Amendment, Change, Claims, Edit, Entry, Fact, GUARDS_MAX, Guard, Page, Party, Sheet,
};
use proofs::codec::List;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Height, Position, Time};

use crate::model::name::Name;
use crate::model::notice::Notice;
use crate::model::site::{Site, Terms};
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::ops::holding::{Stretch, page_of};
use crate::ops::repeat::Dated;
use crate::ops::site::no_facility;
use crate::ops::survey::{Doors, Survey, header_of};
use crate::ops::swept::rows_ever;
use crate::ops::taking::{amend, list};
use crate::ops::write::{Ask, BY_CLAIMS, Decision, Written};
use crate::{Error, Freight, Holding, Plan};

/// How many notes go in one transaction at most. The first of them commit with the plan itself.
const NOTES_AT_ONCE: usize = 512;
/// How many notes one edit writes for one holder in one page, and how many in all. Only a flood needs more, and its
/// holder's lists are still held to the plan.
pub const NOTES_PER_PAGE_MAX: usize = 1024;
const NOTES_MAX: usize = 128 * NOTES_AT_ONCE;
/// A transaction reads all of a facility's pages to come only if that has just taken no more blocks than this.
const QUICK_BLOCKS_MAX: u64 = WINDOW_BLOCKS / 8;

/// Which pages an edit must read. That is all of those to come, unless a rival has filled so many that no transaction
/// could read them within the window.
pub struct Suspects(Option<(Plan, tokio::sync::Mutex<Followed>)>);

impl Suspects {
    /// Whether the edit reads every page to come.
    pub fn are_all(&self) -> bool {
        self.0.is_none()
    }
}

/// The pages where a note was due at one height, and every page that has changed from then up to `height`.
struct Followed {
    pages: BTreeSet<Page>,
    height: Height,
}

/// Every appointment that has not ended by `now` lies within this.
fn ahead(now: Minute) -> Span {
    Span { start: now.minus(DAY_MINUTES), end: Minute::NEVER }
}

/// What conflicts with every row that bears on an appointment during what is left of the `closed` times, unless that takes too
/// many guards.
pub fn guards_on(survey: &Survey, closed: &[Span], now: Minute) -> Option<List<Guard, GUARDS_MAX>> {
    let booked = survey.stretches().into_iter().map(|stretch| stretch.span);
    let booked = booked.filter(|span| closed.iter().any(|closed| closed.overlaps(*span)));
    let pages = BTreeSet::from_iter(closed.iter().copied().chain(booked).flat_map(|span| {
        let [first, last] = span.pages();
        first.max(ahead(now).start.page()).through(last).take(GUARDS_MAX + 1)
    }));
    let guard = |page| Guard { resource: survey.site.resource().clone(), page, against: Against::AnyRow };
    list(pages.into_iter().map(guard)).ok()
}

fn says_stranded(note: &Amendment) -> bool {
    matches!(&note.change, Change::Of(_, Edit::Note(it)) if matches!(Notice::parse(it), Some(Notice::Stranded(_))))
}

/// As many of the first `notes` as fit in a transaction that has `guards`. No plan strands a marked visit, so the transaction
/// conflicts with any mark that overtakes it. Only the owner can cause that, and no holder by amending its own claim.
pub fn first_notes(notes: &[Amendment], mut guards: List<Guard, GUARDS_MAX>) -> Claims {
    let mut amendments = Vec::new();
    for note in notes.iter().take(NOTES_AT_ONCE) {
        let (Amendment { resource, page, holder, .. }, is_stranding) = (note, says_stranded(note));
        // An owner signs as the holder of its own appointments.
        let is_own = *holder == resource.owner;
        let guard =
            Guard { resource: resource.clone(), page: *page, against: Against::OwnersRowsOn(*holder) };
        if is_stranding && !is_own && !guards.contains(&guard) {
            let Ok(more) = list(guards.iter().cloned().chain([guard])) else { break };
            guards = more;
        }
        amendments.push(Amendment { is_guarded: is_stranding && is_own, ..note.clone() });
    }
    Claims { amendments: List::first_of(amendments), guards, ..Claims::default() }
}

impl Freight {
    /// Reads the pages to come of this broker's facility `id`, outside any transaction. `terms` gives those of the edit.
    pub(crate) async fn suspects(
        &self,
        id: &Name,
        terms: &(dyn Fn(&Site, Time) -> Result<Terms, Error> + Sync),
    ) -> Result<Suspects, Error> {
        let snapshot = &self.at_least(self.client().tip().height).snapshot().await?;
        if self.title(snapshot, id, None).await?.is_none_or(|title| title.resource.owner != self.broker_id())
        {
            return Ok(Suspects(None));
        }
        let (now, survey) = (self.now(), self.survey(snapshot, id, ahead(self.now()), Doors::All).await?);
        let (height, time) = (survey.header.height, survey.header.time);
        let is_slow = self.client().latest().await?.height.since(height) > QUICK_BLOCKS_MAX;
        let Some(terms) = is_slow.then(|| terms(&survey.site, time).ok()).flatten() else {
            return Ok(Suspects(None));
        };
        let mut affected = survey.stretches();
        affected.retain(|each| {
            terms.strands_stretch(each, now).is_some() || terms.notice_due(each, now).is_some()
        });
        let pages = affected.iter().flat_map(|each| each.span.pages()).collect();
        Ok(Suspects(Some((terms.schedule.plan.clone(), Followed { pages, height }.into()))))
    }

    /// Every page that may have an appointment, unended at `now`, that `terms` strand or allow again.
    pub(crate) async fn survey_ahead(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        suspects: &Suspects,
        terms: &Terms,
        now: Minute,
    ) -> Result<Survey, Error> {
        let Some((_, followed)) = suspects.0.as_ref().filter(|(plan, _)| *plan == terms.schedule.plan) else {
            return self.survey(snapshot, id, ahead(now), Doors::All).await;
        };
        let site = self.site(snapshot, id).await?.ok_or_else(|| no_facility(id))?;
        let (followed, client) = (&mut *followed.lock().await, self.client());
        while followed.height < header_of(snapshot).height {
            let changes =
                client.changes(&site.resource().folder(), client.vouched_place(followed.height)).await?;
            followed
                .pages
                .extend(changes.rows().iter().filter_map(Entry::parse).map(|(_, entry)| entry.page));
            followed.height = changes.to();
        }
        let pages = followed.pages.iter().map(|page| [*page; 2]).collect();
        Ok(self.surveys(snapshot, &[(site.title.clone(), pages)], Doors::All).await?.remove(0))
    }

    /// The same for an edit that has been saved.
    pub(crate) async fn survey_since(
        &self,
        id: &Name,
        suspects: &Suspects,
        terms: &Terms,
        dated: Option<Dated>,
    ) -> Result<Survey, Error> {
        self.survey_ahead(
            &self.snapshot().await?,
            id,
            suspects,
            terms,
            dated.map_or(self.now(), Dated::minute),
        )
        .await
    }

    /// The surveyed pages as they were when an edit committed at `position`, with the claims that have been swept since.
    pub(crate) async fn as_edited(
        &self,
        mut survey: Survey,
        dated: Option<Dated>,
        position: Position,
    ) -> Result<Survey, Error> {
        let moment = |sheets: &[Sheet]| dated.map(|dated| dated.moment(position, sheets)).unwrap_or_default();
        let (edit, resource) = (moment(&survey.sheets), survey.site.resource().clone());
        for sheet in &mut survey.sheets {
            let sweeps = sheet.counted().iter().filter(|it| it.fact == Fact::Eviction && it.moment() > edit);
            let holders = BTreeSet::from_iter(sweeps.map(|it| it.holder));
            for holder in holders {
                let snapshot = &self.at_least(survey.header.height).snapshot().await?;
                let old = sheet.old().iter().filter(|it| it.holder == holder).count();
                let swept = rows_ever(snapshot, (&resource, sheet.page()), holder, old).await?;
                let entries = sheet.counted().iter().cloned().chain(swept);
                *sheet = sheet.retold(entries, sheet.old().to_vec());
            }
        }
        let edit = moment(&survey.sheets);
        Ok(survey.replay(edit))
    }

    /// The surveyed appointments, less those of brokers that have been expelled.
    async fn members_stretches(&self, survey: &Survey) -> Result<Vec<Stretch>, Error> {
        let mut stretches = survey.stretches();
        let expelled =
            self.expelled(&survey.header, stretches.iter().map(|each| each.holder).collect()).await?;
        stretches.retain(|each| each.id.is_some() && !expelled.contains(&each.holder));
        Ok(stretches)
    }

    /// The appointments that `new` strands as of `now`, but for any that `old` had stranded already.
    pub(crate) async fn stranded(
        &self,
        survey: &Survey,
        new: &Terms,
        old: Option<&Terms>,
        now: Minute,
    ) -> Result<Vec<Holding>, Error> {
        let mut stranded = Vec::new();
        for stretch in self.members_stretches(survey).await? {
            if new.strands_stretch(&stretch, now).is_some()
                && !old.is_some_and(|old| old.had_stranded(&stretch, now))
            {
                stranded.push(self.holding(new, &stretch, now).await?);
            }
        }
        Ok(stranded)
    }

    /// The notes that bring what each holder has been told into line with `terms`, earliest first. [`first_notes`]
    /// guards them.
    pub(crate) async fn notes_due(&self, survey: &Survey, terms: &Terms) -> Result<Vec<Amendment>, Error> {
        let (mut notes, mut noted, now) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new(), self.now());
        for stretch in self.members_stretches(survey).await? {
            let Some(notice) = terms.notice_due(&stretch, now) else { continue };
            let party = if stretch.holder == self.broker_id() { Party::Holder } else { Party::Owner };
            for claim in &stretch.claims {
                let has_room =
                    survey.page(page_of(claim)).is_some_and(|(sheet, _)| sheet.has_room(claim.holder, party));
                let noted = noted.entry((page_of(claim), claim.holder)).or_default();
                if has_room
                    && notes.len() < NOTES_MAX
                    && noted.len() < NOTES_PER_PAGE_MAX
                    && noted.insert(claim.target)
                {
                    notes.push(amend(survey.site.resource(), claim, Edit::Note(notice.encode())));
                }
            }
        }
        Ok(notes)
    }

    /// Writes the notes that are due under the surveyed plan: those that did not fit in its transaction, and those for
    /// appointments that were booked while it was on its way. Once that plan is replaced, the later edit does so.
    pub(crate) async fn tell_holders(&self, survey: &Survey) -> Result<(), Error> {
        let told = self.write_notes(survey, |_| true).await?;
        // A note may have landed on a claim that its holder had just moved to an allowed time.
        if let Some(height) = told.values().max().copied() {
            let snapshot = &self.at_least(height).snapshot().await?;
            let later = self.survey_near(snapshot, &survey.site, told.keys().copied().collect()).await?;
            let restored = Edit::Note(Notice::Restored.encode());
            let retracts = |note: &Amendment| {
                told.contains_key(&note.page)
                    && matches!(&note.change, Change::Of(_, edit) if *edit == restored)
            };
            self.write_notes(&later, retracts).await?;
        }
        Ok(())
    }

    /// The whole of every appointment that has a claim in `pages`.
    async fn survey_near(
        &self,
        snapshot: &Snapshot,
        site: &Site,
        pages: BTreeSet<Page>,
    ) -> Result<Survey, Error> {
        let near = |page: Page| (page.day().saturating_sub(1)..=page.day() + 1).filter_map(Page::new);
        let pages = BTreeSet::from_iter(pages.into_iter().flat_map(near));
        let wanted = [(site.title.clone(), pages.into_iter().map(|page| [page; 2]).collect())];
        Ok(self.surveys(snapshot, &wanted, Doors::All).await?.remove(0))
    }

    /// `notes`, but for those that would strand a visit which is marked at `snapshot`.
    async fn without_marked(
        &self,
        snapshot: &Snapshot,
        site: &Site,
        notes: &[Amendment],
    ) -> Result<Vec<Amendment>, Error> {
        let pages =
            BTreeSet::from_iter(notes.iter().filter(|note| says_stranded(note)).map(|note| note.page));
        if pages.is_empty() {
            return Ok(notes.to_vec());
        }
        let mut visits = Box::pin(self.survey_near(snapshot, site, pages)).await?.stretches();
        visits.retain(|visit| visit.is_marked_by(self.broker_id()));
        let claims = visits.iter().flat_map(|visit| &visit.claims);
        let marked = BTreeSet::from_iter(claims.map(|claim| (page_of(claim), claim.holder, claim.target)));
        let is_marked = |it: &Amendment| matches!(it.change, Change::Of(target, _) if marked.contains(&(it.page, it.holder, target)));
        Ok(notes.iter().filter(|note| !says_stranded(note) || !is_marked(note)).cloned().collect())
    }

    /// Writes those of the notes due that are wanted. Returns their pages, each with the height of its last note.
    async fn write_notes(
        &self,
        survey: &Survey,
        is_wanted: impl Fn(&Amendment) -> bool,
    ) -> Result<BTreeMap<Page, Height>, Error> {
        let (place, mut told) = (&[survey.site.resource().plan_key(None)], BTreeMap::new());
        let Some(published) = survey.site.published.as_ref().filter(|it| it.row.key == place[0]) else {
            return Ok(told);
        };
        let mut due = self.notes_due(survey, &published.terms()).await?;
        due.retain(is_wanted);
        let mut rest = &due[..];
        while !rest.is_empty() {
            let notes;
            (notes, rest) = rest.split_at(first_notes(rest, List::default()).amendments.len());
            let body = |tx: Tx| async move {
                if tx.rows(place).await?[0].as_ref() == Some(&published.row) {
                    let notes = self.without_marked(&tx.snapshot(), &survey.site, notes).await?;
                    if !notes.is_empty() {
                        tx.claim(first_notes(&notes, List::default()));
                    }
                }
                Ok(Decision::storing((), &()))
            };
            let written = Box::pin(self.write(&Ask::new(None, &(), &())?, &BY_CLAIMS, body)).await?;
            if let Written::Now((), Some(receipt)) = written {
                told.extend(notes.iter().map(|note| (note.page, receipt.position().height)));
            }
        }
        Ok(told)
    }
}
