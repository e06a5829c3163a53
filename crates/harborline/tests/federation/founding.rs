//! What founders are refused, and what is kept from other users.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use proofs::bls::VotingSecret;
use proofs::registry::Voter;
use proofs::settings::Settings;
use proofs::{Hash, SecretKey};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{Running, SLOT, eventually, harborline, run};
use crate::roll::forge;

const FIRMS: [&str; 3] = ["acme", "bolt", "cargo"];

fn command_in(dir: &TempDir, words: &str) -> Command {
    let mut command = harborline(words);
    command.current_dir(dir.path()).stdin(Stdio::null());
    command
}

#[test]
fn three_firms_book_only_once_all_have_signed_the_same_genesis() {
    let dir = tempfile::tempdir().unwrap();
    let command = |words: &str| command_in(&dir, words);
    let (path, ran) = (|name: &str| dir.path().join(name), |words: &str| run(&mut command(words)));
    for firm in FIRMS {
        let card = format!("card {firm} --root {firm}.root --dir {firm} --name {firm}-office");
        fs::write(path(&format!("{firm}.card")), ran(&card).out).unwrap();
        assert_eq!(ran(&card).out, fs::read_to_string(path(&format!("{firm}.card"))).unwrap());
    }
    fs::write(path("rows"), r#"{"key": "@acme/loads/L0", "value": "old"}"#).unwrap();
    ran("peer --dir acme").says(1, "harborline accept");
    ran("status --wait 10000 --dir acme").says(1, "harborline accept");
    ran("found west acme.card bolt.card cargo.card --import rows --out all").says(0, "acme alone holds 33%");
    ran("found west cargo.card acme.card bolt.card --import rows --out copy").says(0, "has not signed");
    ran("found west acme.card bolt.card --crew 2 --keepers 6 --out lean")
        .says(0, "6 keepers each, crews of 2");
    ran("found west acme.card bolt.card cargo.card --stake cargo=9 --out greedy")
        .says(0, "cargo alone holds 81%");
    for (genesis, firm) in [("all", "acme"), ("all", "bolt"), ("greedy", "cargo")] {
        ran(&format!("sign {genesis} --root {firm}.root")).says(0, "has signed");
    }
    ran("accept all --dir acme").says(1, "cargo has not signed");
    ran("accept all greedy --dir acme").says(1, "different files or flags");
    fs::copy(path("all"), path("acme/genesis")).unwrap();
    ran("peer --dir acme").says(1, "cargo has not signed");
    fs::remove_file(path("acme/genesis")).unwrap();

    ran("sign copy --root cargo.root").says(0, "has signed");
    ran("accept all copy --dir acme").says(1, "give --import");
    let _peers = FIRMS.map(|firm| {
        ran(&format!("accept all copy --import rows --dir {firm}")).says(0, "Accepted");
        Running::start(&mut command(&format!("peer --dir {firm}")))
    });
    ran("status --wait 100 --dir acme").says(0, "is serving");
    ran(&format!("book {SLOT} L1 --dir acme")).says(0, "");
    ran("get @acme/loads/L0 --dir cargo").says(0, "\"old\"");
    ran(&format!("put {SLOT} L2 --dir bolt")).says(5, "another broker holds");
    ran("accept all copy --dir none").says(1, "holds no peer");

    for secret in ["acme.root", "acme", "acme/secrets.toml"] {
        assert_eq!(fs::metadata(path(secret)).unwrap().permissions().mode() & 0o077, 0, "{secret}");
    }
    for (secret, words) in
        [("acme.root", "sign all --root acme.root"), ("acme/secrets.toml", "status --dir acme")]
    {
        fs::set_permissions(path(secret), Permissions::from_mode(0o640)).unwrap();
        ran(words).says(1, "chmod 600");
    }

    let with = |passphrase: &str, words: &str| run(command(words).env("HARBORLINE_PASSPHRASE", passphrase));
    with("right", "keygen locked.root --name late").says(0, "hl1");
    ran("sign all --root locked.root").says(1, "has a passphrase");
    with("wrong", "sign all --root locked.root").says(1, "not the passphrase");
    with("right", "sign all --root locked.root").says(1, "no broker in that file");
}

#[test]
fn a_founder_that_has_lost_its_genesis_file_keeps_its_data_when_it_does_as_it_is_told() {
    let dir = tempfile::tempdir().unwrap();
    let (path, ran) = (|name: &str| dir.path().join(name), |words: &str| run(&mut command_in(&dir, words)));
    fs::write(path("card"), ran("card acme --root root --dir acme --name office").out).unwrap();
    let first_secrets = fs::read(path("acme/secrets.toml")).unwrap();
    for name in ["west", "east"] {
        ran(&format!("found {name} card --out {name}")).says(0, "acme");
        ran(&format!("sign {name} --root root")).says(0, "has signed");
    }
    let accept_and = |words: String, said: &str| {
        ran("accept west --dir acme").says(0, "Accepted");
        let _running = Running::start(&mut command_in(&dir, "peer --dir acme"));
        ran("status --wait 100 --dir acme").says(0, "is serving");
        ran(&words).says(0, said);
    };
    accept_and(format!("book {SLOT} L1 --dir acme"), "");
    ran("accept west --dir acme").says(1, "in a federation already");

    // The second time, its secrets come from a backup that was made before the founding.
    for has_old_secrets in [false, true] {
        fs::remove_file(path("acme/genesis")).unwrap();
        if has_old_secrets {
            fs::write(path("acme/secrets.toml"), &first_secrets).unwrap();
        }
        ran("peer --dir acme").says(1, "give it one with `harborline accept`");
        accept_and(format!("get {SLOT} --dir acme"), "L1");
    }
    fs::remove_file(path("acme/genesis")).unwrap();
    ran("accept east --dir acme").says(1, "is a peer of federation");
    accept_and(format!("get {SLOT} --dir acme"), "L1");
}

/// The voting key is the last on a card, before whether it relays.
fn swap_voter(card: &mut Vec<u8>) {
    let voter = proofs::codec::encode(&Voter::of(&VotingSecret::from_seed([7; 32])));
    let end = card.len() - 1;
    card.splice(end - voter.len()..end, voter);
}

/// Changes acme's card and signs it again, so that `found` makes the genesis that a forger's own program would.
fn past_found(dir: &TempDir, card: &str, change: impl FnOnce(&mut Vec<u8>)) -> String {
    let root = fs::read_to_string(dir.path().join("acme.root")).unwrap();
    let root = <[u8; 32] as hex::FromHex>::from_hex(root.trim()).unwrap();
    let root = SecretKey::from_seed(Hash::of("root", &root).0);
    forge(card, |bytes| {
        change(bytes);
        let signature = root.sign(&Hash::of_bytes("founder's card", &[&bytes[64..]]));
        bytes[..64].copy_from_slice(&proofs::codec::encode(&signature));
    })
}

#[test]
fn a_founder_does_not_sign_a_genesis_that_has_its_loads_sealed_to_anothers_key() {
    let dir = tempfile::tempdir().unwrap();
    let (path, ran) = (|name: &str| dir.path().join(name), |words: &str| run(&mut command_in(&dir, words)));
    for firm in ["acme", "bolt"] {
        let card = ran(&format!("card {firm} --root {firm}.root --dir {firm}")).out;
        fs::write(path(&format!("{firm}.card")), card).unwrap();
    }
    // Bolt makes the genesis, and nothing that `inspect` shows of acme's is changed.
    let [own, rivals] = ["acme.root", "bolt.root"].map(|file| {
        let root = <[u8; 32] as hex::FromHex>::from_hex(fs::read_to_string(path(file)).unwrap().trim());
        freight::SealingKey::of_root(&root.unwrap()).public().0
    });
    let card = fs::read_to_string(path("acme.card")).unwrap();
    let forged = past_found(&dir, &card, |bytes| {
        let at = bytes.windows(32).position(|each| each == own).unwrap();
        bytes[at..at + 32].copy_from_slice(&rivals);
    });
    fs::write(path("acme.card"), forged).unwrap();

    ran("found west acme.card bolt.card --out all").says(0, "has not signed");
    ran("sign all --root bolt.root").says(0, "has signed");
    ran("sign all --root acme.root").says(1, "sealed to another's key");
}

#[test]
fn a_founders_peer_does_not_accept_a_genesis_in_which_another_has_its_votes() {
    let dir = tempfile::tempdir().unwrap();
    let ran = |words: &str| run(&mut command_in(&dir, words));
    let card = |firm| ran(&format!("card {firm} --root {firm}.root --dir {firm}")).out;
    fs::write(dir.path().join("bolt.card"), card("bolt")).unwrap();
    let forged = past_found(&dir, &card("acme"), swap_voter);
    fs::write(dir.path().join("acme.card"), forged).unwrap();

    ran("found west acme.card bolt.card --out all").says(0, "has not signed");
    for firm in ["acme", "bolt"] {
        ran(&format!("sign all --root {firm}.root")).says(0, "has signed");
    }
    ran("accept all --dir acme").says(1, "another's voting key");
}

#[test]
fn no_founder_makes_a_genesis_from_a_card_that_was_changed_on_its_way() {
    let dir = tempfile::tempdir().unwrap();
    let ran = |words: &str| run(&mut command_in(&dir, words));
    let card = ran("card acme --root acme.root --dir acme").out;
    fs::write(dir.path().join("acme.card"), forge(&card, swap_voter)).unwrap();
    ran("found west acme.card --out all").says(1, "acme's card is forged");
    fs::write(dir.path().join("acme.card"), forge(&card, |bytes| drop(bytes.drain(..64)))).unwrap();
    ran("found west acme.card --out all").says(1, "print it again");
}

#[test]
fn an_import_that_gives_one_held_key_to_two_brokers_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let ran = |words: &str| run(&mut command_in(&dir, words));
    for firm in ["acme", "bolt"] {
        let card = ran(&format!("card {firm} --root {firm}.root --dir {firm}")).out;
        fs::write(dir.path().join(format!("{firm}.card")), card).unwrap();
    }
    let line = |firm| json!({"key": SLOT, "value": firm, "broker": firm}).to_string() + "\n";
    fs::write(dir.path().join("rows"), ["acme", "bolt"].map(line).concat()).unwrap();
    ran("found west acme.card bolt.card --import rows --out genesis")
        .says(1, &format!("{SLOT} is in the import twice"));
}

