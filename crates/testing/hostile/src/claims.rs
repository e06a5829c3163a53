//! Claims about the history. A verifier may accept one only if it is true.

use borsh::{BorshDeserialize, BorshSerialize};
use fixtures::{secret, voting};
use proofs::body::Body;
use proofs::certificate::{Evidence, Statement, VoteKind};
use proofs::chunk::Chunk;
use proofs::codec::{List, decode, encode};
use proofs::fold::Fold;
use proofs::log::ConsistencyProof;
use proofs::outcome::{OutcomeProof, Receipt, Search, Searched};
use proofs::pieces::{Gathered, Share};
use proofs::pool::{Pool, Roster};
use proofs::read::{
    ChangesProof, HistoryProof, KeyRange, ListProof, ReadProof, Scan, ScanProof, Sieve, View, Watched,
};
use proofs::seats::SEATS;
use proofs::transaction::{Offer, SignedTransaction, TransactionId};
use proofs::{ClaimedHeader, Epoch, Folder, Height, Key, Round};
use protocol::ledger::{Payload, StateDelta, StateTransfer};

use crate::history::{HISTORY, KEY, TIP, key};

#[derive(BorshSerialize, BorshDeserialize)]
enum Claim {
    Header(Box<ClaimedHeader>),
    Extends(Height, Height, ConsistencyProof),
    Roster(Roster),
    Evidence(Box<Evidence>),
    Outcomes(OutcomeProof),
    Search(TransactionId, Height, Search),
    Payload(Vec<u8>),
    /// An enrolled peer signs these, since no fuzzer could.
    Offers(List<Offer, 4>),
    Read(List<Key, 8>, Box<ReadProof>),
    List(Folder, Option<Key>, Box<ListProof>),
    Changes(Watched, Height, Box<ChangesProof>),
    History(Key, Box<HistoryProof>),
    Fold(Fold),
    Chunk(Option<Key>, Chunk),
    Share(Share),
    Body(Body),
    StateDelta(Box<StateDelta>),
    Snapshot(Box<StateTransfer>),
    Scan(Scan, Box<ScanProof>),
}

pub fn check(bytes: &[u8]) {
    decode(bytes).ok().and_then(accept);
}

/// Shows `prove` what an honest keeper of `folder` holds.
fn truth<T>(folder: &Folder, prove: impl FnOnce(View) -> T) -> T {
    let shard = HISTORY.log.tip.table.shards().of(&folder.hash());
    HISTORY.log.view_of(shard, prove)
}

fn assert_true(receipt: &Receipt) {
    let outcome = HISTORY.log.block(receipt.position().height.0).step.changes.outcomes.get(&receipt.id());
    assert_eq!(
        outcome.map(|each| (each.index, each.verdict)),
        Some((receipt.position().index, receipt.verdict()))
    );
}

