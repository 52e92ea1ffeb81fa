//! Three copies on real processes, whose leader dies or one of whose disks fills or hangs.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use vatkeep_client::node::CopiesInfo;
use vatkeep_client::{Json, Ref, Request};
use vatkeep_faulty::{Control, Faults};
use vatkeep_local::{Network, Object, Options, Program, Slot};

/// Only a stuck test waits this long.
const PATIENCE: Duration = Duration::from_secs(90);

struct Ledger {
    network: Network,
    root: Object,
    accounts: std::cell::Cell<u64>,
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap_or_else(|_| panic!("it never came to be that {what}"));
}

impl Ledger {
    async fn open(checkpoint_bytes: usize) -> Self {
        let program = Program::new(env!("CARGO_BIN_EXE_vatkeep-lab"), &["kernel"]);
        let mut options = Options { copies: 3, ..Options::new(program, 1) };
        options.limits.checkpoint_bytes = checkpoint_bytes;
        let network = Network::create(options).unwrap();
        network.slots().into_iter().for_each(|slot| network.set_args(slot, Faults::default().args()));
        network.start_all().await.unwrap();
        let url = Ref(network.deploy(0, "ledger", vatkeep_vats::LEDGER, json!([])).await.unwrap());
        let ledger =
            Self { root: Object { kernel: 0, client: network.client(0), url }, network, accounts: 0.into() };
        ledger.until_sound().await;
        ledger
    }

    async fn write(&self) {
        let first = self.accounts.replace(self.accounts.get() + 500);
        self.root.call::<u64>("open_accounts", (first, 500, 7)).await.unwrap();
    }

    async fn copies(&self, at: Slot) -> CopiesInfo {
        self.network.admin(at).info().await.unwrap().copies.unwrap()
    }

    async fn until_sound(&self) {
        for slot in self.network.slots() {
            eventually("all were sound", async || self.copies(slot).await.copies.iter().all(|it| it.sound))
                .await;
        }
    }

    fn others(&self, than: Slot) -> Vec<Slot> {
        self.network.slots().into_iter().filter(|&slot| slot != than).collect()
    }

    async fn get(&self, at: Slot, path: &str) -> String {
        let mut socket = tokio::net::TcpStream::connect(self.network.addresses(at).client).await.unwrap();
        let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        answer
    }
}

#[tokio::test]
async fn a_copy_whose_disk_is_full_or_hung_is_sound_nowhere_and_its_alert_fires_while_calls_go_on() {
    let ledger = Ledger::open(32 << 10).await;
    for (is_full, leads) in [(true, false), (true, true), (false, false)] {
        let leader = ledger.network.ready(0).await.unwrap();
        let sick = if leads { leader } else { ledger.others(leader)[0] };
        let disk = Control::new(ledger.network.dir(sick));
        disk.set_full(is_full).await.unwrap();
        disk.set_hung(!is_full).await.unwrap();
        for slot in ledger.network.slots().into_iter().rev() {
            eventually("the copy was not sound", async || {
                ledger.write().await;
                !ledger.copies(slot).await.copies[sick.copy].sound
            })
            .await;
        }
        let is_failing = async || ledger.get(sick, "/metrics").await.contains("\nvatkeep_disk_failing 1");
        eventually("its alert fired", is_failing).await;
        eventually("another led", async || ledger.network.ready(0).await.unwrap() != sick).await;
        assert!(ledger.get(sick, "/health/ready").await.starts_with("HTTP/1.1 503"));
        disk.set_full(false).await.unwrap();
        disk.set_hung(false).await.unwrap();
        ledger.until_sound().await;
    }
}

#[tokio::test]
async fn a_quiet_leader_whose_disk_hangs_under_a_read_is_replaced_and_the_read_is_answered() {
    let ledger = Ledger::open(32 << 10).await;
    for _ in 0..40 {
        ledger.write().await;
    }
    // A kernel that has just booted has read none of the accounts.
    ledger.network.stop_all().await.unwrap();
    ledger.network.start_all().await.unwrap();
    ledger.until_sound().await;
    let hung = ledger.network.ready(0).await.unwrap();
    ledger.root.ask::<Value>("balance", (19_999,)).await.unwrap();
    sleep(Duration::from_millis(1500)).await;
    Control::new(ledger.network.dir(hung)).set_hung(true).await.unwrap();

    let (client, read) = (
        ledger.root.client.clone(),
        Request::call(ledger.root.url, "balance", Json::of(&(3000,)).unwrap(), None),
    );
    let _stuck = tokio::spawn(async move { client.request(&read).await });
    for slot in ledger.others(hung) {
        eventually("another led, and knew why", async || {
            let copies = ledger.copies(slot).await;
            !copies.copies[hung.copy].sound
                && copies.leader.is_some_and(|leader| leader != hung.copy as u64 + 1)
        })
        .await;
    }
    assert_eq!(ledger.root.call::<Value>("balance", (3000,)).await.unwrap()["balance"], 7);
}

#[tokio::test]
async fn a_new_leader_has_replayed_most_of_its_log_beforehand_and_has_every_row() {
    // The smaller has several checkpoints meanwhile.
    for checkpoint_bytes in [1 << 30, 4 << 20] {
        fail_over_after_many_writes(Ledger::open(checkpoint_bytes).await).await;
    }
}

async fn fail_over_after_many_writes(ledger: Ledger) {
    const WRITES: u64 = 400;
    for _ in 0..WRITES {
        ledger.write().await;
    }
    ledger.network.kill(ledger.network.ready(0).await.unwrap());
    for account in (0..WRITES * 500).step_by(499) {
        assert_eq!(ledger.root.call::<Value>("balance", (account,)).await.unwrap()["balance"], 7);
    }
    let log = std::fs::read_to_string(ledger.network.log(ledger.network.ready(0).await.unwrap())).unwrap();
    let (before, _) = log.rsplit_once(" entries to replay").unwrap();
    let replayed: u64 = before.rsplit(' ').next().unwrap().parse().unwrap();
    assert!(replayed < WRITES / 5, "{log}");
}
