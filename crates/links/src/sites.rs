//! For test federations on one machine: delays between sites, with no privileges and no forwarding process.
//!
//! A peer's site is its port modulo the number of sites. The caller delays both directions of its socket, below TLS, so
//! every handshake pays its round trips. Bandwidth, loss and TCP's slow start are not modelled. A socket that is slow
//! holds its writer back, so that the channels still decide what goes next.

use std::fmt;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::str::FromStr;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, DuplexStream, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::either::Either;

const ROUND_TRIP_MS_MAX: u16 = 2000;
const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT_MAX: usize = 256;
/// How much a caller may have on its way at first.
const WINDOW_BYTES: usize = 1 << 20;
/// How long the far end may go on sending once the caller has closed.
const LINGER: Duration = Duration::from_secs(20);

/// The round trips from this process to each site. Every client in a peer's process shares that peer's site.
static FROM_HERE: OnceLock<Vec<Duration>> = OnceLock::new();

/// The round trip between each pair of sites, written in milliseconds in the order a-b, a-c, ..., b-c, ...
#[derive(Clone, Debug)]
pub struct Sites {
    count: usize,
    round_trips_ms: Vec<u16>,
}

impl Sites {
    /// From now on, this process calls from the site of `port`. Only a process's first call has an effect.
    pub fn enter(&self, port: u16) {
        FROM_HERE.get_or_init(|| self.round_trips_from(usize::from(port) % self.count));
    }

    fn round_trips_from(&self, site: usize) -> Vec<Duration> {
        let pairs = (0..self.count).flat_map(|low| (low + 1..self.count).map(move |high| [low, high]));
        let mut row = vec![Duration::ZERO; self.count];
        for ([low, high], &ms) in pairs.zip(&self.round_trips_ms).filter(|(pair, _)| pair.contains(&site)) {
            row[low + high - site] = Duration::from_millis(ms.into());
        }
        row
    }
}

impl FromStr for Sites {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |word: &str| {
            let ms = word.parse().ok().filter(|ms| *ms <= ROUND_TRIP_MS_MAX);
            ms.ok_or_else(|| format!("{word:?} is not a round trip of 0 to {ROUND_TRIP_MS_MAX} milliseconds"))
        };
        let round_trips_ms = text.split(',').map(parse).collect::<Result<Vec<u16>, _>>()?;
        let count = (2 * round_trips_ms.len()).isqrt() + 1;
        if count * (count - 1) / 2 != round_trips_ms.len() {
            return Err(
                "give a round trip for each pair of sites: 1 for two sites, 3 for three, 6 for four".into()
            );
        }
        Ok(Self { count, round_trips_ms })
    }
}

impl fmt::Display for Sites {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.round_trips_ms.iter().map(u16::to_string)).join(","))
    }
}

/// Awaits `connect`, and returns its socket untouched unless `address` is at another site.
pub(crate) async fn reach<E>(
    address: &str,
    connect: impl Future<Output = Result<TcpStream, E>>,
) -> Result<Either<TcpStream, DuplexStream>, E> {
    let round_trip = FROM_HERE.get().and_then(|row| {
        let port = address.parse::<SocketAddr>().ok()?.port();
        Some(row[usize::from(port) % row.len()]).filter(|round_trip| !round_trip.is_zero())
    });
    let Some(round_trip) = round_trip else { return connect.await.map(Either::Left) };
    // TCP's own handshake.
    sleep(round_trip).await;
    Ok(Either::Right(delayed(connect.await?, round_trip / 2)))
}

fn delayed(socket: impl AsyncRead + AsyncWrite + Send + 'static, one_way: Duration) -> DuplexStream {
    let (callers, near) = tokio::io::duplex(CHUNK_BYTES);
    let ((near_in, near_out), (far_in, far_out)) = (tokio::io::split(near), tokio::io::split(socket));
    tokio::spawn(async move {
        // What comes in has passed its sender's channels and line already, so it needs no window.
        let mut inbound = tokio::spawn(carry(far_in, near_out, one_way, usize::MAX));
        carry(near_in, far_out, one_way, WINDOW_BYTES).await;
        _ = tokio::time::timeout(LINGER, &mut inbound).await;
        inbound.abort();
    });
    callers
}

/// Bounds the bytes on their way by about twice what the output takes in the delay. No vote can overtake those.
struct InFlight {
    bytes: usize,
    used: usize,
}

impl InFlight {
    fn is_full(&self) -> bool {
        self.used >= self.bytes
    }

