//! Holds what gateways told their callers against the writes that are in the log.
//!
//! - A read equals the log at its height, which is no lower than any that the same gateway had shown before.
//! - A write that was confirmed is in its block, whole, and is what the request called for in the state before.
//! - "Taken" and "skipped" were true in the block that certified them, or else at a height that the call could see.
//! - Every repeat of a request gives its first result, and none of its calls is told that it failed.
//! - Every write in the log is one request's. That request was confirmed there, or had no key and no answer.
//!
//! The keys are shared, so each is written at most once in a block, and a watch gives every write.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::record::{Answer, Ask, Call, Ending, Reply, Request, Row};
use crate::torture::watches::Change;

/// Each key's writes, by height.
#[derive(Clone)]
struct Log<'a>(BTreeMap<&'a str, BTreeMap<u64, &'a Change>>);

/// Keys with their new values.
type Writes<'a> = Vec<(&'a str, Option<String>)>;
type Judgement = Result<(), String>;

struct Judge<'a> {
    log: Log<'a>,
    /// The writes that no request has accounted for yet.
    unclaimed: Log<'a>,
    /// For each gateway, when the highest height that it had shown rose, and to what.
    shown: BTreeMap<&'a str, Vec<(u64, u64)>>,
    /// For each request that was certified, when it was first sent and its height.
    certified: Vec<(u64, u64)>,
}

pub fn violations(requests: &[Request], changes: &[Change]) -> Vec<String> {
    let (mut judge, mut found) = (Judge::new(requests, changes), Vec::new());
    for request in requests {
        let calls = request.calls.iter().try_for_each(|call| judge.check_call(request, call));
        let result = request.result().map_or(Ok(()), |answer| judge.check_result(request, answer));
        if let (Err(why), Some(call)) = (result.and(calls), request.calls.first()) {
            let key = request.key.as_ref().map_or(String::new(), |key| format!(" under the key {key:?}"));
            found.push(format!(
                "{why}: {:?}{key}, first sent to {} at {} us",
                request.ask, call.gateway, call.start_us
            ));
        }
    }
    // A request with a key has been repeated until it had a definite answer.
    let is_in_doubt = |request: &&Request| {
        request.key.is_none() && request.calls.iter().any(|call| call.reply.is_in_doubt())
    };
    requests.iter().filter(is_in_doubt).for_each(|request| judge.claim_if_there(&request.ask));
    let unclaimed = judge.unclaimed.0.values().flat_map(BTreeMap::values);
    found.extend(unclaimed.map(|change| format!("no gateway's answer accounts for {change:?}")));
    found
}

fn need(holds: bool, otherwise: impl FnOnce() -> String) -> Judgement {
    if holds { Ok(()) } else { Err(otherwise()) }
}

impl<'a> Log<'a> {
    fn written(&self, key: &str, height: u64) -> Option<&'a Change> {
        self.0.get(key)?.get(&height).copied()
    }

    fn value(&self, key: &str, height: u64) -> Option<&'a str> {
        self.0.get(key)?.range(..=height).next_back()?.1.value.as_deref()
    }

    /// Every value that the key had at those heights.
    fn values(&self, key: &str, heights: &RangeInclusive<u64>) -> Vec<Option<&'a str>> {
        let later = self.0.get(key).into_iter().flat_map(|writes| writes.range(heights.start() + 1..));
        let later = later.take_while(|(height, _)| heights.contains(height));
        [self.value(key, *heights.start())]
            .into_iter()
            .chain(later.map(|(_, change)| change.value.as_deref()))
            .collect()
    }

    fn was_occupied(&self, choice: &[String], heights: &RangeInclusive<u64>) -> bool {
        choice.iter().any(|key| self.values(key, heights).iter().any(Option::is_some))
    }

    /// What the request writes if it commits that choice in the block at `height`, or why it may not commit there.
    fn writes<'b>(&self, ask: &'b Ask, choice: Option<usize>, height: u64) -> Result<Writes<'b>, String> {
        let (mut writes, before) = (Vec::new(), height.saturating_sub(1));
        if let Some(held) = ask.releases() {
            let keys = held.keys.iter().filter(|key| self.value(key, before) == Some(&held.value));
            writes.extend(keys.map(|key| (key.as_str(), None)));
        }
        if let Some((any_of, value)) = ask.takes() {
            let keys = choice.and_then(|choice| any_of.get(choice)).ok_or("a booking named no choice")?;
            need(!self.was_occupied(keys, &(before..=before)), || {
                format!("an occupied slot was booked at height {height}")
            })?;
            writes.extend(keys.iter().map(|key| (key.as_str(), Some(value.to_owned()))));
        }
        if let Ask::Add { read_height, counter, sum, signature, name } = ask {
            let is_fresh = *read_height < height && self.values(counter, &(*read_height..=before)).len() == 1;
            need(is_fresh, || {
                format!("a transaction committed at height {height} on a read that had changed")
            })?;
            writes.extend([(counter.as_str(), Some(sum.to_string())), (signature, Some(name.clone()))]);
        }
        need(!writes.is_empty(), || format!("there was nothing to release at height {height}"))
            .map(|()| writes)
    }

    /// Takes out those writes, if they are all in the block at `height`, and at one place in it.
    fn claim(&mut self, writes: &Writes, height: u64, mut index: Option<u32>) -> Judgement {
        for (key, value) in writes {
            let change = self.written(key, height).filter(|change| change.value == *value);
            need(change.is_some_and(|change| *index.get_or_insert(change.index) == change.index), || {
                let write = value.as_ref().map_or("delete".into(), |value| format!("write {value:?} to"));
                format!("a request that was confirmed at height {height} did not {write} {key} there")
            })?;
        }
        for (key, _) in writes {
            self.0.get_mut(*key).and_then(|writes| writes.remove(&height));
        }
        Ok(())
    }
}

