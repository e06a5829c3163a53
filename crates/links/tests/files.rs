//! The files that sockets leave. The test lowers its own process's limit, so it has a program to itself.
#![cfg(target_os = "linux")]

use std::fs::File;

use harborline_links::*;
use proofs::{Contact, FederationId, Hash, SecretKey};
use rustix::process::{Resource, Rlimit, setrlimit};

#[tokio::test]
async fn calls_to_more_peers_than_there_are_files_leave_some_for_the_store() {
    let (silent, (told, mut downs)) =
        (Listener::bind("127.0.0.1:0").unwrap(), tokio::sync::mpsc::channel(1024));
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), maximum: Some(128) }).unwrap();
    let config = Config::new(SecretKey::from_seed([0; 32]), FederationId(Hash::ZERO));
    let links = Links::start(config, move |event| std::future::ready(_ = told.try_send(event)));
    for key in (1..=120).map(|seed| SecretKey::from_seed([seed; 32]).peer_key()) {
        links.learn(Contact { key, address: silent.address().to_string().parse().unwrap() });
        links.dial(&key);
    }
    let Some(Event::Down(_, fault)) = downs.recv().await else { panic!("a call got through") };
    assert!(fault.to_string().contains("may open no more files"), "{fault}");
    // Calls that took a file of the reserve give it back as soon as they are connected.
    while !(0..16).map(|_| File::open("/dev/null")).collect::<Vec<_>>().iter().all(Result::is_ok) {
        let Some(Event::Down(_, fault)) = downs.recv().await else { panic!("a call got through") };
        assert!(matches!(fault, Fault::Broken(_)), "{fault}");
    }
}
