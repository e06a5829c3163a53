//! Looking up a host's name. A name server that is slow or down cuts no one off who has been reached before, since a call then goes
//! to the name's last addresses. That is safe, because every call checks the key that answers.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;

use crate::owner::Owner;
use crate::{Fault, files};

/// The system asks its second name server after 5 s. An answer that is later still serves the next call.
const FIRST_PATIENCE: Duration = Duration::from_secs(7);
/// How long a new answer is awaited where there is an old one.
const PATIENCE: Duration = Duration::from_millis(500);
/// A rival chooses how many names it has, and how many addresses each has.
const NAMES_MAX: usize = 4096;
const ADDRESSES_MAX: usize = 64;

static LAST_FOUND: LazyLock<Mutex<HashMap<String, Vec<SocketAddr>>>> = LazyLock::new(Mutex::default);

/// A name is looked up at `owner`'s expense.
pub async fn resolve(address: &str, owner: &Owner) -> Result<Vec<SocketAddr>, Fault> {
    match address.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => resolve_by(address, owner, |name| Ok(name.to_socket_addrs()?.collect())).await,
    }
}

async fn resolve_by(
    address: &str,
    owner: &Owner,
    ask: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> Result<Vec<SocketAddr>, Fault> {
    let (name, last) = (address.to_owned(), LAST_FOUND.lock().get(address).cloned());
    let look_up = owner.look_up(move || ask(&name).map(|found| remember(name, found)));
    let answer = timeout(if last.is_some() { PATIENCE } else { FIRST_PATIENCE }, look_up).await;
    let found = answer.map_err(io::Error::from).flatten().flatten();
    found.or_else(|error| {
        last.ok_or_else(|| match files::shortage(&error) {
            Some(why) => Fault::Broken(why.into()),
            None => Fault::NoSuchName(address.into()),
        })
    })
}

fn remember(name: String, mut found: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let all = &mut *LAST_FOUND.lock();
    if all.len() >= NAMES_MAX && !all.contains_key(&name) {
        all.extract_if(|_, _| true).next();
    }
    found.truncate(ADDRESSES_MAX);
    all.insert(name, found.clone());
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(port: u16) -> Vec<SocketAddr> {
        vec![SocketAddr::from(([127, 0, 0, 1], port))]
    }

    #[tokio::test]
    async fn a_late_answer_is_kept_and_the_last_one_outlasts_its_name_server() {
        let (name, owner) = ("office.invalid:7400", &Owner::default());
        let down = |_: &str| Err(io::ErrorKind::Other.into());
        assert_eq!(resolve_by(name, owner, down).await, Err(Fault::NoSuchName(name.into())));
        assert_eq!(resolve_by(name, owner, |_| Ok(at(1))).await, Ok(at(1)));
        assert_eq!(resolve_by(name, owner, down).await, Ok(at(1)));

        let (answer, answered) = std::sync::mpsc::channel();
        assert_eq!(resolve_by(name, owner, move |_| Ok(answered.recv().unwrap())).await, Ok(at(1)));
        answer.send(at(2)).unwrap();
        let is_kept = async {
            while resolve_by(name, owner, down).await != Ok(at(2)) {
                tokio::task::yield_now().await;
            }
        };
        timeout(Duration::from_secs(60), is_kept).await.unwrap();
    }

    #[tokio::test]
    async fn a_first_answer_is_awaited_until_the_second_name_server_has_had_its_turn() {
        let second = |_: &str| {
            std::thread::sleep(Duration::from_secs(5));
            Ok(at(1))
        };
        assert_eq!(resolve_by("laptop.invalid:7400", &Owner::default(), second).await, Ok(at(1)));
    }
}
