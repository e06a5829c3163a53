//! What can happen to a machine.

use std::rc::Rc;

use proofs::{Height, PeerKey};
use protocol::keeper;
use protocol::node;
use protocol::node::Job;
use protocol::wire::Message;

use crate::network::MachineId;

pub type Sender = (MachineId, PeerKey);

pub enum Event {
    Arrives {
        from: Sender,
        key: PeerKey,
        message: Rc<Message>,
        /// When a limited machine's socket had it.
        since_ms: Option<u64>,
    },
    LinkDown(PeerKey),
    /// For the host's process with this number. It dies with it.
    HostTask(u64, HostTask),
}

pub enum HostTask {
    Start,
    Wake,
    Write,
    Job(Job),
    /// The result of a job that a limited machine has run.
    Done(node::Done),
    KeeperJob(keeper::Job),
    Rebuild(Height),
    Open,
    Leave,
    Ready,
}
