//! Raw bytes, from a socket or from a file.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use links::Incoming;
use proofs::certificate::{Statement, VoteKind};
use proofs::codec::{decode, encode};
use proofs::erasure::Code;
use proofs::genesis::Founding;
use proofs::pass::Pass;
use proofs::{Epoch, Genesis, Height, Round};
use protocol::keeper::Worker;
use protocol::runtime::{Disk, SyncId};
use protocol::storage::{BlockStoreItem, Record};
use protocol::wire::Message;
use store::{Files, Simulated, Store};

use crate::history::{HISTORY, TIP};
use crate::node::{self, Victim};

/// However a stream is cut, the same messages come of it, and no more is held than was sent.
pub fn frames(bytes: &[u8]) {
    let Some((cut, stream)) = bytes.split_first() else { return };
    let receive = |cut| {
        let (mut incoming, mut heard) = (Incoming::default(), Vec::new());
        let is_sound = stream.chunks(cut).all(|part| incoming.feed(part, 1000, &mut heard).is_ok());
        assert!(heard.iter().all(|message| message.len() <= 1000));
        assert!(incoming.unfinished_bytes() <= stream.len().min(2000));
        (is_sound, heard)
    };
    assert_eq!(receive(usize::from(*cut) + 1), receive(usize::MAX));
}

pub fn frame_seeds() -> Vec<Vec<u8>> {
    vec![b"\x02\x01\x04\0bulk\x02\x04\0vote\0\0\0\x03\x03\0end".to_vec()]
}

/// A greeting, a relay's packet or claim, or the address of a peer behind relays.
pub fn packets(bytes: &[u8]) {
    let federation = HISTORY.log.genesis.id();
    assert!(!links::decoders::greeting(bytes, &federation) || bytes[2..].starts_with(&encode(&federation)));
    links::decoders::packet(bytes);
    assert!(!links::decoders::claim(&String::from_utf8_lossy(bytes), &HISTORY.peers[1], &federation));
    links::decoders::address(&String::from_utf8_lossy(bytes), &federation);
}

pub fn packet_seeds() -> Vec<Vec<u8>> {
    let address = links::via(&["a.example:7400", "[::1]:1"]).unwrap();
    let packet = [&[4][..], &HISTORY.peers[1].0, b"\0packet"].concat();
    assert!(links::decoders::packet(&packet));
    vec![encode(&(7_u16, HISTORY.log.genesis.id())), packet, address.as_bytes().to_vec(), vec![b'0'; 128]]
}

/// Any shreds that are enough rebuild a payload. A leader may sign false ones, which rebuild something else or nothing.
pub fn shreds(mut bytes: &[u8]) {
    let Ok((needed, spare, lost, spoiled)) = <(u8, u8, [u8; 25], u8)>::deserialize(&mut bytes) else {
        return;
    };
    let needed = 1 + usize::from(needed) % 141;
    let code = Code { needed, count: needed + usize::from(spare) % 60 };
    let mut held = BTreeMap::from_iter(code.encode(bytes.to_vec(), |_| true).bytes.into_iter().enumerate());
    held.retain(|index, _| lost[index / 8] >> (index % 8) & 1 == 0);
    if held.len() >= needed {
        assert_eq!(code.decode(bytes.len(), &held).as_deref(), Some(bytes));
        held.entry(spoiled.into()).and_modify(|shred| *shred = vec![0xa5; shred.len()].into());
        code.decode(bytes.len(), &held);
    }
}

pub fn shred_seeds() -> Vec<Vec<u8>> {
    let payload = HISTORY.log.payload(&HISTORY.log.traffic());
    let seed =
        |(needed, spare): (u8, u8)| [encode(&(needed, spare, [2_u8; 25], 0_u8)), payload.clone()].concat();
    [(0, 0), (0, 3), (4, 5), (140, 59)].map(seed).into()
}

/// Only one pass was ever signed, and a proof of enrolment shows only what the registry says.
pub fn passes(bytes: &[u8]) {
    let state = &HISTORY.log.tip;
    if let Some(claim) =
        decode::<proofs::registry::EnrolmentProof>(bytes).ok().and_then(|proof| proof.claim())
    {
        for key in HISTORY.peers.iter().filter(|key| claim.check(key, state.header()).is_some()) {
            assert_eq!(
                claim.check(key, state.header()),
                state.registry.find(key).map(|(_, peer)| peer.broker)
            );
        }
    }
    let Ok((pass, link)) = decode::<(Pass, _)>(bytes) else { return };
    let reader = pass.verify(HISTORY.log.genesis.id(), link);
    // Anyone can sign for a key of small order, and gains nothing by it: only an enrolled key may read.
    if reader.is_some_and(|reader| HISTORY.peers.contains(&reader)) {
        assert_eq!((reader, link), (Some(HISTORY.peers[1]), HISTORY.peers[4]));
    }
}

