//! Laptops upgrade late, so an encoding changes only on purpose. If one of the newest protocol version must, see
//! `proofs::version`, and run this with `HARBORLINE_REPIN=1` to store the new digests.

use fixtures::Log;
use fixtures::claims::{amending, amendment, area, dock, eviction, publishing, take, taking, wish};
use harborline_hostile::TARGETS;
use proofs::claims::{Copies, Edit, Note};
use proofs::codec::encode;
use proofs::read::{ChangesProof, HistoryProof, KeyRange, ListProof, Scan, ScanProof, Sieve, Watched};
use proofs::{BrokerId, Hash, Height, Protocol};
use protocol::storage::{BlockStoreItem, Record};

const PINNED: &str = "tests/encodings.txt";

/// Release 882db9df made these digests. They are never stored again: its users' folders and files depend on them.
#[test]
fn version_1_is_frozen() {
    assert_eq!(digests(stored(Protocol::V1)), include_str!("encodings-v1.txt"));
}

/// The same for release 9647447a.
#[test]
fn version_2_is_frozen() {
    assert_eq!(digests(stored(Protocol::V2)), include_str!("encodings-v2.txt"));
}

/// The same for release 0.2.0, and with claims.
#[test]
fn version_3_is_frozen() {
    assert_eq!(
        digests([stored(Protocol::V3), claimed(Protocol::V3)].concat()),
        include_str!("encodings-v3.txt")
    );
}

#[test]
fn what_is_sent_signed_or_stored_keeps_its_encoding() {
    let messages = TARGETS.iter().find(|target| target.name == "messages").unwrap();
    let digests = digests(
        [
            stored(Protocol::NEWEST),
            claimed(Protocol::NEWEST),
            dense(),
            vec![("messages", (messages.seeds)().concat())],
        ]
        .concat(),
    );
    if std::env::var_os("HARBORLINE_REPIN").is_some() {
        std::fs::write(PINNED, &digests).unwrap();
    }
    let pinned = std::fs::read_to_string(PINNED).unwrap();
    assert!(digests == pinned, "read the top of this file, for they are now:\n{digests}");
}

/// The forms that began with version 4.
fn dense() -> Vec<(&'static str, Vec<u8>)> {
    let mut log = Log::default();
    let offer = fixtures::claims::booking(
        ["b1", "b0"],
        take([wish(0..90, 0..4, 1), wish(90..180, [2], 1)]),
        144,
        || 7,
    );
    let signed = offer.sign(log.genesis.id(), &fixtures::secret("b1.0")).unwrap();
    let batch =
        proofs::transaction::DecodedBatch::encode_under(Protocol::NEWEST, log.genesis.id(), [&*signed]);
    assert!(log.submit(signed).is_some_and(|verdict| verdict.choice().is_some()));
    let (scan, mut sent) =
        (Scan::new(vec![(KeyRange::prefix(dock().folder(), ""), None)]).unwrap(), Vec::new());
    let shard = log.tip.table.shards().of(&dock().folder().hash());
    log.view_of(shard, |view| ScanProof::prove_densely(view, &scan, false).unwrap().send(&mut sent).unwrap());
    vec![("short batch", batch.to_vec()), ("dense scan", sent)]
}

fn digests(encodings: Vec<(&str, Vec<u8>)>) -> String {
    encodings.iter().map(|(name, bytes)| format!("{:?} {name}\n", Hash::of("pinned", bytes))).collect()
}

