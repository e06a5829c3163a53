//! Five channels of messages on one stream of bytes.
//!
//! A message travels as fragments, so an urgent one waits for at most one write of bulk. A fragment's header is
//! a byte of flags and a two-byte length. Nothing announces a message's size, so a receiver never holds memory
//! on a sender's word. A mark and its [echo](crate::spare) are headers with no fragment.

use std::collections::VecDeque;
use std::mem;
use std::time::Instant;

use bytes::{Buf, Bytes};

use crate::spare::{MARKS_MAX, Stamp};
use crate::{CHANNELS, Channel, Fault};

const HEADER_BYTES: usize = 3;
/// Each channel's flags.
const CHANNEL_FLAGS: [u8; CHANNELS] = [0, 1, 4, 5, 8];
const LAST: u8 = 2;
const MARK_FLAGS: u8 = 16;
/// In place of a length, an echo has a [`Stamp`].
const ECHO_FLAGS: u8 = 17;

/// The most that a channel may put into one write.
pub const TURN_BYTES: usize = u16::MAX as usize;
/// Bulk has this many times a background channel's share of a write.
pub const BACKGROUND_PARTS: usize = 4;

/// What each channel may put into a write that has up to this much bulk, while the spare channel's window has this much room.
pub fn shares(bulk_bytes: usize, spare_bytes: usize) -> [usize; CHANNELS] {
    let background_bytes = bulk_bytes.div_ceil(BACKGROUND_PARTS);
    [TURN_BYTES, bulk_bytes, background_bytes, background_bytes, background_bytes.min(spare_bytes)]
}

/// A fragment that adds nothing to any message.
pub const PROBE: [u8; HEADER_BYTES] = [0; HEADER_BYTES];
pub const MARK: [u8; HEADER_BYTES] = [MARK_FLAGS, 0, 0];

pub fn echo(read: Stamp) -> [u8; HEADER_BYTES] {
    let [low, high] = read.to_le_bytes();
    [ECHO_FLAGS, low, high]
}

pub const TOO_MANY_MARKS: Fault = Fault::Misbehaved("it sent too many marks or echoes");

/// What a stream has had besides its messages.
#[derive(Debug, Default, PartialEq)]
pub struct Signals {
    pub marks: usize,
    pub echoes: Vec<Stamp>,
}

/// The messages that a connection has taken from its queues and not yet written in full.
#[derive(Default)]
pub struct Outgoing([VecDeque<Bytes>; CHANNELS]);

impl Outgoing {
    pub fn channel(&mut self, channel: Channel) -> &mut VecDeque<Bytes> {
        &mut self.0[channel as usize]
    }

    pub fn bytes_in(&self, channel: Channel) -> usize {
        self.0[channel as usize].iter().map(Bytes::len).sum()
    }

    /// The bytes of the next write, which are none if nothing is in hand. Each channel has a share of every write, so none
    /// can starve another. Votes wait for the whole of a write.
    pub fn next_write(&mut self, shares: [usize; CHANNELS]) -> Vec<u8> {
        let bytes = self.0.iter().flatten().map(|message| HEADER_BYTES + message.len().min(TURN_BYTES));
        let mut write = Vec::with_capacity(bytes.sum());
        for ((messages, channel_flag), mut room) in self.0.iter_mut().zip(CHANNEL_FLAGS).zip(shares) {
            while let Some(message) = messages.front_mut().filter(|_| room > 0) {
                let len = message.len().min(room);
                let last = len == message.len();
                write.push(channel_flag | if last { LAST } else { 0 });
                write.extend((len as u16).to_le_bytes());
                write.extend_from_slice(&message[..len]);
                message.advance(len);
                room -= len;
                if last {
                    messages.pop_front();
                }
            }
            messages.shrink_to(16);
        }
        write
    }
}

/// Puts messages together again, however the stream was cut.
#[derive(Default)]
pub struct Incoming {
    header: [u8; HEADER_BYTES],
    header_len: usize,
    fragment_bytes_left: usize,
    unfinished: [Vec<u8>; CHANNELS],
    began: [Option<Instant>; CHANNELS],
    signals: Signals,
}

impl Incoming {
    /// Adds to `messages` those that `bytes` complete.
    pub fn feed(
        &mut self,
        mut bytes: &[u8],
        bytes_max: usize,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), Fault> {
        loop {
            while self.header_len < HEADER_BYTES {
                let Some(byte) = bytes.split_off_first() else { return Ok(()) };
                self.header[self.header_len] = *byte;
                self.header_len += 1;
                self.fragment_bytes_left = u16::from_le_bytes([self.header[1], self.header[2]]).into();
            }
            let flags = self.header[0];
            if matches!(flags, MARK_FLAGS | ECHO_FLAGS) {
                self.take_signal()?;
                continue;
            }
            let Some(channel) = CHANNEL_FLAGS.iter().position(|channel| *channel == flags & !LAST) else {
                return Err(Fault::Misbehaved("it sent a malformed fragment"));
            };
            let (held, coming) = (self.unfinished_bytes(), self.fragment_bytes_left);
            let message = &mut self.unfinished[channel];
            if message.len() + coming > bytes_max || held + coming > bytes_max.saturating_mul(2) {
                return Err(Fault::Misbehaved("it sent a message that is too long"));
            }
            let arrived;
            (arrived, bytes) = bytes.split_at(self.fragment_bytes_left.min(bytes.len()));
            message.extend_from_slice(arrived);
            self.fragment_bytes_left -= arrived.len();
            if self.fragment_bytes_left > 0 {
                return Ok(());
            }
            self.header_len = 0;
            if flags & LAST != 0 {
                messages.push(mem::take(message).into());
                self.began[channel] = None;
            }
        }
    }

