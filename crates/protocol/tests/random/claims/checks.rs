//! What honest clients are told, and the promises that are held against it.

use std::collections::{BTreeMap, BTreeSet};

use fixtures::claims::{dock, page};
use harborline_protocol::ledger::State as Ledger;
use proofs::claims::{
    Area, Awards, Deed, Edit, Entry, Fact, Moment, PAGE_MINUTES, Party, Position, Shown, State, Tag, Target,
    View, Wish,
};
use proofs::row::Row;
use proofs::{BrokerId, Height};

use super::{Cell, Sent, World, cells, covered, live};

fn best(wishes: &[Wish], busy: &BTreeSet<Cell>) -> Option<usize> {
    wishes.iter().position(|wish| {
        let is_free = |lane: &_| {
            cells([&Area { span: wish.span(), lanes: [*lane].into_iter().collect() }]).is_disjoint(busy)
        };
        wish.lanes().iter().filter(is_free).count() >= wish.count()
    })
}

fn claimed(entry: &Entry) -> BTreeSet<Cell> {
    cells(if let Fact::Claim { area, .. } = &entry.fact { Some(area) } else { None })
}

impl World {
    fn ignored(&self) -> Vec<Entry> {
        let mut entries = self.now.entries.clone();
        let sheets = self.sheets(&entries);
        let counted =
            BTreeSet::from_iter(sheets.iter().flat_map(|sheet| sheet.counted()).map(|it| it.position));
        entries.retain(|entry| !counted.contains(&entry.position));
        entries
    }

    /// Notes each request's best wish now. `attempt` is about to be decided, and read at that height.
    pub fn observe(&mut self, attempt: Option<(Tag, Height)>) {
        let mut busy = covered(live(&self.views(&self.now)));
        self.now.requests.values_mut().for_each(|it| _ = it.true_answers.insert(best(&it.wishes, &busy)));
        // Seats cannot tell that a take does not count, so it too may put a wish out of reach.
        if let Some((tag, read)) = attempt {
            busy.extend(self.ignored().iter().filter(|entry| entry.position.height > read).flat_map(claimed));
            let request = self.now.requests.get_mut(&tag).unwrap();
            request.true_answers.insert(best(&request.wishes, &busy));
        }
    }

    pub fn refuse(&mut self, sent: &Sent) {
        if let (Some(_), Some((tag, _))) = (&sent.ranks, &sent.told) {
            self.now.requests.get_mut(tag).unwrap().fresh = Some(self.past.len());
        }
    }

    pub fn commit(&mut self, parent: &Ledger, sent: Sent, grants: Awards, rows: Vec<Row>) {
        for row in &rows {
            assert!(self.now.rows.iter().all(|it| it.key != row.key), "{} was written twice", row.key);
            assert!(
                Deed::parse(row).is_none_or(|Deed(it)| it.owner.0 == sent.signer),
                "a deed names another"
            );
        }
        let entries = Vec::from_iter(rows.iter().filter_map(Entry::parse).map(|(_, entry)| entry));
        let is_barred =
            parent.registry.account(dock().owner).unwrap().barred.contains(&BrokerId(sent.signer));
        assert!(entries.is_empty() || !is_barred, "a barred broker wrote in a page");
        self.now.rows.extend(rows);
        self.now.entries.extend_from_slice(&entries);
        let ignored = self.ignored();
        for entry in &entries {
            assert!(self.keys.insert(entry.key(&dock())), "a lost row's name was used again");
            let party = if entry.party() == Party::Owner { dock().owner } else { entry.holder };
            assert_eq!(party.0, sent.signer, "a stranger wrote in a page");
            if ignored.contains(entry) {
                assert!(!sent.is_honest, "readers ignore what an honest client was told is saved");
                self.count("a row that does not count");
            } else {
                self.suffer(entry);
            }
        }
        let Some((tag, mut told)) = sent.told else { return };
        for entry in &entries {
            told.cells.extend(claimed(entry).into_iter().map(|cell| (cell, Target::Claim(entry.position))));
        }
        self.now.told.insert(tag, told);
        if let Some(ranks) = sent.ranks {
            let request = self.now.requests.get_mut(&tag).unwrap();
            let answer = grants.iter().next().map(|grant| ranks[grant.wish()]);
            assert!(request.true_answers.contains(&answer), "an answer was true at no moment of its request");
            assert!(!std::mem::replace(&mut request.is_answered, true), "a request took effect twice");
        }
    }

