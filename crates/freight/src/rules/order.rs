//! A request for a door, once it has been parsed.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use proofs::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::json::json;
use crate::model::ask::{Ask, Parsing};
use crate::model::keyring::Keyring;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::same::{by_load, in_one_spelling, respell_numbers};
use crate::model::site::Site;
use crate::model::time::{Minute, Span};
use crate::replay::story::Placed;
use crate::rules::doors::{Spot, Wanted};
use crate::{Details, Error, SealingKey};

const HOLD_SECONDS_MAX: u32 = 7 * 24 * 3600;

const LEASE_MINUTES: u32 = client::Lease::TERM.as_secs().div_ceil(60) as u32;

/// What a broker asks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AppointmentRequest {
    #[schema(example = "ORD-17")]
    pub facility: String,
    /// RFC 3339, with any offset.
    #[schema(example = "2027-01-04T08:00:00-06:00")]
    pub start: String,
    /// It may be left out if there is a `load_type`.
    #[schema(minimum = 1, maximum = 1440, example = 90)]
    #[serde(default, deserialize_with = "crate::model::number::whole_or_zero")]
    pub minutes: u32,
    /// Up to 200 bytes of UTF-8. Sealed, as are the details, to this broker and the facility's owner.
    #[schema(example = "L123")]
    pub load: String,
    /// Without it, the first door that is free.
    pub door: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
    /// Fields that only this broker can read, such as rates.
    #[schema(value_type = Option<Object>)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private: Option<Details>,
    /// With it, the earliest start that is free from `start` to this, which is at most 7 days later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_start: Option<String>,
    /// With it, the appointment is `held`, and lapses after so long unless it is confirmed.
    #[schema(minimum = 1, maximum = 604800)]
    #[serde(default, deserialize_with = "crate::whole_or_none", skip_serializing_if = "Option::is_none")]
    pub hold_seconds: Option<u32>,
    /// One of the facility's `load_types`, which gives the length and the doors that will do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load_type: Option<String>,
}

impl AppointmentRequest {
    /// A request for the first free door, with no details.
    pub fn new(facility: &str, start: &str, minutes: u32, load: &str) -> Self {
        Self { facility: facility.into(), start: start.into(), minutes, load: load.into(), ..Self::default() }
    }
}

/// A request that has been parsed.
#[derive(Clone)]
pub struct Order {
    pub facility: Name,
    pub wanted: Wanted,
    pub load: Load,
    pub hold_seconds: Option<u32>,
    pub source: Source,
    pub siblings: Option<Siblings>,
    /// The canonical form of what an earlier release makes of the same row, if that differs.
    pub misread: Option<Arc<str>>,
    /// The folded names of the columns that its sheet leaves out. A twin may have these details, or not.
    pub withheld: Arc<BTreeSet<String>>,
    /// The folded names of its sheet's private columns.
    pub private_columns: Option<Arc<BTreeSet<String>>>,
    /// Whether it is a row that may take no second door.
    pub must_be_first: bool,
    pub doubt: Option<Doubt>,
    pub forecast: Option<DryRunSays>,
    likeness: OnceLock<Hash>,
}

/// Why a row is refused. That is said only once the log has been read, since the row's request key may have an earlier answer.
/// The key stores the words in the clear, so they quote no cell.
#[derive(Clone, Debug)]
pub enum Doubt {
    /// It does not ask for this booking, so no appointment is its twin.
    Wrong(String),
    /// It may not ask for this booking. If it has a twin, that does no harm.
    Unsure(String),
}

/// What a dry run has just said of a row that competes with others of its batch.
#[derive(Clone)]
pub enum DryRunSays {
    /// One start and one door. If that is no longer free, the row asks for all that it wants.
    Gets(Box<Wanted>),
    /// It is refused, so it goes last, and leaves these places to the rows of later steps.
    Yields(Arc<[Spot]>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// A single booking, or a stop of a trip.
    Alone,
    Batch,
    /// A batch that has proved freshness once, and sends nothing.
    DryRun,
    /// The same for a single booking.
    DryRunAlone,
}

impl Source {
    pub fn is_alone(self) -> bool {
        matches!(self, Self::Alone | Self::DryRunAlone)
    }

