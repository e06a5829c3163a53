//! Text from a caller or a rival: tickets, invitations, cursors, the bodies of requests, CSV and freight's rows.

use client::Ticket;
use fixtures::secret;
use harborline::decoders;
use proofs::codec::{List, encode};
use proofs::registry::{BROKERS_MAX, GovernanceOp, InvitationRights, Resolution};
use proofs::row::Row;
use proofs::{BrokerId, Contact, Height, Key, Time, Value};

use crate::history::{HISTORY, TIP};

const PLAN: &str = r#"{"name":"Dock","time_zone":"America/Chicago","slot_minutes":30,"doors":["1","North 2"],
    "hours":{"mon":["06:00","12:00","13:00","24:00"],"sun":["00:00","24:00"]},
    "closures":[{"start":"2027-07-04","end":"2027-07-05T08:00:00Z","door":"1"}]}"#;
const START: &str = "2027-01-04T08:00:00-06:00";

/// A seed that is rejected would leave the fuzzer outside the door.
fn seeds<T: Into<Vec<u8>>>(accepts: fn(&[u8]) -> bool, seeds: impl IntoIterator<Item = T>) -> Vec<Vec<u8>> {
    let check = |seed: &Vec<u8>| assert!(accepts(seed), "{} is rejected", seed.escape_ascii());
    seeds.into_iter().map(Into::into).inspect(check).collect()
}

/// Each of an input's parts, which bars keep apart. Those that it lacks are empty.
fn parts<const N: usize>(bytes: &[u8]) -> [&[u8]; N] {
    let mut parts = bytes.splitn(N, |byte| *byte == b'|');
    std::array::from_fn(|_| parts.next().unwrap_or_default())
}

/// A ticket has one spelling, but for case.
pub fn tickets(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    _ = (text.parse::<Contact>(), text.parse::<client::Place>());
    if let Ok(ticket) = text.parse::<Ticket>() {
        assert_eq!(ticket.to_string(), text.to_lowercase());
        _ = (ticket.is_of(&HISTORY.log.genesis), ticket.last_height());
    }
}

pub fn ticket_seeds() -> Vec<Vec<u8>> {
    let (log, id) = (&HISTORY.log, HISTORY.log.block(TIP).step.changes.outcomes.all()[0].id);
    let ticket = |height| Ticket::new(log.genesis.id(), id, Height(height)).to_string().into();
    let place = format!("5@0123456789abcdef@{TIP}@{}", log.tip.id.root).into();
    vec![place, ticket(5), ticket(u64::MAX), format!("{}@a.example:7400", HISTORY.peers[0]).into()]
}

pub fn invitations(bytes: &[u8]) {
    decoders::code(bytes);
}

pub fn invitation_seeds() -> Vec<Vec<u8>> {
    let (log, key) = (&HISTORY.log, secret("code").peer_key());
    let terms =
        InvitationRights { broker: BrokerId(1), key, expires: Time(1), may_write: true, may_vote: true };
    let contacts = List::<_, 8>::first_of(fixtures::peer(1, 0).contact());
    let id = log.genesis.id();
    let code = encode(&(id, terms.sign(id, &secret("b1")), [1_u8; 32], log.tip.id, contacts, true));
    let cards = [encode(&fixtures::card(&log.genesis, 1, "ann")), encode(&fixtures::applicant(5, 1))];
    let founder = encode(&([0_u8; 64], fixtures::broker(1, 1), fixtures::peer(1, 0), true));
    let admission = List::first_of([GovernanceOp::Admit(fixtures::applicant(5, 1))]);
    let resolution = Resolution { sequence: 0, governance_ops: admission };
    let approvals = List::<_, BROKERS_MAX>::first_of([resolution.approve(id, BrokerId(1), &secret("b1"))]);
    let paper = encode(&(resolution, approvals));
    let mut seeds = seeds(decoders::code, cards.into_iter().chain([code, founder, paper]));
    seeds.push("> hl1AAAA_-AAAA=\n> AAAA".into());
    seeds
}

pub fn cursors(bytes: &[u8]) {
    decoders::cursor(bytes);
}

pub fn cursor_seeds() -> Vec<Vec<u8>> {
    seeds(decoders::cursor, ["0", "999999999999999999@0123456789abcdef"])
}

pub fn heads(bytes: &[u8]) {
    decoders::head(bytes);
}

pub fn head_seeds() -> Vec<Vec<u8>> {
    let url = "/v1/appointments?day=2027-01-04&load=L%201&state=held&cancelled=true&min_height=7&token=a";
    seeds(decoders::head, [url, "Bearer 0123", "120", "Fri, 08 Jan 2027 08:00:00 GMT"])
}

pub fn bodies(bytes: &[u8]) {
    decoders::body(bytes);
}

pub fn body_seeds() -> Vec<Vec<u8>> {
    let bodies = [
        r#"{"read_height":7.0,"reads":["dock/","dock/0"],"writes":{"dock/0":"a","@b1/é":{"base64":"AP8="},"dock/1":null}}"#,
        r#"{"any_of":[["dock/0","dock/1"],["dock/2"]],"value":"a","also":{"@b1/a":"b"},"replaces":{"keys":["dock/3"],"value":"a"}}"#,
        r#"{"from":{"keys":["dock/3"],"value":"a"},"any_of":[["dock/0"]]}"#,
        r#"{"keys":["dock/3"],"value":{"base64":"AP8="}}"#,
        r#"{"name":"kiosk","scope":"read"}"#,
        r#"{"name":"tms","url":"https://tms.example/a"}"#,
        r#"{"key":"dock/0","value":"a","broker":"b1"}"#,
    ];
    seeds(decoders::body, bodies)
}