/// Returns nothing if the claim is rejected, and panics if it should have been.
fn accept(claim: Claim) -> Option<()> {
    let (log, tip) = (&HISTORY.log, HISTORY.tip());
    let federation = log.genesis.federation();
    let header = |height: Height| HISTORY.headers.get(usize::try_from(height.0).ok()?);
    match claim {
        Claim::Header(sealed) => {
            _ = (sealed.leaf.id(), sealed.leaf.parent());
            let pool = log.pool(if sealed.leaf.header.epoch == Epoch(1) { 1 } else { TIP });
            let certified = sealed.verify(pool).ok()?;
            assert_eq!(certified.leaf(), header(certified.height).unwrap().leaf());
        }
        Claim::Extends(old, new, proof) => {
            let root = |height| header(height).unwrap_or(tip).id().root;
            proof.check((old.next().0, root(old)), (new.next().0, root(new))).ok()?;
        }
        Claim::Roster(roster) => {
            let pool = Pool::verify(federation, roster, header(Height(4))?).ok()?;
            assert_eq!(pool.roster(), log.pool(TIP).roster());
        }
        Claim::Evidence(evidence) => {
            evidence.check(log.pool(1)).ok()?;
            assert_eq!(evidence.voter, HISTORY.other(0));
        }
        Claim::Outcomes(proof) => {
            proof.receipts(tip).ok()?.iter().for_each(assert_true);
            // No batcher can have a proxy pass on a proof that its client would take for a lie.
            let opened = proof.open(tip).unwrap();
            for outcome in &proof.found {
                let [receipt] = &opened.prove(&[outcome.id]).receipts(tip).unwrap()[..] else { panic!() };
                assert_true(receipt);
            }
        }
        Claim::Search(id, after, search) => match search.check(&id, after, header(search.last()?)?).ok()? {
            Searched::Found(receipt) => assert_true(&receipt),
            Searched::AbsentThrough(last) => {
                let has = |height: Height| log.block(height.0).step.changes.outcomes.get(&id).is_some();
                assert!(!after.next().through(last).any(has));
            }
        },
        Claim::Payload(bytes) => {
            let (pool, opening) = log.opening();
            let payload = Payload::check(bytes.into(), &pool.committee(opening.round), (0..SEATS).collect())?;
            let ran = log.tip.decide(&pool, &opening, &payload);
            let mut pieces = Gathered::new(ran.coded.coding());
            pieces.add(ran.coded.share((0..50).collect())).unwrap();
            // Whatever the seats accept, the stored body must give back as transactions that are well signed.
            let body: Body = decode(&pieces.rebuild().unwrap()).unwrap();
            assert_eq!(body.outcomes(federation.id).tree().root(), ran.block.state.header().outcomes);
            let transactions = body.transactions.into_iter().map(|each| each.transaction).collect();
            assert!(SignedTransaction::sift(federation.id, transactions).iter().all(Result::is_ok));
        }
        Claim::Offers(offers) => {
            let signed =
                offers.into_iter().filter_map(|offer| offer.sign(federation.id, &secret("b1.0")).ok());
            // Signing does not check an action's own signatures. A batcher does, before any payload.
            let sent = signed.map(|signed| signed.transaction().clone()).collect();
            let admitted = Vec::from_iter(SignedTransaction::sift(federation.id, sent).into_iter().flatten());
            let block = log.decide(&[log.batch(&admitted)]).block;
            let applied = log.tip.apply(log.pool(TIP), &decode(&encode(&block.step)).unwrap()).unwrap();
            assert_eq!(applied.state.id, block.state.id);
            for row in block.runs?.values().flat_map(|run| run.rows()) {
                let is_claims = proofs::claims::is_reserved(row.key.as_str().as_bytes());
                assert!(is_claims || ["@b1", "dock", "held"].contains(&row.key.namespace()));
            }
        }
        Claim::Read(keys, proof) => {
            let rows = proof.check(tip.table, &keys).ok()?;
            let honest = truth(&keys[0].folder(), |view| ReadProof::prove(view, &keys)).unwrap();
            assert_eq!(rows, honest.check(tip.table, &keys).unwrap());
        }
        Claim::List(folder, after, proof) => {
            let page = proof.check(tip.table, &folder, after.as_ref()).ok()?;
            let honest = truth(&folder, |view| ListProof::prove(view, &folder, after.as_ref(), 99)).unwrap();
            let all = honest.check(tip.table, &folder, after.as_ref()).unwrap();
            let on_page = all.rows().iter().filter(|row| page.next().is_none_or(|last| row.key <= *last));
            assert!(page.rows().iter().eq(on_page));
        }
        Claim::Scan(scan, proof) => {
            let honest = truth(scan.ranges()[0].0.folder(), |view| ScanProof::prove(view, &scan)).unwrap();
            assert_eq!(proof.check(tip.table, &scan).ok()?, honest.check(tip.table, &scan).unwrap());
        }
        Claim::Changes(watched, from, proof) => {
            let changes = proof.check(tip.table, &watched, from).ok()?;
            let runs =
                from.next().through(changes.to()).filter_map(|height| log.block(height.0).runs.as_ref());
            let written =
                runs.flat_map(|runs| runs.values()).flat_map(|run| run.rows()).filter(|row| match &watched {
                    Watched::Key(key) => row.key == *key,
                    Watched::Folder(folder) => folder.holds(&row.key),
                    Watched::Copies { .. } => watched.holds(&row.key),
                });
            assert!(changes.rows().iter().cloned().eq(written));
        }
        Claim::History(key, proof) => {
            let history = proof.check(tip.table, &key).ok()?;
            let honest = truth(&key.folder(), |view| HistoryProof::prove(view, &key)).unwrap();
            assert_eq!(history, honest.check(tip.table, &key).unwrap());
        }
        Claim::Fold(fold) => {
            let folded = fold.check().ok().filter(|folded| log.tip.table.accepts(folded))?;
            assert_eq!(folded, log.fold_of(folded.shard, folded.to.height.0).check().unwrap());
        }
        Claim::Chunk(after, chunk) => {
            let tree = log.view(KEY, |view| view.tree.root());
            let some = chunk.check(tree, after.as_ref()).ok()?;
            let honest = log.view(KEY, |view| Chunk::prove(view.tree, view.rows, after.as_ref(), 1 << 20));
            let all = honest.unwrap().check(tree, after.as_ref()).unwrap().rows;
            assert!(all.starts_with(&some.rows) && (some.next.is_some() || some.rows == all));
        }
        Claim::Share(share) => {
            let mut gathered = Gathered::new(tip.body);
            gathered.add(share.clone()).ok()?;
            assert_eq!(share, HISTORY.coded.share(share.seats()));
            assert_eq!(gathered.rebuild().is_some(), gathered.missing() == 0);
        }
        Claim::Body(body) => _ = body.runs(tip.height, federation.settings.shards),
        Claim::StateDelta(step) => {
            let height = step.leaf.header.height.0.clamp(2, TIP);
            let applied = log.block(height - 1).state.apply(log.pool(height), &step).ok()?.state;
            let honest = &log.block(height).state;
            assert!(applied.id != honest.id || encode(&applied.snapshot()) == encode(&honest.snapshot()));
        }
        Claim::Snapshot(snapshot) => {
            let header = header(snapshot.height()).filter(|header| header.height > Height(0))?;
            let state = snapshot.verify(federation, header).ok()?;
            assert_eq!(encode(&state.snapshot()), encode(&log.block(header.height.0).state.snapshot()));
        }
    }
    Some(())
}