#[test]
fn rows_that_come_through_a_pipe_are_imported_whole() {
    let dir = founder_with_an_import();
    let (reader, mut writer) = std::io::pipe().unwrap();
    std::io::copy(&mut fs::File::open(dir.path().join("rows")).unwrap(), &mut writer).unwrap();
    drop(writer);
    run(command_in(&dir, "accept west --import /dev/stdin --dir acme").stdin(reader)).says(0, "Accepted");
}

/// A full disk leaves such a file of an export that is copied to it, and a command that fails leaves such a pipe.
#[test]
fn an_empty_file_is_not_taken_for_an_import() {
    let dir = founder_with_an_import();
    fs::write(dir.path().join("copy"), "").unwrap();
    run(&mut command_in(&dir, "found west card --import copy --out other")).says(1, "copy is empty");
    assert!(!dir.path().join("other").exists());
}

#[test]
fn every_namespace_is_held_unless_the_founders_open_it() {
    let dir = founder_with_an_import();
    for (nth, (flags, open)) in [("", 0), ("--held gate", 0), ("--open trailer", 1)].into_iter().enumerate() {
        let found = run(&mut command_in(&dir, &format!("found west card --out {nth} {flags}")));
        ["under dock/", "under trailer/"].iter().for_each(|namespace| found.says(0, namespace));
        assert_eq!(found.out.matches("may change any key").count(), open, "{}", found.out);
    }
}

