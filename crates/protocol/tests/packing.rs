//! What an archivist's pages take, and that they give back what was put in them.

use fixtures::{Log, found_on};
use harborline_protocol::archive::packing::{manifest_page, read_manifest, read_stripe, stripe_page};
use harborline_protocol::ledger::Preimages;
use harborline_protocol::storage::archive::Pieces;
use proofs::body::Body;
use proofs::bundle::{Catalog, Manifest};
use proofs::codec::{decode, encode};
use proofs::registry::{Action, Bundle};
use proofs::settings::Settings;
use proofs::{Epoch, Hash, Nonces, Protocol, Shards};

fn log(epoch_blocks: u64, protocol: Protocol) -> Log {
    let settings = Settings { shards: Shards::new(64).unwrap(), epoch_blocks, ..Settings::default() };
    Log::new(found_on(protocol, &[(1, 1); 4], settings))
}

/// Has `add_block` make the first two epochs, and gives the second with what a member has noted.
fn second_epoch(mut log: Log, add_block: impl Fn(&mut Log, u64)) -> (Catalog, Preimages) {
    let (federation, mut noted) = (log.genesis.federation(), Preimages::default());
    let blocks = federation.settings.epoch_blocks;
    for height in 1..=2 * blocks {
        add_block(&mut log, height);
        noted.note(federation.settings, &log.tip);
    }
    // Now and then a block is certified only by its child.
    let sealed = |at| if at % 333 == 50 { log.sealed_by(at, at + 1) } else { log.sealed(at) };
    let (opening, roster) = (log.sealed(blocks).leaf, log.pool(blocks + 1).roster().clone());
    let manifest = Manifest::of_epoch(opening, roster, (blocks + 1..=2 * blocks).map(sealed));
    (manifest.check(federation, Bundle::Epoch(Epoch(2)), log.tip.id.root).unwrap(), noted)
}

/// The bytes of the manifest's page, which must give the manifest back.
fn packed_bytes(catalog: &Catalog, noted: &Preimages) -> usize {
    let federation = catalog.pool().unwrap().federation();
    let page = manifest_page(catalog, &noted.of(federation.settings, Epoch(2)));
    assert_eq!(encode(&read_manifest(federation, &page).unwrap()), encode(catalog.contents()));
    page.len()
}

#[test]
fn an_idle_epoch_takes_little_more_than_its_two_signatures_a_block() {
    let (catalog, noted) = second_epoch(log(1000, Protocol::NEWEST), |log, height| match height % 500 {
        7 => _ = log.submit(log.act("b0.0", Action::Present(log.tip.header().epoch))),
        _ => log.idle(1),
    });
    let [by_member, by_heir] = [noted, Preimages::default()].map(|it| packed_bytes(&catalog, &it) / 1000);
    assert!(by_member <= 112 && by_heir <= 190, "{by_member} and {by_heir} bytes a block");
}

#[test]
fn writes_nonces_and_skipped_rounds_come_back_as_they_were() {
    for seed in 0..8_u64 {
        let (catalog, noted) = second_epoch(log(100, Protocol::NEWEST), |log, height| {
            let lot = Hash::of("block", &(seed, height));
            log.skipped = if lot.0[0] < 20 { u32::from(lot.0[1] % 3) } else { 0 };
            match lot.0[2] {
                low if u64::from(low) < 30 * seed => _ = log.submit(log.sign(0, &format!("dock/{height}=a"))),
                220.. => log.add_nonces(Nonces { root: lot, is_urgent: lot.0[3] < 128 }),
                _ => log.idle(1),
            }
        });
        let plain = encode(catalog.contents()).len();
        assert!(
            packed_bytes(&catalog, &noted) < plain && packed_bytes(&catalog, &Preimages::default()) < plain
        );
    }
}

fn stripe(places: std::ops::Range<usize>) -> Pieces {
    let (empty, other) = (Body::default().code(), proofs::pieces::Coded::new(vec![7; 300]));
    let share = |nth| if nth == 9 { &other } else { &empty }.share(places.clone().collect());
    Pieces::first_of((0..64).map(|nth| (nth, share(nth))))
}

#[test]
fn a_stripe_leaves_out_the_pieces_of_empty_blocks() {
    let (catalog, _) = second_epoch(log(8, Protocol::NEWEST), |log, _| log.idle(1));
    for pieces in [stripe(50..100), stripe(199..200)] {
        let page = stripe_page(&catalog, &pieces);
        assert!(page.len() < 200 + encode(&pieces[9]).len(), "{} bytes", page.len());
        assert_eq!(read_stripe(&page), Some(pieces));
    }
}

#[test]
fn an_epoch_of_version_3_has_the_pages_that_release_0_2_0_reads_and_writes() {
    let (catalog, noted) = second_epoch(log(8, Protocol::V3), |log, _| log.idle(1));
    assert_eq!(packed_bytes(&catalog, &noted), encode(catalog.contents()).len());
    let pieces = stripe(0..50);
    assert_eq!(stripe_page(&catalog, &pieces), encode(&pieces));
    assert_eq!(read_stripe(&encode(&pieces)), Some(pieces));
}

/// Unpacking runs the ledger's rules, so a change to those could turn every archivist's pages into false headers. Until
/// protocol version 4 is released, `HARBORLINE_REPIN=1` writes these pages anew. After that, never.
#[test]
fn pages_that_were_stored_under_version_4_still_unpack_to_what_they_were_made_of() {
    let (path, log) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/packed-epoch.bin"), log(100, Protocol::V4));
    let federation = log.genesis.federation();
    if std::env::var_os("HARBORLINE_REPIN").is_some() {
        let (catalog, noted) = second_epoch(log, |log, height| {
            log.skipped = u32::from(height % 40 == 0);
            match height % 100 {
                9 => _ = log.submit(log.sign(0, &format!("dock/{height}=a"))),
                _ => log.idle(1),
            }
        });
        let (manifest, pieces) =
            (manifest_page(&catalog, &noted.of(federation.settings, Epoch(2))), stripe(0..50));
        let digest = Hash::of("pages", &(catalog.contents(), &pieces));
        std::fs::write(path, encode(&(manifest, stripe_page(&catalog, &pieces), digest))).unwrap();
    }
    let (manifest, stripe, digest): (Vec<u8>, Vec<u8>, Hash) = decode(&std::fs::read(path).unwrap()).unwrap();
    assert!(decode::<Manifest>(&manifest).is_err() && decode::<Pieces>(&stripe).is_err(), "both are packed");
    let unpacked = (read_manifest(federation, &manifest).unwrap(), read_stripe(&stripe).unwrap());
    assert_eq!(Hash::of("pages", &unpacked), digest);
}