pub fn sheets(bytes: &[u8]) {
    decoders::sheet(bytes);
}

pub fn sheet_seeds() -> Vec<Vec<u8>> {
    seeds(
        decoders::sheet,
        ["\u{feff}key,value\r\ndock/0,\"a \"\"b\"\", c\"\r\ndock/1,53\"\n\n\"dock/2\",é,more"],
    )
}

fn is_freight_row(bytes: &[u8]) -> bool {
    let [key, start, value] = parts(bytes);
    let (Ok(key), Ok(value)) = (Key::new(&String::from_utf8_lossy(key)), Value::new(value.to_vec())) else {
        return false;
    };
    let row = Row { key, value: Some(value), writer: Default::default(), position: Default::default() };
    freight::decoders::row(&row, &String::from_utf8_lossy(start))
}

pub fn freight_rows(bytes: &[u8]) {
    is_freight_row(bytes);
}

pub fn freight_row_seeds() -> Vec<Vec<u8>> {
    let id = "0123456789abcdef0123";
    let rows = [
        format!(
            r#"facility/ord/plan|{START}|{{"id":"ORD","plan":{PLAN},"recuts":["2027-01-01T00:00:00Z"]}}"#
        ),
        format!(
            r#"@b1/.freight/appointments/{id}||{{"id":"{id}","facility":"ORD","door":"1","start":"{START}","minutes":90,
            "cell_minutes":15,"state":"booked","sequence":0}}"#
        ),
        format!("facility/ord/2027-01-04T14:00Z 1||{id}"),
        r#"space/2027-01-04/t1||{"trailer":"T1","positions":[1,2,1000]}"#.into(),
        format!("@b1/.keys/seal-to||{}", HISTORY.peers[0]),
        r#"@b1/load||{"load":"L123","details":{"a":[1,{"b":2.5}]}}"#.into(),
    ];
    let sealed = encode(&(1_u8, List::<_, 2>::first_of([[9_u8; 80]]), List::<_, 99>::first_of([7_u8; 40])));
    let mut seeds = seeds(is_freight_row, rows);
    seeds.push([&b"@b1/load||"[..], &sealed].concat());
    let pages = List::<_, 2>::first_of([fixtures::claims::page(0)]);
    let (owner, sealed) = (
        "b0".parse::<proofs::registry::Name>().expect("it is a name"),
        Value::new(sealed).expect("it is short"),
    );
    let record = encode(&(2_u8, [1_u8; 10], fixtures::claims::dock().name, owner, pages, sealed));
    seeds.push([&b"@b1/.requests/01/01||"[..], &encode(&([0_u8; 16], record))].concat());
    seeds
}

fn is_freight_request(bytes: &[u8]) -> bool {
    let [body, plan] = parts(bytes);
    freight::decoders::request(body, plan)
}

pub fn freight_requests(bytes: &[u8]) {
    is_freight_request(bytes);
}

pub fn freight_request_seeds() -> Vec<Vec<u8>> {
    let bodies = [
        &format!(
            r#"{{"facility":"ORD","start":"{START}","minutes":90,"load":"L1","door":"1","details":{{"a":[1e3]}}}}"#
        ),
        &format!(r#"{{"start":"{START}","minutes":30.0,"replaces":1}}"#),
        r#"{"pallets":4,"load":"L123"}"#,
        r#"{"pallets":26}"#,
        "9000-12-31",
        "none",
    ];
    seeds(is_freight_request, bodies.map(|body| format!("{body}|{PLAN}")))
}

fn is_dock_request(bytes: &[u8]) -> bool {
    let [body, plan] = parts(bytes);
    freight::decoders::dock_request(body, plan)
}

pub fn dock_requests(bytes: &[u8]) {
    is_dock_request(bytes);
}

pub fn dock_request_seeds() -> Vec<Vec<u8>> {
    let stop = r#"{"facility":"ORD","start":"1/20/2027 2:00 PM","latest_start":"2027-01-20T16:00-06:00[America/Chicago]",
        "minutes":60,"load":"L1","load_type":"reefer","hold_seconds":60}"#;
    let bodies = [
        stop,
        &format!(r#"{{"appointments":[{stop}],"space":{{"trailer":"T1","day":"2027-01-20","pallets":4}}}}"#),
        &format!(r#"{{"appointments":[{stop}],"weeks":9,"dry_run":true,"limit":5,"offset":0}}"#),
        "Monday\r\nfacility;day;start;minutes;door;load;PO\r\nORD;1/20/2027;8:00;90;1;L1;\"a\nb\"",
        r#"{"load":"L2","details":{"a":null}}"#,
        r#"{"state":"evicted","reason":"late"}"#,
        r#"{"broker":"b1","reason":"late"}"#,
        PLAN,
    ];
    seeds(is_dock_request, bodies.map(|body| format!("{body}|{PLAN}")))
}
