use super::throttle::CALM;
use super::*;

const LATE: Duration = ms(1000);

/// A link's number, its broker's, and how long its work waits.
type Received = (u8, u32, Duration);

#[derive(Default)]
struct Trial {
    gate: Gate,
    now: Tick,
}

impl Trial {
    /// Each link brings ten operations a second. Returns their allowances afterwards.
    fn spend(&mut self, time: Duration, links: &[Received]) -> Vec<Allowance> {
        for _ in 0..time.as_millis() / 100 {
            self.now = self.now + ms(100);
            for &(link, broker, wait) in links {
                let link = PeerKey([link; 32]);
                self.gate.receive(
                    self.now,
                    (link, (Class::Enrolled, Some(BrokerId(broker)), link)),
                    1,
                    for_log(wait),
                );
            }
        }
        links.iter().map(|(link, ..)| self.gate.when_asked(self.now, &PeerKey([*link; 32]))).collect()
    }
}

fn for_log(wait: Duration) -> Wait {
    Wait { for_log: wait, ..Wait::default() }
}

fn brokers(count: u8, wait: Duration) -> Vec<Received> {
    (0..count).map(|number| (number, number.into(), wait)).collect()
}

#[test]
fn a_backlog_keeps_out_a_surge_and_then_more_and_the_limit_is_lifted_after_it() {
    let mut run = Trial::default();
    assert_eq!(run.spend(ms(10_000), &brokers(5, ms(50)))[0], Allowance::Unlimited);
    assert!((25.0..35.0).contains(&run.spend(ms(600), &brokers(5, LATE))[0].window().unwrap()));
    let [first, shed] = [600, 1400].map(|time| run.spend(ms(time), &brokers(5, LATE))[0]);
    assert!(shed.window().unwrap() < first.window().unwrap());
    assert!(run.spend(ms(2000), &brokers(5, ms(0)))[0].window() > shed.window());
    assert_eq!(run.spend(CALM, &brokers(5, ms(0)))[0], Allowance::Unlimited);
}

#[test]
fn a_link_whose_work_does_not_wait_is_limited_neither_for_most_brokers_nor_for_its_own() {
    let links = [brokers(9, LATE), vec![(100, 100, ms(0)), (101, 0, ms(0))]].concat();
    let allowances = Trial::default().spend(ms(10_000), &links);
    assert!(allowances[..9].iter().all(|each| matches!(each, Allowance::Shedding(_))));
    assert_eq!(allowances[9..], [Allowance::Unlimited; 2]);
}

#[test]
fn a_brokers_links_divide_its_window() {
    let links = Vec::from_iter(brokers(4, LATE).into_iter().chain((4..10).map(|link| (link, 4, LATE))));
    let windows =
        Vec::from_iter(Trial::default().spend(ms(10_000), &links).iter().flat_map(|it| it.window()));
    assert!(
        windows[4..].iter().sum::<f64>() <= 3.0 * windows[0] && windows[4] < windows[0] / 3.0,
        "{windows:?}"
    );
}

#[test]
fn reads_that_lag_limit_their_own_links_and_a_newcomer_only_if_most_brokers_report_so() {
    for (reporters, is_common) in [(4, false), (5, true)] {
        let (mut run, mut allowances) = (Trial::default(), Vec::new());
        for _ in 0..30 {
            let report = LoadReport { read_lag_ms: u16::MAX, is_refusing: true };
            (0..reporters).for_each(|link| run.gate.report(run.now, &PeerKey([link; 32]), report));
            allowances = run.spend(ms(100), &brokers(8, ms(0)));
        }
        assert_eq!(allowances.iter().filter_map(|each| each.window()).count(), usize::from(reporters));
        assert_eq!(run.spend(ms(100), &[(9, 9, ms(0))])[0].window().is_some(), is_common);
    }
}

#[test]
fn while_a_block_is_overdue_no_limit_is_set_for_that_alone_and_none_is_eased() {
    let mut run = Trial::default();
    run.gate.set_silence(ms(700), ms(200));
    assert_eq!(run.spend(ms(20_000), &brokers(1, ms(0)))[0], Allowance::Unlimited);
    run.spend(ms(2000), &brokers(1, LATE));
    let [early, late] = [400, 20_000].map(|time| run.spend(ms(time), &brokers(1, ms(0)))[0].window());
    assert!(early.is_some_and(|window| window < 35.0) && late == early, "{early:?}, then {late:?}");
}

