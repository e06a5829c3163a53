//! Reading version 1's cells, pallets and records.

use std::collections::BTreeMap;
use std::sync::Arc;

use client::{At, Snapshot};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use proofs::claims::{Area, Lane, Old, Page, Resource, Tag};
use proofs::registry::Topic;
use proofs::row::Row;
use proofs::{BrokerId, Folder, Height, Key, Position};

use crate::fetch::stories::Sighted;
use crate::model::ask::Ask;
use crate::model::cells::Cells;
use crate::model::keys::folder;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::old_keys::{self, around_cells, facility, pallet_keys, record_key, run_key};
use crate::model::site::Site;
use crate::model::time::Minute;
use crate::model::title::Title;
use crate::replay::frozen::{Era, Recorded, Unmeasured, Whose, parse_cell};
use crate::{Error, Freight, State};

impl Freight {
    pub(crate) fn era(&self, snapshot: &Snapshot) -> Era {
        Era::of(self.client().genesis(), &snapshot.header().unwrap_or_else(|| self.client().tip()))
    }

    /// What `keep` makes of each record that version 1 left this broker, as of `height` or later.
    pub(crate) async fn old_records<T>(
        &self,
        height: Height,
        keep: impl Fn(Recorded) -> Option<T>,
    ) -> Result<Vec<T>, Error> {
        if !self.client().may_have_old_rows() {
            return Ok(Vec::new());
        }
        let (records, keep) = (old_keys::records(self.broker_name()), |row| keep(Recorded::parse(&row)?));
        Ok(self.client().sift(&records, None, At::AtLeast(height), keep).await?.0)
    }

    /// The last page of each appointment that version 1 booked for this broker at `resource`.
    pub(crate) async fn old_bookings(&self, resource: &Resource) -> Result<&[(Page, Id)], Error> {
        let read = || async {
            let keep = |old: Recorded| {
                old.is_booked().then(|| (old.facility.label(), (old.span.pages()[1], old.id)))
            };
            let mut all = BTreeMap::<_, Vec<_>>::new();
            for (facility, booking) in self.old_records(self.client().tip().height, keep).await? {
                all.entry(facility).or_default().push(booking);
            }
            Ok::<_, Error>(all)
        };
        Ok(self
            .known()
            .old_bookings
            .get_or_fetch(read)
            .await?
            .get(&resource.name.label)
            .map_or(&[], |some| some))
    }

    /// Whether version 1 may have left cells or pallets of `title` in their `folder`. They outlast a facility or a run that
    /// was deleted with its deed.
    async fn may_have_old(
        &self,
        snapshot: &Snapshot,
        title: &Title,
        folder: impl FnOnce() -> Folder,
    ) -> Result<bool, Error> {
        if title.is_old || self.era(snapshot) != Era::Frozen {
            return Ok(title.is_old);
        }
        self.has_frozen_rows(snapshot, folder()).await
    }

    /// Whether version 1 wrote anything in `folder`, which the switch has frozen.
    pub(crate) async fn has_frozen_rows(&self, snapshot: &Snapshot, folder: Folder) -> Result<bool, Error> {
        let known = &self.known().old_folders;
        if let Some(has_rows) = known.get(&folder.hash()) {
            return Ok(has_rows);
        }
        // An answer at the snapshot's height needs no other certificate checked.
        let at =
            snapshot.header().map_or(At::AtLeast(self.client().tip().height), |it| At::Preferably(it.height));
        let first = Box::pin(self.client().page(&folder, None, at, 1)).await?;
        let has_rows = !first.rows.is_empty() || first.next.is_some();
        known.put(folder.hash(), has_rows);
        Ok(has_rows)
    }