/// A seed that is rejected would leave the fuzzer outside the door.
fn seeds(claims: impl IntoIterator<Item = Claim>) -> Vec<Vec<u8>> {
    let seeds: Vec<_> = claims.into_iter().map(|claim| encode(&claim)).collect();
    for (number, seed) in seeds.iter().enumerate() {
        assert!(accept(decode(seed).unwrap()).is_some(), "seed {number} is not true");
    }
    seeds
}

pub fn header_seeds() -> Vec<Vec<u8>> {
    let log = &HISTORY.log;
    let id = log.block(TIP).step.changes.outcomes.all()[0].id;
    let votes = [VoteKind::Skip, VoteKind::Certify(log.tip.id)].map(|vote_kind| {
        Statement { epoch: Epoch(1), round: Round(1), vote_kind }.sign(log.genesis.id(), &voting("b1.0"))
    });
    seeds([
        Claim::Header(Box::new(log.sealed(TIP))),
        Claim::Header(Box::new(log.sealed_by(2, 3))),
        Claim::Extends(Height(2), Height(TIP), log.extends(2, TIP)),
        Claim::Roster(log.pool(TIP).roster().clone()),
        Claim::Evidence(Box::new(Evidence { voter: HISTORY.other(0), votes })),
        Claim::Outcomes(log.block(TIP).outcomes.prove(&[id])),
        Claim::Search(id, Height(3), log.search(id, 3, TIP)),
        Claim::Search(id, Height(0), log.search(id, 0, 2)),
    ])
}

