//! The freight layer, as Python calls it. Requests and answers cross as the JSON that the gateway uses.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use client::Broker;
use freight::{
    AppointmentRequest, Error, MoveRequest, Report, Saved, Secret, SpaceRequest, Stranding, WholePlan,
};
use proofs::Height;
use pyo3::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::OnceCell;

use crate::errors::{invalid, raise_freight};
use crate::parse_place;
use crate::waiter::Waiter;

#[pyclass(frozen)]
pub struct Freight {
    waiter: Waiter,
    broker: Broker,
    secret: Secret,
    /// By the first call that needs it, since what a failure means depends on whether that call has a request key.
    opened: Arc<OnceCell<freight::Freight>>,
    searches: Arc<Searches>,
    min_height: Height,
    is_fresh: bool,
}

struct Searches {
    has_searched: AtomicBool,
    index: freight::Index,
}

#[pyclass]
pub struct ChangeFeed {
    waiter: Waiter,
    feed: freight::Feed,
    progress: Option<freight::Progress>,
    /// What the last call returned. A signal's handler may have raised before its caller got that.
    given: Option<Step>,
}

/// A feed's place, and the changes that lead up to it, if there are any.
type Step = (String, Option<String>);

fn parse<T: DeserializeOwned>(json: &str) -> PyResult<T> {
    freight::typed::json::parse(json.as_bytes()).map_err(invalid)
}

fn json(value: impl Serialize) -> String {
    serde_json::to_string(&value).expect("these shapes are JSON")
}

fn stranding(strand: bool) -> Stranding {
    if strand { Stranding::Allow } else { Stranding::Refuse }
}

impl Freight {
    pub fn new(waiter: Waiter, broker: Broker, secret: Secret) -> Self {
        let searches = Arc::new(Searches { has_searched: false.into(), index: freight::Index::in_memory() });
        Self {
            waiter,
            broker,
            secret,
            opened: Arc::default(),
            searches,
            min_height: Height(0),
            is_fresh: false,
        }
    }

    fn open(&self, py: Python, request_key: Option<&str>) -> PyResult<freight::Freight> {
        request_key.map(client::RequestKey::parse).transpose().map_err(|why| raise_freight(why.into()))?;
        let open = || freight::Freight::open(self.broker.clone(), self.secret.clone());
        let opened = self.waiter.wait(py, self.opened.get_or_try_init(open))?;
        let raise = |trouble: Error| raise_freight(trouble.under_key(request_key));
        let (opened, mut least) = (opened.map_err(raise)?, self.min_height);
        if self.is_fresh && least > Height(0) {
            let proved = self.waiter.wait(py, self.broker.client().fresh_from(least))?;
            least = proved.map_err(|trouble| raise(trouble.into()))?;
        }
        Ok(opened.at_least(least))
    }

    fn dock(&self, py: Python, facility: &str, request_key: Option<&str>) -> PyResult<freight::Dock> {
        self.open(py, request_key)?.dock(facility).map_err(raise_freight)
    }

    fn read<T: Serialize + Send>(
        &self,
        py: Python,
        read: impl Future<Output = Result<T, Error>> + Send,
    ) -> PyResult<String> {
        let client = self.broker.client();
        let dated = async {
            let floor = (self.min_height > Height(0)).then(|| client.tip().height.max(self.min_height));
            let mut answer = serde_json::json!(read.await?);
            // An answer that names no block may be stale, so it gets the earliest date that it can be of.
            let height = answer["height"].as_u64().map(Height).or(floor).unwrap_or(client.tip().height);
            answer["block_time"] = client.block_time(height).await?.0.into();
            Ok(answer)
        };
        self.waiter.wait(py, dated)?.map(json).map_err(raise_freight)
    }

    fn write<T: Serialize + Send>(
        &self,
        py: Python,
        write: impl Future<Output = Result<Saved<T>, Error>> + Send,
    ) -> PyResult<String> {
        let Saved { value, is_repeat, current, .. } = self.waiter.wait(py, write)?.map_err(raise_freight)?;
        let mut answer = serde_json::json!(value);
        if is_repeat && answer.is_object() {
            (answer["repeat"], answer["current"]) = (true.into(), serde_json::json!(current));
        }
        Ok(json(answer))
    }
}

#[pymethods]
impl Freight {
    fn at_least(&self, height: u64, fresh: bool) -> Self {
        let (broker, secret, opened) = (self.broker.clone(), self.secret.clone(), self.opened.clone());
        Self {
            waiter: self.waiter,
            broker,
            secret,
            opened,
            searches: self.searches.clone(),
            min_height: self.min_height.max(Height(height)),
            is_fresh: self.is_fresh || fresh,
        }
    }

    fn put_facility(
        &self,
        py: Python,
        id: &str,
        plan: &str,
        replaces: &str,
        strand: bool,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(
            py,
            self.open(py, request_key)?.put_facility(
                id,
                parse::<WholePlan>(plan)?,
                replaces.parse().map_err(invalid)?,
                stranding(strand),
                request_key,
            ),
        )
    }

