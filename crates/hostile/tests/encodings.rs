//! Laptops upgrade late, so an encoding changes only on purpose. If one must, raise the version of the links,
//! the journal or the genesis file, and run this with `HARBORLINE_REPIN=1` to store the new digests.

use fixtures::Log;
use harborline_hostile::TARGETS;
use proofs::Hash;
use proofs::codec::encode;
use protocol::record::{Record, Shelved};

const PINNED: &str = "tests/encodings.txt";

#[test]
fn what_is_sent_signed_or_stored_keeps_its_encoding() {
    let log = Log::busy(7);
    let (block, ran) = (log.block(7), log.decide(&[log.batch(&[log.sign(0, "dock/a:=1")])]));
    let offer =
        log.draft(0, "dock/ dock/a @b0/a=").choosing(["held/a:=1"]).showing("held/a", log.prove("held/a"));
    let votes = log.sealed(7).votes;
    let records = [
        Record::Complete,
        Record::Doubted(protocol::resume::Doubt::Lost),
        Record::Floor(proofs::Height(7)),
        Record::Vote(votes.statement),
        Record::Certificate(votes),
        Record::Snapshot(Box::new(block.state.snapshot())),
        Record::Step(block.step.clone()),
    ];
    let shelved = [
        Shelved::Header(Box::new(log.sealed_by(5, 7))),
        Shelved::Roster(Box::new(log.pool(7).roster().clone())),
        Shelved::Share(
            Box::new(ran.block.state.leaf.clone()),
            ran.coded.share([3, 150].into_iter().collect()),
        ),
    ];
    let messages = TARGETS.iter().find(|target| target.name == "messages").unwrap();
    let encodings = [
        ("genesis", log.genesis.to_file()),
        ("transaction", encode(offer.sign().transaction())),
        ("journal records", encode(&records)),
        ("shelved items", encode(&shelved)),
        ("messages", (messages.seeds)().concat()),
        ("body", encode(&ran.coded.coding())),
        ("search", encode(&log.search(block.step.changes.outcomes.all()[0].id, 5, 7))),
        ("read proof", encode(&log.prove("dock/1"))),
        ("fold", encode(&log.fold("dock/1", 7))),
    ];
    let digests = encodings.map(|(name, bytes)| format!("{:?} {name}\n", Hash::of("pinned", &bytes)));
    if std::env::var_os("HARBORLINE_REPIN").is_some() {
        std::fs::write(PINNED, digests.concat()).unwrap();
    }
    let pinned = std::fs::read_to_string(PINNED).unwrap();
    assert!(digests.concat() == pinned, "read the top of this file, for they are now:\n{}", digests.concat());
}
