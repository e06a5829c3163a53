//! Runs commands side by side, longest first, as cores come free.
//!
//! There are two paces. Jobs that wait on real clocks share the machine's cores between them. Jobs that only compute
//! run at a low priority, in what the others leave idle, so they cannot make a real peer miss a deadline.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// What a passing test prints that its user must see.
const NOTICES: [&str; 2] = ["SKIPPED: ", "known issue "];
/// Quicker jobs are not reported one by one, and their order does not matter.
const SLOW: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// The job has deadlines, and keeps about this many cores for itself.
    Timed { cores: usize },
    /// The job gives the same result however slowly it runs.
    Untimed,
}

pub struct Job {
    pub name: String,
    pub command: Command,
    pub pace: Pace,
    /// The jobs that must have passed first.
    pub after: Vec<&'static str>,
}

/// How long each slow job took in an earlier run. It decides only the order.
#[derive(Default)]
pub struct Times(BTreeMap<String, Duration>);

#[derive(Default)]
pub struct Report {
    pub passed: BTreeMap<String, Duration>,
    /// Those that failed, and those that could not start since an earlier one did.
    pub failed: Vec<String>,
}

impl Job {
    pub fn new(name: impl Into<String>, pace: Pace, command: Command) -> Self {
        Self { name: name.into(), command, pace, after: Vec::new() }
    }

    pub fn after(mut self, earlier: &'static str) -> Self {
        self.after.push(earlier);
        self
    }

    /// What it printed, as an error if it failed.
    fn run(&mut self) -> Result<String, String> {
        let mut niced = (self.pace == Pace::Untimed && cfg!(unix)).then(|| nicely(&self.command));
        let ran = niced.as_mut().unwrap_or(&mut self.command).stdin(Stdio::null()).output();
        let ran = ran.map_err(|why| format!("cannot run {:?}: {why}", self.command))?;
        let said = String::from_utf8_lossy(&[ran.stdout, ran.stderr].concat()).into_owned();
        if ran.status.success() {
            Ok(said)
        } else {
            Err(format!("{said}\n{}: {:?}", ran.status, self.command))
        }
    }
}

fn nicely(command: &Command) -> Command {
    let mut nice = Command::new("nice");
    nice.args(["-n", "19"]).arg(command.get_program()).args(command.get_args());
    nice.current_dir(command.get_current_dir().unwrap_or(".".as_ref()));
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => nice.env(name, value),
            None => nice.env_remove(name),
        };
    }
    nice
}

impl Pace {
    /// Which budget it draws on, and how much. A job that wants more cores than there are runs alone.
    fn charge(self, cores_max: usize) -> (usize, usize) {
        match self {
            Self::Timed { cores } => (0, cores.min(cores_max)),
            Self::Untimed => (1, 1),
        }
    }
}

impl Times {
    pub fn parse(text: &str) -> Self {
        let entry = |line: &str| {
            let (seconds, name) = line.split_once(' ')?;
            Some((name.to_owned(), Duration::from_secs(seconds.parse().ok()?)))
        };
        Self(text.lines().filter_map(entry).collect())
    }
}

impl Report {
    /// In the form that [`Times::parse`] reads.
    pub fn times(&self) -> String {
        let slow = self.passed.iter().filter(|(_, took)| **took >= SLOW);
        slow.fold(String::new(), |mut text, (name, took)| {
            _ = writeln!(text, "{} {name}", took.as_secs());
            text
        })
    }

    /// Runs every job, whichever fail. None outlives the call.
    pub fn run(&mut self, mut waiting: Vec<Job>, times: &Times, cores: usize) {
        let awaited = Vec::from_iter(waiting.iter().flat_map(|job| job.after.clone()));
        waiting.sort_by_key(|job| std::cmp::Reverse((awaited.contains(&&*job.name), times.0.get(&job.name))));
        let (mut free, mut running, (ended, endings)) = ([cores; 2], 0, mpsc::channel());
        loop {
            // A job that does not fit holds back the shorter ones of its pace, or it might never get its cores.
            let mut is_full = [false; 2];
            let can_start = |job: &mut Job| {
                let (pace, charge) = job.pace.charge(cores);
                if job.after.iter().any(|earlier| !self.passed.contains_key(*earlier)) {
                    return false;
                }
                is_full[pace] |= free[pace] < charge;
                free[pace] -= if is_full[pace] { 0 } else { charge };
                !is_full[pace]
            };
            for mut job in waiting.extract_if(.., can_start) {
                let (ended, start) = (ended.clone(), Instant::now());
                running += 1;
                thread::spawn(move || _ = ended.send((job.run(), start.elapsed(), job.name, job.pace)));
            }
            if running == 0 {
                return self.failed.extend(waiting.into_iter().map(|job| job.name + ", which was not run"));
            }
            let (result, took, name, pace) = endings.recv().expect("this function holds a sender");
            let (pace, charge) = pace.charge(cores);
            (free[pace], running) = (free[pace] + charge, running - 1);
            self.note(name, took, result);
        }
    }

    fn note(&mut self, name: String, took: Duration, result: Result<String, String>) {
        match result {
            Ok(said) => {
                let is_notice = |line: &&str| NOTICES.iter().any(|start| line.starts_with(start));
                said.lines().filter(is_notice).for_each(|line| println!("{line}"));
                if took >= SLOW {
                    println!("passed in {} s: {name}", took.as_secs());
                }
                assert!(self.passed.insert(name, took).is_none(), "two jobs have one name");
            }
            Err(said) => {
                println!("FAILED in {} s: {name}\n{said}\n", took.as_secs());
                self.failed.push(name);
            }
        }
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    fn job(name: &str, pace: Pace, script: &str) -> Job {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        Job::new(name, pace, command)
    }

    #[test]
    fn a_failure_stops_only_the_jobs_that_need_it_and_those_count_as_failed() {
        let jobs = vec![
            job("needs bad", Pace::Untimed, "true").after("bad").after("good"),
            job("bad", Pace::Untimed, "false"),
            job("needs good", Pace::Timed { cores: 99 }, "true").after("good"),
            job("good", Pace::Timed { cores: 1 }, "true"),
        ];
        let mut report = Report::default();
        report.run(jobs, &Times::default(), 2);
        assert_eq!(Vec::from_iter(report.passed.keys()), ["good", "needs good"]);
        assert_eq!(report.failed, ["bad", "needs bad, which was not run"]);
    }

    #[test]
    fn jobs_that_fill_the_machine_run_one_at_a_time_and_the_longest_first() {
        let log = std::env::temp_dir().join(format!("harborline-queue-{}", std::process::id()));
        let logged = |name| {
            let script = format!("echo {name} >>{log:?}; sleep 0.1; echo {name} >>{log:?}");
            job(name, Pace::Timed { cores: 2 }, &script)
        };
        Report::default().run(["a", "b", "c"].map(logged).into(), &Times::parse("30 b\n90 c\n"), 3);
        let order = std::fs::read_to_string(&log).unwrap();
        std::fs::remove_file(log).unwrap();
        assert_eq!(order.replace('\n', ""), "ccbbaa");
    }
}