    fn facility(&self, py: Python, id: &str) -> PyResult<String> {
        self.read(py, self.open(py, None)?.facility(id))
    }

    fn facilities(&self, py: Python) -> PyResult<String> {
        self.read(py, self.open(py, None)?.facilities())
    }

    fn day(&self, py: Python, facility: &str, day: &str) -> PyResult<String> {
        self.read(py, self.open(py, None)?.day(facility, day))
    }

    fn free(&self, py: Python, facility: &str, day: &str, minutes: Option<u32>) -> PyResult<String> {
        self.read(py, self.open(py, None)?.free(facility, day, minutes))
    }

    fn book(&self, py: Python, request: &str, request_key: Option<&str>) -> PyResult<String> {
        self.write(py, self.open(py, request_key)?.book(&parse::<AppointmentRequest>(request)?, request_key))
    }

    fn move_to(&self, py: Python, id: &str, to: &str, request_key: Option<&str>) -> PyResult<String> {
        self.write(py, self.open(py, request_key)?.move_to(id, &parse::<MoveRequest>(to)?, request_key))
    }

    fn cancel(&self, py: Python, id: &str, replaces: Option<u64>, request_key: Option<&str>) -> PyResult<()> {
        self.write(py, self.open(py, request_key)?.cancel(id, replaces, request_key)).map(drop)
    }

    fn appointment(&self, py: Python, id: &str) -> PyResult<String> {
        self.read(py, self.open(py, None)?.appointment(id))
    }

    fn put_stop(
        &self,
        py: Python,
        load: &str,
        stop: &str,
        request: &str,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(py, self.open(py, request_key)?.put_stop((load, stop), &parse(request)?, request_key))
    }

    fn cancel_stop(&self, py: Python, load: &str, stop: &str, request_key: Option<&str>) -> PyResult<String> {
        self.write(py, self.open(py, request_key)?.cancel_stop((load, stop), request_key))
    }

    fn stop(&self, py: Python, load: &str, stop: &str) -> PyResult<String> {
        self.read(py, self.open(py, None)?.stop((load, stop)))
    }

    fn confirm(&self, py: Python, id: &str, request_key: Option<&str>) -> PyResult<String> {
        self.write(py, self.open(py, request_key)?.confirm(id, request_key))
    }

    fn edit_load(&self, py: Python, id: &str, changes: &str, request_key: Option<&str>) -> PyResult<String> {
        self.write(py, self.open(py, request_key)?.edit_load(id, &parse(changes)?, request_key))
    }

    fn book_trip(&self, py: Python, request: &str, request_key: Option<&str>) -> PyResult<String> {
        self.write(py, self.open(py, request_key)?.book_trip(&parse(request)?, request_key))
    }

    fn change_facility(
        &self,
        py: Python,
        id: &str,
        changes: &str,
        strand: bool,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(
            py,
            self.open(py, request_key)?.change_facility(
                id,
                &parse(changes)?,
                Default::default(),
                stranding(strand),
                request_key,
            ),
        )
    }

    fn rule(
        &self,
        py: Python,
        facility: &str,
        id: &str,
        ruling: &str,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(py, self.dock(py, facility, request_key)?.rule(id, &parse(ruling)?, request_key))
    }

    fn move_visit(
        &self,
        py: Python,
        facility: &str,
        id: &str,
        to: &str,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(py, self.dock(py, facility, request_key)?.move_visit(id, &parse(to)?, request_key))
    }

    fn waiting(&self, py: Python, facility: &str) -> PyResult<String> {
        self.read(py, self.dock(py, facility, None)?.waiting())
    }

    fn visits_csv(&self, py: Python, facility: Option<&str>, which: &str) -> PyResult<String> {
        let (freight, which): (_, freight::Detention) = (&self.open(py, None)?, parse(which)?);
        let file = async {
            let mut listing = match facility {
                Some(id) => freight.dock(id)?.listing(&which.search()).await?,
                None => freight.listing(&which.search()).await?,
            };
            let mut file = String::new();
            loop {
                let piece = listing.next().await?;
                file += &which.csv(freight.broker_name(), &piece);
                if piece.is_last {
                    return Ok(file);
                }
            }
        };
        self.waiter.wait(py, file)?.map_err(raise_freight)
    }

    fn evict_all(
        &self,
        py: Python,
        facility: &str,
        request: &str,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(py, self.dock(py, facility, request_key)?.evict_all(&parse(request)?, request_key))
    }

    fn set_barred(
        &self,
        py: Python,
        broker: &str,
        is_barred: bool,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(py, self.open(py, request_key)?.set_barred(broker, is_barred, request_key))
    }

