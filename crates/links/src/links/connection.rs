//! Carries all channels, both ways, over any authenticated stream.
//!
//! Reading and writing go on independently, so two peers that are slow to listen cannot block each other. A
//! connection at rest holds no buffer of its own, and one timer that is minutes away.

use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use proofs::{PeerKey, version};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Shared;
use crate::frame::{self, Incoming, MARK, Outgoing, PROBE, Signals, TOO_MANY_MARKS, TURN_BYTES};
use crate::limit::Limit;
use crate::queue::{Charge, MemoryPool, OVERHEAD_BYTES};
use crate::spare::{MARKS_MAX, SendWindow, Stamp};
use crate::stream::{Stream, in_time};
use crate::table::Line;
use crate::{CHANNELS, Channel, Event, Fault, MESSAGE_BYTES_MAX, STRANGER_MESSAGE_BYTES_MAX};

/// Longer than an epoch, so that a link dialled early for the next pool is still there when it is wanted.
const IDLE_MAX: Duration = Duration::from_secs(600);
/// How long a write, a goodbye, or the rest of a message may take.
const STALL_MAX: Duration = Duration::from_secs(20);
const DELIVERY_BYTES_MAX: usize = 256 << 10;
const SHORT_WRITE_BYTES: usize = 16 << 10;
/// Enough to be greeted, and to ask a question or two and show who is calling.
const NEWCOMER_TURNS: usize = 8;

pub struct Connection {
    shared: Arc<Shared>,
    key: PeerKey,
    line: Arc<Line>,
    used: Mutex<Instant>,
    /// When its task last woke, and began to wait for a turn.
    woke: Mutex<std::time::Instant>,
    window: Mutex<SendWindow>,
    /// When it read each mark that it has yet to echo.
    unechoed: Mutex<Vec<Stamp>>,
}

impl Connection {
    pub(super) fn attach(shared: Arc<Shared>, key: PeerKey, line: Arc<Line>) -> Self {
        shared.table.lock().attach(key, &line);
        Self {
            shared,
            key,
            line,
            used: Mutex::new(Instant::now()),
            woke: Mutex::new(std::time::Instant::now()),
            window: Mutex::default(),
            unechoed: Mutex::default(),
        }
    }

    pub async fn run(self, stream: Stream) {
        let carry = Box::pin(async {
            let (reader, writer) = tokio::io::split(stream);
            let (mut read, mut write) = (pin!(self.read(reader)), pin!(self.write(writer)));
            tokio::select! {
                biased;
                said = &mut write => {
                    said?;
                    timeout_at(Instant::now() + STALL_MAX, read).await.unwrap_or(Ok(()))
                }
                heard = &mut read => {
                    heard?;
                    self.release(Fault::Idle);
                    write.await
                }
            }
        });
        let mut turns = 0usize;
        let party = || {
            turns = turns.saturating_add(1);
            *self.woke.lock() = std::time::Instant::now();
            self.shared.table.lock().party_of(&self.key, (turns <= NEWCOMER_TURNS).then_some(self.line.from))
        };
        // A link that is cut gives back its memory and its socket without waiting for a turn.
        let ended = tokio::select! {
            biased;
            () = self.line.cut.cancelled() => Ok(()),
            ended = self.shared.turns.take(party, carry) => ended,
            never = self.retire_when_idle() => never,
        };
        self.release(ended.err().unwrap_or(Fault::Idle));
        self.shared.table.lock().counters.connections -= 1;
    }

    fn release(&self, fault: Fault) {
        if self.shared.table.lock().release(&self.key, &self.line, fault) {
            self.shared.start_dialling(self.key, true);
        }
    }

    async fn retire_when_idle(&self) -> Result<(), Fault> {
        loop {
            let used = *self.used.lock();
            sleep_until(used + IDLE_MAX).await;
            if used == *self.used.lock() {
                self.release(Fault::Idle);
                return std::future::pending().await;
            }
        }
    }

