//! Runs commands, kernels and settlements for the stories beside it.

use std::fmt::Display;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::task::{JoinHandle, JoinSet};
use vatkeep_client::Client;
use vatkeep_local::{Group, Network, Options, Ports, Process, Program, Slot};

use crate::example::{BANKS, ESCROW_KERNEL, Example, OPENING_BALANCE};

pub const VATKEEP: &str = env!("CARGO_BIN_EXE_vatkeep");
/// Only a stuck test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// The operator of one kernel's directory. Commands run in that directory's parent.
#[derive(Clone)]
pub struct At(pub PathBuf);

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub out: String,
    pub err: String,
}

impl At {
    pub async fn run(&self, line: impl Display) -> Ran {
        let mut command = tokio::process::Command::new(VATKEEP);
        command.args(shlex::split(&line.to_string()).unwrap()).env("VATKEEP_DIR", &self.0);
        command.current_dir(self.0.parent().unwrap()).stdin(std::process::Stdio::null()).kill_on_drop(true);
        let output = tokio::time::timeout(PATIENCE, command.output()).await;
        let output = output.unwrap_or_else(|_| panic!("`{line}` is stuck")).unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap().trim_end().to_owned();
        Ran { code: output.status.code(), out: text(output.stdout), err: text(output.stderr) }
    }

    pub async fn ok(&self, line: impl Display) -> String {
        let ran = self.run(&line).await;
        assert_eq!(ran.code, Some(0), "`{line}`: {ran:#?}");
        ran.out
    }

    pub async fn json(&self, line: impl Display) -> Value {
        serde_json::from_str(&self.ok(format_args!("--json {line}")).await).unwrap()
    }

    pub async fn rows(&self, line: impl Display) -> Vec<Value> {
        self.json(line).await["rows"].as_array().unwrap().clone()
    }

    /// The result of `vatkeep call`.
    pub async fn call(&self, line: impl Display) -> Value {
        self.json(format_args!("call {line}")).await["result"].take()
    }

    /// Asserts that the command fails, with `why` in its message.
    pub async fn refuses(&self, line: impl Display, why: &str) {
        let ran = self.run(&line).await;
        assert!(ran.code == Some(1) && ran.err.contains(why), "`{line}` should fail with {why:?}: {ran:#?}");
    }