#[test]
fn cards_and_rows_are_read_as_editors_and_powershell_save_them() {
    let dir = founder_with_an_import();
    let [card, rows] = ["card", "rows"].map(|name| fs::read_to_string(dir.path().join(name)).unwrap());
    let encodings: [fn(String) -> Vec<u8>; 3] = [
        String::into_bytes,
        |text| text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        |text| text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
    ];
    for (nth, encode) in encodings.into_iter().enumerate() {
        for (name, text) in [("card", &card), ("rows", &rows)] {
            fs::write(dir.path().join(name), encode(format!("\u{feff}{}\r\n\r\n", text.trim()))).unwrap();
        }
        run(&mut command_in(&dir, &format!("found west card --shards 2 --import rows --out {nth}")))
            .says(0, "");
    }
    // Copies combine only if they are of the same genesis.
    run(&mut command_in(&dir, "accept west 0 1 2 --import rows --dir acme")).says(0, "Accepted");
}

#[test]
fn lines_of_json_write_no_resource_and_have_as_many_rows_as_they_say() {
    let dir = founder_with_an_import();
    let (row, resource) =
        (json!({"key": "@acme/a", "value": ""}), json!({"key": "~f/a", "value": "", "broker": "acme"}));
    for (lines, code, words) in [
        ([&json!({"rows": 2}), &row], 1, "says that it has 2 rows, and has 1"),
        ([&row, &resource], 1, "which only the log writes"),
        ([&row, &json!({"rows": 1})], 0, "starts with imported rows"),
    ] {
        fs::write(dir.path().join("rows"), lines.map(|line| format!("{line}\n")).concat()).unwrap();
        run(&mut command_in(&dir, "found west card --import rows --out other")).says(code, words);
    }
}

