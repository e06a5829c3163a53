//! Any changes to the registry that a peer, a root key or all the brokers together can sign, over a few short epochs.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use fixtures::{Log, applicant, card, found, secret, settings};
use proofs::codec::{List, decode, encode};
use proofs::registry::{
    Action, BrokerOp, Budget, GovernanceOp, InvitationRights, Namespace, Registry, Report, Sharing,
};
use proofs::settings::Settings;
use proofs::transaction::SignedTransaction;
use proofs::{BrokerId, Epoch, Genesis, Hash, Height, PeerId, Protocol, Shard, Time};

const EPOCH_BLOCKS: u64 = 2;

static GENESIS: LazyLock<Arc<Genesis>> =
    LazyLock::new(|| found(&[(1, 1); 4], Settings { epoch_blocks: EPOCH_BLOCKS, ..settings() }));

/// The target signs each, since no fuzzer could.
#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    /// Signed by that broker's first peer.
    Peer(u8, Box<Action>),
    /// Signed by that broker's root key.
    Root(u8, Box<BrokerOp>),
    /// Approved by every founder.
    Resolve(List<GovernanceOp, 4>),
}

impl Step {
    fn sign(self, log: &Log) -> Option<SignedTransaction> {
        let (signer, action) = match self {
            Self::Peer(broker, action) => (format!("b{}.0", broker % 4), *action),
            Self::Root(broker, order) => {
                let broker = BrokerId(u32::from(broker % 4));
                let sequence = log.tip.registry.account(broker)?.sequence;
                (format!("b{}", broker.0), Action::BrokerOp { broker, sequence, order: *order })
            }
            Self::Resolve(ops) => return Some(log.resolve(&[0, 1, 2, 3], &ops)),
        };
        let mut offer = log.draft(0, "").offer;
        offer.action = Some(action.into());
        offer.sign(GENESIS.id(), &secret(&signer)).ok()
    }
}

type Blocks = List<List<Step, 4>, 4>;

/// A peer that follows by state deltas must reach the seats' state, and one that joins must be able to read the registry.
pub fn run(bytes: &[u8]) {
    let Ok(blocks) = decode::<Blocks>(bytes) else { return };
    let mut log = Log::new(GENESIS.clone());
    // The empty blocks at the end draw a pool from whatever the registry has become.
    for steps in blocks.into_iter().chain((0..2 * EPOCH_BLOCKS).map(|_| List::default())) {
        let sent =
            steps.into_iter().filter_map(|step| Some(step.sign(&log)?.transaction().clone())).collect();
        let admitted = Vec::from_iter(SignedTransaction::sift(GENESIS.id(), sent).into_iter().flatten());
        let (pool, block) = (log.opening().0, log.decide(&[log.batch(&admitted)]).block);
        let followed = log.tip.apply(&pool, &decode(&encode(&block.step)).unwrap()).unwrap();
        assert_eq!(followed.state.id, block.state.id);
        log.push(block);
    }
    let registry = encode(&log.tip.registry);
    assert_eq!(encode(&decode::<Registry>(&registry).unwrap()), registry);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (rival, laptop, next) = (BrokerId(3), || card(&GENESIS, 1, "ann"), Protocol::NEWEST.next());
    let key = secret("b1.0").peer_key();
    let terms = InvitationRights {
        broker: BrokerId(1),
        key,
        expires: Time(u64::MAX),
        may_write: true,
        may_vote: true,
    };
    let actions = [
        Action::Join(terms.sign(GENESIS.id(), &secret("b1")), laptop()),
        Action::Present(Epoch(1)),
        Action::Leave,
        Action::Move("a.example:7400".parse().unwrap()),
        Action::Filled(List::first_of([Shard(0)])),
        Action::Archive(Shard(0), Report::Missed(Height(1))),
        Action::Archive(Shard(0), Report::Snapshot(Height(1), Hash::ZERO)),
        Action::Ready(next),
        Action::Bar { broker: rival, is_barred: true },
        Action::CallRoll(Shard(0)),
    ];
    let orders = [
        BrokerOp::Revoke(PeerId(4)),
        BrokerOp::Retire(PeerId(1)),
        BrokerOp::Rotate(PeerId(1), card(&GENESIS, 1, "bob")),
        BrokerOp::Rekey { root: None, witness: None },
        BrokerOp::EnrolStandby { card: card(&GENESIS, 1, "bob"), may_write: false },
        BrokerOp::SetStandby(PeerId(4), true),
        BrokerOp::Withdraw(1),
        BrokerOp::Resign,
        BrokerOp::Invite(proofs::registry::ListedInvitation { terms, rollout: None }),
        BrokerOp::CancelInvitations(Some(terms.key)),
        BrokerOp::RevokeStolen { peer: PeerId(4), is_forced: false },
    ];
    let resolutions = [
        GovernanceOp::Admit(applicant(4, 1)),
        GovernanceOp::Remove(rival),
        GovernanceOp::Stake(rival, 7),
        GovernanceOp::Declare(Namespace { name: "yard".parse().unwrap(), sharing: Sharing::Open }),
        GovernanceOp::Close,
        GovernanceOp::Budget(Budget::default()),
        GovernanceOp::ForceSwitch(next),
        GovernanceOp::PostponeSwitch(next, Time(1)),
    ];
    let root = |broker, order| Step::Root(broker, Box::new(order));
    let mut scripts = Vec::from(actions.map(|action| vec![Step::Peer(1, action.into())]));
    let enrol = || root(1, BrokerOp::Enrol { card: laptop(), may_write: true });
    scripts.extend(orders.map(|order| vec![enrol(), root(1, order)]));
    for op in resolutions {
        let propose = BrokerOp::Propose { governance_ops: List::first_of([op.clone()]), days: 7 };
        scripts.push(vec![root(0, propose), root(1, BrokerOp::Approve(1)), root(2, BrokerOp::Approve(1))]);
        scripts.push(vec![Step::Resolve(List::first_of([op]))]);
    }
    let in_blocks = |steps: Vec<Step>| Blocks::first_of(steps.into_iter().map(|step| List::first_of([step])));
    scripts.into_iter().map(|steps| encode(&in_blocks(steps))).collect()
}
