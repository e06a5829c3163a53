//! The `resolution` commands, and resolutions that are passed from broker to broker as a file until enough of the stake has signed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use client::Client;
use gateway::governance::resolutions::describe;
use operator::members::code;
use operator::members::root::Signer;
use operator::{Unfinished, broker_named};
use proofs::codec::List;
use proofs::naming::Naming;
use proofs::registry::{
    Action, Applicant, Approval, BROKERS_MAX, Broker, BrokerOp, Budget, GovernanceOp, Name, Namespace,
    OpenResolution, Refusal, Resolution, Sharing, Topic,
};
use proofs::{Rule, SecretKey};

use super::feasible::{QuorumGuard, check_applicants, naming_of, note_approval};
use super::proposals;

const DAY: std::time::Duration = std::time::Duration::from_secs(24 * 60 * 60);
const NO_STEERING_UNDER_V1: &str = "nothing was proposed: protocol version 1 has no such resolution. To switch without a \
    broker, pass `--stake BROKER=0`, and give its stake back after the switch. To wait, do not run `harborline upgrade ready`";

pub type Paper = (Resolution, List<Approval, BROKERS_MAX>);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Propose a resolution in the log, with your broker's approval, or write it to a file for brokers to sign
    #[command(
        after_help = "Examples:\n  harborline resolution propose --admit \"$CARD=10\" --stake b0=5 --root acme.root\n  \
        harborline resolution propose change --declare gate --remove b3"
    )]
    Propose {
        /// Write it to this file, which needs no root key, and not to the log
        file: Option<PathBuf>,
        /// How many days it stays open in the log
        #[arg(long, default_value_t = 30, conflicts_with = "file")]
        #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(OpenResolution::DAYS_MAX)))]
        days: u16,
        /// The card that `harborline keygen` printed, and the new broker's stake
        #[arg(long, value_name = "CARD=STAKE", value_parser = with_stake)]
        admit: Vec<(String, u32)>,
        #[arg(long, value_name = "BROKER=STAKE", value_parser = with_stake)]
        stake: Vec<(String, u32)>,
        #[arg(long, value_name = "BROKER")]
        remove: Vec<String>,
        /// A namespace that any broker may write
        #[arg(long, value_name = "NAME")]
        declare: Vec<Name>,
        /// One where only a key's holder, or the steward, may write over it
        #[arg(long, value_name = "NAME")]
        declare_held: Vec<Name>,
        #[arg(long, value_name = "BROKER", requires = "declare_held")]
        steward: Option<String>,
        /// MiB of weight a day: what every broker may add, and what brokers share by stake on top of that
        #[arg(long, value_name = "FLOOR+SHARED", value_parser = budget)]
        budget: Option<Budget>,
        /// End all writes for good, so that an export has every one. Reads go on. This cannot be undone
        #[arg(long)]
        close: bool,
        /// Name the federation in this genesis file, which `found` has made from this closed log's export, as the only one
        /// to be restored from it. This cannot be undone
        #[arg(long, value_name = "GENESIS")]
        #[arg(conflicts_with_all = ["admit", "stake", "remove", "declare", "declare_held", "budget", "close", "force_switch", "postpone_switch"])]
        successor: Option<PathBuf>,
        /// Switch to the next protocol version as soon as the voters that are ready can carry the log
        #[arg(long)]
        force_switch: bool,
        /// Fix no switch to the next protocol version for this many days from now. 0 undoes this, and --force-switch
        #[arg(long, value_name = "DAYS", conflicts_with = "force_switch")]
        postpone_switch: Option<u16>,
        #[command(flatten)]
        guard: QuorumGuard,
        #[command(flatten)]
        signer: Signer,
    },
    /// List the resolutions that are open in the log, and those that have lately ended
    #[command(after_help = "Example:\n  harborline resolution list")]
    List {
        /// Print a line of JSON for each
        #[arg(long, env = "HARBORLINE_JSON", value_parser = clap::builder::FalseyValueParser::new())]
        json: bool,
        #[command(flatten)]
        at: At,
    },
    /// Approve a resolution that is open in the log. The approval that brings over two-thirds of the stake puts it into effect
    #[command(after_help = "Example:\n  harborline resolution approve 7 --root acme.root")]
    Approve {
        number: u32,
        #[command(flatten)]
        guard: QuorumGuard,
        #[command(flatten)]
        signer: Signer,
    },
    /// Take back your broker's approval of an open resolution or, if your broker proposed it, the resolution
    #[command(after_help = "Example:\n  harborline resolution withdraw 7 --root acme.root")]
    Withdraw {
        number: u32,
        #[command(flatten)]
        signer: Signer,
    },
    /// Show what a resolution does, and who has approved it
    Show {
        /// Its file, or its number in the log
        #[arg(value_name = "RESOLUTION")]
        file: PathBuf,
        #[command(flatten)]
        at: At,
    },
    /// Add your broker's signature to a file
    #[command(after_help = "Example:\n  harborline resolution sign change --root acme.root")]
    Sign {
        file: PathBuf,
        #[command(flatten)]
        signer: Signer,
    },
    /// Put the resolution in a file into effect
    #[command(after_help = "Example:\n  harborline resolution submit change")]
    Submit {
        file: PathBuf,
        #[command(flatten)]
        guard: QuorumGuard,
        #[command(flatten)]
        at: At,
    },
    /// Write the proof that this closed log has named its successor, which `sign` and `accept` need for a restore
    #[command(after_help = "Example:\n  harborline resolution prove successor.proof --dir ~/peer")]
    Prove {
        file: PathBuf,
        #[command(flatten)]
        at: At,
    },
}

