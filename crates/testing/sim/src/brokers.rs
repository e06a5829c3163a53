//! A broker's machine: a real client, all of whose answers are checked against the oracle.

use std::cell::{Cell, RefCell};
use std::io::Cursor;
use std::rc::Rc;
use std::time::Duration;

use client::{Attempt, Booked, Booking, Broker, Client, Done, Ending, Error, Fate, Outcome, Ticket, Won};
use futures::future::{join, join_all, select};
use proofs::provenance::Witnesses;
use proofs::read::Watched;
use proofs::row::Row;
use proofs::{BrokerId, CertifiedHeader, Folder, Height, Key, SecretKey, Value};

use crate::plan::text;
use crate::world::Sim;

/// How many requests a broker has under way at once.
const CLERKS: usize = 2;

/// What a broker remembers when its client crashes.
#[derive(Default)]
pub struct Books {
    pub requests: Cell<u64>,
    pub won: RefCell<Vec<Won>>,
    /// Named bookings whose result it has not heard.
    pub unfinished: RefCell<Vec<Booking>>,
    pub tickets: RefCell<Vec<Ticket>>,
    pub undecided: RefCell<Vec<Ticket>>,
}

pub struct Office {
    pub sim: Sim,
    pub number: usize,
    pub client: Client,
    pub broker: Broker,
    pub books: Rc<Books>,
    /// The highest that its client has shown it.
    height: Cell<Height>,
}

/// Works for ever, with one client after another. Each crashes in the middle of its work.
pub async fn work(sim: Sim, number: usize, books: Rc<Books>) {
    loop {
        let patience = Duration::from_secs(sim.one_of(&[2, 8, 30]));
        let office = Office::open(&sim, number, books.clone(), patience);
        let clerk = async |_| {
            loop {
                sim.rest_ms(1..=sim.plan.rest_ms).await;
                let _ = sim.one_of(&sim.plan.work).perform(&office).await;
            }
        };
        let exporting = async {
            if sim.plan.imported == 0 || number > 0 {
                return;
            }
            loop {
                sim.rest_ms(0..=15_000).await;
                let _ = office.export().await;
            }
        };
        let working = async {
            let _ = office.finish_bookings().await;
            join(join_all((0..CLERKS).map(clerk)), exporting).await
        };
        select(Box::pin(working), Box::pin(sim.rest_ms(0..=40_000))).await;
    }
}

impl Office {
    pub fn open(sim: &Sim, number: usize, books: Rc<Books>, patience: Duration) -> Self {
        let client = sim.connect(number, patience);
        let broker = client.broker(sim.plan.writer(number));
        Self { sim: sim.clone(), number, client, broker, books, height: Cell::default() }
    }

    /// Another broker, which writes with `key` through the same client.
    pub fn share(&self, key: SecretKey) -> Self {
        let (sim, client, books) = (self.sim.clone(), self.client.clone(), self.books.clone());
        Self { sim, number: self.number, broker: client.broker(key), client, books, height: Cell::default() }
    }

    /// A value that no other request writes.
    pub fn fresh_value(&self) -> Value {
        self.books.requests.update(|count| count + 1);
        text(format!("request-{}-{}", self.number, self.books.requests.get()))
    }

    /// The client's height, which must never go back.
    pub fn height(&self) -> Height {
        let tip = self.client.tip();
        self.sim.oracle().expect_certified(tip.id(), "a client holds a header");
        assert!(tip.height >= self.height.replace(tip.height), "a client's height went back");
        tip.height
    }

    /// What a read that names no height must reach: every block that is saved, whoever has heard of it.
    fn fresh_floor(&self) -> Height {
        self.height().max(self.sim.oracle().saved)
    }

    fn check_header(&self, header: &CertifiedHeader, floor: Height) {
        self.sim.oracle().expect_certified(header.id(), "a client took an answer");
        assert!(
            header.height >= floor,
            "a read at {} began when its client or the log was at {floor}",
            header.height
        );
        assert!(header.height <= self.height(), "a client is lower than an answer that it gave");
    }

