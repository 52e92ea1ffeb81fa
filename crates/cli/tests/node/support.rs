use std::{
    fmt::Debug,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tokio::{
    process::Command,
    time::{sleep, timeout},
};
use vatkeep_client::{Client, Ref, node::LinkInfo};
use vatkeep_local::{Network, Options, Program};
use vatkeep_node::{Dir, Member, Roster};

const PROGRAM: &str = env!("CARGO_BIN_EXE_vatkeep");
/// Only ever waited out by a test that is failing.
const PATIENCE: Duration = Duration::from_secs(30);

pub fn options(kernels: usize) -> Options {
    Options::new(Program::new(PROGRAM, &["run"]), kernels)
}

/// Runs a kernel that must refuse to start, and gives what it said.
pub async fn refusal(dir: &Dir) -> String {
    let output = Command::new(PROGRAM).arg("run").arg(dir.path()).kill_on_drop(true).output();
    let output = timeout(PATIENCE, output).await.expect("the kernel started").unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

pub async fn until<T: Debug>(look: impl AsyncFn() -> T, is_done: impl Fn(&T) -> bool) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let seen = look().await;
        if is_done(&seen) {
            return seen;
        }
        assert!(Instant::now() < deadline, "still {seen:?}");
        sleep(Duration::from_millis(20)).await;
    }
}

/// An escrow on kernel 0 that moves money from a ledger on kernel 1 to one beside it.
pub struct Bank {
    pub network: Network,
    client: Client,
    pub escrow: Ref,
    pub ledgers: [Ref; 2],
    pub remote_ledger: Ref,
    pub payments: AtomicU64,
}

impl Drop for Bank {
    fn drop(&mut self) {
        for slot in self.network.slots().into_iter().filter(|_| std::thread::panicking()) {
            println!("{slot} logged:\n{}", self.network.log_tail(slot));
        }
    }
}

impl Bank {
    pub async fn open() -> Self {
        Self::on(Network::launch(options(2)).await.unwrap()).await
    }

    pub async fn on(network: Network) -> Self {
        let escrow = Ref(network.deploy(0, "escrow", vatkeep_vats::ESCROW, json!([])).await.unwrap());
        let mut ledgers = [escrow; 2];
        for (kernel, ledger) in ledgers.iter_mut().enumerate() {
            *ledger = Ref(network.deploy(kernel, "ledger", vatkeep_vats::LEDGER, json!([])).await.unwrap());
            let balance = kernel * 1_000_000_000;
            network.client(kernel).call::<Value>(*ledger, "open_accounts", &(1, 1, balance)).await.unwrap();
        }
        let remote_ledger = Ref(network.introduce(1, ledgers[1].0, 0).await.unwrap());
        let client = network.client(0).with_timeout(Some(PATIENCE));
        for ledger in [("here", ledgers[0]), ("there", remote_ledger)] {
            client.call::<Ref>(escrow, "connect", &ledger).await.unwrap();
        }
        Self { network, client, escrow, ledgers, remote_ledger, payments: AtomicU64::new(0) }
    }

    pub async fn pay(&self) {
        let id = format!("payment-{}", self.payments.fetch_add(1, Relaxed));
        let leg = |ledger: Ref, amount: i64| json!({ "ledger": ledger, "account": 1, "amount": amount });
        let legs = [leg(self.remote_ledger, -1), leg(self.ledgers[0], 1)];
        let settlement = json!({ "id": id, "legs": legs, "timeout_ms": 60_000 });
        let status: Value = self.client.call(self.escrow, "settle", &(settlement,)).await.unwrap();
        assert_eq!(status["outcome"], "committed", "{status}");
    }

    /// Keeps eight payments going for as long as `event` takes, and checks that each moved its money once.
    pub async fn under_load<T>(&self, event: impl Future<Output = T>) -> T {
        let is_over = AtomicBool::new(false);
        let payer = async |_| {
            while !is_over.load(Relaxed) {
                self.pay().await;
            }
        };
        let event = async {
            self.some_payments().await;
            let result = event.await;
            self.some_payments().await;
            is_over.store(true, Relaxed);
            result
        };
        let (_, result) = tokio::join!(futures::future::join_all((0..8).map(payer)), event);
        self.check_balances().await;
        result
    }

    /// Waits for the load to make some.
    pub async fn some_payments(&self) {
        let enough = self.payments.load(Relaxed) + 32;
        until(async || self.payments.load(Relaxed), |&payments| payments >= enough).await;
    }

    pub async fn check_balances(&self) {
        let paid = self.payments.load(Relaxed);
        for (kernel, expected) in [(0, paid), (1, 1_000_000_000 - paid)] {
            let client = self.network.client(kernel);
            let account: Value = client.call(self.ledgers[kernel], "balance", &(1,)).await.unwrap();
            assert_eq!(account["balance"], expected, "{account}");
        }
    }

    pub fn dir(&self, kernel: usize) -> Dir {
        Dir::new(self.network.dir(kernel))
    }

    /// What `kernel` says of its link to the other.
    pub async fn link(&self, kernel: usize) -> LinkInfo {
        self.network.operator(kernel).await.unwrap().links().await.unwrap().remove(0)
    }

    /// Changes the roster that both share, and has both read it.
    pub async fn edit_roster(&self, edit: impl FnOnce(&mut Vec<Member>)) {
        let path = self.network.root().join("roster.toml");
        let mut roster = Roster::load(&path).unwrap();
        edit(&mut roster.members);
        roster.save(&path).unwrap();
        for slot in self.network.slots() {
            self.network.admin(slot).node(vatkeep_client::node::NodeCommand::Reload).await.unwrap();
        }
    }
}