/// A sample of all that is signed or stored under `protocol`.
fn stored(protocol: Protocol) -> Vec<(&'static str, Vec<u8>)> {
    let mut log = Log::new(fixtures::found_on(protocol, &[(1, 1); 4], fixtures::settings()));
    (0..7).for_each(|_| log.push(log.decide(&log.traffic()).block));
    let (block, ran) = (log.block(7), log.decide(&[log.batch(&[log.sign(0, "dock/a:=1")])]));
    let offer =
        log.draft(0, "dock/ dock/a @b0/a=").choosing(["held/a:=1"]).showing("held/a", log.prove("held/a"));
    let votes = log.sealed(7).votes;
    let records = [
        Record::Complete,
        Record::Doubted(protocol::storage::AbstainReason::Lost),
        Record::Floor(Height(7)),
        Record::Vote(votes.statement),
        Record::Certificate(votes),
        Record::Snapshot(Box::new(block.state.snapshot())),
        Record::StateDelta(block.step.clone()),
    ];
    let persisted = [
        BlockStoreItem::Header(Box::new(log.sealed_by(5, 7))),
        BlockStoreItem::Roster(Box::new(log.pool(7).roster().clone())),
        BlockStoreItem::Share(
            Box::new(ran.block.state.leaf.clone()),
            ran.coded.share([3, 150].into_iter().collect()),
        ),
    ];
    vec![
        ("genesis", log.genesis.to_file()),
        ("transaction", encode(offer.sign().transaction())),
        ("journal records", encode(&records)),
        ("shelved items", encode(&persisted)),
        ("body", encode(&ran.coded.coding())),
        ("search", encode(&log.search(block.step.changes.outcomes.all()[0].id, 5, 7))),
        ("read proof", encode(&log.prove("dock/1"))),
        ("fold", encode(&log.fold("dock/1", 7))),
    ]
}

/// A sample of every kind of row that claims write under `protocol`, with their weights, and of every proof of those rows.
fn claimed(protocol: Protocol) -> Vec<(&'static str, Vec<u8>)> {
    let mut log = Log::new(fixtures::found_on(protocol, &[(1, 1); 4], fixtures::settings()));
    let mut signed = Vec::new();
    let mut submit = |log: &mut Log, draft: fixtures::Draft| {
        let transaction = draft.sign();
        signed.extend(encode(transaction.transaction()));
        assert!(log.submit(transaction).is_some_and(|verdict| verdict.choice().is_some()));
    };
    let deed = log.deed(0, &dock().name);
    submit(&mut log, deed);
    let takes = (1..4).map(|broker| (broker, taking([take([wish(0..90, 0..4, 1)])])));
    for (broker, claims) in [(0, publishing("plan", &["1", "2", "3", "4"]))].into_iter().chain(takes) {
        let draft = log.claim(broker, claims);
        submit(&mut log, draft);
    }
    let target = log.board(0).claims()[0].target;
    let edits = [Edit::Note(Note::first_of([7; 100])), Edit::Confirm, Edit::Release(Some(area(0..30, [0])))];
    let amendments = edits.map(|edit| (1, amendment(1, target, edit))).into_iter().chain([(0, eviction(2))]);
    for (broker, amendment) in amendments {
        let draft = log.claim(broker, amending([amendment]));
        submit(&mut log, draft);
    }
    let (folder, plan) = (dock().folder(), dock().plan_key(None));
    let shard = log.tip.table.shards().of(&folder.hash());
    let scan =
        Scan::new(vec![(KeyRange::prefix(folder.clone(), "").sieved(Sieve::counted(2)), None)]).unwrap();
    let watched = Watched::Folder(folder.clone());
    let [list, scan, changes, history] = log.view_of(shard, |view| {
        [
            encode(&ListProof::prove(view, &folder, None, 99).unwrap()),
            encode(&ScanProof::prove(view, &scan).unwrap()),
            encode(&ChangesProof::prove(view, &watched, Height(log.tip.header().height.0 - 2)).unwrap()),
            encode(&HistoryProof::prove(view, &plan).unwrap()),
        ]
    });
    vec![
        ("claims", signed),
        ("state after claims", encode(&log.tip.snapshot())),
        ("page", encode(&log.list(&folder))),
        ("copies", encode(&log.list(&Copies(BrokerId(1)).folder()))),
        ("list proof", list),
        ("scan proof", scan),
        ("changes proof", changes),
        ("history proof", history),
    ]
}
