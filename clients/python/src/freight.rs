//! The freight layer, as Python calls it. Requests and answers cross as the JSON that the gateway uses.

use std::time::Duration;

use freight::{AppointmentRequest, Error, MoveRequest, Plan, Saved, SpaceRequest, Stranding};
use proofs::Height;
use pyo3::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::errors::{invalid, raise_freight};
use crate::waiter::Waiter;

#[pyclass(frozen)]
pub struct Freight {
    pub waiter: Waiter,
    pub freight: freight::Freight,
}

#[pyclass]
pub struct ChangeFeed {
    waiter: Waiter,
    feed: freight::ChangeFeed,
}

fn parse<T: DeserializeOwned>(json: &str) -> PyResult<T> {
    serde_json::from_str(json).map_err(invalid)
}

fn json(value: impl Serialize) -> String {
    serde_json::to_string(&value).expect("these shapes are JSON")
}

impl Freight {
    fn read<T: Serialize + Send>(
        &self,
        py: Python,
        read: impl Future<Output = Result<T, Error>> + Send,
    ) -> PyResult<String> {
        self.waiter.wait(py, read)?.map(json).map_err(raise_freight)
    }

    fn write<T: Serialize + Send>(
        &self,
        py: Python,
        write: impl Future<Output = Result<Saved<T>, Error>> + Send,
    ) -> PyResult<String> {
        self.read(py, async { Ok(write.await?.value) })
    }
}

#[pymethods]
impl Freight {
    fn put_facility(
        &self,
        py: Python,
        id: &str,
        plan: &str,
        strand: bool,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        let stranding = if strand { Stranding::Allow } else { Stranding::Refuse };
        self.write(py, self.freight.put_facility(id, &parse::<Plan>(plan)?, stranding, request_key))
    }

    fn facility(&self, py: Python, id: &str) -> PyResult<String> {
        self.read(py, self.freight.facility(id))
    }

    fn facilities(&self, py: Python) -> PyResult<String> {
        self.read(py, self.freight.facilities())
    }

    fn day(&self, py: Python, facility: &str, day: &str) -> PyResult<String> {
        self.read(py, self.freight.day(facility, day))
    }

    fn free(&self, py: Python, facility: &str, day: &str, minutes: Option<u32>) -> PyResult<String> {
        self.read(py, self.freight.free(facility, day, minutes))
    }

    fn book(&self, py: Python, request: &str, request_key: Option<&str>) -> PyResult<String> {
        self.write(py, self.freight.book(&parse::<AppointmentRequest>(request)?, request_key))
    }

    fn move_to(&self, py: Python, id: &str, to: &str, request_key: Option<&str>) -> PyResult<String> {
        self.write(py, self.freight.move_to(id, &parse::<MoveRequest>(to)?, request_key))
    }

    fn cancel(&self, py: Python, id: &str, request_key: Option<&str>) -> PyResult<()> {
        self.write(py, self.freight.cancel(id, request_key)).map(drop)
    }

    fn appointment(&self, py: Python, id: &str) -> PyResult<String> {
        self.read(py, self.freight.appointment(id))
    }

    fn appointments(&self, py: Python, day: &str) -> PyResult<String> {
        self.read(py, self.freight.appointments(day))
    }

    fn history(&self, py: Python, id: &str) -> PyResult<String> {
        self.read(py, self.freight.history(id))
    }

    fn receipt(&self, py: Python, id: &str, height: Option<u64>) -> PyResult<Vec<u8>> {
        let receipt = self.waiter.wait(py, self.freight.receipt(id, height.map(Height)))?;
        Ok(receipt.map_err(raise_freight)?.to_file())
    }

    fn changes(&self, after: u64) -> ChangeFeed {
        ChangeFeed { waiter: self.waiter, feed: self.freight.changes(Height(after)) }
    }

    fn put_trailer(
        &self,
        py: Python,
        trailer: &str,
        day: &str,
        pallets: u16,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(py, self.freight.put_trailer(trailer, day, pallets, request_key))
    }

    fn trailer(&self, py: Python, trailer: &str, day: &str) -> PyResult<String> {
        self.read(py, self.freight.trailer(trailer, day))
    }

    fn trailers(&self, py: Python, day: &str) -> PyResult<String> {
        self.read(py, self.freight.trailers(day))
    }

    fn book_space(
        &self,
        py: Python,
        trailer: &str,
        day: &str,
        request: &str,
        request_key: Option<&str>,
    ) -> PyResult<String> {
        self.write(py, self.freight.book_space(trailer, day, &parse::<SpaceRequest>(request)?, request_key))
    }

    fn release_space(
        &self,
        py: Python,
        trailer: &str,
        day: &str,
        id: &str,
        request_key: Option<&str>,
    ) -> PyResult<()> {
        self.write(py, self.freight.release_space(trailer, day, id, request_key)).map(drop)
    }
}

#[pymethods]
impl ChangeFeed {
    fn height(&self) -> u64 {
        self.feed.height().0
    }

    /// Returns nothing if `timeout` passes first.
    fn next(&mut self, py: Python, timeout: Option<Duration>) -> PyResult<Option<String>> {
        let next =
            async { tokio::time::timeout(timeout.unwrap_or(Duration::MAX), self.feed.next()).await.ok() };
        self.waiter.wait(py, next)?.map(|changes| changes.map(json).map_err(raise_freight)).transpose()
    }
}
