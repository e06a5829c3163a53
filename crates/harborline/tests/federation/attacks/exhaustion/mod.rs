//! Attacks that use up a peer's memory, files or links, or a broker's share of the blocks.
//!
//! They can starve a whole machine, so `cargo xtask test` runs each module of this name after the other tests.

mod folds;
mod rogues;
mod shares;
mod strangers;

use std::fs;

use bytes::Bytes;
use proofs::registry::{Registry, RegistryProof, Topic};
use proofs::{Contact, Height, SecretKey, codec};
use protocol::ledger::Patch;
use protocol::wire::{Answer, AskId, Message, SeatMessage};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::{Caller, Siege, allow_many_files, seed};
use crate::harness::Peer;

/// The most files that many systems let a process have.
const FILES: u64 = 4096;

impl Siege {
    /// Any member can look this up in the registry, and so can a stranger.
    fn contact(&self, name: &str) -> Contact {
        let file = |file: &str| {
            let text = fs::read_to_string(self.federation.path(&format!("{name}/{file}"))).unwrap();
            text.parse::<toml::Table>().unwrap()
        };
        let key = SecretKey::from_seed(seed(file("secrets.toml")["identity"].as_str().unwrap())).peer_key();
        Contact { key, address: file("settings.toml")["address"].as_str().unwrap().parse().unwrap() }
    }

    /// A stranger whose peer 0 is this one.
    fn stranger_at(&self, peer: &Contact) -> Caller {
        let caller = Caller { peers: vec![peer.key], ..self.stranger() };
        caller.links.learn(peer.clone());
        caller
    }
}

fn limit_files(peer: &Peer) {
    limit_files_to(peer, FILES);
}

fn limit_files_to(peer: &Peer, files: u64) {
    allow_many_files();
    let few = Rlimit { current: Some(files), maximum: Some(files) };
    prlimit(Pid::from_raw(peer.pid as i32), Resource::Nofile, few).unwrap();
}

/// How many files a peer has open, and the first error in its log.
fn files(peer: &Peer) -> (usize, Vec<String>) {
    let log = fs::read_to_string(peer.data.with_file_name("peer.log")).unwrap();
    let errors = log.lines().filter(|line| line.contains("ERROR")).take(1).map(str::to_owned).collect();
    (fs::read_dir(format!("/proc/{}/fd", peer.pid)).unwrap().count(), errors)
}

/// A well-formed answer that no one asked for.
fn bushy_registry_proof(forks: u32, columns: usize) -> Bytes {
    bushy(forks, columns, |rows| Message::Answer {
        id: AskId(0),
        advance: None,
        answer: Answer::Registry(Height(0), rows),
    })
}

/// The same rows, in a message that needs no question.
fn bushy_patch(forks: u32, columns: usize) -> Bytes {
    bushy(forks, columns, |rows| SeatMessage::Rows(Patch::Rows(rows)).into())
}

/// The first `columns` of the registry proof's four, which are those of the registry's brokers, accounts, peers and
/// keepers, each have 2^`forks` long branches, in which two bytes make one node.
fn bushy(forks: u32, columns: usize, carry: fn(Box<RegistryProof>) -> Message) -> Bytes {
    const EMPTY: u8 = 0;
    const HIDDEN: u8 = 1;
    const SHOWN: u8 = 2;
    fn tree(forks: u32, level: u32, bytes: &mut Vec<u8>) {
        if level == 0 {
            bytes.extend([HIDDEN; 33]);
        } else if forks == 0 {
            bytes.extend([SHOWN, EMPTY]);
            tree(0, level - 1, bytes);
        } else {
            bytes.push(SHOWN);
            (0..2).for_each(|_| tree(forks - 1, level - 1, bytes));
        }
    }
    let empty = codec::encode(&carry(Box::new(Registry::default().registry_proof(Topic::Brokers))));
    let mut column = u32::MAX.to_le_bytes().to_vec();
    tree(forks, 32, &mut column);
    // An empty column is its length and its top, in five bytes.
    let with_columns_at =
        |at: usize| [&empty[..at], &column.repeat(columns), &empty[at + 5 * columns..]].concat();
    let mut tries = (0..=empty.len() - 5 * columns).map(with_columns_at);
    tries.find(|bytes| codec::decode::<Message>(bytes).is_ok()).unwrap().into()
}
