//! What one broker can make an honest peer hold.

use std::net::TcpListener;
use std::thread;
use std::time::{Duration, Instant};

use links::{Channel, RELAYS_MAX};
use proofs::registry::{Action, Card, InvitationRights};
use proofs::transaction::Offer;
use proofs::{Address, Epoch, SecretKey};

use super::super::{HONEST, ROGUE, Siege, anyone, submit};
use super::{bushy_patch, bushy_registry_proof, files, limit_files};
use crate::harness::eventually;

#[test]
fn one_members_unasked_answers_do_not_take_gigabytes() {
    let siege = Siege::start("");
    let (ann, rogue, message) = (&siege.federation.peers[0], siege.rogue(), bushy_registry_proof(17, 4));
    let before = ann.peak_megabytes();
    for _ in 0..10 {
        rogue.links.send(&rogue.peers[0], Channel::Bulk, message.clone());
        thread::sleep(Duration::from_millis(500));
    }
    let after = ann.peak_megabytes();
    assert!(
        after < before + 300,
        "messages of {} bytes took it from {before} MB to {after} MB",
        message.len()
    );
}

#[test]
fn a_members_message_is_given_up_before_it_is_decoded_to_many_times_its_length() {
    let siege = Siege::start("");
    let (ann, rogue) = (&siege.federation.peers[0], siege.rogue());
    let before = ann.peak_megabytes();
    rogue.links.send(&rogue.peers[0], Channel::Bulk, bushy_patch(17, 4));
    eventually("it is refused", || (ann.metric("malformed_messages_total") > 0.0).then_some(()));
    let after = ann.peak_megabytes();
    assert!(after < before + 400, "it took the peer from {before} MB to {after} MB");
}

impl Siege {
    /// The rogue enrols a peer at each of these addresses, and says that all are present. It may have 4,096, and needs
    /// no stake for that. None of them ever runs.
    fn enrol_idle(&self, addresses: Vec<Address>) {
        let (caller, keys) = (self.stranger(), Vec::from_iter(addresses.iter().map(|_| anyone())));
        let (model, root) = (self.terms(ROGUE, &anyone()), self.root(ROGUE));
        let join = |(key, address): (&SecretKey, Address)| {
            let whose = (self.genesis.id(), model.broker);
            let card = Card::sign(whose, key, "idle".parse().unwrap(), Some(address), None);
            Action::Join(
                InvitationRights { key: key.peer_key(), ..model }.sign(self.genesis.id(), &root),
                card,
            )
        };
        let joins = Vec::from_iter(keys.iter().zip(keys.iter().zip(addresses).map(join)));
        let sign = |key, height, action| self.sign(key, Offer::to_act(rand::random(), height, action));
        eventually("all are enrolled", || {
            for some in joins.chunks(50) {
                let height = self.height();
                caller.send(1, &submit(some.iter().map(|(key, join)| sign(key, height, join.clone()))));
                thread::sleep(Duration::from_millis(400));
            }
            (self.federation.out("peers --broker b4").matches("idle\t").count() == keys.len()).then_some(())
        });
        let height = self.height();
        for some in keys.chunks(1000) {
            caller.send(1, &submit(some.iter().map(|key| sign(key, height, Action::Present(Epoch(1))))));
            thread::sleep(Duration::from_millis(400));
        }
    }
}

#[test]
fn a_broker_whose_peers_name_many_relays_does_not_take_a_members_files() {
    let siege = Siege::start("");
    let honest = &siege.federation.peers[..HONEST];
    honest.iter().for_each(limit_files);
    let ports = Vec::from_iter((0..900 * RELAYS_MAX).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    let relays = Vec::from_iter(ports.iter().map(|port| port.local_addr().unwrap().to_string()));
    siege.enrol_idle(relays.chunks(RELAYS_MAX).map(|relays| links::via(relays).unwrap()).collect());
    let mut most = 0;
    for _ in 0..30 {
        thread::sleep(Duration::from_secs(1));
        most = most.max(files(&honest[0]).0);
    }
    let errors = Vec::from_iter(honest.iter().flat_map(|peer| files(peer).1));
    let mb = honest[0].peak_megabytes();
    assert!(
        most < 1024 && errors.is_empty(),
        "p0 had {most} files open and {mb} MB. The peers say {errors:#?}"
    );
}

#[test]
fn a_broker_whose_peers_name_an_honest_peers_address_does_not_have_the_members_flood_it() {
    let siege = Siege::start("");
    let [ann, bob, ..] = &siege.federation.peers[..] else { panic!() };
    siege.enrol_idle(vec![bob.setting("listen").parse().unwrap(); 900]);
    thread::sleep(Duration::from_secs(10));
    let log = || std::fs::read_to_string(siege.federation.path("p0/peer.log")).unwrap();
    let (before, began) = (log(), Instant::now());
    while began.elapsed() < Duration::from_secs(20) {
        let asked = Instant::now();
        let answer = ann.book(&format!("dock/D/day/{}", rand::random::<u32>()), "load L1");
        println!("{} in {:.1?}", answer["result"], asked.elapsed());
        thread::sleep(Duration::from_secs(1));
    }
    let (seconds, new) = (began.elapsed().as_secs() as usize, log()[before.len()..].to_owned());
    let (lines, bytes) = (new.lines().count() / seconds, new.len() / seconds);
    assert!(
        lines < 50,
        "each second p0 logs {lines} lines, of {bytes} bytes, such as {:?}",
        new.lines().next()
    );
}