impl<'a> Judge<'a> {
    fn new(requests: &'a [Request], changes: &'a [Change]) -> Self {
        let mut log = Log(BTreeMap::new());
        for change in changes {
            log.0.entry(&change.key).or_default().insert(change.height.into(), change);
        }
        let mut calls: Vec<_> = requests.iter().flat_map(|request| &request.calls).collect();
        calls.sort_by_key(|call| call.end_us);
        let mut shown = BTreeMap::<_, Vec<(u64, u64)>>::new();
        for (call, height) in calls.into_iter().filter_map(|call| Some((call, call.reply.height()?))) {
            let rises = shown.entry(call.gateway.as_str()).or_default();
            if rises.last().is_none_or(|(_, highest)| *highest < height) {
                rises.push((call.end_us, height));
            }
        }
        let certified =
            |request: &Request| Some((request.calls.first()?.start_us, request.result()?.height?));
        Self {
            unclaimed: log.clone(),
            log,
            shown,
            certified: requests.iter().filter_map(certified).collect(),
        }
    }

    /// The highest height that the call's gateway had shown before the call began.
    fn floor(&self, call: &Call) -> u64 {
        let rises = self.shown.get(call.gateway.as_str()).map_or(&[][..], Vec::as_slice);
        rises[..rises.partition_point(|(at_us, _)| *at_us < call.start_us)]
            .last()
            .map_or(0, |(_, height)| *height)
    }

    /// The heights that any of these calls may have read at. A request that was first sent after they had all ended
    /// went into a block that they cannot have seen.
    fn visible(&self, calls: &[Call]) -> RangeInclusive<u64> {
        let end_us = calls.iter().map(|call| call.end_us).max().unwrap_or(0);
        let later = self.certified.iter().filter(|(sent_us, _)| *sent_us > end_us);
        let ceiling = later.map(|(_, height)| height.saturating_sub(1)).min().unwrap_or(u64::MAX);
        calls.iter().map(|call| self.floor(call)).min().unwrap_or(0)..=ceiling
    }

    fn check_call(&self, request: &Request, call: &Call) -> Judgement {
        let told = |answer: &Answer| (answer.result, answer.choice, answer.height, answer.index);
        match &call.reply {
            Reply::Read { height, rows } => self.check_read(&request.ask, call, *height, rows),
            Reply::Refused { .. } | Reply::Answer(Answer { result: Ending::Failed, .. })
                if request.key.is_some() && request.result().is_some() =>
            {
                Err(format!("{} disowned a request that has a result, with {:?}", call.gateway, call.reply))
            }
            Reply::Refused { status: 404 | 409 | 503, .. } | Reply::Unreachable | Reply::Lost => Ok(()),
            Reply::Answer(answer) if answer.result != Ending::Denied => {
                match request.result().zip(call.reply.result()) {
                    Some((first, later)) => need(told(first) == told(later), || {
                        format!("{} answered a repeat with {later:?}, after {first:?}", call.gateway)
                    }),
                    None => Ok(()),
                }
            }
            reply => Err(format!("{} answered a sound request with {reply:?}", call.gateway)),
        }
    }

    fn check_read(&self, ask: &Ask, call: &Call, height: u64, rows: &[Row]) -> Judgement {
        let (gateway, floor) = (&call.gateway, self.floor(call));
        need(height >= floor, || {
            format!("{gateway} went back to height {height}, after it had shown {floor}")
        })?;
        let expected: Vec<_> = match ask {
            Ask::Get { key, min_height } => {
                need(height >= *min_height, || {
                    format!("{gateway} read at height {height}, below what was asked")
                })?;
                vec![(key.as_str(), self.log.value(key, height))]
            }
            _ => self
                .log
                .0
                .keys()
                .map(|key| (*key, self.log.value(key, height)))
                .filter(|row| row.1.is_some())
                .collect(),
        };
        let found: Vec<_> = rows.iter().map(|row| (row.key.as_str(), row.value.as_deref())).collect();
        need(found == expected, || {
            format!("{gateway} read {found:?} at height {height}, where the log has {expected:?}")
        })
    }