    /// Writes until the connection is retired, and then says goodbye.
    async fn write(&self, mut writer: impl AsyncWrite + Unpin) -> Result<(), Fault> {
        let mut outgoing = Outgoing::default();
        let limit = self.shared.limit.as_ref().and_then(|share| share.towards(&self.key));
        let mut charges: [Vec<Charge>; CHANNELS] = Default::default();
        let (mut written_bytes, mut rested_at) = (0, Instant::now());
        // A peer that dials attaches on hearing the callee's greeting, so the callee has always attached first.
        let mut greeting =
            (!self.line.dialled || !self.line.is_greeted()).then(|| self.shared.greeting.bytes());
        loop {
            // The refill takes all that an earlier wake-up was about.
            std::pin::pin!(self.line.wake.notified()).enable();
            let current = self.refill(&mut outgoing, &mut charges, written_bytes);
            let mut write = self.next_write(&mut outgoing, limit, current);
            if self.line.doubted.swap(false, Ordering::Relaxed) {
                write.extend(PROBE);
            }
            written_bytes = write.len();
            if let Some(greeting) = greeting.take() {
                write.splice(..0, greeting);
            }
            if write.is_empty() && current {
                self.line.wake.notified().await;
                // Only a message that comes during a rest sets a timer, so a quiet link never wakes just to end its rest.
                if Instant::now() < rested_at {
                    sleep_until(rested_at).await;
                }
                continue;
            }
            if let Some(limit) = limit {
                limit.admit(write.len()).await;
            }
            let now = Instant::now();
            *self.used.lock() = now;
            let written = timeout_at(now + STALL_MAX, async {
                writer.write_all(&write).await?;
                if write.is_empty() { writer.shutdown().await } else { writer.flush().await }
            });
            written.await.map_err(|_| Fault::Misbehaved("it stopped reading"))??;
            if write.is_empty() {
                return Ok(());
            }
            if write.len() < SHORT_WRITE_BYTES {
                rested_at = now + self.shared.rest;
            }
        }
    }

    fn now_ms(&self) -> u64 {
        self.line.opened.elapsed().as_millis() as u64
    }

    /// A connection that is no longer the `current` one finishes what it has in hand, and waits for no echo.
    fn next_write(&self, outgoing: &mut Outgoing, limit: Option<&Limit>, current: bool) -> Vec<u8> {
        let (mut window, spare_bytes) = (self.window.lock(), outgoing.bytes_in(Channel::Spare));
        let room = if current { window.room() } else { usize::MAX };
        let mut write = outgoing.next_write(frame::shares(limit.map_or(TURN_BYTES, Limit::turn_bytes), room));
        if spare_bytes > 0 && window.sent(spare_bytes - outgoing.bytes_in(Channel::Spare), self.now_ms()) {
            write.extend(MARK);
        }
        write.extend(self.unechoed.lock().drain(..).flat_map(frame::echo));
        write
    }

    fn take_signals(&self, Signals { marks, echoes }: Signals) -> Result<(), Fault> {
        if marks > 0 || !echoes.is_empty() {
            let (now_ms, mut unechoed) = (self.now_ms(), self.unechoed.lock());
            echoes.into_iter().for_each(|read| self.window.lock().echoed(read, now_ms));
            unechoed.extend(std::iter::repeat_n(now_ms as Stamp, marks));
            self.line.wake.notify_one();
            if unechoed.len() > MARKS_MAX {
                return Err(TOO_MANY_MARKS);
            }
        }
        Ok(())
    }

    /// The channel in which the other end is sent what is queued in `channel`, once that is known. Release 0.2.0 has no spare channel.
    fn channel_on_the_wire(&self, channel: Channel) -> Option<Channel> {
        if channel == Channel::Spare && *self.line.version.get()? < version::LINKS_WITH_SPARE_CHANNEL {
            return Some(Channel::LongBackground);
        }
        Some(channel)
    }

    /// Takes more for each channel that has nothing in hand. Says whether the connection is still the current one.
    fn refill(
        &self,
        outgoing: &mut Outgoing,
        charges: &mut [Vec<Charge>; CHANNELS],
        written_bytes: usize,
    ) -> bool {
        let mut table = self.shared.table.lock();
        table.counters.sent_bytes += written_bytes as u64;
        let is_between_messages = outgoing.channel(Channel::Urgent).is_empty();
        let credentials = is_between_messages.then(|| table.credentials_due(&self.key, &self.line)).flatten();
        let Some(queues) = table.queues(&self.key, &self.line) else { return false };
        let mut taken = 0;
        for channel in Channel::ALL {
            let Some(on_the_wire) = self.channel_on_the_wire(channel) else { continue };
            let hand = outgoing.channel(on_the_wire);
            if hand.is_empty() {
                charges[on_the_wire as usize] = queues[channel as usize].take_turn(hand);
                taken += hand.len();
            }
        }
        for message in credentials.into_iter().flatten().rev() {
            outgoing.channel(Channel::Urgent).push_front(message);
            taken += 1;
        }
        table.counters.sent_messages += taken as u64;
        let charged = charges.iter().flatten().map(Charge::bytes).sum();
        note(&self.line.unwritten, charged, taken > 0);
        true
    }