    /// The cells of a facility, in the pages from one to another. With `named_by`, other brokers' cells at doors that have
    /// no lane there are left out.
    pub(crate) async fn cells<'a>(
        &self,
        snapshot: &Snapshot,
        title: &Title,
        pages: [Page; 2],
        named_by: Option<&'a Site>,
    ) -> Result<Arc<[Cells]>, Error> {
        if !self.may_have_old(snapshot, title, || facility(&title.id)).await? {
            return Ok(Arc::default());
        }
        let is_frozen = self.era(snapshot) == Era::Frozen;
        let place =
            is_frozen.then(|| (title.resource.name.clone(), pages, named_by.map(|site| site.namings)));
        if let Some(known) = place.as_ref().and_then(|place| self.known().cells.get(place)) {
            return Ok(known);
        }
        let at = match snapshot.header().filter(|_| !is_frozen) {
            Some(header) => At::Exactly(header.height),
            None => At::AtLeast(self.client().tip().height),
        };
        let ([after, before], folder) = (around_cells(&title.id, pages), facility(&title.id));
        let sift = |named_by: Option<&'a Site>| {
            let is_wanted = move |((_, holder, _, door), _, written): &(Whose, Minute, Position)| {
                *holder == self.broker_id()
                    || named_by.is_none_or(|site| site.lanes.lane(door).is_some())
                    || title.has_inherited(*written)
            };
            let parse = move |row| parse_cell(&title.id, &row).filter(is_wanted);
            Box::pin(self.client().sift(&folder, Some((&after, &before)), at, parse))
        };
        let mut cells = sift(named_by).await?.0;
        // An inherited cell at any door decides whether bulk evictions count.
        if named_by.is_some() && cells.iter().any(|(.., written)| title.has_inherited(*written)) {
            cells = sift(None).await?.0;
        }
        let (cells, mut records) = (Unmeasured::new(title, cells), Vec::new());
        for (holder, id) in cells.in_doubt() {
            records.push(record_key(&self.client().broker_name(holder).await?, id));
        }
        // A rival decides how many records there are, so they do not share a transaction's one deadline.
        let records = match at {
            At::AtLeast(height) if !records.is_empty() => {
                self.client().snapshot(height).await?.rows(&records).await?
            }
            _ => snapshot.rows(&records).await?,
        };
        let cells = Arc::<[_]>::from(cells.measure(records.iter().flatten()));
        place.into_iter().for_each(|place| self.known().cells.put(place, cells.clone()));
        Ok(cells)
    }

    /// The tags of this broker's cells in a page of `resource`.
    pub(crate) async fn old_tags(
        &self,
        snapshot: &Snapshot,
        resource: &Resource,
        page: Page,
    ) -> Result<Vec<Tag>, Error> {
        let ids = Vec::from_iter(
            Name::of_label(&resource.name.label).filter(|_| self.era(snapshot) == Era::Frozen),
        );
        let title = self.titles(snapshot, &ids, None).await?.pop().flatten();
        let Some(title) = title.filter(|title| title.resource == *resource) else {
            return Ok(Vec::new());
        };
        let cells = self.cells(snapshot, &title, [page; 2], None).await?;
        Ok(cells.iter().filter(|cells| cells.holder == self.broker_id()).map(|cells| cells.tag).collect())
    }

    /// The pallets of a run as claims, one for each booking. Position 1 is lane 0.
    pub(crate) async fn pallets(
        &self,
        snapshot: &Snapshot,
        title: &Title,
        page: Page,
    ) -> Result<Vec<Old>, Error> {
        let pallets = || folder(format!("{}/", run_key(&title.id, page)));
        let is_old = self.may_have_old(snapshot, title, pallets).await?;
        let keys = if is_old { pallet_keys(&title.id, page) } else { Vec::new() };
        let mut bookings = BTreeMap::<_, (Vec<_>, bool)>::new();
        for (row, lane) in snapshot.rows(&keys).await?.into_iter().zip(Lane::all()) {
            let Some(row) = row else { continue };
            let tag = row.value.as_ref().and_then(Id::held_in).map(Id::tag).unwrap_or_default();
            let (lanes, is_inherited) = bookings.entry((row.writer.broker, tag)).or_default();
            lanes.push(lane);
            *is_inherited |= title.has_inherited(row.position);
        }
        let claim = |((holder, tag), (lanes, is_inherited)): (_, (Vec<_>, _))| Old {
            holder,
            tag,
            area: Area { span: page.span(), lanes: lanes.into_iter().collect() },
            is_inherited,
        };
        Ok(bookings.into_iter().map(claim).collect())
    }
}

const BROKERS_AT_ONCE: usize = 16;