    fn take_signal(&mut self) -> Result<(), Fault> {
        let ([flags, low, high], Signals { marks, echoes }) = (self.header, &mut self.signals);
        if flags == MARK_FLAGS {
            *marks += 1;
        } else {
            echoes.push(Stamp::from_le_bytes([low, high]));
        }
        self.header_len = 0;
        if echoes.len().max(*marks) > MARKS_MAX { Err(TOO_MANY_MARKS) } else { Ok(()) }
    }

    /// The marks and echoes that have come since the last call.
    pub(crate) fn signals(&mut self) -> Signals {
        mem::take(&mut self.signals)
    }

    /// When the oldest unfinished message was first seen here. Finishing others in other channels does not change that.
    pub fn unfinished_since(&mut self, now: Instant) -> Option<Instant> {
        let channels = self.unfinished.iter().zip(&mut self.began).filter(|(message, _)| !message.is_empty());
        channels.map(|(_, began)| *began.get_or_insert(now)).min()
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.unfinished.iter().map(Vec::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn an_urgent_message_overtakes_bulk_that_has_begun() {
        let (mut outgoing, mut incoming, mut heard) = (Outgoing::default(), Incoming::default(), Vec::new());
        outgoing.channel(Channel::Bulk).push_back(vec![0; 10 * TURN_BYTES].into());
        incoming.feed(&outgoing.next_write(shares(TURN_BYTES, usize::MAX)), usize::MAX, &mut heard).unwrap();
        outgoing.channel(Channel::Urgent).push_back("vote".into());
        incoming.feed(&outgoing.next_write(shares(TURN_BYTES, usize::MAX)), usize::MAX, &mut heard).unwrap();
        assert_eq!(heard, ["vote"]);
    }

    #[test]
    fn no_channel_waits_for_a_long_message_in_the_background() {
        let (mut outgoing, mut incoming, mut heard) = (Outgoing::default(), Incoming::default(), Vec::new());
        outgoing.channel(Channel::background(1 << 20)).push_back(vec![0; 1 << 20].into());
        outgoing.channel(Channel::background(4)).push_back("fold".into());
        outgoing.channel(Channel::Bulk).push_back("shred".into());
        incoming.feed(&outgoing.next_write(shares(TURN_BYTES, usize::MAX)), usize::MAX, &mut heard).unwrap();
        assert_eq!(heard, ["shred", "fold"]);
    }

    #[test]
    fn all_channels_together_hold_no_more_than_two_messages() {
        let feed = |channels: &[u8]| {
            let stream = Vec::from_iter(channels.iter().flat_map(|flags| [*flags, 1, 0, 7]));
            Incoming::default().feed(&stream, 1, &mut Vec::new()).is_ok()
        };
        assert!(feed(&CHANNEL_FLAGS[..2]) && !feed(&CHANNEL_FLAGS[..3]));
    }

    #[test]
    fn marks_and_echoes_pass_between_fragments_and_are_bounded() {
        let (mut incoming, mut heard) = (Incoming::default(), Vec::new());
        let stream = [&[8, 1, 0, 7][..], &MARK, &echo(0x1234), &[8 | LAST, 1, 0, 9]].concat();
        stream.chunks(2).for_each(|bytes| incoming.feed(bytes, 2, &mut heard).unwrap());
        assert_eq!(heard, [&[7, 9][..]]);
        assert_eq!(incoming.signals(), Signals { marks: 1, echoes: vec![0x1234] });
        assert_eq!(incoming.feed(&echo(0).repeat(MARKS_MAX + 1), 2, &mut heard), Err(TOO_MANY_MARKS));
    }

    #[test]
    fn the_limit_on_a_message_is_exact() {
        let feed =
            |bytes_max| Incoming::default().feed(&[0, 1, 0, 7, LAST, 1, 0, 8], bytes_max, &mut Vec::new());
        assert!(feed(2).is_ok());
        assert!(feed(1).is_err());
    }

    proptest! {
        #[test]
        fn each_channel_arrives_whole_and_in_order(
            lens in vec((0..CHANNELS, prop_oneof![1..9usize, 1..200_000usize]), 0..12),
            cut in prop_oneof![1..9usize, 1..100_000usize],
        ) {
            let mut outgoing = Outgoing::default();
            for (number, &(channel, len)) in lens.iter().enumerate() {
                let message = vec![(CHANNELS * number + channel) as u8; len];
                outgoing.channel(Channel::ALL[channel]).push_back(message.into());
            }
            let sent: Vec<Bytes> = outgoing.0.iter().flatten().cloned().collect();
            let mut stream = PROBE.to_vec();
            while let write @ [_, ..] = &outgoing.next_write(shares(TURN_BYTES, usize::MAX))[..] {
                stream.extend(write);
            }
            let (mut incoming, mut heard) = (Incoming::default(), Vec::new());
            // All channels together may hold twice the limit, which matters only if three are in use.
            let longest = |channel| lens.iter().filter(|each| each.0 == channel).map(|each| each.1).max();
            let limit = (0..CHANNELS).filter_map(longest).sum::<usize>().div_ceil(2).max(200_000);
            stream.chunks(cut).for_each(|bytes| incoming.feed(bytes, limit, &mut heard).unwrap());
            heard.sort_by_key(|message| usize::from(message[0]) % CHANNELS);
            prop_assert!(heard == sent);
        }

        #[test]
        fn junk_takes_no_more_memory_than_its_own_size(junk in vec(prop_oneof![0..8u8, any::<u8>()], 0..99)) {
            let mut incoming = Incoming::default();
            let _ = incoming.feed(&junk, usize::MAX, &mut Vec::new());
            prop_assert!(incoming.unfinished.iter().map(Vec::capacity).sum::<usize>() <= 16 + 2 * junk.len());
        }
    }
}