    /// Reads until the other end says goodbye.
    async fn read(&self, mut reader: impl AsyncRead + Unpin) -> Result<(), Fault> {
        if !self.line.is_greeted() {
            _ = self.line.version.set(Box::pin(in_time(self.shared.greeting.expect(&mut reader))).await?);
            self.shared.table.lock().greeted(self.key, &self.line);
            self.line.wake.notify_one();
        }
        let mut incoming = Incoming::default();
        let (mut is_known, mut charge, mut deadline) = (false, Charge::default(), None);
        loop {
            let mut messages = Vec::new();
            let read = poll_fn(|cx| {
                // A stranger may have been entered in the address book since the last read.
                is_known = is_known || self.shared.table.lock().knows(&self.key);
                let bytes_max = match is_known {
                    true => MESSAGE_BYTES_MAX,
                    false if self.shared.table.lock().address_of(&self.key).is_some() => {
                        self.shared.introduced_bytes_max
                    }
                    false => STRANGER_MESSAGE_BYTES_MAX,
                };
                read_arrived(Pin::new(&mut reader), cx, &mut incoming, bytes_max, &mut messages)
            });
            let (bytes, ended) = match deadline {
                Some(deadline) => (timeout_at(deadline, read).await)
                    .map_err(|_| Fault::Misbehaved("it stopped in the middle of a message"))?,
                None => read.await,
            };
            self.shared.table.lock().heard(&self.key, bytes, messages.len());
            self.take_signals(incoming.signals())?;
            // A stranger cannot keep its memory by sending a byte now and then.
            let progressed = is_known || !messages.is_empty();
            let (arrived, held) = (*self.woke.lock(), incoming.unfinished_bytes());
            let since = incoming.unfinished_since(arrived).unwrap_or(arrived);
            if !messages.is_empty() {
                let whole: usize = messages.iter().map(|message| message.len() + OVERHEAD_BYTES).sum();
                self.hold(&mut charge, since, held + whole)?;
                (self.shared.handler)(Event::Received { from: self.key, messages, arrived }).await;
            }
            if let Some(ended) = ended {
                return ended;
            }
            let now = Instant::now();
            *self.used.lock() = now;
            deadline = (held > 0).then(|| deadline.filter(|_| !progressed).unwrap_or(now + STALL_MAX));
            self.hold(&mut charge, since, held)?;
        }
    }

    /// Makes `charge` pay for the `bytes` that have been read and not yet handled.
    fn hold(&self, charge: &mut Charge, since: std::time::Instant, bytes: usize) -> Result<(), Fault> {
        *charge = Charge::default();
        *self.line.unread.lock() = (bytes > 0).then_some((since, bytes));
        if bytes > MemoryPool::FREE_BYTES {
            let paid = self.shared.table.lock().budget_of(&self.key).charge(0, bytes);
            *charge = paid.ok_or_else(|| Fault::Broken("too many long messages at once".into()))?;
        }
        Ok(())
    }
}

/// Notes that `bytes` are held now, and since when, which is now if there has been `progress`.
fn note(held: &Mutex<Option<(std::time::Instant, usize)>>, bytes: usize, progress: bool) {
    let mut held = held.lock();
    let since = held.filter(|_| !progress).map(|(since, _)| since);
    *held = (bytes > 0).then(|| (since.unwrap_or_else(std::time::Instant::now), bytes));
}

/// Feeds `incoming` with what has arrived. Returns how many bytes that was, and how the stream ended if it did.
fn read_arrived(
    mut reader: Pin<&mut impl AsyncRead>,
    cx: &mut Context<'_>,
    incoming: &mut Incoming,
    bytes_max: usize,
    messages: &mut Vec<Bytes>,
) -> Poll<(usize, Option<Result<(), Fault>>)> {
    let mut space = [const { MaybeUninit::uninit() }; 16 << 10];
    let mut bytes = 0;
    while bytes < DELIVERY_BYTES_MAX {
        let mut read = ReadBuf::uninit(&mut space);
        let ended = match reader.as_mut().poll_read(cx, &mut read) {
            Poll::Pending if bytes == 0 => return Poll::Pending,
            Poll::Pending => break,
            Poll::Ready(Err(error)) => Some(Err(error.into())),
            Poll::Ready(Ok(())) if read.filled().is_empty() => Some(Ok(())),
            Poll::Ready(Ok(())) => incoming.feed(read.filled(), bytes_max, messages).err().map(Err),
        };
        bytes += read.filled().len();
        if ended.is_some() {
            return Poll::Ready((bytes, ended));
        }
    }
    Poll::Ready((bytes, None))
}
