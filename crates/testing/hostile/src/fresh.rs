//! Proofs of freshness, and the messages that make them.

use std::sync::{Arc, LazyLock};

use fixtures::Log;
use proofs::certificate::Aggregate;
use proofs::codec::{List, decode, encode};
use proofs::fresh::{NoncePath, NonceTree};
use proofs::read_index::{ReadIndex, Unvoted};
use proofs::{CertifiedHeader, Epoch, Hash, Nonces, Round};
use protocol::wire::{Advance, Answer, AskId, Message, NonceRoots, Query, RootsTaken, SeatMessage};

const NONCES: [Hash; 2] = [Hash([1; 32]), Hash([2; 32])];

static HEADER: LazyLock<CertifiedHeader> = LazyLock::new(|| {
    let mut log = Log::default();
    log.add_nonces(Nonces { root: tree().root(), is_urgent: true });
    log.certified(1)
});

fn tree() -> NonceTree {
    NonceTree::new(NONCES.into())
}

fn paths() -> Vec<NoncePath> {
    tree().branches().flat_map(|branch| NoncePath::default().above(branch)).collect()
}

/// A header proves only what its root was hashed from.
pub fn run(bytes: &[u8]) {
    let Ok((nonce, path)) = decode::<(Hash, NoncePath)>(bytes) else { return };
    assert!(path.verify(nonce, HEADER.clone()).is_err() || NONCES.contains(&nonce) || nonce == tree().root());
}

pub fn seeds() -> Vec<Vec<u8>> {
    NONCES.into_iter().zip(paths()).map(|proof| encode(&proof)).collect()
}

pub fn messages() -> [Message; 9] {
    let (epoch, round, roots) = (Epoch(1), Round(2), List::first_of(NONCES));
    let advance = Some(Box::new(Advance { header: HEADER.sealed().clone(), consistency: None }));
    let (query, branch) =
        (Query::Fresh { nonce: NONCES[0], is_urgent: true }, tree().branches().next().unwrap());
    let statement = Unvoted { epoch, round, date: HEADER.time, root: tree().root() };
    let Aggregate { seats, signature, .. } = HEADER.sealed().votes;
    let index = Arc::new(ReadIndex { statement, seats, signature });
    let indexed = Answer::Indexed(paths().remove(0), index.clone());
    let taken = RootsTaken { epoch, round, roots: roots.clone(), branch };
    [
        Message::Answer { id: AskId::of_root(1), advance: advance.clone(), answer: indexed },
        SeatMessage::SpareRoots(NonceRoots { epoch, round, roots: roots.clone(), is_urgent: true }).into(),
        SeatMessage::WantIndex(statement).into(),
        SeatMessage::IndexSignature(statement, signature).into(),
        SeatMessage::RootsIndexed(taken.clone(), index).into(),
        Message::Ask { id: AskId(7), known: HEADER.height, query },
        Message::Answer { id: AskId::of_root(1), advance, answer: Answer::Fresh(paths().remove(0)) },
        SeatMessage::NonceRoots(NonceRoots { epoch, round, roots, is_urgent: true }).into(),
        SeatMessage::RootsTaken(taken).into(),
    ]
}