    fn check_result(&mut self, request: &Request, answer: &Answer) -> Judgement {
        let (ask, log) = (&request.ask, &self.log);
        let first = request.calls.iter().position(|call| call.reply.result().is_some());
        let visible = self.visible(&request.calls[..=first.unwrap_or(0)]);
        let certified = answer.height.filter(|_| answer.outcome == "committed");
        // An answer that a transaction certifies is serializable like any other, so it holds in that block.
        let heights = certified.map_or(visible.clone(), |height| height.saturating_sub(1)..=height);
        let all_occupied =
            |choices: &[Vec<String>], heights| choices.iter().all(|keys| log.was_occupied(keys, heights));
        match (answer.result, ask.takes(), ask) {
            (Ending::Booked, Some(_), _) | (Ending::Done, None, _) => {
                let height = certified.ok_or("a write was confirmed with no place in the log")?;
                let writes = log.writes(ask, answer.choice, height)?;
                self.unclaimed.claim(&writes, height, answer.index)?;
                let better =
                    ask.takes().zip(answer.choice).map_or(&[][..], |((any_of, _), choice)| &any_of[..choice]);
                need(all_occupied(better, &(*visible.start()..=height)), || {
                    "a free choice was passed over".into()
                })
            }
            (Ending::Taken, Some((any_of, _)), _) => need(all_occupied(any_of, &heights), || {
                format!("\"taken\" was not true at heights {heights:?}")
            }),
            (Ending::Skipped, _, Ask::Release(held)) => {
                let was_gone =
                    |key: &String| log.values(key, &heights).iter().any(|value| *value != Some(&held.value));
                need(held.keys.iter().all(was_gone), || {
                    format!("\"skipped\" was not true at heights {heights:?}")
                })
            }
            (result, ..) => Err(format!("no such request can end as {result:?}")),
        }
    }

