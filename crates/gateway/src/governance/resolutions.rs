//! Resolutions as people read them, in the console and on the command line.

use proofs::registry::{
    Applicant, Broker, Budget, GovernanceOp, Namespace, OpenResolution, ProposalEnd, Registry, Sharing,
};
use proofs::{BrokerId, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A resolution that a broker has proposed in the log.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Resolution {
    pub number: u32,
    pub proposer: String,
    /// Each thing that it does, in words.
    pub changes: Vec<String>,
    /// `open`, `passed`, `failed`, `withdrawn` or `expired`.
    pub state: String,
    /// The same in words, with a date, a height or a reason.
    pub standing: String,
    /// Unix milliseconds, by the log's clock.
    pub expires: u64,
    /// The stake that approves it and the stake that it needs: now if it is open, and otherwise when it was last counted.
    pub approved_stake: u64,
    pub needed_stake: u64,
    /// Whether the asker's own broker approves it. Null if the asker has none.
    pub approved_by_us: Option<bool>,
}

impl Resolution {
    /// `brokers` must show every broker, since stakes may have changed since the log last counted.
    pub fn new(
        (number, proposal): (u32, &OpenResolution),
        now: Time,
        own: Option<BrokerId>,
        brokers: &Registry,
    ) -> Self {
        let (mut proposal, name) = (proposal.clone(), |id| home::broker_name(brokers, id));
        if proposal.is_open(now) {
            proposal.recount(brokers);
        }
        let OpenResolution { expires, approved_stake, needed_stake, .. } = proposal;
        let (state, detail) = match proposal.end {
            None if proposal.is_open(now) => ("open", format!(" until {}", home::date(expires))),
            None => ("expired", format!(" at {}", home::date(expires))),
            Some(ProposalEnd::Passed(height)) => ("passed", format!(", and in effect after height {height}")),
            Some(ProposalEnd::Failed(why)) => ("failed", format!(" and changed nothing, since {why}")),
            Some(ProposalEnd::Withdrawn) => ("withdrawn", String::new()),
        };
        Self {
            number,
            proposer: name(proposal.proposer),
            changes: proposal.governance_ops.iter().map(|each| describe(each, name)).collect(),
            state: state.into(),
            standing: format!("{state}{detail}"),
            expires: expires.0,
            approved_stake,
            needed_stake,
            approved_by_us: own.map(|own| proposal.is_approved_by(own)),
        }
    }

    pub fn in_words(&self) -> String {
        let Self { number, proposer, standing, approved_stake, needed_stake, .. } = self;
        let own = match self.approved_by_us {
            Some(true) => ", with yours",
            Some(false) => ", without yours",
            None => "",
        };
        format!(
            "Resolution {number}, by {proposer}: {standing}. Stake {approved_stake} approves{own}, of {needed_stake} needed.\n  {}",
            self.changes.join("\n  ")
        )
    }
}

pub fn describe(governance_op: &GovernanceOp, name: impl Fn(BrokerId) -> String) -> String {
    match governance_op {
        GovernanceOp::Admit(Applicant { broker: Broker { name, root, stake, .. }, .. }) => {
            format!("admit {name}, whose root key is {root}, with stake {stake}")
        }
        GovernanceOp::Budget(Budget { floor_mib, shared_mib }) => {
            format!("let each broker add {floor_mib} MiB a day, and its share by stake of {shared_mib} MiB")
        }
        GovernanceOp::Close => "close the log, so that no broker can ever write to it again".into(),
        GovernanceOp::ForceSwitch(next) => {
            format!("switch to protocol version {next} without waiting for nine-tenths of the stake")
        }
        GovernanceOp::PostponeSwitch(next, until) => {
            format!("put off the switch to protocol version {next} until {}", home::date(*until))
        }
        GovernanceOp::NameSuccessor(id) => {
            format!("name federation {id} as the only one to be restored from this log")
        }
        GovernanceOp::Remove(id) => format!("remove {}", name(*id)),
        GovernanceOp::Stake(id, stake) => format!("set the stake of {} to {stake}", name(*id)),
        GovernanceOp::Declare(Namespace { name: space, sharing: Sharing::Open }) => {
            format!("declare {space}/, open to all")
        }
        GovernanceOp::Declare(Namespace { name: space, sharing: Sharing::Held { steward } }) => {
            format!("declare {space}/, held, with steward {}", steward.map_or("no one".into(), name))
        }
    }
}