#[derive(Debug, clap::Args)]
pub struct At {
    /// A peer's folder, or a test federation's
    #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
    dir: PathBuf,
}

fn with_stake(text: &str) -> Result<(String, u32)> {
    let (what, stake) = text.rsplit_once('=').context("end it with '=' and a stake")?;
    Ok((what.to_owned(), stake.parse()?))
}

fn budget(text: &str) -> Result<Budget> {
    let (floor, shared) = text.split_once('+').context("give two numbers of MiB, as in 1024+65536")?;
    let budget = Budget { floor_mib: floor.parse()?, shared_mib: shared.parse()? };
    ensure!(budget.floor_mib >= Budget::FLOOR_MIB_MIN, Refusal::BudgetTooSmall);
    Ok(budget)
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Propose {
            file,
            admit,
            stake,
            remove,
            declare,
            declare_held,
            steward,
            budget,
            close,
            successor,
            force_switch,
            postpone_switch,
            days,
            guard,
            signer,
        } => {
            file.iter().try_for_each(|file| home::check_absent(file))?;
            let ((client, _), mut governance_ops) = (operator::caught_up(&signer.dir).await?, Vec::new());
            for (card, stake) in admit {
                let mut applicant: Applicant = code::read(&card)?;
                applicant.broker.stake = stake;
                governance_ops.push(GovernanceOp::Admit(applicant));
            }
            for (name, stake) in stake {
                governance_ops.push(GovernanceOp::Stake(broker_named(&client, &name).await?, stake));
            }
            for name in remove {
                governance_ops.push(GovernanceOp::Remove(broker_named(&client, &name).await?));
            }
            let steward =
                if let Some(name) = steward { Some(broker_named(&client, &name).await?) } else { None };
            for (names, sharing) in [(declare, Sharing::Open), (declare_held, Sharing::Held { steward })] {
                governance_ops
                    .extend(names.into_iter().map(|name| GovernanceOp::Declare(Namespace { name, sharing })));
            }
            governance_ops.extend(budget.map(GovernanceOp::Budget));
            governance_ops.extend(close.then_some(GovernanceOp::Close));
            if let Some(genesis) = successor {
                governance_ops.push(naming_of(&client, &genesis).await.context("nothing was proposed")?);
            }
            if force_switch || postpone_switch.is_some() {
                client.fresh_height().await?;
                let (tip, next) = (client.tip(), client.tip().protocol.next());
                ensure!(tip.protocol.has(Rule::SteeredSwitches), NO_STEERING_UNDER_V1);
                let until = postpone_switch.map(|days| tip.time + DAY * days.into());
                governance_ops.push(until.map_or(GovernanceOp::ForceSwitch(next), |until| {
                    GovernanceOp::PostponeSwitch(next, until)
                }));
            }
            ensure!(
                !governance_ops.is_empty(),
                "it would change nothing: give --admit, --stake, --remove, --declare, --budget, --close, --successor, --force-switch or --postpone-switch"
            );
            check_applicants(&governance_ops)?;
            let registry = client.registry(Topic::Brokers).await?;
            super::feasible::check(&client, &registry, &governance_ops)
                .await
                .context("nothing was proposed")?;
            guard.check(&client, &governance_ops).await.context("nothing was proposed")?;
            let Some(file) = file else {
                let root = signer.open().await?;
                note_approval(&signer, &root, &governance_ops)?;
                return proposals::propose(&root, governance_ops, days).await;
            };
            let sequence = registry.resolutions();
            save(
                &client,
                &file,
                (Resolution { sequence, governance_ops: List::new(governance_ops)? }, List::default()),
            )
            .await
        }
        Command::Prove { file, at } => {
            let (client, _) = operator::caught_up(&at.dir).await?;
            let shown = client.registry_showing(Naming::TOPIC, |it| it.successor().is_some()).await?;
            let successor = shown.successor().context(
                "this log has named no successor: pass `harborline resolution propose --successor GENESIS` first",
            )?;
            home::write_new(&file, &client.naming().await?.to_file())?;
            say!("{} proves that this log's only successor is federation {successor}.", file.display());
            Ok(())
        }
        Command::List { json, at } => proposals::list(&at.dir, json).await,
        Command::Approve { number, guard, signer } => proposals::approve(&signer, number, guard).await,
        Command::Withdraw { number, signer } => {
            proposals::give(&signer.open().await?, number, BrokerOp::Withdraw).await
        }
        Command::Show { file, at } => match file.to_string_lossy().parse() {
            Ok(number) if !file.try_exists()? => proposals::show(&at.dir, number).await,
            _ => show(&operator::caught_up(&at.dir).await?.0, &load(&file)?).await,
        },
        Command::Sign { file, signer } => {
            let ((resolution, approvals), root) = (load(&file)?, signer.open().await?);
            // Signatures for a later number would come to life once the log had reached it.
            let next = root.client.registry(Topic::Brokers).await?.resolutions();
            ensure!(resolution.sequence == next, "nothing changed: {VOID}");
            note_approval(&signer, &root, &resolution.governance_ops)?;
            let mut approvals: Vec<_> =
                approvals.into_iter().filter(|other| other.broker != root.broker).collect();
            approvals.push(resolution.approve(root.client.genesis().id(), root.broker, &root.keys.root()));
            approvals.sort_by_key(|approval| approval.broker);
            save(&root.client, &file, (resolution, List::new(approvals)?)).await
        }
        Command::Submit { file, guard, at } => {
            let ((resolution, approvals), (client, _)) = (load(&file)?, operator::caught_up(&at.dir).await?);
            // No peer lets in a transaction with a signature that is wrong, and none can prove that it has not.
            let (good, wrong): (Vec<_>, Vec<_>) =
                approvals.into_iter().partition(|approval| resolution.has(client.genesis().id(), approval));
            if !wrong.is_empty() {
                let why = "are from before a recovery, of another federation, or forged";
                ensure!(
                    !good.is_empty(),
                    "nothing changed: its signatures {why}. Have the brokers sign it again"
                );
                warn!("some of its signatures are left out: they {why}");
            }
            guard.check(&client, &resolution.governance_ops).await.context("nothing changed")?;
            let anyone = client.broker(SecretKey::from_seed(rand::random()));
            let action = Action::Resolve(resolution, List::new(good)?);
            ensure!(
                operator::runs(&client, action.protocol()).await?,
                client::Error::Refused(Refusal::NotUpgraded)
            );
            let receipt = anyone.act(action).await?;
            say!("it is in effect after height {}", receipt.position().height);
            Ok(())
        }
    }
}

