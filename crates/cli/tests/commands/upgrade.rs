//! Upgrading vats that are in the middle of their work.

use serde_json::{Value, json};
use vatkeep_client::Ref;

use crate::example::OPENING_BALANCE;
use crate::harness::{World, committed, eventually};

/// An empty custom section makes it other code, so settlements that have begun are on old code.
fn rebuilt_escrow() -> Vec<u8> {
    [vatkeep_vats::ESCROW, b"\0\x01\0"].concat()
}

#[tokio::test]
async fn an_upgrade_that_changes_a_record_type_under_10_000_holds_loses_nothing_in_a_crash() {
    const HOLDS: i64 = 10_000;
    let world = World::new().await;
    let (escrow, payee) = (world.at(0), world.at(2));
    world.quiet().await;
    payee.put("next.wasm", vatkeep_vats::NEXT_LEDGER);
    escrow.put("rebuilt.wasm", rebuilt_escrow());

    world.network.kill(1);
    let ids: Vec<_> = (0..HOLDS).map(|n| format!("held-{n}")).collect();
    let (client, mut settling) = (world.network.client(0), Vec::new());
    for batch in ids.chunks(500) {
        for id in batch {
            let (client, escrow, terms) = (client.clone(), world.example.escrow, world.terms(id, 1));
            settling
                .push(tokio::spawn(async move { client.call::<Value>(escrow, "settle", &(terms,)).await }));
        }
        let open = async || payee.call("ledger summary").await["open_holds"] == settling.len();
        eventually("each had a hold at the ledger that is up", open).await;
    }

    // Wherever in the upgrade the crash falls, the vat is whole, on one code or the other.
    let crash = async {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        world.network.kill(2);
    };
    tokio::join!(payee.run("vat upgrade ledger next.wasm"), crash);
    world.restart(2).await;
    payee.ok("vat upgrade ledger next.wasm").await;
    escrow.ok("vat upgrade escrow rebuilt.wasm").await;
    world.network.kill(2);
    world.restart(2).await;
    let books = async || -> (Value, i64, i64) {
        let ledger: Ref = world.example.ledgers[1];
        world.banks[1].call(ledger, "books", &(1,)).await.unwrap()
    };
    let euros = |cents| json!({ "cents": cents, "currency": "EUR" });
    assert_eq!(books().await, (euros(OPENING_BALANCE), HOLDS, 0));
    assert_ne!(escrow.rows("vat calls escrow --all").await, [] as [Value; 0]);

    // Records are migrated as the commits reach them, and both kernels crash while that is under way.
    world.restart(1).await;
    eventually("commits began", async || books().await.1 < HOLDS).await;
    for kernel in [2, 0] {
        world.network.kill(kernel);
    }
    for kernel in [2, 0] {
        world.restart(kernel).await;
    }

    for (id, settlement) in ids.iter().zip(settling) {
        assert_eq!(settlement.await.unwrap().unwrap(), committed(id));
    }
    world.quiet().await;
    assert_eq!(books().await, (euros(OPENING_BALANCE + HOLDS), 0, HOLDS));
    assert_eq!(world.account(0).await, (-HOLDS, 0));
    assert_eq!(escrow.rows("vat calls").await, [] as [Value; 0]);
    assert_eq!(escrow.json("audit").await["difference_count"], 0);
}

#[tokio::test]
async fn ten_thousand_waiting_calls_outlast_an_upgrade_and_a_crash_on_their_old_code() {
    const CALLS: usize = 10_000;
    let world = World::new().await;
    let (at, client) = (world.at(0), world.network.client(0));
    let probe = Ref(world.network.deploy(0, "probe", vatkeep_vats::PROBE, json!([])).await.unwrap());
    for _ in 0..CALLS {
        let client = client.clone();
        tokio::spawn(async move { client.call::<u64>(probe, "add_later", &(1, 3_600_000)).await });
    }
    let waiting = async |flags: &str| {
        let rows = at.rows(format_args!("vat calls probe --all {flags}")).await;
        Vec::from_iter(rows.iter().map(|call| call["id"].clone()))
    };
    eventually("each was waiting", async || waiting("").await.len() == CALLS).await;
    let before = waiting("").await;

    at.put("probe.wasm", [vatkeep_vats::PROBE, b"\0\x01\0"].concat());
    at.ok("vat upgrade probe probe.wasm").await;
    world.network.kill(0);
    world.restart(0).await;
    assert!(waiting("--stuck").await == before);
}