    pub fn is_dry_run(self) -> bool {
        matches!(self, Self::DryRun | Self::DryRunAlone)
    }
}

impl Order {
    pub fn parse(request: &AppointmentRequest, parsing: &mut Parsing) -> Result<Self, Error> {
        let load =
            parsing.load(&request.load, request.details.as_ref())?.with_private(request.private.as_ref())?;
        Self::carrying(load.of_type(request.load_type.as_deref())?, request, parsing)
    }

    /// The same, for a request whose `load` has been parsed.
    pub fn carrying(load: Load, request: &AppointmentRequest, parsing: &mut Parsing) -> Result<Self, Error> {
        let AppointmentRequest { start, minutes, door, latest_start, hold_seconds, load_type, .. } = request;
        let facility = Name::new("facility", &request.facility)?;
        let minutes = Some(*minutes).filter(|minutes| *minutes > 0 || load_type.is_none());
        let wanted = Wanted::parse(parsing, start, minutes, door.as_deref())?
            .for_load(&load, latest_start.as_deref())?;
        require!(
            hold_seconds.is_none_or(|seconds| (1..=HOLD_SECONDS_MAX).contains(&seconds)),
            "hold_seconds is from 1 to {HOLD_SECONDS_MAX}"
        );
        Ok(Self::new(facility, wanted, load, *hold_seconds))
    }

    pub fn new(facility: Name, wanted: Wanted, load: Load, hold_seconds: Option<u32>) -> Self {
        Self {
            facility,
            wanted,
            load,
            hold_seconds,
            source: Source::Alone,
            siblings: None,
            misread: None,
            withheld: Arc::default(),
            private_columns: None,
            must_be_first: false,
            doubt: None,
            forecast: None,
            likeness: OnceLock::new(),
        }
    }

    /// The same for another time or door.
    pub fn wanting(&self, wanted: Wanted) -> Self {
        Self { wanted, ..self.clone() }
    }

    pub fn likeness(&self) -> Hash {
        *self.likeness.get_or_init(|| self.load.likeness())
    }

    pub fn is_wrong(&self) -> bool {
        matches!(self.doubt, Some(Doubt::Wrong(_)))
    }

    /// All the time that it may get at `site`, and its last start.
    pub fn reach(&self, site: &Site) -> (Span, Minute) {
        (self.wanted.sized(site.published.as_ref()).window(), self.wanted.latest)
    }

    /// Whether its answer depends on the exact time, or on other rows. Under a lease, the log's clock may be that much further on
    /// than `now`.
    pub fn needs_fresh_reads(&self, now: Minute) -> bool {
        match self.source {
            Source::Alone => {
                self.wanted.span().start.minus(LEASE_MINUTES + 1) <= now || self.hold_seconds.is_some()
            }
            // Rows share their proofs, and then need no guard against each other.
            Source::Batch => true,
            Source::DryRun | Source::DryRunAlone => false,
        }
    }

    /// The same for every spelling. Markers keep its digest, so what a request leaves out adds nothing.
    pub fn canonical(&self) -> impl Serialize + use<'_> {
        let mut details = serde_json::Value::Object(self.load.details.parse());
        details.sort_all_objects();
        self.canonical_with(details)
    }

