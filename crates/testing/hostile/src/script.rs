//! Several moves in one input. A mark parts them, so that spoiling one move leaves the others whole.

use borsh::{BorshDeserialize, BorshSerialize};
use links::MESSAGE_BYTES_MAX;
use proofs::codec::{encode, encoded_len};
use protocol::Message;

const MARK: &[u8] = b"~then~";
const MOVES_MAX: usize = 48;

pub fn write<Move: BorshSerialize>(moves: &[Move]) -> Vec<u8> {
    moves.iter().map(encode).collect::<Vec<_>>().join(MARK)
}

pub fn read<Move: BorshDeserialize>(bytes: &[u8]) -> impl Iterator<Item = Move> {
    let fingerprints = bytes.windows(MARK.len()).enumerate().filter(|(_, window)| *window == MARK);
    let starts = std::iter::once(0).chain(fingerprints.map(|(at, _)| at + MARK.len()));
    starts.take(MOVES_MAX).filter_map(|start| Move::deserialize(&mut &bytes[start..]).ok())
}

pub fn assert_sendable(message: &Message) {
    assert!(encoded_len(message) <= MESSAGE_BYTES_MAX);
}
