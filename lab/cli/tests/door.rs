//! A real kernel's ports, with a disk that fails and with strangers at every one.

use std::{net::SocketAddr, time::Duration};

use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use vatkeep_client::{Code, Effect, Json, Ref, Request};
use vatkeep_faulty::{Control, Faults};
use vatkeep_local::{Network, Options, Program};

const LAB: &str = env!("CARGO_BIN_EXE_vatkeep-lab");
/// Only ever waited out by a test that is failing.
const PATIENCE: Duration = Duration::from_secs(30);

async fn ready(network: &Network) -> String {
    let mut socket = TcpStream::connect(network.addresses(0).client).await.unwrap();
    socket.write_all(b"GET /health/ready HTTP/1.1\r\nHost: k\r\nConnection: close\r\n\r\n").await.unwrap();
    let mut text = String::new();
    timeout(PATIENCE, socket.read_to_string(&mut text)).await.unwrap().unwrap();
    format!("{} {}", &text[9..12], text.split_once("\r\n\r\n").unwrap().1.trim())
}

async fn until_ready_says(network: &Network, expected: &str) {
    let wait = async {
        while ready(network).await != expected {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect(expected);
}

async fn with_faulty_disk() -> (Network, Control) {
    let network = Network::create(Options::new(Program::new(LAB, &["kernel"]), 1)).unwrap();
    network.set_args(0, Faults::default().args());
    network.start_all().await.unwrap();
    let disk = Control::new(network.dir(0));
    (network, disk)
}

#[tokio::test]
async fn a_kernel_with_a_full_disk_is_not_ready_and_still_gives_a_keys_outcome() {
    let (network, disk) = with_faulty_disk().await;
    let probe = Ref(network.deploy(0, "probe", vatkeep_vats::PROBE, json!([])).await.unwrap());
    let client = network.client(0).with_timeout(Some(PATIENCE));
    assert_eq!(client.call_with_key(probe, "add", &(1,), "paid").await, Ok(1));
    assert_eq!(ready(&network).await, "200 ready");

    disk.set_full(true).await.unwrap();
    let filler = Json::of(&(json!({ "text": "x".repeat(4000) }),)).unwrap();
    let mut keys = 0..;
    let refusal = loop {
        let key = keys.next().map(|key: u64| key.to_string());
        if let Err(error) = client.attempt(&Request::call(probe, "echo", filler.clone(), key)).await {
            break error;
        }
    };
    assert_eq!((refusal.code, refusal.effect), (Code::Busy, Effect::DidNotRun), "{refusal}");
    assert_eq!(ready(&network).await, "503 not ready: the disk is full");
    assert_eq!(network.admin(0).hindrance().await, Ok(Some("the disk is full".into())));
    assert_eq!(client.call_with_key(probe, "add", &(1,), "paid").await, Ok(1));

    disk.set_full(false).await.unwrap();
    until_ready_says(&network, "200 ready").await;
    assert_eq!(client.call(probe, "add", &(1,)).await, Ok(2));
}

#[tokio::test]
async fn an_idle_kernel_whose_disk_hangs_is_not_ready() {
    let (network, disk) = with_faulty_disk().await;
    disk.set_hung(true).await.unwrap();
    assert_eq!(ready(&network).await, "503 not ready: the kernel did not answer within 2 s");
    disk.set_hung(false).await.unwrap();
    until_ready_says(&network, "200 ready").await;
}

#[tokio::test]
async fn a_kernel_at_work_shows_how_full_its_thread_is_and_its_busiest_vat() {
    let network = Network::launch(Options::new(Program::new(LAB, &["kernel"]), 1)).await.unwrap();
    network.deploy(0, "idle", vatkeep_vats::PROBE, json!([])).await.unwrap();
    let probe = Ref(network.deploy(0, "busy", vatkeep_vats::PROBE, json!([])).await.unwrap());
    let connection = network.client(0).connection().await.unwrap();
    let add = Request::call(probe, "add", Json::of(&(1,)).unwrap(), None);

    let work = async {
        loop {
            for answer in Vec::from_iter((0..1000).map(|_| connection.send(&add))) {
                answer.await.unwrap();
            }
            let thread = network.status(0).await.unwrap().thread.unwrap_or_default();
            if let Some(vat) = &thread.busiest_vat {
                break (vat.name.clone(), thread.running_percent);
            }
        }
    };

    let (name, running_percent) = timeout(PATIENCE, work).await.expect("no vat was shown");
    assert_eq!(name, "busy");
    assert!((1..=100).contains(&running_percent));
}

async fn strangers(address: SocketAddr, says: &str) -> Vec<TcpStream> {
    let mut sockets = Vec::new();
    for _ in 0..300 {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(says.as_bytes()).await.unwrap();
        sockets.push(socket);
    }
    sockets
}

#[tokio::test]
async fn more_strangers_than_a_kernel_has_files_shut_out_no_client_peer_or_health_check() {
    let program = Program::new("/bin/sh", &["-c", r#"ulimit -n 256 && exec "$0" kernel "$@""#, LAB]);
    let network = Network::launch(Options::new(program, 2)).await.unwrap();
    let addresses = network.addresses(0);
    let upgrade = "GET /v1/stream HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n\r\n";
    let _idle = (strangers(addresses.client, upgrade).await, strangers(addresses.peer, "").await);

    assert_eq!(ready(&network).await, "200 ready");
    let probe = network.deploy(0, "probe", vatkeep_vats::PROBE, json!([])).await.unwrap();
    let from_afar = Ref(network.introduce(0, probe, 1).await.unwrap());
    for (kernel, url) in [(0, Ref(probe)), (1, from_afar)] {
        network.client(kernel).with_timeout(Some(PATIENCE)).call::<Value>(url, "add", &(1,)).await.unwrap();
    }
    assert!(!network.log_tail(0).contains("cannot accept"), "{}", network.log_tail(0));
}