    /// So many `bytes` have left. They are late if the output held them up for longer than the delay itself.
    fn release(&mut self, bytes: usize, is_late: bool) {
        if is_late {
            self.bytes = self.bytes.saturating_sub(bytes).max(CHUNK_BYTES);
        } else if self.used > self.bytes / 2 {
            self.bytes += bytes;
        }
        self.used -= bytes;
    }
}

/// The end of the input is delayed like its bytes. An error counts as an end, which TLS then reports as a broken link.
async fn carry(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    one_way: Duration,
    window_bytes: usize,
) {
    let (window, released) = (Mutex::new(InFlight { bytes: window_bytes, used: 0 }), Notify::new());
    let (wire, mut arrivals) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT_MAX);
    let take = async {
        loop {
            while window.lock().is_full() {
                released.notified().await;
            }
            // The space is on the stack, so an idle link holds no buffer here.
            let read = poll_fn(|cx| {
                let mut space = [const { MaybeUninit::uninit() }; CHUNK_BYTES];
                let mut read = ReadBuf::uninit(&mut space);
                Pin::new(&mut input).poll_read(cx, &mut read).map(|_| read.filled().to_vec())
            });
            let chunk = read.await;
            let is_end = chunk.is_empty();
            window.lock().used += chunk.len();
            if wire.send((Instant::now() + one_way, chunk)).await.is_err() || is_end {
                return std::future::pending().await;
            }
        }
    };
    let deliver = async {
        while let Some((due, chunk)) = arrivals.recv().await {
            sleep_until(due).await;
            let (mut write, mut polls) = (pin!(output.write_all(&chunk)), 0);
            let written = poll_fn(|cx| {
                polls += 1;
                write.as_mut().poll(cx)
            });
            if chunk.is_empty() || written.await.is_err() {
                break;
            }
            // A busy machine makes chunks late too, but only a slow output makes a write wait.
            window.lock().release(chunk.len(), polls > 1 && due.elapsed() > one_way);
            released.notify_one();
        }
        _ = output.shutdown().await;
    };
    tokio::select! { () = take => {}, () = deliver => {} }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[test]
    fn each_site_finds_its_own_round_trips_in_the_list() {
        let sites: Sites = "20,40,70,25,50,41".parse().unwrap();
        let row = |site| Vec::from_iter(sites.round_trips_from(site).iter().map(Duration::as_millis));
        assert_eq!(
            [0, 1, 2, 3].map(row),
            [[0, 20, 40, 70], [20, 0, 25, 50], [40, 25, 0, 41], [70, 50, 41, 0]]
        );
        for bad in ["", "20,40", "-1", "2001", "20ms"] {
            assert!(bad.parse::<Sites>().is_err(), "{bad}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_stream_and_its_end_come_back_whole_after_one_round_trip() {
        let (socket, far) = tokio::io::duplex(CHUNK_BYTES);
        tokio::spawn(async {
            let (mut input, mut output) = tokio::io::split(far);
            tokio::io::copy(&mut input, &mut output).await
        });
        let (mut stream, began) = (delayed(socket, Duration::from_millis(35)), Instant::now());
        let (sent, mut echo) = (Vec::from_iter((0..1_000_000u32).map(|at| (at % 251) as u8)), Vec::new());
        stream.write_all(&sent).await.unwrap();
        stream.shutdown().await.unwrap();
        stream.read_to_end(&mut echo).await.unwrap();
        assert!(echo == sent);
        assert_eq!(began.elapsed(), Duration::from_millis(70));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_socket_holds_the_writer_back_and_is_kept_busy() {
        let (socket, mut far) = tokio::io::duplex(CHUNK_BYTES);
        let mut stream = delayed(socket, Duration::from_millis(35));
        let (mut written, mut read) = (0, 0);
        let write = async {
            loop {
                written += stream.write(&[0; 16 << 10]).await.unwrap();
            }
        };
        // 5 Mbit/s for 10 s.
        let drain = async {
            for _ in 0..1000 {
                read += far.read_exact(&mut [0; 6250]).await.unwrap();
                sleep(Duration::from_millis(10)).await;
            }
        };
        let began = Instant::now();
        tokio::select! { () = write => {}, () = drain => {} }
        assert!(written - read < 6 * CHUNK_BYTES, "{} bytes are out of the channels' reach", written - read);
        assert_eq!(began.elapsed(), Duration::from_millis(10_035));
    }
}
