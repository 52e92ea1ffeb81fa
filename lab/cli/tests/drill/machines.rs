//! The drill on several machines, here several loopback addresses.

use std::{
    fs,
    net::TcpListener,
    process::{Child, Stdio},
    thread::sleep,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use tempfile::TempDir;

use crate::{TURN, assert_sound, fault, lab, report, workload};

const MACHINES: usize = 3;

struct Run {
    dir: TempDir,
    hosts: Vec<String>,
    start: u64,
}

/// Killed when dropped, and its kernels with it.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Run {
    fn new(workload: &str) -> Self {
        // The ports are fixed, so each run takes addresses that are free.
        let hosts = |run| {
            (0..MACHINES).map(move |place| format!("127.{}.{run}.{}", 1 + std::process::id() % 60, place + 1))
        };
        let run =
            (0..=255).find(|run| hosts(*run).all(|host| TcpListener::bind((host, 7000)).is_ok())).unwrap();
        let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 10;
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("workload.toml"), workload.replace("drain_s = 40", "drain_s = 20"))
            .unwrap();
        Self { dir, hosts: hosts(run).collect(), start }
    }

    fn start(&self, place: usize) -> Machine {
        let (hosts, start) = (self.hosts.join(","), self.start);
        let args = format!(
            "drill workload.toml --hosts {hosts} --start {start} --index {place} --keep out{place} --data data{place}"
        );
        Machine(lab().current_dir(&self.dir).args(args.split(' ')).stdout(Stdio::null()).spawn().unwrap())
    }

    fn wait_until_under_load(&self, place: usize) {
        let history = self.dir.path().join(format!("out{place}/history-{place:04}-00.jsonl"));
        let requests = || fs::read_to_string(&history).unwrap_or_default().matches("{\"request\"").count();
        let waited =
            (0..6000).take_while(|_| requests() < 50).map(|_| sleep(Duration::from_millis(10))).count();
        assert!(waited < 6000, "load never began");
    }

    fn check(&self, machines: Vec<Machine>) -> serde_json::Value {
        let outputs: Vec<_> = (0..machines.len()).map(|place| format!("out{place}")).collect();
        machines.into_iter().for_each(|mut machine| assert!(machine.0.wait().unwrap().success()));
        report(&lab().current_dir(&self.dir).args(["check", "--json"]).args(outputs).output().unwrap())
    }
}

#[test]
fn a_machine_that_is_killed_and_started_again_carries_on_with_its_share() {
    let _turn = TURN.lock().unwrap_or_else(|failed| failed.into_inner());
    let run = Run::new(&workload("", &fault(0.5, "cut", 0, "for_s = 0.5")));
    let mut machines: Vec<_> = (0..MACHINES).map(|place| run.start(place)).collect();
    run.wait_until_under_load(2);
    machines.pop();
    sleep(Duration::from_secs(1));
    machines.push(run.start(2));
    let report = run.check(machines);
    assert_sound(&report);
    assert!(report["unmeasured"].as_u64() > Some(0) && report["machines_lost"] == serde_json::json!([]));
}

#[test]
fn three_copies_outlive_a_machine_that_is_destroyed_with_its_history() {
    let _turn = TURN.lock().unwrap_or_else(|failed| failed.into_inner());
    let run = Run::new(&workload("copies = 3", ""));
    let mut machines: Vec<_> = (0..MACHINES).map(|place| run.start(place)).collect();
    run.wait_until_under_load(2);
    machines.pop();
    let report = run.check(machines);
    assert_sound(&report);
    assert_eq!(report["machines_lost"], serde_json::json!([2]));
}
