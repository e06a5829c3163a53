//! Makes operations wait for a [`Controller`]. One that is refused has read and sent nothing, which is the one time that "no"
//! is certain without a proof.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::time::{Instant, timeout};

use super::controller::{Controller, Limit, REFUSAL_WAIT, Ticket};
use crate::Error;

pub const OVERLOADED: Error = Error::Overloaded { retry_after: Duration::from_secs(1) };

/// The servers that could each take an operation.
pub trait Servers {
    fn limit(&self) -> Limit;

    /// Asks again for the allowances that are old, since an operation waits on them.
    fn refresh(&self);
}

type State<L> = Controller<L, oneshot::Sender<()>>;

pub struct Admission<L>(Mutex<State<L>>);

/// Room for one operation, until this is dropped.
pub struct Permit<'a, L: Ord + Copy> {
    admission: &'a Admission<L>,
    lane: L,
    /// Until the operation runs.
    waiting: Option<(Ticket<L>, oneshot::Receiver<()>)>,
}

impl<L: Ord + Copy> Admission<L> {
    pub fn new(weight: fn(&L) -> u32) -> Self {
        Self(Mutex::new(Controller::new(weight)))
    }

    /// Makes a change, and starts whatever then has room.
    fn change<T>(&self, change: impl FnOnce(&mut State<L>) -> T) -> T {
        let controller = &mut *self.0.lock();
        let result = change(controller);
        while let Some(waker) = controller.start_next() {
            waker.send(()).expect("an operation that stops waiting leaves the queue");
        }
        result
    }

    pub fn set_limit(&self, limit: Limit) {
        self.change(|controller| controller.set_limit(limit));
    }

    /// Waits for room, in turn with other lanes. `draw` is random, from 0 to 1.
    pub async fn enter(&self, lane: L, draw: f64, servers: impl Servers) -> Result<Permit<'_, L>, Error> {
        self.set_limit(servers.limit());
        let waiting = self.change(|controller| {
            let (waker, woken) = (!controller.arrive(lane, draw)).then(oneshot::channel)?;
            Some((controller.wait(Instant::now(), lane, waker), woken))
        });
        let (mut permit, mut spells) = (Permit { admission: self, lane, waiting }, 0);
        while let Some((_, woken)) = &mut permit.waiting {
            servers.refresh();
            match timeout(REFUSAL_WAIT, &mut *woken).await {
                Ok(Ok(())) => permit.waiting = None,
                Ok(Err(_)) => return Err(OVERLOADED),
                Err(_) => {
                    spells += 1;
                    self.set_limit(servers.limit());
                    if woken.is_empty() && self.0.lock().refuses(Instant::now(), lane, spells) {
                        return Err(OVERLOADED);
                    }
                }
            }
        }
        Ok(permit)
    }
}

impl<L: Ord + Copy> Drop for Permit<'_, L> {
    fn drop(&mut self) {
        self.admission.change(|controller| {
            // One that stops waiting may have been started at that very moment.
            let has_run = self.waiting.take().is_none_or(|(ticket, mut woken)| {
                let started = woken.try_recv();
                if started == Err(TryRecvError::Empty) {
                    controller.withdraw(ticket);
                }
                started.is_ok()
            });
            controller.leave(self.lane, has_run);
        });
    }
}