#[test]
#[should_panic(expected = "a light broker was limited")]
fn rounds_that_another_makes_long_and_heavy_limit_no_light_broker() {
    let (mut run, mut allowances) = (Trial::default(), Vec::new());
    for _ in 0..10 {
        run.gate.note_block(1 << 20, Some(ms(700)));
        allowances = run.spend(ms(700), &brokers(5, ms(0)));
    }
    assert!(allowances[0] == Allowance::Unlimited, "a light broker was limited");
}

#[test]
#[should_panic(expected = "the honest broker is still limited")]
fn false_reports_keep_no_broker_limited_whose_work_has_long_been_prompt() {
    let (mut run, mut allowances) = (Trial::default(), Vec::new());
    for tenth in 0..600 {
        let report = LoadReport { read_lag_ms: u16::MAX, is_refusing: true };
        (1..3).for_each(|link| run.gate.report(run.now, &PeerKey([link; 32]), report));
        allowances = run.spend(ms(100), &brokers(3, ms(if (50..54).contains(&tenth) { 70 } else { 0 })));
    }
    assert!(allowances[0] == Allowance::Unlimited, "the honest broker is still limited");
}

#[test]
fn stalls_that_keep_coming_excuse_no_wait_that_is_longer_than_they_are() {
    let (mut run, mut allowances) = (Trial::default(), Vec::new());
    for _ in 0..3 {
        [STALL + ms(400), ms(0)].into_iter().for_each(|silence| run.gate.set_silence(silence, ms(200)));
        allowances = run.spend(ms(1000), &brokers(5, 3 * LATE));
    }
    assert!(allowances[0].window().is_some());
}

#[test]
fn the_backlog_of_a_stall_is_not_shed_until_it_should_have_drained() {
    let mut run = Trial::default();
    run.gate.set_silence(STALL + ms(1000), ms(200));
    run.spend(ms(300), &brokers(5, ms(0)));
    run.gate.set_silence(ms(0), ms(200));
    assert_eq!(run.spend(ms(9000), &brokers(5, LATE))[0], Allowance::Unlimited);
    assert!(matches!(run.spend(ms(2000), &brokers(5, LATE))[0], Allowance::Shedding(_)));
}

#[test]
fn beside_a_flood_only_the_flood_is_shed() {
    let links = Vec::from_iter(brokers(4, LATE).into_iter().chain((4..24).map(|link| (link, 4, LATE))));
    let allowances = Trial::default().spend(ms(10_000), &links);
    assert!(matches!((allowances[0], allowances[4]), (Allowance::Unlimited, Allowance::Shedding(_))));
}

#[test]
fn root_keys_and_members_are_never_limited() {
    let (mut gate, link) = (Gate::default(), PeerKey([0; 32]));
    for (tenth, class) in (0..100).zip([Class::Root, Class::Member].into_iter().cycle()) {
        assert_eq!(
            gate.receive(Tick(ms(100 * tenth)), (link, (class, Some(BrokerId(0)), link)), 1, for_log(LATE)),
            None
        );
    }
}

/// A hundred brokers each bring an operation every 2 s. After 20 s their work has this `wait`. Returns the first common window.
fn first_window_of_quiet_brokers(wait: Wait) -> f64 {
    let mut gate = Gate::default();
    let window = (0..2000).find_map(|nth| {
        let (now, link) = (Tick(ms(20 * nth)), PeerKey([(nth % 100) as u8; 32]));
        let payer = (Class::Enrolled, Some(BrokerId(nth as u32 % 100)), link);
        gate.receive(now, (link, payer), 1, if nth < 1000 { Wait::default() } else { wait });
        gate.common.window()
    });
    window.expect("the backlog sets a limit")
}

#[test]
fn a_quiet_brokers_first_window_carries_its_load_if_only_the_log_is_late() {
    let [log, threads] =
        [for_log(LATE), Wait { here: LATE, ..Wait::default() }].map(first_window_of_quiet_brokers);
    assert!((0.9..1.1).contains(&log) && threads < 0.3, "{log} and {threads}");
}
