//! Which peer signed a row. A peer keeps its number when its key is replaced, so the number alone could blame a thief's
//! changes on the machine that replaced the stolen one.

use std::collections::BTreeMap;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use proofs::registry::{Peer, Topic};
use proofs::row::Row;
use proofs::{Height, PeerId, Position, Writer};
use tokio::time::timeout;

use crate::{Client, Error};

/// A history does not wait longer for a block that would only show a name.
const BLOCK_TIME_MAX: Duration = Duration::from_secs(5);

/// Names the peers that signed rows, and looks each up once.
pub struct Signers<'a> {
    client: &'a Client,
    /// Each that is enrolled, with a height after which it has had its present key, if one is known.
    peers: BTreeMap<PeerId, Option<(Peer, Option<Height>)>>,
    /// Once a block could not be had, no more are asked for.
    lacks_blocks: bool,
}

impl<'a> Signers<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, peers: BTreeMap::new(), lacks_blocks: false }
    }

    /// The peer's name, if its present key signed `row`. Otherwise it is words with the peer's number.
    #[boxed]
    pub async fn name(&mut self, Row { writer, position, .. }: &Row) -> Result<String, Error> {
        let number = writer.peer;
        if !self.peers.contains_key(&number) {
            self.peers.insert(number, look_up(self.client, *writer).await?);
        }
        let Some((peer, since)) = &self.peers[&number] else { return Ok(format!("former peer {number}")) };
        let Position { height, index } = *position;
        let mut signer = since.filter(|since| *since < height).map(|_| peer.key);
        if signer.is_none() && !self.lacks_blocks {
            let block = timeout(BLOCK_TIME_MAX, self.client.block(height)).await.ok().and_then(Result::ok);
            signer =
                block.and_then(|(_, body)| Some(body.transactions.get(index as usize)?.transaction.signer()));
            self.lacks_blocks = signer.is_none();
        }
        Ok(match signer {
            Some(key) if key == peer.key => peer.name.to_string(),
            Some(_) => format!("a former key of peer {number}"),
            None => format!("peer {number}"),
        })
    }
}

async fn look_up(client: &Client, writer: Writer) -> Result<Option<(Peer, Option<Height>)>, Error> {
    let Some(peer) = client.known_registry(Topic::Writer(writer)).await?.peer(writer.peer).cloned() else {
        return Ok(None);
    };
    let (genesis, pool) = (client.genesis(), client.genesis().pool());
    let is_founder = pool.find(&peer.key).is_some_and(|member| pool.member(member).peer == Some(writer.peer));
    let since = match is_founder && genesis.predecessor().is_none() {
        true => Some(Height(0)),
        // This is read second, so that it dates any change of keys that the first read has shown.
        false => {
            client.known_registry(Topic::Account(writer.broker)).await?.keys_unchanged_since(writer.broker)
        }
    };
    Ok(Some((peer, since)))
}
