//! A live keeper, which is asked anything, and fed and answered by liars. Every read that it gives must verify.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::chunk::Chunk;
use proofs::codec::List;
use proofs::read::{
    ChangesProof, HistoryProof, KeyRange, KnownRuns, ListProof, ReadProof, Scan, ScanProof, Stretch, Watched,
};
use proofs::{Height, PeerId, PeerKey, Time};
use protocol::keeper::{Effect, Input, Keeper, MemoryDisk, Worker};
use protocol::runtime::{Now, Origin, Tick, ms};
use protocol::wire;
use protocol::wire::keeper::{Answer, At, Query, ShardUpdate};
use protocol::wire::{AskId, Message};

use crate::history::{HISTORY, KEY, TIP, key};
use crate::script;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Move {
    /// So many more blocks are certified, with or without their feeds.
    Certify(u8, bool),
    /// The keeper starts again, so many blocks later.
    Restart(u8),
    Wait(u16),
    Feed(u8, Height, ShardUpdate),
    Ask(Height, Query),
    /// Whoever was asked anything gives this answer.
    Reply(Answer),
    /// The blocks that it asked for are rebuilt.
    Rebuilt,
    LinkDown(u8),
}

#[derive(Default)]
struct World {
    disk: MemoryDisk,
    tick: Tick,
    height: u64,
    asked: Vec<(PeerKey, AskId)>,
    rebuilding: Vec<Height>,
    queries: BTreeMap<AskId, Query>,
    answered: usize,
    /// What the last reads showed.
    runs: KnownRuns,
}

impl World {
    fn start(&mut self) -> Keeper {
        let genesis = &HISTORY.log.genesis;
        let mut keeper = Keeper::new(genesis, HISTORY.peers[0], Worker::ONLY, Arc::new(self.disk.clone()));
        let shards = HISTORY.log.tip.table.shards().all();
        let shards = shards.map(|shard| (shard, genesis.registry().keepers(shard).collect())).collect();
        self.give(&mut keeper, Input::Certified(HISTORY.headers[self.height as usize].clone()));
        self.give(
            &mut keeper,
            Input::Assigned {
                me: PeerId(0),
                shards,
                precarious: Vec::new(),
                is_current: true,
                rebuildable: Default::default(),
            },
        );
        keeper
    }

    fn give(&mut self, keeper: &mut Keeper, input: Input) {
        let mut inputs = VecDeque::from([input]);
        for _ in 0..10_000 {
            let (Some(input), mut effects) = (inputs.pop_front(), Vec::new()) else { return };
            keeper.handle(Now { tick: self.tick, wall: Time(0) }, input, &mut effects);
            for effect in effects {
                match effect {
                    Effect::Send(to, message) => self.receive(to, message),
                    Effect::Work(job) => inputs.push_back(Input::Done(job.run())),
                    Effect::Open => inputs.push_back(Input::Opened),
                    Effect::Rebuild(height) => self.rebuilding.push(height),
                    _ => {}
                }
            }
        }
        panic!("the keeper never comes to rest");
    }