const VOID: &str = "this file is void, since another resolution or a restore came first. Propose it again";

fn load(file: &Path) -> Result<Paper> {
    let paper: Paper = code::read(&home::read_text(file)?)?;
    check_applicants(&paper.0.governance_ops).map(|()| paper)
}

async fn save(client: &Client, file: &Path, paper: Paper) -> Result<()> {
    std::fs::write(file, code::write(&paper) + "\n")
        .with_context(|| format!("cannot write {}", file.display()))?;
    show(client, &paper).await.context(Unfinished("the file is written, but cannot be shown"))
}

async fn show(client: &Client, (resolution, approvals): &Paper) -> Result<()> {
    let registry = client.registry(Topic::Brokers).await?;
    for governance_op in &resolution.governance_ops {
        say!("{}", describe(governance_op, |id| home::broker_name(&registry, id)));
    }
    let stake = |broker: &Broker| u64::from(broker.stake);
    let is_good = |approval: &&Approval| {
        let has_root = |broker: &Broker| broker.root == approval.root;
        registry.broker(approval.broker).is_some_and(has_root)
            && resolution.has(client.genesis().id(), approval)
    };
    let signers = BTreeSet::from_iter(approvals.iter().filter(is_good).map(|approval| approval.broker));
    let signed: u64 = signers.iter().filter_map(|id| registry.broker(*id)).map(stake).sum();
    let needed = registry.brokers().map(|(_, broker)| stake(broker)).sum::<u64>() * 2 / 3 + 1;
    say!("signed by {} brokers, with stake {signed}. It needs {needed}", signers.len());
    if resolution.sequence != registry.resolutions() {
        say!("{VOID}, unless it has been submitted");
    }
    if signers.len() < approvals.len() {
        warn!(
            "its other signatures do not count: they are forged, repeated, from before a recovery, or by root keys that have been replaced"
        );
    }
    Ok(())
}