pub fn transaction_seeds() -> Vec<Vec<u8>> {
    let log = &HISTORY.log;
    let drafts = [
        log.draft(1, "dock/ dock/0 @b1/a=1 dock/1="),
        log.draft(1, "@b1/a:=2").read_at(2).choosing(["dock/0:=a dock/9:=a", "dock/8:=a"]),
        log.draft(1, "held/a=1").showing("held/a", log.prove("held/a")),
    ];
    let alone = drafts.clone().map(|draft| Claim::Offers(List::first_of([draft.offer])));
    let together = Claim::Offers(List::first_of(drafts.map(|draft| draft.offer)));
    let batches = [Claim::Payload(log.payload(&log.traffic()))];
    seeds(alone.into_iter().chain([together]).chain(batches))
}

pub fn read_seeds() -> Vec<Vec<u8>> {
    let (folder, keys) = (key().folder(), ["dock/0", "dock/1", "dock/9"].map(|key| key.parse().unwrap()));
    seeds(truth(&folder, |view| {
        let read = |keys: &[Key]| {
            Claim::Read(List::first_of(keys.to_vec()), Box::new(ReadProof::prove(view, keys).unwrap()))
        };
        let list = |after: Option<Key>, limit| {
            let proof = ListProof::prove(view, &folder, after.as_ref(), limit).unwrap();
            Claim::List(folder.clone(), after, Box::new(proof))
        };
        let changes = |watched: Watched| {
            let proof = ChangesProof::prove(view, &watched, Height(1)).unwrap();
            Claim::Changes(watched, Height(1), Box::new(proof))
        };
        let scan = |known| {
            let later = KeyRange::prefixes(folder.clone(), "1", "9").sieved(Sieve::counted(2));
            let scan = Scan::new(vec![(KeyRange::only(&keys[0]), None), (later, known)]).unwrap();
            Claim::Scan(scan.clone(), Box::new(ScanProof::prove(view, &scan).unwrap()))
        };
        [
            scan(None),
            scan(Some(Height(TIP - 1))),
            read(&keys[..1]),
            read(&keys),
            list(None, 9),
            list(Some(key()), 1),
            changes(Watched::Key(key())),
            changes(Watched::Folder(folder.clone())),
            Claim::History(keys[1].clone(), Box::new(HistoryProof::prove(view, &keys[1]).unwrap())),
        ]
    }))
}

pub fn copy_seeds() -> Vec<Vec<u8>> {
    let log = &HISTORY.log;
    let chunk = |after: Option<Key>, bytes| {
        let chunk = log.view(KEY, |view| Chunk::prove(view.tree, view.rows, after.as_ref(), bytes));
        Claim::Chunk(after, chunk.unwrap())
    };
    let last_cut = |shard| Some((shard, log.tip.table.entry(shard)?.cuts.last()?.link.height.0));
    let cuts = log.tip.table.shards().all().filter_map(last_cut);
    seeds(cuts.map(|(shard, last)| Claim::Fold(log.fold_of(shard, last))).chain([
        chunk(None, 1 << 20),
        chunk(Some(key()), 1),
        Claim::Share(HISTORY.coded.share([7, 199].into_iter().collect())),
        Claim::Share(HISTORY.coded.share((30..80).collect())),
        Claim::Body(HISTORY.body()),
    ]))
}

pub fn state_seeds() -> Vec<Vec<u8>> {
    seeds((2..=TIP).map(|height| HISTORY.log.block(height)).flat_map(|block| {
        [
            Claim::StateDelta(Box::new(StateDelta::clone(&block.step))),
            Claim::Snapshot(Box::new(block.state.snapshot())),
        ]
    }))
}
