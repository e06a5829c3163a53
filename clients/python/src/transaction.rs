//! The client's retrying transaction, with a Python function for its body.
//!
//! The client decides when to try again, so Python cannot start an attempt that might commit beside the last. The
//! body runs on its caller's own thread.

use std::pin::pin;

use client::{Done, Error, Request, Tx};
use parking_lot::Mutex;
use proofs::Folder;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use tokio::sync::{mpsc, oneshot};

use crate::errors::{self, invalid};
use crate::waiter::Waiter;
use crate::{bytes, parse_key, parse_keys, parse_value};

#[pyclass(frozen)]
pub struct Transaction {
    waiter: Waiter,
    /// Gone once the body has returned, since a later write would be lost in silence.
    tx: Mutex<Option<Tx>>,
    /// The last read that failed, and the exception that it was raised as.
    failure: Mutex<Option<(Error, PyErr)>>,
}

enum Step {
    Attempt(Tx, oneshot::Sender<Result<Vec<u8>, Error>>),
    Ended(Box<Result<Done<Vec<u8>>, Error>>),
}

pub fn run(waiter: Waiter, request: Request, has_key: bool, body: &Bound<PyAny>) -> PyResult<Done<Vec<u8>>> {
    let (py, (begin, mut attempts)) = (body.py(), mpsc::channel(1));
    let mut call = pin!(request.transact(|tx| {
        let ((answer, answered), begin) = (oneshot::channel(), &begin);
        async move {
            _ = begin.send(Step::Attempt(tx, answer)).await;
            answered.await.expect("this is polled again only once the body has answered")
        }
    }));
    let mut declined = None;
    loop {
        let step = async {
            tokio::select! {
                done = &mut call => Step::Ended(done.into()),
                Some(attempt) = attempts.recv() => attempt,
            }
        };
        match waiter.wait(py, step)? {
            Step::Attempt(tx, answer) => {
                let result = attempt(waiter, tx, has_key, body).or_else(|raised| {
                    if !raised.is_instance_of::<PyException>(py) {
                        return Err(raised);
                    }
                    // A refusal may rest on an old read, so the client decides whether it stands. Other brokers can read
                    // what is stored, so the exception's own words are left out.
                    let class = raised.get_type(py).name()?;
                    let refusal =
                        Error::Declined(format!("Nothing changed: this request's function raised {class}."));
                    declined = Some((refusal.clone(), raised));
                    Ok(Err(refusal))
                });
                _ = answer.send(result?);
            }
            Step::Ended(done) => {
                return done.map_err(|error| match declined {
                    Some((refusal, raised)) if refusal == error => raised,
                    _ => errors::raise(error),
                });
            }
        }
    }
}

/// A failed read goes back to the client, which knows whether it may pass. Under a request key so does whatever the
/// body raises after one, since that must not be stored as a refusal. Any other exception is the body's refusal.
fn attempt(waiter: Waiter, tx: Tx, has_key: bool, body: &Bound<PyAny>) -> PyResult<Result<Vec<u8>, Error>> {
    let py = body.py();
    let transaction = Bound::new(py, Transaction { waiter, tx: Some(tx).into(), failure: None.into() })?;
    let result = body.call1((&transaction,));
    transaction.get().tx.lock().take();
    let failure = transaction.get().failure.lock().take();
    match (result, failure) {
        (Err(raised), Some((error, told))) if raised.value(py).is(told.value(py)) => Ok(Err(error)),
        (Err(raised), Some((error, _))) if has_key && raised.is_instance_of::<PyException>(py) => {
            Ok(Err(error))
        }
        (result, _) => Ok(Ok(result?.extract()?)),
    }
}

#[pymethods]
impl Transaction {
    fn get(&self, py: Python, keys: Vec<String>) -> PyResult<Vec<Option<Vec<u8>>>> {
        let values = self.read(py, self.tx()?.get_all(&parse_keys(&keys)?))?;
        Ok(values.iter().map(|value| value.as_ref().map(bytes)).collect())
    }

    fn list(&self, py: Python, folder: &str) -> PyResult<Vec<(String, Vec<u8>)>> {
        let rows = self.read(py, self.tx()?.list(&Folder::new(folder).map_err(invalid)?))?;
        Ok(rows.iter().map(|(key, value)| (key.to_string(), bytes(value))).collect())
    }

    fn put(&self, key: &str, value: &[u8]) -> PyResult<()> {
        self.tx()?.put(parse_key(key)?, parse_value(value)?);
        Ok(())
    }

    fn delete(&self, key: &str) -> PyResult<()> {
        self.tx()?.delete(parse_key(key)?);
        Ok(())
    }
}

impl Transaction {
    fn tx(&self) -> PyResult<Tx> {
        self.tx
            .lock()
            .clone()
            .ok_or_else(|| invalid("this transaction has ended, so use it only in its body"))
    }

    fn read<T: Send>(&self, py: Python, read: impl Future<Output = Result<T, Error>> + Send) -> PyResult<T> {
        self.waiter.wait(py, read)?.map_err(|error| {
            let raised = errors::raise(error.clone());
            let told = raised.clone_ref(py);
            *self.failure.lock() = Some((error, told));
            raised
        })
    }
}
