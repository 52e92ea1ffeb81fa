//! The shipped ledger on a single copy whose disk fills, while an escrow on another kernel keeps reserving.

use std::{cell::Cell, time::Duration};

use futures::{StreamExt, stream};
use serde_json::{Value, json};
use vatkeep_client::{Client, Ref};
use vatkeep_faulty::{Control, Faults};
use vatkeep_local::{Network, Options, Program};

const ESCROW: usize = 0;
const FULL: usize = 1;
const SLOW: usize = 2;
const BEGUN: usize = 300;
const FLOOD: u64 = 60_000;
/// How long it may go with no answer to the flood. The whole flood takes as long as the machine needs.
const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test]
async fn a_ledger_with_a_full_disk_declines_new_holds_and_ends_those_that_it_has() {
    let answered = Cell::new(0);
    let stalled = async {
        let mut seen = None;
        while seen.replace(answered.get()) != Some(answered.get()) {
            tokio::time::sleep(PATIENCE).await;
        }
    };
    tokio::select! {
        () = story(&answered) => {}
        () = stalled => panic!("the ledger stopped after {} answers to the flood", answered.get()),
    }
}

async fn story(answered: &Cell<u32>) {
    let program = Program::new(env!("CARGO_BIN_EXE_vatkeep-lab"), &["kernel"]);
    let network = Network::create(Options::new(program, 3)).unwrap();
    network.set_args(FULL, Faults::default().args());
    network.start_all().await.unwrap();
    let escrow = Ref(network.deploy(ESCROW, "escrow", vatkeep_vats::ESCROW, json!([])).await.unwrap());
    let (mut roots, mut ledgers) = (vec![], vec![]);
    for kernel in [ESCROW, FULL, SLOW] {
        let root = network.deploy(kernel, "ledger", vatkeep_vats::LEDGER, json!([])).await.unwrap();
        network.client(kernel).call::<u64>(Ref(root), "open_accounts", &(1, 1, 1_000_000)).await.unwrap();
        roots.push(Ref(root));
        ledgers.push(Ref(if kernel == ESCROW {
            root
        } else {
            network.introduce(kernel, root, ESCROW).await.unwrap()
        }));
    }
    let client = network.client(ESCROW);
    for (place, ledger) in ledgers.iter().enumerate() {
        client.call::<Ref>(escrow, "connect", &(place.to_string(), ledger)).await.unwrap();
    }
    let settle_by = |client: &Client, payee: usize| {
        let leg =
            |kernel: usize, amount: i64| json!({ "ledger": ledgers[kernel], "account": 1, "amount": amount });
        let legs = [leg(FULL, -1), leg(payee, 1)];
        let terms = json!({ "id": vatkeep_client::new_key(), "legs": legs, "timeout_ms": 600_000 });
        let client = client.clone();
        async move { client.call::<Value>(escrow, "settle", &(terms,)).await }
    };
    let settle = |payee: usize| settle_by(&client, payee);
    let summary = async || network.client(FULL).call::<Value>(roots[FULL], "summary", &()).await.unwrap();
    settle(SLOW).await.unwrap();

    network.kill(SLOW);
    // These cannot end before their payee is back, however long the flood takes, so their time runs from then.
    let patient = client.clone().with_timeout(None);
    let begun = Vec::from_iter((0..BEGUN).map(|_| tokio::spawn(settle_by(&patient, SLOW))));
    while summary().await["open_holds"] != BEGUN {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let disk = Control::new(network.dir(FULL));
    disk.set_room(Some(0)).await.unwrap();
    // Even declining these takes far more log than the store has.
    let answers: Vec<_> = stream::iter(0..FLOOD)
        .map(|_| settle(ESCROW))
        .buffer_unordered(64)
        .inspect(|_| answered.update(|count| count + 1))
        .collect()
        .await;
    // A ledger that crawls does its work again and again, or keeps trying its disk.
    let counted = network.status(FULL).await.unwrap().counters;
    let (messages, failed_writes) = (counted.entries_received, disk.counts().await.unwrap().failed_writes);
    assert!(messages <= 2 * (FLOOD + BEGUN as u64), "{counted:?}");
    assert!(counted.cranks <= 2 * messages, "{counted:?}");
    assert!(counted.record_bytes <= 1000 * FLOOD, "{counted:?}");
    assert!(failed_writes <= 2 * counted.records, "{failed_writes} failed writes, with {counted:?}");
    let (committed, declined): (Vec<_>, Vec<_>) = answers
        .into_iter()
        .partition(|answer| answer.as_ref().is_ok_and(|status| status["outcome"] == "committed"));
    assert!(declined.len() > 30_000, "only {} were declined", declined.len());
    for refusal in declined.into_iter().map(Result::unwrap_err) {
        assert!(refusal.message.contains("disk") && refusal.message.contains("moved nothing"), "{refusal}");
    }

    network.start(SLOW).unwrap();
    let due = tokio::time::Instant::now() + Duration::from_secs(60);
    for settlement in begun {
        let status = tokio::time::timeout_at(due, settlement).await.unwrap().unwrap().unwrap();
        assert!(status["outcome"] == "committed" && status["applied"] == true, "{status}");
    }

    disk.set_room(None).await.unwrap();
    while settle(ESCROW).await.is_err() {}
    let summary = summary().await;
    let paid = 1 + BEGUN + committed.len() + 1;
    assert_eq!((&summary["open_holds"], &summary["total"]), (&json!(0), &json!(1_000_000 - paid)));
}