/// A lone founder whose genesis imports a row.
fn founder_with_an_import() -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    let ran = |words: &str| run(&mut command_in(&dir, words));
    fs::write(dir.path().join("card"), ran("card acme --root root --dir acme").out).unwrap();
    fs::write(dir.path().join("rows"), r#"{"key": "@acme/loads/L0", "value": "old"}"#).unwrap();
    ran("found west card --shards 2 --import rows --out west").says(0, "acme");
    ran("sign west --root root").says(0, "has signed");
    dir
}

#[test]
fn a_fresh_disk_that_is_mounted_as_data_is_given_the_import() {
    let dir = founder_with_an_import();
    let ran = |words: &str| run(&mut command_in(&dir, words));
    fs::create_dir_all(dir.path().join("acme/data/lost+found")).unwrap();
    ran("accept west --dir acme").says(1, "give --import");
    ran("accept west --import rows --dir acme").says(0, "Accepted");
    assert!(
        ["rows", "journal", "lost+found"].iter().all(|it| dir.path().join("acme/data").join(it).exists())
    );
}

#[test]
fn data_that_is_put_back_after_a_refused_accept_is_kept() {
    let dir = founder_with_an_import();
    let (path, ran) = (|name: &str| dir.path().join(name), |words: &str| run(&mut command_in(&dir, words)));
    let first_secrets = fs::read(path("acme/secrets.toml")).unwrap();
    ran("accept west --import rows --dir acme").says(0, "Accepted");
    fs::write(path("acme/data/witness"), "").unwrap();

    // The folder is restored from before the founding, and the disk with its data turns up only later.
    fs::rename(path("acme/data"), path("disk")).unwrap();
    fs::remove_file(path("acme/genesis")).unwrap();
    fs::write(path("acme/secrets.toml"), first_secrets).unwrap();
    ran("accept west --dir acme").says(1, "give --import");
    fs::remove_dir_all(path("acme/data")).unwrap();
    fs::rename(path("disk"), path("acme/data")).unwrap();
    ran("accept west --import rows --dir acme").says(0, "Accepted");
    assert!(path("acme/data/witness").exists(), "its data was erased");
}

#[test]
fn a_founder_that_is_restored_from_before_the_founding_is_not_told_that_it_never_voted() {
    let dir = tempfile::tempdir().unwrap();
    let (path, ran) = (|name: &str| dir.path().join(name), |words: &str| run(&mut command_in(&dir, words)));
    let shell = |script| run(Command::new("sh").args(["-c", script]).current_dir(&dir)).says(0, "");
    fs::write(path("card"), ran("card acme --root root --dir acme").out).unwrap();
    shell("cp -a acme copy && cp -al acme links");
    ran("found west card --out west").says(0, "acme");
    ran("sign west --root root").says(0, "has signed");
    ran("accept west --dir acme").says(0, "Accepted");
    let running = Running::start(&mut command_in(&dir, "peer --dir acme"));
    ran("status --wait 100 --dir acme").says(0, "is serving");
    ran(&format!("book {SLOT} L1 --dir acme")).says(0, "");
    drop(running);

    // With the note beside its data, the peer would know that it has lost its WAL.
    for restore in [
        "rm -r acme/data acme/data.note acme/genesis && cp copy/secrets.toml acme",
        "rm -r acme/* && cp -alT links acme",
        "rm -r acme && cp -a copy acme",
    ] {
        shell(restore);
        // A booking that cannot be saved waits this long.
        let settings = fs::read_to_string(path("acme/settings.toml")).unwrap();
        fs::write(path("acme/settings.toml"), settings.replace("seconds = 30", "seconds = 5")).unwrap();
        let accepted = ran("accept west --dir acme");
        accepted.says(0, "Accepted");
        let _running = Running::start(&mut command_in(&dir, "peer --dir acme"));
        let status = eventually("it serves, or says why it does not vote", || {
            let status = ran("status --dir acme").out;
            (status.contains("is serving") || status.contains("--trust-disk")).then_some(status)
        });
        let again = ran(&format!("book {SLOT} L2 --dir acme"));
        assert_ne!(again.code, Some(0), "the log has begun again, and the slot is booked twice: {restore}");
        assert!(status.contains("--trust-disk"), "{status}");
        accepted.says(0, "may have voted");
    }
}

