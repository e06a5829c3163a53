//! `status`: how far the log has got and, if it is stuck, why.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use gateway::governance::Governance;
use gateway::health::{REVOKED, unreadable};
use gateway::shapes::{self, Status, Stuck};
use operator::remote::Remote;
use proofs::Protocol;

use super::{How, Whose};

/// After this, and again each time as long has passed, a wait says what it is waiting for.
const QUIET_MAX: Duration = Duration::from_secs(5);

/// The peer may not have started yet, or even have a folder. A peer that cannot start is not waited for.
pub fn wait_until_well(whose: &Whose, patience: Duration) -> Result<bool> {
    let (deadline, mut first, mut spoke_at) = (Instant::now() + patience, None, Instant::now());
    while Instant::now() < deadline {
        if let Ok(home) = whose.home() {
            home.check_has_genesis()?;
        }
        let why = match whose.gateway().and_then(|gateway| gateway.get("/v1/status", &[])) {
            Ok(Status { serving: true, stuck: None, revoked: false, height, .. })
                if *first.get_or_insert(height) < height =>
            {
                return Ok(true);
            }
            Ok(Status { trouble: Some(why), .. } | Status { stuck: Some(Stuck { why, .. }), .. }) => why,
            Ok(Status { revoked: true, .. }) => REVOKED.into(),
            Ok(status) => format!("the peer is catching up, at height {}", status.height),
            Err(error) => format!("{error:#}"),
        };
        if spoke_at.elapsed() >= QUIET_MAX {
            warn!("still waiting: {why}");
            spoke_at = Instant::now();
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(false)
}

/// What `--json` prints.
#[derive(serde::Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a Status,
    /// Null if the peer cannot tell.
    governance: Option<Governance>,
}

pub fn show(gateway: &Remote, how: &How) -> Result<ExitCode> {
    let mut status: Status = gateway.get("/v1/status", &[])?;
    let governance: Option<Governance> = gateway.get("/v1/governance", &[]).ok();
    if !status.revoked && status.stuck.is_none() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        status.revoked = runtime.block_on(operator::members::erase::is_proved_revoked(&how.whose.home()?));
        runtime.shutdown_background();
    }
    let status = &status;
    let Status { name, broker, federation, height, root, age_ms, epoch, round, trouble, stuck, .. } = status;
    let serving = match (status.serving, status.mending) {
        _ if trouble.is_some() => "not working",
        _ if status.revoked => "revoked, or not enrolled yet",
        (true, false) => "serving",
        (true, true) => "serving while it checks its disk",
        (false, _) => "catching up",
    };
    let mut words = format!(
        "Peer {name} of broker {broker} is {serving}, in federation {federation}.\n\
         The log is at height {height} (epoch {epoch}, round {round}), with root {root}.\n\
         Its newest block is {:.1} s old.\n{}",
        *age_ms as f64 / 1000.0,
        crate::cli::upgrade::in_words(Protocol(status.protocol), status.ready_for_protocol.map(Protocol))
    );
    if let Some(upgrade) = governance.as_ref().and_then(|governance| governance.upgrade.as_ref()) {
        let count = upgrade.readiness.as_ref();
        let count =
            count.map_or("`harborline peers --all` shows who is ready.".into(), |count| count.in_words());
        words += &format!("\n{} {count}", upgrade.outlook);
    }
    if let Some(Governance { resolutions, has_more, .. }) = &governance {
        resolutions.iter().for_each(|resolution| words += &format!("\n{}", resolution.in_words()));
        if *has_more {
            words += "\nMore resolutions may be open: see `harborline resolution list`.";
        }
    }
    if let shapes::Archive { archived_epoch, weakest_places: Some(weakest), fragile_vaults, bytes, .. } =
        status.archive
    {
        let soundness = match fragile_vaults {
            0 => format!("Its weakest vault has {weakest} sound places of 200, and needs 50"),
            count => format!("It is not sound: the loss of one peer's disk would end {count} of its vaults"),
        };
        words += &format!(
            "\nThe archive has every epoch up to {archived_epoch}. {soundness}. This peer holds {:.1} MB of it.",
            bytes as f64 / 1e6
        );
    }
    if let Some(left) = status.budget_left_bytes {
        words += &format!("\nBroker {broker} has {} MiB of its budget left.", left >> 20);
    }
    if let Some(height) = status.closed_at {
        words += &format!("\nA resolution closed the log at height {height}, so it takes no more writes.");
    }
    let Status { presence_warning, archive_warning, listener_warning, room_warning, .. } = status;
    let warnings = [presence_warning, archive_warning, listener_warning, room_warning, &unreadable(status)];
    for warning in warnings.into_iter().flatten() {
        words += &format!("\nWarning: {warning}.");
    }
    if let Some(trouble) = trouble {
        words += &format!("\n{trouble} Until then, ask another peer how far the log has got.");
    }
    if let Some(stuck) = stuck {
        words += &format!("\nThe log is stuck: {}.", stuck.why);
        let mut absent = stuck.waiting_for.clone();
        absent.retain(|name| !stuck.abstaining.contains(name));
        if !absent.is_empty() {
            words += &format!(
                "\nIt is waiting for {}. If they are gone for good, see `harborline recover`.",
                absent.join(", ")
            );
        }
    }
    how.show(&Report { status, governance }, words)
        .map(|code| if status.revoked { ExitCode::FAILURE } else { code })
}