#[tokio::test]
async fn a_settlement_that_old_code_began_is_cancelled_and_refunded() {
    let world = World::new().await;
    let escrow = world.at(0);
    world.quiet().await;
    world.network.kill(2);
    let settling = world.submit("stranded", 5);
    eventually("it was on hold", async || world.account(0).await == (0, 5)).await;
    escrow.put("rebuilt.wasm", rebuilt_escrow());
    escrow.ok("vat upgrade escrow rebuilt.wasm").await;

    eventually("it was taken over", async || escrow.rows("vat calls --stuck").await.is_empty()).await;
    let call = &escrow.rows("vat calls").await[0];
    escrow.ok(format_args!("vat cancel {} --yes", call["id"])).await;
    eventually("its money was freed", async || world.account(0).await == (0, 0)).await;
    world.restart(2).await;
    assert_eq!(settling.await.unwrap()["code"], "by_operator");
    world.quiet().await;
    assert_eq!([world.account(0).await, world.account(1).await], [(0, 0); 2]);
    assert_eq!(world.at(2).call("ledger summary").await["open_holds"], 0);
}

#[tokio::test]
async fn arguments_for_code_that_a_vat_already_has_are_used_or_refused() {
    let mut shop = crate::harness::Workshop::new();
    let at = shop.init("north").await;
    let _running = shop.run(&at).await;
    let url = at.ok(r#"vat deploy euros example:ledger '"EUR"'"#).await;
    for again in [r#"'"EUR"'"#, ""] {
        assert_eq!(at.ok(format_args!("vat deploy euros example:ledger {again}")).await, url);
    }
    at.refuses(r#"vat deploy euros example:ledger '"USD"'"#, "deployed with other arguments").await;

    at.ok("vat deploy plain example:ledger").await;
    for _ in 0..2 {
        at.ok(r#"vat upgrade plain example:ledger '"JPY"'"#).await;
    }
    at.ok(r#"vat deploy plain example:ledger '"JPY"'"#).await;
    assert_eq!(at.call("plain summary").await["currency"], "JPY");
    assert_eq!(at.ok("action export").await.matches("upgrade vat plain").count(), 1);
}

#[tokio::test]
async fn a_module_that_takes_too_much_memory_to_compile_is_refused_and_the_kernel_serves_on() {
    // The compiler takes four bytes for each local and block.
    let (locals, blocks) = (" i32".repeat(20_000), "(block)".repeat(25_000));
    let stores: String =
        (1..=20_000).map(|local| format!("(i32.store (local.get 0) (local.get {local}))")).collect();
    let entry =
        format!(r#"(func (export "vatkeep_crank_v1") (param i32) (local{locals}) {blocks} {stores})"#);
    let world = World::new().await;
    world.at(0).put("wide.wasm", wat::parse_str(format!("(module (memory 1) {entry})")).unwrap());
    world.at(0).refuses("vat deploy wide wide.wasm", "may take 1024 MiB of memory").await;
    world.settle("after", 1).await;
}

#[tokio::test]
async fn a_kernel_that_inherits_an_ignored_sigchld_compiles_modules() {
    let mut shop = crate::harness::Workshop::new();
    let at = shop.init("north").await;
    let mut command = std::process::Command::new("env");
    command.args(["--ignore-signal=CHLD", crate::harness::VATKEEP, "run"]).arg(&at.0);
    let _running = shop.spawn(&mut command, &at.0.join("kernel.log"));
    at.until("status", "incarnation").await;
    at.ok("vat deploy ledger example:ledger").await;
}