    /// Repeats the command until it prints `text`.
    pub async fn until(&self, line: impl Display, text: &str) -> Ran {
        let began = Instant::now();
        loop {
            let ran = self.run(&line).await;
            if ran.out.contains(text) {
                return ran;
            }
            let log = || std::fs::read_to_string(self.0.join("kernel.log")).unwrap_or_default();
            assert!(began.elapsed() < PATIENCE, "`{line}` never printed {text:?}: {ran:#?}\n{}", log());
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// The operator's word for a restored escrow or ledger that has no directory. Returns once it has recovered.
    pub async fn open(&self, vat: &str) {
        self.ok(format_args!(r#"call {vat} open_without '"directory"'"#)).await;
        self.until(format_args!("call {vat} recovery"), r#""waits_for":[]"#).await;
    }

    /// Restores from an archive of whose end the directory knows nothing, to the point that the refusal names.
    pub async fn restore_unknown_end(&self) {
        let line = "restore --archive --new-incarnation --yes";
        let refusal = self.run(line).await.err;
        let (_, time) = refusal.rsplit_once("--at ").unwrap_or_else(|| panic!("{refusal}"));
        self.ok(format_args!("{line} --at {time}")).await;
    }

    /// Writes a file where commands can name it.
    pub fn put(&self, name: &str, text: impl AsRef<[u8]>) {
        std::fs::write(self.0.with_file_name(name), text).unwrap();
    }
}

pub async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    assert!(eventually_within(PATIENCE.as_secs(), holds).await, "it never came to be that {what}");
}

pub async fn eventually_within(seconds: u64, holds: impl AsyncFn() -> bool) -> bool {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(seconds), wait).await.is_ok()
}

/// Gives a kernel that has no code cache yet the one of all these tests, which would otherwise spend most of their time compiling.
pub fn share_code(kernel: &Path) {
    let shared = Path::new(env!("CARGO_TARGET_TMPDIR")).join("code");
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&shared).unwrap();
    if let Ok(config) = vatkeep_node::Dir::new(kernel).config() {
        _ = std::os::unix::fs::symlink(shared, kernel.join(config.code_cache));
    }
}

/// Room for kernels that are set up by hand.
pub struct Workshop {
    group: Group,
    ports: Ports,
    pub dir: TempDir,
}

impl Workshop {
    pub fn new() -> Self {
        Self { group: Group::new().unwrap(), ports: Ports::default(), dir: tempfile::tempdir().unwrap() }
    }

    /// The first of `count` free ports in a row.
    pub fn ports(&mut self, count: u16) -> u16 {
        let mut run: Vec<SocketAddr> = Vec::new();
        while run.len() < count.into() {
            let address = self.ports.take().unwrap();
            if run.last().is_some_and(|last| last.port() + 1 != address.port()) {
                run.clear();
            }
            run.push(address);
        }
        run[0].port()
    }

    /// A directory that does not exist yet, in a home of its own.
    pub fn home(&self, name: &str) -> At {
        let home = self.dir.path().join(format!("home-{name}"));
        std::fs::create_dir_all(&home).unwrap();
        At(home.join(name))
    }

    pub async fn init(&mut self, name: &str) -> At {
        let at = self.home(name);
        at.ok(format_args!("init --address 127.0.0.1:{}", self.ports(2))).await;
        at
    }

    pub fn spawn(&self, command: &mut std::process::Command, log: &Path) -> Process {
        self.group.spawn(command, log).unwrap()
    }

    pub fn start(&self, at: &At) -> Process {
        share_code(&at.0);
        self.spawn(std::process::Command::new(VATKEEP).arg("run").arg(&at.0), &at.0.join("kernel.log"))
    }

    pub async fn run(&self, at: &At) -> Process {
        let process = self.start(at);
        at.until("status", "incarnation").await;
        process
    }
}

/// The settlement example on four kernels.
pub struct World {
    pub network: Network,
    pub example: Example,
    pub banks: [Client; 2],
}

impl World {
    pub fn options() -> Options {
        Options::new(Program::new(VATKEEP, &["run"]), crate::example::KERNELS)
    }

    pub async fn new() -> Self {
        Self::on(Network::create(Self::options()).unwrap()).await
    }

    pub async fn on(network: Network) -> Self {
        share_code(&network.dir(0));
        network.start_all().await.unwrap();
        let example = Example::install(&network).await.unwrap();
        Self::of(network, example)
    }

    pub fn of(network: Network, example: Example) -> Self {
        Self { banks: BANKS.map(|kernel| network.client(kernel)), network, example }
    }

    pub fn at(&self, slot: impl Into<Slot>) -> At {
        At(self.network.dir(slot))
    }

    pub async fn restart(&self, kernel: usize) {
        self.network.start(kernel).unwrap();
        self.network.ready(kernel).await.unwrap();
    }

    /// The terms on which account 1 of the first bank pays account 1 of the second.
    pub fn terms(&self, id: &str, amount: i64) -> Value {
        let leg = |bank: usize, amount| json!({ "ledger": self.example.tellers[bank], "account": 1, "amount": amount });
        json!({ "id": id, "legs": [leg(0, -amount), leg(1, amount)], "timeout_ms": 600_000 })
    }

    /// Submits a settlement. The task ends with its status.
    pub fn submit(&self, id: &str, amount: i64) -> JoinHandle<Value> {
        let (client, escrow, terms) =
            (self.network.client(ESCROW_KERNEL), self.example.escrow, self.terms(id, amount));
        tokio::spawn(async move { client.call(escrow, "settle", &(terms,)).await.unwrap() })
    }

    /// As a client does while a party recovers: it repeats a settlement that is refused for now.
    pub async fn insist(&self, id: &str, amount: i64) {
        let (client, terms) = (self.network.client(ESCROW_KERNEL), (self.terms(id, amount),));
        let is_done = async || match client.call::<Value>(self.example.escrow, "settle", &terms).await {
            Ok(status) => {
                assert_ne!(status["outcome"], "refunded", "{status}");
                status == committed(id)
            }
            Err(error) => {
                let for_now =
                    ["has yet to recover", "has yet to hear how this settlement ended", "may be repeated"];
                assert!(for_now.iter().any(|it| error.message.contains(it)), "{error}");
                false
            }
        };
        eventually("it was committed", is_done).await;
    }

    pub async fn settle(&self, id: &str, amount: i64) {
        assert_eq!(self.submit(id, amount).await.unwrap(), committed(id));
    }

    /// How far account 1 of a bank has moved from its opening balance, and how much of it is on hold.
    pub async fn account(&self, bank: usize) -> (i64, i64) {
        let account: Value =
            self.banks[bank].call(self.example.ledgers[bank], "balance", &(1,)).await.unwrap();
        (account["balance"].as_i64().unwrap() - OPENING_BALANCE, account["held"].as_i64().unwrap())
    }

    pub async fn quiet(&self) {
        let is_quiet = async || {
            let statuses =
                futures::future::try_join_all((0..3).map(|kernel| self.network.status(kernel))).await;
            statuses.unwrap().iter().all(|status| status.outbox_entries + status.rows.in_flight == 0)
        };
        eventually("traffic stopped", is_quiet).await;
    }

    /// Clients that settle one unit after another, and panic at any that does not commit.
    pub fn load(&self, client: Client) -> Load {
        let mut load = Load { clients: JoinSet::new(), settled: Arc::default(), stop: Arc::default() };
        for number in 0..8 {
            let (client, escrow, mut terms) = (client.clone(), self.example.escrow, self.terms("", 1));
            let (settled, stop) = (load.settled.clone(), load.stop.clone());
            load.clients.spawn(async move {
                for id in
                    (0..).take_while(|_| !stop.load(Relaxed)).map(|turn| format!("load-{number}-{turn}"))
                {
                    terms["id"] = json!(id);
                    assert_eq!(
                        client.call::<Value>(escrow, "settle", &(&terms,)).await.unwrap(),
                        committed(&id)
                    );
                    settled.fetch_add(1, Relaxed);
                    // Leaves room for the other tests on a small machine.
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
            });
        }
        load
    }
}

pub fn committed(id: &str) -> Value {
    json!({ "id": id, "outcome": "committed", "applied": true })
}

pub struct Load {
    clients: JoinSet<()>,
    settled: Arc<AtomicI64>,
    stop: Arc<AtomicBool>,
}

impl Load {
    pub async fn flows(&self) {
        let goal = self.settled.load(Relaxed) + 100;
        eventually("settlements flowed", async || self.settled.load(Relaxed) >= goal).await;
    }

    /// Stops, and asserts that the ledgers moved by exactly what the clients were told.
    pub async fn finish(self, world: &World) {
        self.flows().await;
        self.stop.store(true, Relaxed);
        self.clients.join_all().await;
        let settled = self.settled.load(Relaxed);
        assert_eq!((world.account(0).await, world.account(1).await), ((-settled, 0), (settled, 0)));
    }
}
