//! Starts a federation as a user would, and leaves no process or file behind, however the test ends.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;
use ureq::http::{Request, Response};
use ureq::{Agent, Body};

/// Nothing takes this long, even on a busy machine, unless it is broken.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub const SLOT: &str = "dock/ORD-17/2027-01-04/0800";
pub const DAY: &str = "dock/ORD-17/2027-01-04/";

pub struct Federation {
    pub peers: Vec<Peer>,
    dev: Running,
    pub dir: TempDir,
}

/// A line of `peers.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Peer {
    pub name: String,
    pub broker: String,
    pub pid: u32,
    pub liar: bool,
    pub http: String,
    pub token: String,
    pub data: PathBuf,
    pub command: Vec<String>,
}

/// A process that is stopped when this is dropped.
pub struct Running {
    child: Child,
    lines: Mutex<mpsc::Receiver<String>>,
}

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub out: String,
    pub errors: String,
}

/// The program, with these words for arguments and none of the caller's settings.
pub fn harborline(words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_harborline"));
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("HARBORLINE_")) {
        command.env_remove(name);
    }
    command.args(words.split_whitespace());
    command
}

pub fn run(command: &mut Command) -> Ran {
    run_waiting(command, Duration::ZERO)
}

/// For a command that is meant to spend `idle` in waits of its own.
pub fn run_waiting(command: &mut Command, idle: Duration) -> Ran {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (pid, (ended, output)) = (child.id(), mpsc::channel());
    thread::spawn(move || ended.send(child.wait_with_output().unwrap()));
    let output = output.recv_timeout(2 * PATIENCE + idle).unwrap_or_else(|_| {
        signal(pid, Signal::TERM);
        panic!("{command:?} did not end")
    });
    output.into()
}

impl From<Output> for Ran {
    fn from(output: Output) -> Self {
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Self { code: output.status.code(), out: text(output.stdout), errors: text(output.stderr) }
    }
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn signal(pid: u32, signal: Signal) {
    _ = kill_process(Pid::from_raw(pid as i32).unwrap(), signal);
}

/// Asserts that `found` has each of `wanted`'s fields, with the same value.
#[track_caller]
pub fn has(found: &Value, wanted: Value) {
    for (field, value) in wanted.as_object().unwrap() {
        assert_eq!(found.get(field), Some(value), "{field} in {found}");
    }
}

/// What a request key answers again, if it `first` gave this refusal.
pub fn replayed(mut first: Value) -> Value {
    let words = if first["error"].is_string() { "error" } else { "message" };
    first[words] = format!("{} {}", first[words].as_str().unwrap(), client::REPLAY_WORDS).into();
    first["repeat"] = true.into();
    first
}

impl Ran {
    /// The last line, which is JSON.
    #[track_caller]
    pub fn json(&self, code: i32) -> Value {
        assert_eq!(self.code, Some(code), "{self:?}");
        serde_json::from_str(self.out.lines().last().unwrap()).unwrap()
    }

    #[track_caller]
    pub fn says(&self, code: i32, words: &str) {
        assert_eq!(self.code, Some(code), "{self:?}");
        assert!(self.out.contains(words) || self.errors.contains(words), "no {words:?} in {self:?}");
    }
}

impl Running {
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (said, lines) = mpsc::channel();
        let out = BufReader::new(child.stdout.take().unwrap());
        let errors = BufReader::new(child.stderr.take().unwrap());
        // What a test prints is shown only if it fails.
        thread::spawn(move || errors.lines().map_while(Result::ok).for_each(|line| eprintln!("{line}")));
        thread::spawn(move || out.lines().map_while(Result::ok).try_for_each(|line| said.send(line)));
        Self { child, lines: lines.into() }
    }

    #[track_caller]
    pub fn line_with(&self, words: &str) -> String {
        loop {
            let line =
                self.lines.lock().recv_timeout(PATIENCE).unwrap_or_else(|why| panic!("no {words:?}: {why}"));
            if line.contains(words) {
                return line;
            }
        }
    }

    pub fn signal(&self, with: Signal) {
        signal(self.child.id(), with);
    }

