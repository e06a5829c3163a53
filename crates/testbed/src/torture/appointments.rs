//! Appointments, moves, cancellations, searches and trailer space, which one `bench` sends through every honest gateway.

use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use load::check::{self, Verdict};
use load::workload::{self, Name};
use tokio::process::Child;

use super::Args;
use super::traffic::Traffic;

pub struct Appointments {
    traffic: Traffic,
    bench: Child,
}

impl Appointments {
    /// Returns once the facilities are made and the load has begun.
    pub async fn start(
        args: &Args,
        rate: f64,
        length: Duration,
        dir: &Path,
        federation: &Path,
    ) -> Result<Self> {
        let traffic = Traffic::named("appointments", dir, super::PATIENCE.as_secs());
        let flags = workload::Args::new(Name::Freight, rate, length.as_secs_f64(), args.brokers(), args.seed);
        workload::write(&flags, File::create(traffic.trace())?)?;
        let bench = traffic.bench(federation)?.arg("--read-back-on-eof").stdin(Stdio::piped()).spawn()?;
        let mut appointments = Self { traffic, bench };
        appointments.await_line("Offering the load").await?;
        Ok(appointments)
    }

    /// Returns once every request has its last answer.
    pub async fn await_answers(&mut self) -> Result<()> {
        self.await_line("The load has ended").await
    }

    /// Reads every broker's bookings back, and holds all the answers against them.
    pub async fn read_back(mut self) -> Result<Verdict> {
        drop(self.bench.stdin.take());
        let ended = self.bench.wait().await?;
        ensure!(
            ended.success(),
            "the appointments were not read back: {}",
            fs::read_to_string(self.traffic.log())?
        );
        check::run(&check::Args::new(self.traffic.trace(), vec![self.traffic.history()]))
    }

    async fn await_line(&mut self, words: &str) -> Result<()> {
        loop {
            let (is_running, log) =
                (self.bench.try_wait()?.is_none(), fs::read_to_string(self.traffic.log())?);
            if log.contains(words) {
                return Ok(());
            }
            ensure!(is_running, "the appointments could not be sent: {log}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}
