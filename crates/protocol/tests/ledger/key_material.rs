//! What a header alone shows of a broker's sealing keys.

use fixtures::{Draft, Log, card, found_on, secret, settings};
use proofs::read::ProvenRow;
use proofs::registry::BrokerOp;
use proofs::{CertifiedHeader, Key, Protocol};

use crate::COMMITTED;

const ANNOUNCEMENT: &str = "@b0/.keys/seal-to";

fn founded_on(protocol: Protocol) -> Log {
    let mut log = Log::new(found_on(protocol, &[(1, 1); 4], settings()));
    let card = card(&log.genesis, 0, "b0");
    assert_eq!(log.submit(log.order(0, BrokerOp::Enrol { card, may_write: true })), COMMITTED);
    log
}

fn announce(log: &mut Log, key: u8) {
    let draft = Draft { signer: secret("b0"), ..log.draft(0, &format!("{ANNOUNCEMENT}={key}")) };
    assert_eq!(log.submit(draft.sign()), COMMITTED);
}

fn proved(log: &Log, key: &str) -> ProvenRow {
    log.prove(key).check(log.tip.header().table, &[Key::new(key).unwrap()]).unwrap().remove(0)
}

fn by_tip(log: &Log, key: &str, known: Option<&ProvenRow>) -> Option<ProvenRow> {
    let tip = CertifiedHeader::vouched(log.tip.leaf.clone(), log.tip.id).unwrap();
    ProvenRow::by_header(&Key::new(key).unwrap(), known, &tip, &log.genesis)
}

#[test]
fn a_proved_sealing_key_lasts_just_until_any_is_announced_and_no_other_row_lasts() {
    let mut log = founded_on(Protocol::V2);
    let mut known = None;
    for key in 1..3 {
        let note = proved(&log, "@b0/note");
        assert_eq!(log.submit(log.sign(0, &format!("@b0/note={key} @b0/a/.keys/a={key}"))), COMMITTED);
        assert_eq!([None, Some(&note)].map(|known| by_tip(&log, "@b0/note", known)), [None, None]);
        assert_eq!(by_tip(&log, ANNOUNCEMENT, known.as_ref()), Some(proved(&log, ANNOUNCEMENT)));

        let before = log.certified(log.tip.id.height.0);
        announce(&mut log, key);
        let announced = proved(&log, ANNOUNCEMENT);
        assert_eq!(ProvenRow::by_header(announced.key(), Some(&announced), &before, &log.genesis), None);
        for _ in 0..2 {
            assert_eq!(by_tip(&log, ANNOUNCEMENT, known.as_ref()), None);
            log.idle(1);
        }
        known = Some(announced);
    }
}

#[test]
fn an_announcement_that_no_header_counted_is_not_missed_after_a_switch_or_a_recovery() {
    let switched = |mut log: Log| {
        log.switch();
        log
    };
    let recovered = |log: Log| {
        let kept = log.tip.clone();
        log.recovered(&kept)
    };
    let sequels: [fn(Log) -> Log; 3] = [|log| log, switched, recovered];
    for (protocol, sequel) in [Protocol::V1, Protocol::V1, Protocol::V2].into_iter().zip(sequels) {
        let mut log = founded_on(protocol);
        let absent = proved(&log, ANNOUNCEMENT);
        announce(&mut log, 1);
        let mut log = sequel(log);
        log.idle(1);
        assert_eq!([None, Some(&absent)].map(|known| by_tip(&log, ANNOUNCEMENT, known)), [None, None]);
    }
}