    fn note<T>(&self, what: &str, result: &Result<T, Error>) {
        let ending = result.as_ref().err().map(Error::ending);
        self.sim.count(ending.map_or(format!("{what}: done"), |ending| format!("{what}: {ending:?}")));
        if let Err(error) = result {
            tracing::debug!("{} ms: broker {}'s {what}: {error}", self.sim.now_ms(), self.number);
            assert!(!matches!(error, Error::Fork { .. } | Error::KeyReused { .. }), "{error}");
        }
    }

    pub async fn get(&self, keys: &[Key]) -> Result<(), Error> {
        let (floor, saved) = (self.fresh_floor(), self.sim.oracle().saved);
        let (began, signatures) = (self.sim.now_ms(), self.sim.oracle().index_signatures);
        let result = self.client.get(keys, Height(0)).await;
        self.note("read", &result);
        if result.is_err() && self.sim.oracle().saved == Height(0) && self.sim.now_ms() == began + 2000 {
            self.sim.count("reads that waited their 2 s before there was a block");
        }
        let read = result?;
        // An index proves the last saved block itself.
        let is_proved =
            self.height() > saved || self.sim.oracle().has_indexed_since(&read.header, signatures);
        assert!(is_proved, "a read was proved fresh by what was signed before it began");
        self.check_header(&read.header, floor);
        let rows: Vec<_> = read.rows.iter().map(|row| row.row()).collect();
        let oracle = self.sim.oracle();
        let truth: Vec<_> = keys.iter().map(|key| oracle.model.row(key, read.header.height)).collect();
        assert_eq!(rows, truth, "a read at height {} is wrong", read.header.height);
        Ok(())
    }

    pub async fn list(&self, folder: &Folder) -> Result<(), Error> {
        let floor = self.fresh_floor();
        let result = self.client.list(folder, Height(0)).await;
        self.note("listing", &result);
        let listing = result?;
        self.check_header(&listing.header, floor);
        assert_eq!(
            listing.rows,
            self.sim.oracle().model.listing(folder, listing.header.height),
            "a listing is wrong"
        );
        Ok(())
    }

    /// Exports every row while others are being written, and reads the file as one who has only genesis would.
    pub async fn export(&self) -> Result<(), Box<dyn std::error::Error>> {
        let (floor, mut file, mut rows) = (self.height(), Vec::new(), Vec::new());
        self.client
            .export::<Box<dyn std::error::Error>>(Some(floor), Cursor::new(Vec::new()), &mut file)
            .await?;
        let keep = |row| {
            rows.push(row);
            Ok::<_, Box<dyn std::error::Error>>(())
        };
        let provenance = client::export::read(&file[..], keep).expect("an export can be read");
        let header =
            provenance.verify(self.client.genesis(), Witnesses::Believed).expect("an export verifies").header;
        self.check_header(&header, floor);
        rows.sort_by(|a, b| a.key.cmp(&b.key));
        let is_true =
            rows.iter().eq(self.sim.oracle().model.rows(header.height).filter(|row| row.value.is_some()));
        assert!(is_true, "an export at height {} is wrong", header.height);
        self.sim.count("export: done");
        Ok(())
    }

    /// Follows `watched` until it has passed `to`, and checks that nothing is missed or repeated.
    pub async fn watch(
        &self,
        watched: &Watched,
        from: Height,
        to: Height,
        patience: Duration,
    ) -> Result<Height, Error> {
        let (mut watch, mut seen) =
            (self.client.watch(watched.clone(), self.client.vouched_place(from)), Vec::new());
        let deadline = tokio::time::Instant::now() + patience;
        while watch.height() < to && tokio::time::Instant::now() < deadline {
            if let Ok(result) = tokio::time::timeout_at(deadline, watch.next()).await {
                self.note("watch", &result);
                seen.extend(result?.rows);
            }
            assert!(seen.is_sorted_by_key(|row| row.position), "a watch is out of order");
            seen.sort_by_key(|row| (row.position, row.key.clone()));
            let truth = self.sim.oracle().model.changes(watched, from, watch.height());
            assert_eq!(seen, truth, "a watch from {from} to {} is wrong", watch.height());
        }
        Ok(watch.height())
    }