    fn search(&self, py: Python, search: &str) -> PyResult<String> {
        let (freight, search): (_, freight::Search) = (self.open(py, None)?, parse(search)?);
        // A script that searches once would gain nothing by an index.
        match search.day.is_none() && self.searches.has_searched.swap(true, Ordering::Relaxed) {
            true => self.read(py, self.searches.index.search(&freight, &search)),
            false => self.read(py, freight.search(&search)),
        }
    }

    fn barred(&self, py: Python) -> PyResult<String> {
        self.read(py, self.open(py, None)?.barred())
    }

    fn visits(&self, py: Python, facility: &str, search: &str) -> PyResult<String> {
        self.read(py, self.dock(py, facility, None)?.visits(&parse(search)?))
    }

    fn visit(&self, py: Python, facility: &str, id: &str, whereabouts: &str) -> PyResult<String> {
        self.read(py, self.dock(py, facility, None)?.visit(id, &parse(whereabouts)?))
    }

    fn report(&self, py: Python, facility: &str, first: &str, last: &str) -> PyResult<String> {
        let dock = self.dock(py, facility, None)?;
        let with_csv =
            |it: Report| serde_json::json!({"height": it.height, "csv": it.to_csv(), "brokers": it.brokers});
        self.read(py, async { dock.report(first, last).await.map(with_csv) })
    }

    fn book_batch(&self, py: Python, request: &str, request_key: Option<&str>) -> PyResult<String> {
        let batch =
            self.waiter.wait(py, self.open(py, request_key)?.book_batch(&parse(request)?, request_key))?;
        batch.map(json).map_err(raise_freight)
    }

    fn warnings(&self, py: Python, appointment: &str) -> PyResult<Vec<String>> {
        // The booking is saved, so nothing that can be refused may come after it.
        let Some(opened) = self.opened.get() else { return Ok(Vec::new()) };
        self.waiter.wait(py, opened.warnings(&parse(appointment)?))
    }

    fn history(&self, py: Python, id: &str) -> PyResult<String> {
        self.read(py, self.open(py, None)?.history(id))
    }

    fn receipt(&self, py: Python, id: &str, height: Option<u64>) -> PyResult<Vec<u8>> {
        let receipt = self.waiter.wait(py, self.open(py, None)?.receipt(id, height.map(Height)))?;
        Ok(receipt.map_err(raise_freight)?.to_file())
    }

    fn changes(
        &self,
        py: Python,
        after: &str,
        visitors_at: Option<&str>,
        progress: bool,
    ) -> PyResult<ChangeFeed> {
        let (freight, after) = (self.open(py, None)?, parse_place(after)?);
        let begin = async {
            let feed = freight.feed(visitors_at, after).await?;
            Ok((feed, if progress { Some(freight.progress().await?) } else { None }))
        };
        let (feed, progress) = self.waiter.wait(py, begin)?.map_err(raise_freight)?;
        Ok(ChangeFeed { waiter: self.waiter, feed, progress, given: None })
    }

    fn put_trailer(
        &self,
        py: Python,
        trailer: &str,
        day: &str,
        pallets: u16,
        replaces: &str,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(
            py,
            self.open(py, request_key)?.put_trailer(
                trailer,
                day,
                pallets,
                replaces.parse().map_err(invalid)?,
                request_key,
            ),
        )
    }

    fn trailer(&self, py: Python, trailer: &str, day: &str) -> PyResult<String> {
        self.read(py, self.open(py, None)?.trailer(trailer, day))
    }

    fn trailers(&self, py: Python, day: &str) -> PyResult<String> {
        self.read(py, self.open(py, None)?.trailers(day))
    }

    fn book_space(
        &self,
        py: Python,
        trailer: &str,
        day: &str,
        request: &str,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(
            py,
            self.open(py, request_key)?.book_space(
                trailer,
                day,
                &parse::<SpaceRequest>(request)?,
                request_key,
            ),
        )
    }

    fn release_space(
        &self,
        py: Python,
        trailer: &str,
        day: &str,
        id: &str,
        request_key: Option<&str>,
    ) -> PyResult<()> {
        self.write(py, self.open(py, request_key)?.release_space(trailer, day, id, request_key)).map(drop)
    }
}

#[pymethods]
impl ChangeFeed {
    /// Returns no changes if `timeout` passes first. Changes are given again until their place is the one `reached`.
    fn next(&mut self, py: Python, reached: &str, timeout: Option<Duration>) -> PyResult<Step> {
        self.given.take_if(|(place, changes)| place == reached || changes.is_none());
        if let Some(given) = &self.given {
            return Ok(given.clone());
        }
        let next = self.feed.next_or_progress(self.progress.as_mut());
        let next = async { tokio::time::timeout(timeout.unwrap_or(Duration::MAX), next).await.ok() };
        let changes = self.waiter.wait(py, next)?.transpose().map_err(raise_freight)?;
        Ok(self.given.insert((self.feed.place().to_string(), changes.map(json))).clone())
    }
}