    /// An owner may take cells away.
    fn suffer(&mut self, entry: &Entry) {
        let is_lost = |cell: &Cell, held: &Target| match &entry.fact {
            _ if page(cell.0 / PAGE_MINUTES) != entry.page => false,
            Fact::Amendment { by: Party::Owner, target, edit: Edit::Release(area) } => {
                target == held && area.as_ref().is_none_or(|area| cells([area]).contains(cell))
            }
            fact => *fact == Fact::Eviction,
        };
        for told in self.now.told.values_mut().filter(|told| told.holder == entry.holder.0) {
            told.cells.retain(|cell, held| !is_lost(cell, held));
        }
    }

    pub fn check(&mut self) {
        let (views, now) = (self.views(&self.now), self.now.time());
        let standing = views.iter().flat_map(View::standing);
        let count: usize = standing.clone().map(|claim| cells(&claim.live).len()).sum();
        assert_eq!(count, covered(standing.clone()).len(), "two standing claims overlap");
        live(&views).filter(|claim| claim.state == State::Queued).for_each(|_| self.count("a queued claim"));

        let copies =
            Vec::from_iter(self.now.rows.iter().filter_map(Entry::parse_copy).map(|(_, entry)| entry));
        let (copied, mut sold) = (self.sheets(&copies).map(|sheet| sheet.at(now)), BTreeSet::new());
        for (tag, told) in &self.now.told {
            let held = covered(standing.clone().filter(|claim| claim.tag == *tag));
            if let Some(lapsed) = told.hold.filter(|hold| hold.lapse <= now) {
                assert!(lapsed.confirmer == Party::Owner || held.is_empty(), "a hold was confirmed unasked");
            } else {
                assert!(
                    told.cells.keys().all(|cell| sold.insert(*cell)),
                    "two clients were told of one door"
                );
                assert!(held.iter().eq(told.cells.keys()), "a booking is not as its client was told");
            }
            assert_eq!(held, covered(live(&copied).filter(|claim| claim.tag == *tag)), "a loss was silent");
        }
        self.check_receipts(self.now.entries.clone(), Shown::All, &views);

        let (mut needed, mut accounts) = (self.now.entries.clone(), BTreeMap::<_, usize>::new());
        let (sheets, ignored) = (self.sheets(&needed), self.ignored());
        let evicted = |entry: &Entry| sheets[usize::from(entry.page != page(0))].evicted(entry.holder);
        needed.retain(|entry| Some(entry.position) >= evicted(entry) && !ignored.contains(entry));
        needed.iter().for_each(|it| *accounts.entry((it.page, it.holder, it.section())).or_default() += 1);
        let bound = self.limits.counted_rows + self.old.len();
        assert!(accounts.values().all(|rows| *rows <= bound), "a reader's work has no bound");
        self.check_receipts(needed, Shown::SinceEvictions, &views);
    }

    fn check_receipts(&mut self, entries: Vec<Entry>, shown: Shown, views: &[View]) {
        let (now, end) = (self.now.time(), Some(Position { generation: u32::MAX, ..Position::default() }));
        let moments =
            self.past.iter().map(|it| it.time()).chain([now]).map(|time| Moment { time, position: end });
        for (sheet, whole) in self.sheets(&entries).iter().zip(views) {
            let view = sheet.at(now);
            assert!(view.live().eq(whole.live()), "the rows that were skipped matter");
            for claim in view.claims() {
                let (tenure, whose) =
                    (sheet.tenure(claim.holder, claim.target, now, shown), (claim.holder, claim.target));
                assert_eq!(
                    claim.state == State::Standing,
                    tenure.as_ref().is_some_and(|it| it.until.is_none())
                );
                let Some(tenure) = tenure else { continue };
                for moment in moments
                    .clone()
                    .filter(|it| tenure.from <= *it && tenure.until.is_none_or(|end| *it < end))
                {
                    for cell in cells(&tenure.areas) {
                        let proved = self.now.proved.entry((moment.time, cell)).or_insert(whose);
                        assert_eq!(*proved, whose, "receipts prove two holdings at one time");
                    }
                }
            }
        }
    }
}
