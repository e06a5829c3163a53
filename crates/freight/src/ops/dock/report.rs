//! How each broker has kept its appointments at a facility.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use async_recursion::async_recursion as boxed;
use client::Snapshot;
use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::BrokerId;
use proofs::claims::Page;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::fetch::stride::Stride;
use crate::fetch::survey::header_of;
use crate::model::day::parse_day;
use crate::model::name::Id;
use crate::model::time::Minute;
use crate::ops::dock::visits::{Dock, by_appointment, pages_of};
use crate::replay::parts;
use crate::replay::story::Placed;
use crate::{Error, State};

const DAYS_MAX: i32 = 366;

/// A facility's appointments that start on some days, summed up for each broker.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// The certified height at which the report is proved complete.
    pub height: u64,
    pub from: String,
    pub to: String,
    /// In order of name.
    pub brokers: Vec<BrokerReport>,
}

/// One broker's line of a report.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct BrokerReport {
    pub broker: String,
    /// In any state.
    pub appointments: u32,
    /// Those that are marked as arrived or completed.
    pub arrived: u32,
    pub completed: u32,
    pub no_shows: u32,
    pub cancellations: u32,
    /// Those that gave up time which had begun, by a cancellation or a move.
    pub late_cancellations: u32,
    /// A request that was declined is not among them.
    pub evictions: u32,
    /// From the mark `arrived` to the mark `completed`, to a tenth of a minute. Null if no appointment has both.
    pub mean_dwell_minutes: Option<f64>,
    pub max_dwell_minutes: Option<f64>,
}

/// Each broker's line so far, with its dwells in milliseconds, and the appointments that were cancelled late.
#[derive(Default)]
struct Sums {
    lines: BTreeMap<BrokerId, (BrokerReport, Vec<u64>)>,
    late: BTreeSet<(BrokerId, Option<Id>)>,
    /// Where the last stride's late cancellations end. The next stride may have the rest of one.
    late_ends: BTreeSet<(BrokerId, Option<Id>, Minute)>,
}

impl Report {
    /// A row for each broker, under a row that names the columns. A broker's name cannot start a formula.
    pub fn to_csv(&self) -> String {
        let mut csv = csv::Writer::from_writer(Vec::new());
        let lines = if self.brokers.is_empty() { &[BrokerReport::default()] } else { &self.brokers[..] };
        lines.iter().for_each(|line| csv.serialize(line).expect("a line is flat"));
        let text =
            String::from_utf8(csv.into_inner().expect("a vector takes any bytes")).expect("it is text");
        text.split_inclusive('\n').take(1 + self.brokers.len()).collect()
    }
}

impl Dock {
    /// Sums up the days `from` one `to` another, both included, by the facility's clocks.
    #[boxed]
    pub async fn report(&self, from: &str, to: &str) -> Result<Report, Error> {
        let (from, to) = (parse_day(from)?, parse_day(to)?);
        require!(
            from <= to && to < from.saturating_add(DAYS_MAX.days()),
            "a report is of 1 to {DAYS_MAX} days, from the earlier to the later"
        );
        let snapshot = &self.freight.snapshot().await?;
        let (mut sums, mut rest) = (Sums::default(), Some(pages_of([from, to])));
        while let Some(pages) = rest {
            rest = client::in_passing(Box::pin(self.sum_up(snapshot, pages, from..=to, &mut sums))).await?;
        }
        let Sums { mut lines, late, .. } = sums;
        for (holder, _) in late {
            lines.entry(holder).or_default().0.late_cancellations += 1;
        }
        let (minutes, mut brokers) = (|ms: u64| (ms as f64 / 6000.0).round() / 10.0, Vec::new());
        for (holder, (line, dwells)) in lines {
            brokers.push(BrokerReport {
                broker: self.freight.name_of(holder).await?,
                mean_dwell_minutes: dwells.iter().sum::<u64>().checked_div(dwells.len() as u64).map(minutes),
                max_dwell_minutes: dwells.into_iter().max().map(minutes),
                ..line
            });
        }
        brokers.sort_by(|one, other| one.broker.cmp(&other.broker));
        Ok(Report {
            height: header_of(snapshot).height.0,
            from: from.to_string(),
            to: to.to_string(),
            brokers,
        })
    }

    /// Adds the visits of the first stride of `pages` that start on `days`, and returns the other pages.
    async fn sum_up(
        &self,
        snapshot: &Snapshot,
        pages: [Page; 2],
        days: RangeInclusive<Date>,
        sums: &mut Sums,
    ) -> Result<Option<[Page; 2]>, Error> {
        let Stride { pages, rest, .. } = self.stride(snapshot, pages).await?;
        let (survey, sightings) = self.sightings(snapshot, vec![pages]).await?;
        let mut sighted = by_appointment(sightings);
        self.add_old_cancellations(snapshot, pages, &mut sighted).await?;
        let is_here =
            |it: &Placed| (pages[0]..=pages[1]).contains(&it.span.start.page()) && days.contains(&it.day());
        for placed in parts::visits(&self.stories(snapshot, sighted).await?).into_iter().filter(is_here) {
            let ((line, dwells), remarks) = (sums.lines.entry(placed.holder).or_default(), &placed.remarks);
            line.appointments += 1;
            line.arrived += u32::from(matches!(remarks.mark, Some(State::Arrived | State::Completed)));
            line.completed += u32::from(remarks.mark == Some(State::Completed));
            line.no_shows += u32::from(remarks.mark == Some(State::NoShow));
            line.cancellations += u32::from(placed.state == State::Cancelled);
            line.evictions += u32::from(placed.state == State::Evicted && !placed.is_declined);
            dwells.extend(
                remarks
                    .arrived
                    .zip(remarks.completed)
                    .map(|(came, left)| left.at.0.saturating_sub(came.at.0)),
            );
        }
        let zone = survey.site.published.as_ref().map_or(TimeZone::UTC, |it| it.schedule.zone.clone());
        let earlier = std::mem::take(&mut sums.late_ends);
        for it in survey.late_cancellations() {
            let is_new = !earlier.contains(&(it.holder, it.id, it.span.start));
            if is_new && days.contains(&it.span.start.wall_clock(&zone).date()) {
                sums.late.insert((it.holder, it.id));
            }
            sums.late_ends.insert((it.holder, it.id, it.span.end));
        }
        Ok(rest)
    }
}