    fn receive(&mut self, to: PeerKey, message: Message) {
        script::assert_sendable(&message);
        let table = |height: Height| HISTORY.headers[height.0 as usize].table;
        match message {
            Message::Ask { id, .. } => self.asked.push((to, id)),
            Message::Answer { id, answer: wire::Answer::Keeper(answer), .. } => {
                self.answered += 1;
                assert!(match (&self.queries[&id], answer) {
                    (Query::Read { keys, known, .. }, Answer::Read(proof)) => {
                        self.runs = Some(self.runs.clone())
                            .filter(|_| *known != Stretch::default())
                            .unwrap_or_default();
                        proof.check_knowing(table(proof.height()), keys, &mut self.runs).is_ok()
                    }
                    (Query::List { folder, after, .. }, Answer::List(proof)) => {
                        proof.check(table(proof.height()), folder, after.as_ref()).is_ok()
                    }
                    (Query::Scan { scan, follows_deed: true, .. }, Answer::Scan(proof)) => {
                        proof.check(table(proof.height()), &scan.following_deed_of(&proof).unwrap()).is_ok()
                    }
                    (Query::Scan { scan, .. }, Answer::Scan(proof)) => {
                        let shards = HISTORY.log.tip.table.shards();
                        let shard = |(range, _): &(KeyRange, _)| shards.of(&range.folder().hash());
                        // A reader that names a height is spared the rows that it had then.
                        let kept = |(range, known): &(_, Option<_>)| {
                            HISTORY.rows_in(range, known.unwrap_or_default())
                        };
                        let kept = Vec::from_iter(scan.ranges().iter().map(kept));
                        proof.check_keeping(table(proof.height()), scan, |index| &kept[index]).is_ok()
                            || scan.ranges().iter().any(|range| shard(range) != shard(&scan.ranges()[0]))
                    }
                    (Query::History { key, .. }, Answer::History(proof)) => {
                        proof.check(table(proof.height()), key).is_ok()
                    }
                    (Query::Changes { watched, from }, Answer::Changes(proof)) => {
                        proof.check(table(proof.height()), watched, *from).is_ok()
                    }
                    (Query::Chunk { tree, after, .. }, Answer::Chunk(chunk)) => {
                        chunk.check(*tree, after.as_ref()).is_ok()
                    }
                    (Query::ChunkSince { tree, after, .. }, Answer::Chunk(chunk)) => {
                        let own = protocol::keeper::Disk::rows(
                            &self.disk,
                            self.queries[&id].shard(HISTORY.log.tip.table.shards()).unwrap(),
                        );
                        // Its disk may be of a later tree, so only that nothing panics is sure.
                        _ = chunk
                            .filled(&*own.unwrap(), after.as_ref(), 1 << 20)
                            .map(|it| it.check(*tree, after.as_ref()));
                        true
                    }
                    (query, answer) => matches!((query, answer), (Query::Runs { .. }, Answer::Runs { .. })),
                });
            }
            _ => {}
        }
    }

    fn inputs(&mut self, next: Move, keeper: &mut Keeper) -> Vec<Input> {
        match next {
            Move::Certify(count, is_fed) => {
                let heights = self.height + 1..=TIP.min(self.height + u64::from(count));
                self.height = *heights.end();
                let block = |height| {
                    let fed = || Input::Fed {
                        from: HISTORY.other(1),
                        height: Height(height),
                        feed: HISTORY.feed(height),
                    };
                    [Input::Certified(HISTORY.headers[height as usize].clone())]
                        .into_iter()
                        .chain(is_fed.then(fed))
                };
                heights.flat_map(block).collect()
            }
            Move::Restart(later) => {
                self.height = TIP.min(self.height + u64::from(later));
                *keeper = self.start();
                Vec::new()
            }
            Move::Wait(time) => {
                self.tick = self.tick + ms(time.into());
                vec![Input::Woke]
            }
            Move::Feed(from, height, feed) => vec![Input::Fed { from: HISTORY.other(from), height, feed }],
            Move::Ask(known, query) => {
                // A reader that says it knows runs gets to know them first, from a read that passes them all.
                let shards = HISTORY.log.tip.table.shards();
                let first = match (&query, query.shard(shards)) {
                    (&Query::Read { at, known, .. }, Some(shard)) if known != Stretch::default() => {
                        let keys = List::first_of([shards.probes().swap_remove(shard.0.into())]);
                        Some(Query::Read { keys, at, known: Stretch::default() })
                    }
                    _ => None,
                };
                let ask = |query: Query| {
                    let id = AskId(self.queries.len() as u64);
                    self.queries.insert(id, query.clone());
                    Input::Received(
                        Origin::of(HISTORY.other(3)),
                        Message::Ask { id, known, query: wire::Query::Keeper(query) },
                    )
                };
                first.into_iter().chain([query]).map(ask).collect()
            }
            Move::Reply(answer) => {
                let answer = wire::Answer::Keeper(answer);
                let reply = |(from, id)| {
                    Input::Received(
                        Origin::of(from),
                        Message::Answer { id, advance: None, answer: answer.clone() },
                    )
                };
                self.asked.drain(..).map(reply).collect()
            }
            Move::Rebuilt => {
                let runs = |height: Height| HISTORY.log.block(height.0).runs.clone().unwrap();
                self.rebuilding
                    .drain(..)
                    .map(|height| Input::Rebuilt { height, runs: runs(height) })
                    .collect()
            }
            Move::LinkDown(peer) => vec![Input::LinkDown(HISTORY.other(peer))],
        }
    }
}

