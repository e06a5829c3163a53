//! How a Python thread waits for the client: without the interpreter's lock, and looking for signals as it goes.

use std::cell::Cell;
use std::pin::pin;
use std::process;
use std::time::Duration;

use client::Error;
use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::errors;

const SIGNAL_PERIOD: Duration = Duration::from_millis(100);

thread_local! {
    static WAS_REPLAY: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread's last call got the ending that its request key had stored before.
pub fn was_replay() -> bool {
    WAS_REPLAY.get()
}

#[derive(Clone, Copy)]
pub struct Waiter {
    runtime: &'static Runtime,
    /// A forked child has the runtime and none of its threads, so it would wait for ever.
    process: u32,
}

impl Waiter {
    pub fn for_this_process() -> PyResult<Self> {
        static LAST: Mutex<Option<Waiter>> = Mutex::new(None);
        let (mut last, process) = (LAST.lock(), process::id());
        if let Some(waiter) = last.filter(|waiter| waiter.process == process) {
            return Ok(waiter);
        }
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        Ok(*last.insert(Self { runtime: Box::leak(Box::new(runtime)), process }))
    }

    pub fn wait<T: Send>(self, py: Python, work: impl Future<Output = T> + Send) -> PyResult<T> {
        if self.process != process::id() {
            return Err(PyRuntimeError::new_err("this connection was made before a fork: connect again"));
        }
        let mut work = pin!(client::with_replay(work));
        loop {
            match py.detach(|| self.runtime.block_on(async { timeout(SIGNAL_PERIOD, &mut work).await })) {
                Ok((done, is_replay)) => {
                    WAS_REPLAY.set(is_replay);
                    return Ok(done);
                }
                Err(_) => py.check_signals()?,
            }
        }
    }

    pub fn call<T: Send>(
        self,
        py: Python,
        work: impl Future<Output = Result<T, Error>> + Send,
    ) -> PyResult<T> {
        self.wait(py, work)?.map_err(errors::raise)
    }
}