    fn canonical_with<D: Serialize>(&self, details: D) -> impl Serialize + use<'_, D> {
        /// A marker's digest is of a text whose objects are sorted.
        #[derive(Serialize)]
        struct Sorted<'a, D> {
            details: D,
            load: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            load_type: Option<&'a str>,
            #[serde(skip_serializing_if = "Option::is_none")]
            private: Option<serde_json::Value>,
        }
        #[derive(Serialize)]
        #[serde(untagged)]
        enum Form<T> {
            Plain(T),
            Extended(T, i64, Option<u32>),
        }
        let Self { facility, wanted, load: Load { load, load_type, private, .. }, hold_seconds, .. } = self;
        let load = Sorted {
            details,
            load,
            load_type: load_type.as_deref(),
            private: private.as_ref().map(in_one_spelling),
        };
        let plain = ("book", facility.folded(), wanted.canonical(), load);
        match wanted.is_window() || hold_seconds.is_some() {
            true => Form::Extended(plain, wanted.latest.since_epoch(), *hold_seconds),
            false => Form::Plain(plain),
        }
    }

    /// What [`Ask::of`] makes of its [canonical](Self::canonical) form, with no copy of that.
    pub fn ask<'a>(&self, request_key: Option<&'a str>) -> Result<Ask<'a>, Error> {
        let mut details = serde_json::Value::Object(self.load.details.parse());
        details.sort_all_objects();
        let parsed = json(&self.canonical_with(&details));
        let respelled = respell_numbers(&mut details).then(|| json(&self.canonical_with(&details)));
        Ask::spelled(request_key, parsed, respelled)
    }

    /// Whether it may have given an appointment `id` under any key of `keyring`, if no request key named that.
    pub fn gives_id(&self, keyring: &Keyring, id: Id) -> bool {
        let Ok(ask) = ask_of_row(self, None) else { return false };
        keyring
            .keys()
            .iter()
            .rev()
            .any(|key| unnamed_ids(&ask, key).take(IDS_COMPARED_MAX).any(|it| it == id))
    }
}

pub fn ask_of_row<'a>(order: &Order, row_key: Option<&'a str>) -> Result<Ask<'a>, Error> {
    let mut ask = order.ask(row_key)?.booking_several();
    ask.misread = order.misread.as_deref().map(String::from);
    Ok(ask)
}

/// The ids that `ask` may give an appointment that no key names, in order. Identical requests have the same, so of two that
/// race, the later conflicts and then finds the earlier. Release 9647447a finds a row that it misreads only by its id.
pub fn unnamed_ids<'a>(ask: &'a Ask, secret: &'a SealingKey) -> impl Iterator<Item = Id> + 'a {
    (0u32..).map(|nth| Id::of(Hash::of("unnamed booking id", &(secret.seed(), ask.as_marked(), nth))))
}

/// The parts of one request that name the same facility and load, and which of them one order is.
pub type Siblings = (Arc<[Order]>, usize);

/// Tells each of `orders`, which are the parts of one request, which others could have the same twin.
pub fn introduce<'a>(orders: impl IntoIterator<Item = &'a mut Order>) {
    let groups = by_load(Vec::from_iter(orders), |order| (order.facility.label(), &order.load));
    for group in groups.into_iter().filter(|group| group.len() > 1) {
        let all = Arc::<[Order]>::from_iter(group.iter().map(|order| Order::clone(order)));
        group.into_iter().enumerate().for_each(|(nth, order)| order.siblings = Some((all.clone(), nth)));
    }
}

impl Order {
    /// The parts of its request that could have the same twin, and which of them it is.
    pub fn parts(&self) -> (&[Self], usize) {
        self.siblings.as_ref().map_or((std::slice::from_ref(self), 0), |(all, own)| (all, *own))
    }
}

impl Order {
    /// The request that booked `first` for `load`, if its id shows that. Any window or hold that it had must be this one's.
    pub fn like_one_that_made(&self, first: &Placed, load: &Load, keyring: &Keyring) -> Option<Self> {
        let holds = BTreeSet::from([None, self.hold_seconds]);
        self.wanted.that_may_have_got(&first.door, first.span).into_iter().find_map(|wanted| {
            let order =
                |hold: &Option<u32>| Order::new(self.facility.clone(), wanted.clone(), load.clone(), *hold);
            holds.iter().map(order).find(|order| order.gives_id(keyring, first.id))
        })
    }
}

/// How many of a part's ids are compared with a twin that several parts fit.
const IDS_COMPARED_MAX: usize = 64;