fn play(bytes: &[u8]) -> World {
    let mut world = World::default();
    let mut keeper = world.start();
    for next in script::read(bytes) {
        world.inputs(next, &mut keeper).into_iter().for_each(|input| world.give(&mut keeper, input));
    }
    world
}

pub fn run(bytes: &[u8]) {
    play(bytes);
}

pub fn queries() -> Vec<Query> {
    let (shard, at) = (HISTORY.log.shard(KEY), At::AtLeast(Height(0)));
    let entry = HISTORY.log.tip.table.entry(shard).unwrap();
    let of_a_facility = KeyRange::prefix("~facility/f/A/".parse().unwrap(), "");
    vec![
        Query::Read {
            keys: List::first_of([key()]),
            at: At::Exactly(Height(TIP - 1)),
            known: Default::default(),
        },
        Query::List { folder: key().folder(), after: Some(key()), limit: 1, at },
        Query::Scan { scan: scan(), at, follows_deed: false },
        Query::Scan { scan: Scan::new(vec![(of_a_facility, None)]).unwrap(), at, follows_deed: true },
        Query::History { key: key(), at },
        Query::Changes { watched: Watched::Folder(key().folder()), from: Height(TIP - 1) },
        Query::Chunk { shard, tree: entry.tree, after: None },
        Query::ChunkSince { shard, tree: entry.tree, after: None, since: Height(3) },
        Query::Runs { shard, after: entry.folded.height, last: entry.head },
        Query::Changes {
            watched: Watched::Copies {
                holder: proofs::BrokerId(1),
                owners: [proofs::BrokerId(0)].into_iter().collect(),
            },
            from: Height(TIP - 1),
        },
    ]
}

fn scan() -> Scan {
    Scan::new(vec![(KeyRange::prefix(key().folder(), ""), None)]).unwrap()
}

pub fn answers() -> Vec<Answer> {
    HISTORY.log.view(KEY, |view| {
        vec![
            Answer::Runs {
                before: view.runs[0].0,
                runs: List::first_of(view.runs.iter().map(|(_, run)| run.clone())),
            },
            Answer::Chunk(Chunk::prove(view.tree, view.rows, None, 1 << 20).unwrap()),
            Answer::Read(Box::new(ReadProof::prove(view, &[key()]).unwrap())),
            Answer::List(Box::new(ListProof::prove(view, &key().folder(), None, 9).unwrap())),
            Answer::Scan(Box::new(ScanProof::prove(view, &scan()).unwrap())),
            Answer::Scan(Box::new(ScanProof::prove_densely(view, &scan(), false).unwrap())),
            Answer::Read(Box::new(ReadProof::prove(view, &[key()]).unwrap().densely())),
            Answer::History(Box::new(HistoryProof::prove(view, &key()).unwrap())),
            Answer::Changes(Box::new(ChangesProof::prove(view, &Watched::Key(key()), Height(1)).unwrap())),
        ]
    })
}

pub fn seeds() -> Vec<Vec<u8>> {
    use Move::*;
    let ask = |query| Ask(Height(1), query);
    let asks: Vec<_> = queries().into_iter().map(ask).collect();
    // A watch with no news is answered only when its time is up.
    let fed = [&[Certify(9, true)], &asks[..], &[Wait(30_000)]].concat();
    assert_eq!(play(&script::write(&fed)).answered, asks.len());
    let known = Stretch { after: Height(0), through: Height(TIP) };
    let knowing = vec![
        Certify(9, true),
        ask(Query::Read { keys: List::first_of([key()]), at: At::AtLeast(Height(0)), known }),
    ];
    assert_eq!(play(&script::write(&knowing)).answered, 2);

    let last_feed = Feed(0, Height(TIP), HISTORY.feed(TIP));
    let replies: Vec<_> =
        answers().into_iter().take(2).flat_map(|answer| [Reply(answer), Wait(1000)]).collect();
    let behind = [
        vec![Certify(9, false), last_feed.clone()],
        vec![Certify(2, true), Wait(9000), Restart(9), last_feed.clone()],
        vec![Restart(9), last_feed.clone(), LinkDown(0)],
    ];
    let caught_up = behind.map(|start| [&start[..], &replies, &replies, &[Rebuilt], &asks].concat());
    let early = [&[Certify(4, true)], &asks[..], &[last_feed, Certify(2, true), Wait(5000)]].concat();
    caught_up.iter().chain([&fed, &early, &knowing]).map(|moves| script::write(moves)).collect()
}