    pub fn stop(&mut self, with: Signal) -> ExitStatus {
        if self.child.try_wait().unwrap().is_none() {
            self.signal(with);
            // A test may have failed while it was paused.
            self.signal(Signal::CONT);
        }
        self.child.wait().unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stop(Signal::TERM);
    }
}

impl Federation {
    /// Runs `dev` with these flags, and waits until it is ready.
    pub fn start(flags: &str) -> Self {
        let mut federation = Self::begin(flags);
        federation.wait_until_ready();
        federation
    }

    pub fn begin(flags: &str) -> Self {
        Self::begin_in(tempfile::tempdir().unwrap(), flags)
    }

    pub fn begin_in(dir: TempDir, flags: &str) -> Self {
        Self { peers: Vec::new(), dev: Self::dev(dir.path(), flags), dir }
    }

    fn dev(dir: &Path, flags: &str) -> Running {
        Running::start(harborline(&format!("dev {flags}")).arg("--dir").arg(dir))
    }

    pub fn wait_until_ready(&mut self) {
        assert!(self.dev.line_with("ready").starts_with("ready"));
        self.list();
    }

    /// Reads `peers.json` again.
    pub fn list(&mut self) -> &[Peer] {
        self.peers = serde_json::from_slice(&fs::read(self.path("peers.json")).unwrap()).unwrap();
        &self.peers
    }

    pub fn stop(&mut self, with: Signal) -> ExitStatus {
        self.dev.stop(with)
    }

    pub fn resume(&mut self) {
        self.begin_again();
        self.wait_until_ready();
    }

    pub fn begin_again(&mut self) -> &Running {
        self.begin_again_with("")
    }

    pub fn begin_again_with(&mut self, flags: &str) -> &Running {
        self.dev = Self::dev(self.dir.path(), flags);
        &self.dev
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// A command that finds this federation, and runs in its folder.
    pub fn command(&self, words: &str) -> Command {
        let mut command = harborline(words);
        command.env("HARBORLINE_DIR", self.dir.path()).current_dir(self.dir.path());
        command
    }

    pub fn run(&self, words: &str) -> Ran {
        run(&mut self.command(words))
    }

    /// Passes the resolution that `flags` propose, with the signatures of all brokers that have a peer and a say.
    pub fn resolve(&self, flags: &str) {
        self.run(&format!("resolution propose resolution {flags}")).says(0, "");
        for peer in &self.peers {
            self.run(&format!("resolution sign resolution --broker {}", peer.broker));
        }
        self.run("resolution submit resolution").says(0, "in effect");
        fs::remove_file(self.path("resolution")).unwrap();
    }

    /// Closes the log, so that its export can be imported.
    pub fn close(&self) -> &Self {
        self.resolve("--close");
        self
    }

    /// Runs a workload into the files `NAME.trace` and `NAME.history`. No operation may fail or stay unknown.
    pub fn bench(&self, name: &str, workload: &str) {
        fs::write(self.path(&format!("{name}.trace")), self.run(&format!("workload {workload}")).out)
            .unwrap();
        let report =
            self.run(&format!("bench --dir . --trace {name}.trace --history {name}.history")).json(0);
        println!("{name}: {report}");
        has(&report, json!({"failed": 0, "unknown": 0}));
    }

    /// Checks the named runs together, and returns the verdict.
    pub fn check(&self, names: &[&str]) -> Value {
        let trace = |name| fs::read_to_string(self.path(&format!("{name}.trace"))).unwrap();
        fs::write(self.path("traces"), names.iter().map(trace).collect::<String>()).unwrap();
        let histories: String = names.iter().map(|name| format!(" {name}.history")).collect();
        self.run(&format!("check traces {histories}")).json(0)
    }
}

impl Drop for Federation {
    fn drop(&mut self) {
        // If `dev` was killed, it stopped nothing.
        if !self.stop(Signal::TERM).success() {
            self.peers.iter().filter(|peer| peer.is_up()).for_each(|peer| signal(peer.pid, Signal::KILL));
        }
        if thread::panicking() {
            for entry in fs::read_dir(self.dir.path()).unwrap().flatten() {
                let log = fs::read_to_string(entry.path().join("peer.log")).unwrap_or_default();
                let last: Vec<_> = log.lines().rev().take(8).collect();
                last.iter().rev().for_each(|line| eprintln!("{:?} {line}", entry.file_name()));
            }
        }
    }
}

impl Peer {
    /// Runs its command, as a script would.
    pub fn restart(&self) -> Running {
        Running::start(Command::new(&self.command[0]).args(&self.command[1..]))
    }