    /// Waits a while for the end of its first booking of `key`, and checks that it hears of the very write that ended it.
    pub async fn guard(&self, key: Key) -> Result<(), Error> {
        let is_own = |row: &&Row| row.writer.broker == BrokerId(self.number as u32);
        let is_booking = |row: &&Row| is_own(row) && row.value.is_some();
        let writes =
            || self.sim.oracle().model.changes(&Watched::Key(key.clone()), Height(0), Height(u64::MAX));
        let Some(booked_at) = writes().iter().find(is_booking).map(|row| row.position.height) else {
            return Ok(());
        };
        let ends_it = |row: &Row| row.position.height > booked_at && !is_booking(&row);
        let when = if writes().iter().any(ends_it) { "afterwards" } else { "live" };
        let displaced = self.broker.displaced(key.clone(), self.client.vouched_place(booked_at));
        let Ok(result) = tokio::time::timeout(Duration::from_secs(6), displaced).await else { return Ok(()) };
        self.note("guard", &result);
        let (told, writes) = (result?.map(|write| write.row), writes());
        let end = writes.iter().find(|row| ends_it(row));
        let truth = end.map(|end| Some(end).filter(|end| !is_own(end)));
        assert_eq!(Some(told.as_ref()), truth, "a broker was misinformed of how it lost {key}");
        if told.is_some() {
            self.sim.count("displacements heard of");
            self.sim.count(format!("displacements heard of {when}"));
        }
        Ok(())
    }

    /// Checks that a key's history leaves nothing out, and reads its last write from that write's block.
    pub async fn history(&self, key: &Key) -> Result<(), Error> {
        let result = self.client.history(key, Height(0)).await;
        self.note("history", &result);
        let history = result?;
        let truth = self.sim.oracle().model.changes(&Watched::Key(key.clone()), Height(0), history.height());
        let heights: Vec<_> = truth.iter().map(|row| row.position.height).collect();
        let imported = self.sim.oracle().model.row(key, Height(0)).map(|_| Height(0));
        assert_eq!(
            history.heights(),
            [imported.as_slice(), &heights].concat(),
            "the history of {key} is wrong"
        );
        let result = self.client.writes(key, Vec::from_iter(heights.last().copied())).await;
        self.note("old write", &result);
        assert_eq!(
            result?.last().map(|written| &written.row),
            truth.last(),
            "an old write of {key} is wrong"
        );
        Ok(())
    }

    /// Makes a request, and checks each of its attempts.
    pub async fn request<T>(
        &self,
        what: &str,
        name: Option<&str>,
        make: impl AsyncFnOnce(client::Request) -> Result<Done<T>, Error>,
    ) -> Result<Done<T>, Error> {
        let (floor, mut attempts) = (self.height(), Vec::new());
        let request = self.broker.request().record(&mut attempts);
        let result = make(name.into_iter().fold(request, client::Request::key)).await;
        self.note(what, &result);
        attempts.iter().for_each(|attempt| self.check_attempt(attempt, floor));
        let is_open = |attempt: &Attempt| matches!(attempt.outcome(), Outcome::Committed | Outcome::Unknown);
        let has_failed = matches!(&result, Err(error) if error.ending() != Ending::Unknown);
        let settled = attempts.len().saturating_sub(usize::from(!has_failed));
        assert!(
            !attempts[..settled].iter().any(is_open),
            "a request moved on from an attempt that could commit"
        );
        result
    }

