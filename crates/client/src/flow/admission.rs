//! Makes operations wait for a [`Controller`]. One that is refused has read and sent nothing, which is the one time that "no"
//! is certain without a proof.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::time::{Instant, timeout_at};

use super::controller::{Controller, Limit, REFUSAL_WAIT, RETRY_AFTER_MIN, Ticket};
use crate::Error;

pub const OVERLOADED: Error = Error::Overloaded { retry_after: RETRY_AFTER_MIN };
/// Time alone makes room in a fraction of a window, so an operation that waits looks this often.
const POLL: Duration = Duration::from_millis(175);
/// No operation waits longer off the waitlist, even under a limit that only delays, such as the bound on a silent shard's reads.
const WAIT_MAX: Duration = Duration::from_secs(7);
/// An operation on the waitlist waits this long only if the servers have lost most of their capacity for good.
const LISTED_WAIT_MAX: Duration = Duration::from_secs(20);

/// The servers that could each take an operation.
pub trait Servers {
    fn limit(&self) -> Limit;

    /// Asks again for the allowances that are old, if any server sets a limit.
    fn refresh(&self);

    /// Whether operations may be on the waitlist at present.
    fn allow_waitlist(&self) -> bool {
        false
    }

    /// Whether the log stands still.
    fn are_stalled(&self) -> bool {
        false
    }

    /// When a refused caller should come back, if the cause is no lack of capacity.
    fn retry_after(&self) -> Option<Duration> {
        None
    }
}

type State<L> = Controller<L, oneshot::Sender<()>>;

pub struct Admission<L>(Mutex<State<L>>);

/// Room for one operation, until this is dropped.
pub struct Permit<'a, L: Ord + Copy> {
    admission: &'a Admission<L>,
    tenant: L,
    /// Until the operation runs.
    waiting: Option<(Ticket<L>, oneshot::Receiver<()>)>,
    is_refused_elsewhere: bool,
}

impl<L: Ord + Copy> Admission<L> {
    pub fn new(weight: fn(&L) -> u32) -> Self {
        Self(Mutex::new(Controller::new(Instant::now(), weight)))
    }

    /// Makes a change, and starts whatever then has room.
    fn change<T>(&self, change: impl FnOnce(&mut State<L>) -> T) -> T {
        let controller = &mut *self.0.lock();
        controller.advance(Instant::now());
        let result = change(controller);
        while let Some(waker) = controller.start_next() {
            waker.send(()).expect("an operation that stops waiting leaves the queue");
        }
        result
    }

    pub fn set_limit(&self, limit: Limit) {
        self.change(|controller| controller.set_limit(limit));
    }

    /// Whether callers are being refused or kept on the waitlist. Servers must not lift their limits then, or every client
    /// would start its whole list at once.
    pub fn is_refusing(&self) -> bool {
        self.change(|controller| controller.is_refusing() || controller.has_backlog())
    }

    /// The `granted` limit, with a larger window if the waitlist is long.
    pub fn stretch(&self, granted: Limit) -> Limit {
        match granted.sheds {
            true => {
                Limit { window: granted.window * self.change(|controller| controller.stretch()), ..granted }
            }
            false => granted,
        }
    }

    /// Waits for room, in turn with other tenants. The operation has `waited` for other room already, which counts
    /// against its time unless that time has passed: one that has had its turn on a waitlist is not refused out of hand.
    pub async fn enter(
        &self,
        tenant: L,
        waited: Duration,
        servers: impl Servers,
    ) -> Result<Permit<'_, L>, Error> {
        let mut due = Instant::now() + REFUSAL_WAIT.checked_sub(waited).unwrap_or(REFUSAL_WAIT);
        let (arrived, may_be_listed, mut is_listed) = (Instant::now(), servers.allow_waitlist(), false);
        self.set_limit(servers.limit());
        let waiting = self.change(|controller| {
            let (waker, woken) = (!controller.arrive(tenant)).then(oneshot::channel)?;
            Some((controller.wait(tenant, waker, may_be_listed), woken))
        });
        let mut permit = Permit { admission: self, tenant, waiting, is_refused_elsewhere: false };
        if permit.waiting.is_some() {
            servers.refresh();
        }
        while let Some((_, woken)) = &mut permit.waiting {
            match timeout_at(due.min(Instant::now() + POLL), &mut *woken).await {
                Ok(Ok(())) => permit.waiting = None,
                Ok(Err(_)) => return Err(self.refuse(tenant, &servers)),
                Err(_) if Instant::now() < due => self.change(|_| ()),
                Err(_) => {
                    self.set_limit(servers.limit());
                    if servers.are_stalled() {
                        self.change(Controller::note_stall);
                    }
                    is_listed = servers.allow_waitlist() && (is_listed || self.0.lock().has_places_for_all());
                    let is_over = match is_listed {
                        true => due >= arrived + LISTED_WAIT_MAX,
                        false => due >= arrived + WAIT_MAX || self.0.lock().sheds(),
                    };
                    if woken.is_empty() && is_over {
                        if is_listed {
                            self.change(Controller::close_waitlist);
                        }
                        return Err(self.refuse(tenant, &servers));
                    }
                    if is_listed {
                        // Nothing may be running that would bring word of a wider window.
                        servers.refresh();
                    }
                    due += REFUSAL_WAIT;
                }
            }
        }
        Ok(permit)
    }

    fn refuse(&self, tenant: L, servers: &impl Servers) -> Error {
        let in_turn = self.change(|controller| controller.refuse(tenant));
        if servers.allow_waitlist() {
            self.change(Controller::shorten_waitlist);
        }
        let otherwise = servers.retry_after().inspect(|_| self.change(Controller::forget_returns));
        Error::Overloaded { retry_after: otherwise.unwrap_or(in_turn) }
    }
}

impl<L: Ord + Copy> Permit<'_, L> {
    /// Other servers have had no room for the operation, so it is no part of the usual load.
    pub fn end_refused(mut self) {
        self.is_refused_elsewhere = true;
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
            if has_run && !self.is_refused_elsewhere {
                controller.note_served();
            }
            controller.leave(self.tenant, has_run);
        });
    }
}