    /// Starts it again with a gateway that gives up after three seconds.
    pub fn restart_hasty(&self) -> Running {
        let settings = self.data.with_file_name("settings.toml");
        let hasty = fs::read_to_string(&settings).unwrap().replace("_seconds = 30", "_seconds = 3");
        fs::write(settings, hasty).unwrap();
        let running = self.restart();
        eventually("it is up", || self.is_up().then_some(()));
        running
    }

    pub fn kill(&self) {
        signal(self.pid, Signal::KILL);
        eventually("the peer is gone", || (!self.is_up()).then_some(()));
    }

    pub fn is_up(&self) -> bool {
        std::net::TcpStream::connect(&self.http["http://".len()..]).is_ok()
    }

    pub fn wait_until_serving(&self) {
        eventually("the peer serves", || {
            (self.is_up() && self.get("/v1/status")["serving"] == true).then_some(())
        });
    }

    pub fn setting(&self, name: &str) -> String {
        let settings = fs::read_to_string(self.data.with_file_name("settings.toml")).unwrap();
        settings.parse::<toml::Table>().unwrap()[name].as_str().unwrap().to_owned()
    }

    pub fn secret(&self, name: &str) -> [u8; 32] {
        let secrets = fs::read_to_string(self.data.with_file_name("secrets.toml")).unwrap();
        hex::FromHex::from_hex(secrets.parse::<toml::Table>().unwrap()[name].as_str().unwrap()).unwrap()
    }

    /// The most memory that it has had.
    #[cfg(target_os = "linux")]
    pub fn peak_megabytes(&self) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        peak.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
    }

    pub fn metric(&self, name: &str) -> f64 {
        let metrics = self.send("GET /metrics", &[], "").into_body().read_to_string().unwrap();
        let prefix = format!("harborline_{name} ");
        metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    /// Sends the token unless `headers` has another.
    pub fn send(&self, request: &str, headers: &[(&str, &str)], body: &str) -> Response<Body> {
        let (method, path) = request.split_once(' ').unwrap();
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.http));
        if headers.iter().all(|(name, _)| *name != "authorization") {
            request = request.header("authorization", format!("Bearer {}", self.token));
        }
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let config =
            Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(PATIENCE));
        Agent::from(config.build()).run(request.body(body).unwrap()).unwrap()
    }

    pub fn ask(&self, request: &str, headers: &[(&str, &str)], body: &str) -> (u16, Value) {
        let response = self.send(request, headers, body);
        assert_eq!(response.headers()["content-type"], "application/json", "{request}");
        (response.status().as_u16(), serde_json::from_reader(response.into_body().into_reader()).unwrap())
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        let (status, answer) = self.ask(&format!("GET {path}"), &[], "");
        assert_eq!(status, 200, "{answer}");
        answer
    }

    #[track_caller]
    pub fn post(&self, path: &str, body: Value) -> Value {
        let (status, answer) = self.ask(&format!("POST {path}"), &[], &body.to_string());
        assert_eq!(status, 200, "{answer}");
        answer
    }

    pub fn height(&self) -> u64 {
        self.get("/v1/status")["height"].as_u64().unwrap()
    }

    /// Reads `key` no lower than the height of `earlier`, which is any answer.
    #[track_caller]
    pub fn read(&self, key: &str, earlier: &Value) -> Value {
        self.get(&format!("/v1/keys/{key}?min_height={}", earlier["height"]))
    }

    #[track_caller]
    pub fn transact(&self, read_height: &Value, reads: &[&str], writes: Value) -> Value {
        self.post("/v1/transactions", json!({"read_height": read_height, "reads": reads, "writes": writes}))
    }

    #[track_caller]
    pub fn put(&self, writes: Value) -> Value {
        let answer = self.post("/v1/transactions", json!({"writes": writes}));
        has(&answer, json!({"outcome": "committed"}));
        answer
    }

    #[track_caller]
    pub fn book(&self, key: &str, value: &str) -> Value {
        self.post("/v1/bookings", json!({"any_of": [[key]], "value": value}))
    }
}
