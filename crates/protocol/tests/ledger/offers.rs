//! Races end in one block, and fairly.

use fixtures::{Log, chi_squared, found, settings};
use proofs::codec::{decode, encode};
use proofs::outcome::Verdict;
use proofs::transaction::{Offer, Transaction};

use crate::{COMMITTED, conflict, winners};

fn chose(choice: u8) -> Option<Verdict> {
    Some(Verdict::Committed { choice })
}

#[test]
fn of_500_offers_for_32_slots_exactly_32_win_in_ranked_order() {
    let mut log = Log::new(found(&[(1, 1); 500], settings()));
    let offer = |broker| log.draft(broker, "").choosing((0..32).map(|slot| format!("dock/{slot}:={broker}")));
    let verdicts = log.add(&Vec::from_iter((0..500).map(|broker| offer(broker).sign())));
    for outcome in log.block(1).step.changes.outcomes.all() {
        let expected = if outcome.index < 32 { chose(outcome.index as u8) } else { conflict(0, 1) };
        assert_eq!(Some(outcome.verdict), expected);
    }
    for slot in 0..32 {
        let holder: usize = log.get(&format!("dock/{slot}")).unwrap().parse().unwrap();
        assert_eq!(verdicts[holder], chose(slot));
    }
    assert_eq!(winners(&verdicts).len(), 32);
}

#[test]
fn one_choice_commits_with_all_of_its_keys_and_no_other_does() {
    let mut log = Log::default();
    let hours = ["dock/1:=a dock/2:=a", "dock/2:=a dock/3:=a", "dock/3:=a dock/4:=a", "dock/5:=a dock/6:=a"];
    let offer = log.draft(0, "@b0/load=booked").choosing(hours).sign();
    let bystander = log.sign(2, "dock/1 dock/5 dock/6:=c");
    log.submit(log.sign(1, "dock/2=b"));
    assert_eq!(log.submit(offer), chose(2));
    let holders = [1, 2, 3, 4, 5, 6].map(|slot| log.get(&format!("dock/{slot}")).unwrap_or("-".into()));
    assert_eq!((holders.concat(), log.get("@b0/load")), ("-baa--".into(), Some("booked".into())));
    assert_eq!(log.submit(bystander), COMMITTED);
}

#[test]
fn a_move_that_fails_keeps_the_old_slot() {
    let mut log = Log::default();
    log.submit(log.sign(0, "dock/old=a"));
    let moving = log.draft(0, "dock/old:=").choosing(["dock/1:=a", "dock/2:=a"]).sign();
    log.submit(log.sign(1, "dock/1=b dock/2=b"));
    assert_eq!(log.submit(moving), conflict(1, 2));
    assert_eq!(log.get("dock/old").unwrap(), "a");

    // Nor does a free choice help once the common part is spoiled.
    let moving = log.draft(0, "dock/old:=").choosing(["dock/3:=a"]).sign();
    log.submit(log.sign(1, "dock/old=b"));
    assert_eq!((log.submit(moving), log.get("dock/3")), (conflict(0, 4), None));
}

#[test]
fn the_lottery_is_fair_over_200_races_and_ignores_who_came_first() {
    let mut log = Log::new(found(&[(1, 1); 8], settings()));
    let (mut wins, mut lowest_ids) = ([0; 8], 0);
    for race in 0..200 {
        let rivals =
            Vec::from_iter((0..8).map(|broker| log.sign(broker, &format!("dock/{race}/0800:=mine"))));
        let reversed = Vec::from_iter(rivals.chunks(3).rev().map(|some| log.batch(some)));
        let otherwise = log.decide(&reversed).block.state.header().outcomes;
        let [winner] = winners(&log.add(&rivals))[..] else { panic!("race {race} has no one winner") };
        assert_eq!(log.tip.header().outcomes, otherwise);
        wins[winner] += 1;
        lowest_ids += u32::from(rivals.iter().all(|rival| rival.id() >= rivals[winner].id()));
    }
    // A fair lottery fails each of these once in a thousand times. The second would reward choosing a nonce.
    assert!(chi_squared(&wins, &[1; 8]) < 24.3, "{wins:?}");
    assert!(chi_squared(&[lowest_ids, 200 - lowest_ids], &[1, 7]) < 10.8, "{lowest_ids}");
}

#[test]
fn an_offer_takes_no_fallback_while_its_first_choice_is_free() {
    let mut log = Log::default();
    let offer = log.draft(0, "").choosing(["dock/0800:=a", "dock/1700:=a"]).sign();
    for steps in ["dock/0800:=b", "dock/0800:="] {
        assert_eq!(log.submit(log.sign(1, steps)), COMMITTED);
    }
    assert_ne!(log.submit(offer), chose(1), "its first choice is free");
}

#[test]
fn an_offer_falls_through_a_choice_of_which_any_key_is_still_booked() {
    let mut log = Log::default();
    let offer = log.draft(0, "").choosing(["dock/1:=a dock/2:=a", "dock/3:=a", "dock/4:=a"]).sign();
    for steps in ["dock/1:=b dock/2:=b dock/3:=b", "dock/1:= dock/3:=", "dock/3:=b"] {
        assert_eq!(log.submit(log.sign(1, steps)), COMMITTED);
    }
    assert_eq!(log.submit(offer), chose(2));
}

#[test]
fn an_offer_takes_no_fallback_after_a_release_in_its_own_block() {
    let (mut log, mut verdicts) = (Log::default(), Vec::new());
    for race in 0..20 {
        let offer = log.draft(0, "").choosing([0, 1].map(|nth| format!("dock/{race}/{nth}:=a"))).sign();
        log.submit(log.sign(1, &format!("dock/{race}/0:=b")));
        let id = offer.id();
        log.add(&[offer, log.sign(1, &format!("dock/{race}/0:="))]);
        let outcome = *log.block(log.tip.id.height.0).step.changes.outcomes.get(&id).unwrap();
        verdicts.push((outcome.index, Some(outcome.verdict) == chose(1)));
    }
    verdicts.sort_unstable();
    verdicts.dedup();
    assert_eq!(verdicts, [(0, true), (1, false)]);
}

#[test]
fn an_offer_is_not_doomed_while_its_fallback_may_yet_commit() {
    let mut log = Log::default();
    let offer = log.draft(0, "").choosing(["dock/1:=a", "dock/2:=a"]).sign();
    log.submit(log.sign(1, "dock/1:="));
    assert!(!log.tip.dooms(&offer));
    log.submit(log.sign(1, "dock/2:=b"));
    assert!(log.tip.dooms(&offer));
}

#[test]
fn holder_proofs_that_stay_as_bytes_are_decoded_exactly_as_an_offers_are() {
    let log = Log::busy(1);
    let folded = log.prove("held/b").without_runs([0]).unwrap();
    let draft = log.draft(0, "held/a=1 held/b=2").showing("held/a", log.prove("held/a"));
    let signed = draft.proving("held/b", folded).sign();
    let (bytes, offer_len) = (encode(signed.transaction()), encode(&signed.offer()).len());
    let end = bytes.len() - signed.seal().len();
    for (at, bits) in (end - offer_len..end).flat_map(|at| [0x01, 0x02, 0x80, 0xff].map(|bits| (at, bits))) {
        let mut bytes = bytes.clone();
        bytes[at] ^= bits;
        let kept = decode::<Transaction>(&bytes).ok().map(|it| Vec::from_iter(it.holder_proofs()));
        let whole = decode::<Offer>(&bytes[end - offer_len..end]).ok().map(|it| it.holders.into_vec());
        assert_eq!(kept, whole, "byte {at}");
    }
}