    /// Accounts for the writes of a request whose answer never came, if they are in the log.
    fn claim_if_there(&mut self, ask: &Ask) {
        let choices = ask.takes().map_or(1, |(any_of, _)| any_of.len());
        let heights: Vec<_> = self.unclaimed.0.values().flat_map(BTreeMap::keys).copied().collect();
        let mut ways: Vec<_> = (heights.into_iter())
            .flat_map(|height| (0..choices).map(move |choice| (height, choice)))
            .filter_map(|(height, choice)| Some((self.log.writes(ask, Some(choice), height).ok()?, height)))
            .collect();
        // One choice may be a part of another.
        ways.sort_by_key(|(writes, _)| std::cmp::Reverse(writes.len()));
        ways.iter().any(|(writes, height)| self.unclaimed.claim(writes, *height, None).is_ok());
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// A gateway, with what it was asked and its reply.
    type Exchange = (&'static str, (Value, Value));

    /// A write's answer, certified at `height` unless that is 0.
    fn answer(result: &str, height: u64) -> Value {
        let (outcome, height) = if height == 0 { ("read", None) } else { ("committed", Some(height)) };
        json!({"answer": {"result": result, "outcome": outcome, "height": height, "index": 0, "choice": 0}})
    }

    fn get(key: &str, height: u64, value: Option<&str>) -> (Value, Value) {
        let read = json!({"read": {"height": height, "rows": [{"key": key, "value": value}]}});
        (json!({"get": {"key": key, "min_height": 0}}), read)
    }

    fn book(any_of: Value) -> Value {
        json!({"book": {"any_of": any_of, "value": "rival"}})
    }

    /// Gateway `one` has booked `a` at height 5. Then come the `later` calls, one after another, and the `writes`.
    /// Calls in a row that ask the same are one request, under a key.
    fn judge(later: &[Exchange], writes: &[(u32, &str, Option<&str>)]) -> Vec<String> {
        let first = [("one", (json!({"book": {"any_of": [["a"]], "value": "load"}}), answer("booked", 5)))];
        let calls: Vec<_> = first.iter().chain(later).zip((0..).step_by(10)).collect();
        let request = |calls: &[(&Exchange, u64)]| {
            let call = |((gateway, (_, reply)), at): &(&Exchange, u64)| json!({"gateway": gateway, "start_us": at, "end_us": at + 5, "reply": reply});
            let (ask, key) = (&calls[0].0.1.0, (calls.len() > 1).then_some("key"));
            let calls: Vec<_> = calls.iter().map(call).collect();
            serde_json::from_value(json!({"broker": 0, "ask": ask, "key": key, "calls": calls})).unwrap()
        };
        let requests: Vec<_> = calls.chunk_by(|a, b| a.0.1.0 == b.0.1.0).map(request).collect();
        let change = |&(height, key, value): &(u32, &str, Option<&str>)| Change {
            height,
            index: 0,
            key: key.into(),
            value: value.map(Into::into),
        };
        violations(&requests, &Vec::from_iter([(5, "a", Some("load"))].iter().chain(writes).map(change)))
    }

    #[track_caller]
    fn says(found: Vec<String>, words: &str) {
        assert!(found.first().is_some_and(|first| first.contains(words)), "{found:?}");
    }

    #[test]
    fn a_gateway_may_lag_behind_another_but_never_behind_itself() {
        assert_eq!(judge(&[("two", get("a", 4, None))], &[]), [""; 0]);
        says(judge(&[("one", get("a", 4, None))], &[]), "went back to height 4");
        says(judge(&[("two", get("a", 5, None))], &[]), "where the log has");
    }

    #[test]
    fn a_move_frees_the_old_slot_in_the_same_transaction() {
        let ask = json!({"move": {"from": {"keys": ["a"], "value": "load"}, "any_of": [["b"]]}});
        let (whole, half) = ([(6, "a", None), (6, "b", Some("load"))], [(6, "b", Some("load"))]);
        for reply in [answer("booked", 6), json!("lost")] {
            let calls = [("two", (ask.clone(), reply))];
            assert_eq!(judge(&calls, &whole), [""; 0]);
            assert_ne!(judge(&calls, &half), [""; 0]);
        }
        says(judge(&[("two", (ask, answer("failed", 0)))], &whole), "no gateway's answer accounts for");
    }

    #[test]
    fn a_no_is_true_in_its_block_or_at_a_height_that_its_gateway_could_see() {
        let release = json!({"release": {"keys": ["a"], "value": "load"}});
        let skipped =
            |gateway, height| judge(&[(gateway, (release.clone(), answer("skipped", height)))], &[]);
        assert_eq!(skipped("two", 0), [""; 0]);
        says(skipped("one", 0), "\"skipped\" was not true");
        says(skipped("two", 6), "\"skipped\" was not true");
        assert_eq!(judge(&[("two", (book(json!([["a"]])), answer("taken", 6)))], &[]), [""; 0]);
        says(
            judge(&[("two", (book(json!([["a"], ["b"]])), answer("taken", 6)))], &[]),
            "\"taken\" was not true",
        );
    }

    #[test]
    fn a_booking_takes_its_best_free_choice_once() {
        let rival = |height, key| (height, key, Some("rival"));
        says(
            judge(&[("two", (book(json!([["a"]])), answer("booked", 6)))], &[rival(6, "a")]),
            "an occupied slot",
        );
        says(judge(&[("two", (book(json!([["b"]])), answer("booked", 6)))], &[]), "did not write");

        let (ask, mut second_choice) = (book(json!([["b"], ["c"]])), answer("booked", 7));
        second_choice["answer"]["choice"] = 1.into();
        says(judge(&[("two", (ask.clone(), second_choice.clone()))], &[rival(7, "c")]), "a free choice");
        for (first, words) in [(answer("booked", 6), "answered a repeat"), (json!("lost"), "accounts for")] {
            let calls = [("one", (ask.clone(), first)), ("two", (ask.clone(), second_choice.clone()))];
            says(judge(&calls, &[rival(6, "b"), rival(7, "c")]), words);
        }
    }

    #[test]
    fn a_request_that_has_a_result_is_never_told_that_it_failed() {
        let (ask, writes) = (book(json!([["b"]])), [(6, "b", Some("rival"))]);
        let after = |reply| {
            judge(&[("one", (ask.clone(), reply)), ("two", (ask.clone(), answer("booked", 6)))], &writes)
        };
        assert_eq!(after(answer("unknown", 0)), [""; 0]);
        says(after(answer("failed", 0)), "disowned");
        says(after(json!({"refused": {"status": 503, "body": ""}})), "disowned");
    }

    #[test]
    fn an_add_commits_only_if_the_counter_is_as_it_was_read() {
        let writes = [(7, "a", Some("1")), (7, "by", Some("me"))];
        let add = |read_height: u64| {
            let add = json!({"read_height": read_height, "counter": "a", "sum": 1, "signature": "by", "name": "me"});
            judge(&[("two", (json!({"add": add}), answer("done", 7)))], &writes)
        };
        assert_eq!(add(5), [""; 0]);
        says(add(4), "on a read that had changed");
    }
}