#[test]
fn a_founder_whose_folder_was_copied_before_the_founding_begins_the_log_on_its_operators_word() {
    let dir = founder_with_an_import();
    let ran = |words: &str| run(&mut command_in(&dir, words));
    run(Command::new("cp").args(["-a", "acme", "server"]).current_dir(&dir)).says(0, "");
    ran("accept west --import rows --dir server").says(0, "--trust-disk");
    let _running = Running::start(&mut command_in(&dir, "peer --trust-disk --dir server"));
    ran("status --wait 100 --dir server").says(0, "is serving");
    ran("get @acme/loads/L0 --dir server").says(0, "\"old\"");
}

#[test]
fn a_folder_that_was_left_behind_is_not_told_that_it_never_voted_a_day_after_the_signing() {
    let dir = founder_with_an_import();
    let ran = |words: &str| run(&mut command_in(&dir, words));
    let signed = home::read_draft(&dir.path().join("west")).unwrap();
    let mut old = proofs::Genesis::new(signed.founding().clone()).unwrap();
    old.sign(&operator::members::root::Keys::read(&dir.path().join("root")).unwrap().root()).unwrap();
    old.date_signature(proofs::Time(signed.last_signed().unwrap().0 - 25 * 3_600_000));
    fs::write(dir.path().join("west"), old.to_file()).unwrap();

    ran("accept west --import rows --dir acme").says(0, "left behind");
    let doubting = Running::start(&mut command_in(&dir, "peer --dir acme"));
    let said = eventually("it serves, or says why it does not vote", || {
        let said = ran("status --dir acme").out;
        (said.contains("--trust-disk") || said.contains("is serving")).then_some(said)
    });
    assert!(said.contains("--trust-disk"), "the log has begun again: {said}");
    drop(doubting);
    let _trusted = Running::start(&mut command_in(&dir, "peer --dir acme --trust-disk"));
    ran("status --wait 100 --dir acme").says(0, "is serving");
}

/// Within a day, no rule can tell this from a first start, as `journal/bugs/consensus/never-voted.md` shows.
#[test]
#[should_panic(expected = "the log has begun again")]
fn a_folder_that_was_left_behind_before_the_founding_is_not_told_that_it_never_voted() {
    let dir = founder_with_an_import();
    let ran = |words: &str| run(&mut command_in(&dir, words));
    run(Command::new("cp").args(["-a", "acme", "server"]).current_dir(&dir)).says(0, "");
    let [first, second] = [("server", "--trust-disk"), ("acme", "")].map(|(folder, flag)| {
        ran(&format!("accept west --import rows --dir {folder}")).says(0, "Accepted");
        let _running = Running::start(&mut command_in(&dir, &format!("peer --dir {folder} {flag}")));
        ran(&format!("status --wait 100 --dir {folder}"));
        ran(&format!("book {SLOT} {folder} --dir {folder}"))
    });
    first.says(0, "");
    assert_ne!(second.code, Some(0), "the log has begun again");
}

/// An epoch's manifest goes in one message. An epoch that is never archived keeps all later ones in the block stores
/// too.
#[test]
fn an_epoch_that_is_too_long_to_archive_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let ran = |words: &str| run(&mut command_in(&dir, words));
    fs::write(dir.path().join("card"), ran("card acme --root root --dir acme").out).unwrap();
    let (blocks, sealed) = (1 << 20, fixtures::Log::busy(1).sealed(1));
    let bytes = blocks * proofs::codec::encoded_len(&(&sealed.leaf.header, &sealed.votes));
    let founded = ran(&format!("found west card --epoch-blocks {blocks} --out west"));
    assert!(
        founded.code != Some(0) || bytes <= links::MESSAGE_BYTES_MAX,
        "an epoch whose contents take {bytes} bytes can never be archived"
    );
    let longest = Settings { epoch_blocks: Settings::EPOCH_BLOCKS_MAX, ..Settings::default() };
    assert!(proofs::bundle::Manifest::epoch_bytes_max(longest) < links::MESSAGE_BYTES_MAX);
}
