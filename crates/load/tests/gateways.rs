//! How `bench` treats gateways that give no definite answer, shown on a scripted one.

use std::convert::Infallible;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use harborline_load::history::Ending;
use harborline_load::{bench, check};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;

/// Each booking's token, request key and body.
type Received = Arc<Mutex<Vec<(String, String, Value)>>>;

/// Says "unknown", then answers as a broken proxy would, and then books.
async fn answer(heard: Received, request: Request<Incoming>) -> Result<Response<String>, Infallible> {
    let (head, body) = request.into_parts();
    let (body, mut heard) = (body.collect().await.unwrap().to_bytes(), heard.lock());
    let header = |name: &str| head.headers[name].to_str().unwrap().to_owned();
    if head.method == Method::POST {
        heard.push((
            header("authorization"),
            header("idempotency-key"),
            serde_json::from_slice(&body).unwrap(),
        ));
    }
    let mut appointment = heard.first().map_or(json!({}), |first| first.2.clone());
    appointment["id"] = json!("a1");
    let (status, body) = match (head.method, heard.len()) {
        (Method::POST, 1) => (200, json!({"result": "unknown"})),
        (Method::POST, 2) => (502, json!("Bad Gateway")),
        (Method::POST, _) => (200, json!({"result": "booked", "height": 7, "appointment": appointment})),
        _ => (200, json!({"appointments": [appointment]})),
    };
    Ok(Response::builder().status(status).body(body.to_string()).unwrap())
}

/// Runs one appointment against gateways that `answer`, and checks that it was read back.
fn book_through<F>(
    answer: impl Fn(Received, Request<Incoming>) -> F + Clone + Send + 'static,
    patience_seconds: u64,
) -> (bench::Report, Received)
where
    F: Future<Output = Result<Response<String>, Infallible>> + Send + 'static,
{
    book_beside(None, answer, patience_seconds)
}

/// Likewise, where the broker's first gateway is at the URL `first`, if there is one.
fn book_beside<F>(
    first: Option<String>,
    answer: impl Fn(Received, Request<Incoming>) -> F + Clone + Send + 'static,
    patience_seconds: u64,
) -> (bench::Report, Received)
where
    F: Future<Output = Result<Response<String>, Infallible>> + Send + 'static,
{
    let (runtime, heard) = (tokio::runtime::Runtime::new().unwrap(), Received::default());
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let (url, shared) = (format!("http://{}", listener.local_addr().unwrap()), heard.clone());
    let service = service_fn(move |request| answer(shared.clone(), request));
    runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service.clone()));
        }
    });

    let dir = tempfile::tempdir().unwrap();
    let [list, trace, history] = ["peers.json", "trace", "history"].map(|name| dir.path().join(name));
    let peers = [("b0", "rival"), ("b1", "liar"), ("b1", "one"), ("b1", "two")].map(|(broker, token)| {
        let url = first.as_ref().filter(|_| token == "one").unwrap_or(&url);
        json!({"broker": broker, "liar": token == "liar", "http": url, "token": token})
    });
    fs::write(list, json!(peers).to_string()).unwrap();
    let facility = json!({"id": 1, "at_ms": 0, "broker": 0, "place": "f", "op": "facility", "doors": 1});
    let appoint = json!({
        "id": 2, "at_ms": 0, "broker": 1, "place": "f", "op": "appoint", "request_key": "k", "load": "L", "details": {},
        "wish": {"day": 0, "minute": 360, "minutes": 60, "door": 0},
    });
    fs::write(&trace, format!("{facility}\n{appoint}\n")).unwrap();

    let args = bench::Args {
        patience_seconds,
        ..bench::Args::new(dir.path().into(), trace.clone(), history.clone())
    };
    let report = bench::run(&args).unwrap();
    let verdict = check::run(&check::Args::new(trace, vec![history])).unwrap();
    assert!(
        verdict.passed() && (verdict.reads == 1) == report.results.contains_key(&Ending::Booked),
        "{verdict}"
    );
    (report, heard)
}

#[test]
fn the_read_back_outlasts_a_list_that_gets_no_answer_and_comes_back_when_it_is_told_to() {
    let lists = Arc::new(Mutex::new(Vec::new()));
    let asked = lists.clone();
    let overloaded = move |heard, request: Request<Incoming>| {
        let mut asked = asked.lock();
        asked.extend((request.method() == Method::GET).then(Instant::now));
        let count = asked.len();
        async move {
            match count {
                1 => std::future::pending().await,
                2 => {
                    Ok(Response::builder().status(503).header("retry-after", 3).body(String::new()).unwrap())
                }
                _ => answer(heard, request).await,
            }
        }
    };
    book_through(overloaded, 2);
    let lists = lists.lock();
    assert!(lists[2] - lists[1] >= Duration::from_secs(3));
}

#[test]
fn a_request_has_failed_only_if_every_call_of_it_sent_nothing() {
    for (first_in_doubt, ending) in [(false, Ending::Failed), (true, Ending::Unknown)] {
        let in_doubt = Arc::new(Mutex::new(first_in_doubt));
        let refuse = move |_, request: Request<Incoming>| {
            let mut head = Response::builder().header("retry-after", 2);
            if request.method() == Method::POST && !std::mem::take(&mut *in_doubt.lock()) {
                head = head.header("harborline-sent", "nothing");
            }
            std::future::ready(Ok(head
                .body(json!({"result": "unknown", "appointments": []}).to_string())
                .unwrap()))
        };
        assert_eq!(book_through(refuse, 3).0.results, [(ending, 1)].into());
    }
}

#[test]
fn an_unknown_is_repeated_under_its_key_through_the_brokers_own_honest_gateways() {
    let (report, heard) = book_through(answer, 60);
    assert_eq!((report.results, report.retries), ([(Ending::Booked, 1)].into(), 2));
    assert!(report.p50_ms >= 300.0, "the wait includes both pauses");
    let heard = heard.lock();
    assert!(heard.iter().map(|call| &call.0).eq(["Bearer one", "Bearer two", "Bearer one"]));
    assert!(heard.iter().all(|(_, key, body)| key == "k" && *body == heard[0].2));
    assert!(
        heard[0].2["start"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap() > jiff::Timestamp::now()
    );
}

#[test]
fn a_caller_whose_gateway_dies_goes_to_another_with_the_same_key_and_that_wait_counts() {
    let dying = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", dying.local_addr().unwrap());
    let swallowed = std::thread::spawn(move || {
        let (mut socket, mut request) = (dying.accept().unwrap().0, [0; 4096]);
        let length = std::io::Read::read(&mut socket, &mut request).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        String::from_utf8_lossy(&request[..length]).into_owned()
    });
    let (report, heard) = book_beside(Some(url), answer, 60);
    assert!(swallowed.join().unwrap().contains("idempotency-key: k\r\n"));
    assert_eq!(
        (report.results, report.retries),
        ([(Ending::Booked, 1)].into(), 3),
        "it was called only once"
    );
    assert!(report.p50_ms >= 1000.0);
    assert!(heard.lock().iter().all(|(token, key, _)| token == "Bearer two" && key == "k"));
}

#[test]
fn a_caller_whose_gateway_hangs_goes_to_another() {
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (report, _) = book_beside(Some(format!("http://{}", paused.local_addr().unwrap())), answer, 60);
    assert_eq!((report.results, report.retries), ([(Ending::Booked, 1)].into(), 3));
    assert!(report.p50_ms >= 8000.0);
}