pub fn pass_seeds() -> Vec<Vec<u8>> {
    let link = HISTORY.peers[4];
    let proof = HISTORY.log.tip.registry.prove_enrolment(&HISTORY.peers[1], HISTORY.log.tip.id.height);
    vec![
        encode(&proof.expect("a founder is enrolled")),
        encode(&(Pass::sign(HISTORY.log.genesis.id(), &fixtures::secret("b1.0"), link), link)),
    ]
}

/// Whatever decodes can be sorted into its lane, and passed on.
pub fn messages(bytes: &[u8]) {
    let Ok(message) = Message::decode(bytes).map(|(message, _)| message) else { return };
    _ = Message::answered_by(bytes);
    _ = (message.is_bulk(), Worker::of(&message, HISTORY.log.tip.table.shards(), 3));
    let passed_on = encode(&message);
    assert!(passed_on.len() <= bytes.len());
    assert_eq!(encode(&decode::<Message>(&passed_on).unwrap()), passed_on);
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    node::samples().iter().map(encode).collect()
}

#[derive(BorshSerialize, BorshDeserialize)]
enum File {
    Genesis(Vec<u8>),
    /// A genesis file whose digest is right, whatever it says.
    Founding(Founding),
    /// Bytes written over one of a store's files, at an offset.
    Damage(u8, u16, Vec<u8>),
    /// A WAL whose checksums are right, whatever it says.
    Wal(Vec<Record>),
}

/// A store with the whole history in its block store.
pub fn persisted(wal: Vec<Record>) -> Simulated {
    let (disk, log) = (Simulated::default(), &HISTORY.log);
    let mut store = Store::open(Arc::new(disk.clone()), log.genesis.id()).unwrap().0;
    let roster = BlockStoreItem::Roster(Box::new(log.pool(TIP).roster().clone()));
    let headers =
        HISTORY.headers[1..].iter().map(|each| BlockStoreItem::Header(Box::new(each.sealed().clone())));
    let writes = [roster].into_iter().chain(headers).map(Disk::Persist);
    writes.chain([Disk::Replace(wal), Disk::Sync(SyncId(1))]).for_each(|each| store.apply(each).unwrap());
    store.commit().unwrap();
    disk
}

pub fn wal() -> Vec<Record> {
    let log = &HISTORY.log;
    let certificate = HISTORY.tip().sealed().votes;
    vec![
        Record::Complete,
        Record::Vote(certificate.statement),
        Record::Certificate(certificate),
        Record::Snapshot(Box::new(log.block(TIP - 1).state.snapshot())),
        Record::StateDelta(log.block(TIP).step.clone()),
    ]
}

pub fn files(bytes: &[u8]) {
    match decode(bytes) {
        Ok(File::Genesis(bytes)) => {
            assert!(Genesis::from_file(&bytes).ok().is_none_or(|genesis| genesis.to_file() == bytes))
        }
        Ok(File::Founding(founding)) => {
            let Ok(genesis) = Genesis::new(founding) else { return };
            let (committee, settings) = (genesis.pool().committee(Round(1)), genesis.federation().settings);
            assert!(committee.has(committee.drawn_leader()) && !committee.collectors(3).is_empty());
            _ = (genesis.header(), settings.drawing(Epoch(u32::MAX)), settings.epoch_of(Height(u64::MAX)));
        }
        Ok(File::Damage(file, offset, bytes)) => {
            let disk = persisted(wal());
            let names = disk.names().unwrap();
            disk.write(&names[usize::from(file) % names.len()], offset.into(), &bytes).unwrap();
            Victim::start(disk);
        }
        Ok(File::Wal(records)) => _ = Victim::start(persisted(records)),
        Err(_) => {}
    }
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let genesis = &HISTORY.log.genesis;
    let certify = HISTORY.tip().sealed().votes.statement;
    let contradicted = [certify, Statement { vote_kind: VoteKind::Skip, ..certify }].map(Record::Vote);
    let whole = [
        File::Genesis(genesis.to_file()),
        File::Founding(genesis.founding().clone()),
        File::Wal(wal()),
        File::Wal(contradicted.into()),
    ];
    let damage = (0..5).map(|file| File::Damage(file, 20, vec![0xff; 8]));
    whole.into_iter().chain(damage).map(|file| encode(&file)).collect()
}