    fn check_attempt(&self, attempt: &Attempt, floor: Height) {
        if let Some(height) = attempt.read_height.filter(|_| attempt.reads.len() + attempt.lists.len() > 0) {
            assert!(height >= floor, "an attempt read at {height}, and began when its client was at {floor}");
            let model = &self.sim.oracle().model;
            for (key, value) in &attempt.reads {
                assert_eq!(value.as_ref(), model.value(key, height), "{key} was misread at height {height}");
            }
            for (folder, rows) in &attempt.lists {
                assert_eq!(*rows, model.listing(folder, height), "{folder} was mislisted at height {height}");
            }
        }
        if let Some((ticket, fate)) = attempt.ticket.zip(attempt.fate.as_ref()) {
            self.check_fate(ticket, fate);
            let tickets =
                if matches!(fate, Fate::Undecided) { &self.books.undecided } else { &self.books.tickets };
            tickets.borrow_mut().push(ticket);
        }
    }

    fn check_fate(&self, ticket: Ticket, fate: &Fate) {
        self.sim.count(format!("fate: {}", fate.outcome().as_str()));
        if let Fate::Included(receipt) = fate {
            self.check_header(receipt.header(), Height(0));
            let (found, truth) =
                ((receipt.position(), receipt.verdict()), self.sim.oracle().model.outcome(ticket.id));
            assert!(
                found.0.height > ticket.last_height() || truth == Some(found),
                "{found:?} should be {truth:?}"
            );
        }
        if !matches!(fate.outcome(), Outcome::Committed | Outcome::Unknown) {
            self.sim.oracle().model.rule_out(ticket.id);
        }
    }

    pub async fn look_up(&self, ticket: Ticket) -> Result<Fate, Error> {
        let result = self.client.look_up(ticket).await;
        self.note("lookup", &result);
        result.inspect(|fate| self.check_fate(ticket, fate))
    }

    /// Books, under a request key if `is_named`, and checks that the slot was free and is now its own.
    pub async fn book(&self, booking: &Booking, is_named: bool) -> Result<Booked, Error> {
        let (name, floor) = (booking.value.to_string(), self.height());
        let (is_plain, think) =
            (self.sim.chance(0.25), Duration::from_millis(self.sim.one_of(&[0, 0, 0, 1500])));
        let book = async |request: client::Request| {
            if is_plain { request.plain_retries() } else { request }.think(think).book(booking).await
        };
        let result = self.request("booking", is_named.then_some(&name), book).await;
        let (ceiling, model) = (self.height(), &mut self.sim.oracle().model);
        match &result {
            Ok(Done { value: Booked::Choice(choice), position, .. }) => {
                let (keys, position) =
                    (&booking.any_of[*choice], position.expect("a booking has a position"));
                for key in keys {
                    assert_eq!(
                        model.around(key, position),
                        [None, Some(&booking.value)],
                        "{key} is booked wrongly"
                    );
                }
                self.books.won.borrow_mut().push(Won { keys: keys.clone(), value: booking.value.clone() });
            }
            Ok(Done { value: Booked::Taken, is_repeat, .. }) => {
                let is_taken =
                    |keys: &Vec<Key>, height| keys.iter().any(|key| model.value(key, height).is_some());
                let mut heights = if *is_repeat { Height(0) } else { floor }.through(ceiling);
                let was_taken =
                    heights.any(|height| booking.any_of.iter().all(|keys| is_taken(keys, height)));
                assert!(was_taken, "a booking was told that free slots are taken");
                model.rule_out_request(&booking.value);
            }
            Ok(Done { value: Booked::Gone, position, .. }) => {
                let (old, at) =
                    (booking.replaces.as_ref().expect("only a move"), position.expect("it is certified"));
                let is_held = |key| model.around(key, at)[0] == Some(&old.value);
                assert!(!old.keys.iter().all(is_held), "a move was told that its booking is gone");
                model.rule_out_request(&booking.value);
            }
            Err(error) if error.ending() == Ending::Unknown => {}
            Err(_) => model.rule_out_request(&booking.value),
        }
        result.map(|done| done.value)
    }

    /// Asks again for each named booking that an earlier client, or an earlier call, left open.
    pub async fn finish_bookings(&self) -> Result<(), Error> {
        let unfinished = self.books.unfinished.borrow().clone();
        for booking in unfinished {
            self.book(&booking, true).await?;
            self.books.unfinished.borrow_mut().retain(|other| other.value != booking.value);
        }
        Ok(())
    }
}