impl Freight {
    /// The records of `holder`'s, at every facility.
    pub(crate) async fn old_cancellations(
        &self,
        snapshot: &Snapshot,
        holder: BrokerId,
    ) -> Result<Arc<[Row]>, Error> {
        let (era, kept, client) = (self.era(snapshot), self.kept_cancellations(), self.client());
        if era == Era::OnlyClaims {
            return Ok(Arc::default());
        }
        if let Some(known) = kept.get(&holder) {
            return Ok(known);
        }
        let folder = old_keys::records(&client.broker_name(holder).await?);
        let keep =
            |row| Recorded::parse(&row).filter(|old| old.record.state == State::Cancelled).map(|_| row);
        let found =
            Arc::<[_]>::from(client.sift(&folder, None, At::AtLeast(client.tip().height), keep).await?.0);
        if era == Era::Frozen {
            kept.put(holder, found.clone());
        }
        Ok(found)
    }

    /// Every broker's that were to start in the pages from one to another of a facility.
    pub(crate) async fn old_cancellations_at(
        &self,
        snapshot: &Snapshot,
        title: &Title,
        [first, last]: [Page; 2],
    ) -> Result<Sighted, Error> {
        let (mut reads, mut sighted) = (Vec::new(), Sighted::new());
        if !title.is_old {
            return Ok(sighted);
        }
        for (holder, _) in self.client().known_registry(Topic::Brokers).await?.brokers() {
            reads.push(
                async move { Ok::<_, Error>((holder, self.old_cancellations(snapshot, holder).await?)) }
                    .boxed(),
            );
        }
        let mut reads = stream::iter(reads).buffer_unordered(BROKERS_AT_ONCE);
        while let Some((holder, all)) = reads.try_next().await? {
            let here = all
                .iter()
                .filter_map(Recorded::parse)
                .filter(|it| it.facility == title.id && (first..=last).contains(&it.span.start.page()));
            sighted.extend(here.map(|it| ((holder, it.id), it.span.pages().into())));
        }
        Ok(sighted)
    }
}

impl Freight {
    /// The key of version 1's record of `id`, and the blocks that wrote the record, as of `since` or later.
    pub(crate) async fn old_heights(&self, id: Id, since: Height) -> Result<(Key, Vec<Height>), Error> {
        let key = old_keys::record_key(self.broker_name(), id);
        let proven = self.client().history(&key, since).await?;
        Ok((key, proven.heights().iter().copied().filter(|each| *each > Height(0)).collect()))
    }
}

impl Freight {
    /// Version 1 named a marker by its key as typed, so `ask` may repeat a request whose key had white space around it. If such
    /// a marker exists, this has the attempt made again, which then finds it.
    ///
    /// It lists the broker's markers once, so call it only where version 1 booked what `ask` wants for this broker.
    async fn check_for_padded_key(&self, ask: &Ask<'_>) -> Result<(), Error> {
        let Some(request_key) = ask.key.as_ref().filter(|_| ask.padded_key.get().is_none()) else {
            return Ok(());
        };
        let (markers, height) =
            (self.known().old_markers.get_or_init(Default::default), self.client().tip().height);
        markers.fill(self.client(), self.broker_name(), height).await?;
        let keyring = self.keyring();
        let is_marked =
            |padded: &str| keyring.keys().iter().any(|key| markers.has_name(&key.marker_name(padded)));
        match ask.padded_key.get_or_init(|| request_key.find_padded(is_marked)) {
            Some(_) => {
                Err(client::Error::Conflict { name: "the request key".into(), changed_at: height }.into())
            }
            None => Ok(()),
        }
    }

    /// Fails if `ask`, whose key has no marker yet, may repeat one of the bookings `ids` that version 1 made of `load`.
    pub(crate) async fn check_not_booked_by_version_1(
        &self,
        ask: &Ask<'_>,
        mut ids: Vec<Id>,
        load: &Load,
    ) -> Result<(), Error> {
        self.check_for_padded_key(ask).await?;
        ids.retain(|_| ask.key.is_some());
        let bookings = Vec::from_iter(ids.iter().map(|id| Some((self.broker_id(), *id))));
        let loads = self.loads(&bookings, self.client().tip().height).await?;
        // A marker's name cannot be undone, so nothing shows that the key had no white space that `paddings` lacks.
        let Some((id, _)) = ids.into_iter().zip(loads).find(|(_, its)| its.as_ref() == Some(load)) else {
            return Ok(());
        };
        let why = format!(
            "protocol version 1 booked this load here as {id}, perhaps under this request key with white space around it. \
             To book it a second time, change its details"
        );
        Err(client::Error::unsettled(why).into())
    }
}
