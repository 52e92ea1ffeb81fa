//! `apply` after a mistake, a change to the file, a restore or an upgrade.

use std::fs;

use serde_json::{Value, json};
use vatkeep_client::Admin;
use vatkeep_kernel::admin::Command;
use vatkeep_local::Process;
use vatkeep_node::Dir;

use crate::dropped::{pays, url, waits};
use crate::harness::{At, Workshop};
use crate::network_file::{PARTS, entry};

pub const APPLY: &str = "apply network.toml";
pub const MANDATE: &str = "references/beta-mandate.ref";
pub const TELLER: &str = r#"
[[reference]]
name = "beta-teller"
kernel = "alpha"
vat = "escrow"
method = "connect"
args = ["beta", { "$ref" = "beta-mandate" }]
"#;

/// Both kernels run, with their rosters and no vats.
pub struct Pair {
    pub shop: Workshop,
    pub alpha: At,
    pub beta: At,
    pub file: String,
    pub running: Vec<Process>,
}

impl Pair {
    pub async fn new() -> Self {
        let mut shop = Workshop::new();
        let (alpha, beta) = (shop.init("alpha").await, shop.init("beta").await);
        let mut file = "version = 1\n[machines]\nbox = \"127.0.0.1\"\n".to_owned();
        for at in [&alpha, &beta] {
            file += &entry(at, &format!("machines = [\"box\"]\nport = {}", shop.ports(3))).await;
        }
        file = file + PARTS + TELLER;
        let mut running = Vec::new();
        for at in [&alpha, &beta] {
            at.put("network.toml", &file);
            at.run(APPLY).await;
            running.push(shop.run(at).await);
        }
        Self { shop, alpha, beta, file, running }
    }

    /// Gives beta the first file, with one change.
    pub fn edit(&self, from: &str, to: &str) {
        self.beta.put("network.toml", self.file.replace(from, to));
    }

    pub async fn join(&self) {
        let ran = self.beta.run(format_args!("--json {APPLY}")).await;
        let closed = r#""waiting":["the vat ledger is closed; see `vatkeep status`, then apply again."]"#;
        assert!(ran.code == Some(0) || ran.out.contains(closed), "{ran:#?}");
        fs::create_dir_all(self.alpha.0.join("references")).unwrap();
        fs::copy(self.beta.0.join(MANDATE), self.alpha.0.join(MANDATE)).unwrap();
        self.alpha.ok(format_args!("{APPLY} --yes")).await;
    }

    async fn renew_beta(&mut self) {
        self.beta.ok("stop").await;
        self.beta.ok("incarnation new --yes").await;
        self.running.push(self.shop.run(&self.beta).await);
        self.alpha.until("broken list", "import").await;
    }

    pub async fn mandate(&self) -> Value {
        self.beta.call("ledger mandates").await["rows"][0].take()
    }

    pub async fn limit(&self) -> Value {
        let mut mandate = self.mandate().await;
        mandate["terms"]["limit"].take()
    }
}

#[tokio::test]
async fn a_reference_follows_the_file_through_mistakes_and_changes_and_is_otherwise_left_alone() {
    let pair = Pair::new().await;
    pair.edit("limit", "limt");
    waits(&pair.beta, "", "BadArguments").await;
    for limit in [500, 7, 500] {
        pair.edit("limit = 500", &format!("limit = {limit}"));
        assert!(pair.beta.ok(APPLY).await.contains("Called ledger.mandate"));
        assert_eq!(pair.limit().await, limit);
    }

    pair.beta.call(r#"ledger mandate '"alpha"' '{"debit": [[1, 1]], "limit": 3}'"#).await;
    pair.edit("limit", "limt");
    waits(&pair.beta, "", "BadArguments").await;
    pair.edit("limit = 500", "limit = 3");
    pair.beta.ok(APPLY).await;
    assert_eq!(pair.beta.ok(APPLY).await, "Nothing to change.");
    // As at a copy that has never led.
    let name = fs::read(pair.beta.0.join(MANDATE)).unwrap();
    fs::remove_file(pair.beta.0.join(MANDATE)).unwrap();
    pair.beta.ok(APPLY).await;
    assert_eq!((fs::read(pair.beta.0.join(MANDATE)).unwrap(), pair.limit().await), (name, json!(3)));
}

#[tokio::test]
async fn a_new_incarnations_mandate_is_connected_and_a_revoked_one_is_never_renewed() {
    let mut pair = Pair::new().await;
    pair.join().await;
    pair.beta.ok("call ledger open_accounts 1 2 500").await;
    pair.renew_beta().await;
    pair.join().await;
    pair.beta.open("ledger").await;

    let teller = fs::read_to_string(pair.alpha.0.join("references/beta-teller.ref")).unwrap();
    let teller = pair.alpha.ok(format_args!("ref import {teller}")).await;
    let leg = |account, amount| json!({ "ledger": { "$ref": teller }, "account": account, "amount": amount });
    let terms = json!({ "id": "after", "legs": [leg(1, -1), leg(2, 1)] });
    pair.alpha.until(format_args!("call escrow settle '{terms}'"), "committed").await;

    pair.beta.call(r#"ledger revoke_mandate '"alpha"'"#).await;
    pair.renew_beta().await;
    pair.edit("limit = 500", "limit = 7");
    let ran = pair.beta.run(APPLY).await;
    assert!(ran.code == Some(3) && ran.out.contains("has been revoked"), "{ran:?}");
    assert_eq!(pair.mandate().await["revoked"], true);
}

#[tokio::test]
async fn what_is_applied_at_an_emptied_kernel_moves_no_money_until_its_operator_says_what_was_lost() {
    let mut pair = Pair::new().await;
    pair.join().await;
    pair.alpha.ok("check").await;
    pair.alpha.ok("stop").await;
    // As in a directory that was put together again, nothing says that it has had an incarnation.
    fs::remove_dir_all(pair.alpha.0.join("store")).unwrap();
    fs::remove_file(pair.alpha.0.join("incarnation")).unwrap();
    pair.alpha.ok("incarnation new --yes").await;
    pair.running.push(pair.shop.run(&pair.alpha).await);

    waits(&pair.alpha, "", "another escrow had this address").await;
    let lost = format!("{}/escrow", Dir::new(&pair.alpha.0).config().unwrap().id);
    pair.beta.ok(format_args!(r#"call ledger gone '"{lost}"'"#)).await;
    waits(&pair.alpha, "--make beta-teller", "Called escrow.connect").await;
    let alarms = pair.alpha.run("check").await.out;
    assert!(alarms.contains("closed_escrow") && alarms.contains("closed_ledger"), "{alarms}");

    pair.beta.ok("call ledger open_accounts 1 2 500").await;
    let teller = url(&pair.alpha, "beta-teller").await;
    assert!(!pays(&pair.alpha, &teller).await);
    assert_eq!(pair.beta.call("ledger balance 1").await["balance"], 500);
    pair.alpha.open("escrow").await;
    assert!(pays(&pair.alpha, &teller).await);
}

#[tokio::test]
async fn what_an_earlier_release_made_is_named_and_neither_blocks_the_rest_nor_is_guessed_at() {
    let pair = Pair::new().await;
    // An empty custom section named "v2" makes it another module.
    pair.beta.put("v2.wasm", [vatkeep_vats::LEDGER, b"\x00\x03\x02v2"].concat());
    pair.beta.ok("vat deploy ledger v2.wasm").await;
    let mandate = pair.beta.call(r#"ledger mandate '"alpha"' '{"debit": [[1, 1]], "limit": 3}'"#).await;
    fs::create_dir(pair.beta.0.join("references")).unwrap();
    fs::write(pair.beta.0.join(MANDATE), pair.beta.ok(format_args!("ref share '{mandate}'")).await).unwrap();

    let ran = pair.beta.run(APPLY).await;
    assert!(ran.code == Some(3) && ran.out.contains("other code") && ran.out.contains("--adopt"), "{ran:?}");
    assert!(pair.beta.run(format_args!("{APPLY} --adopt")).await.out.contains("Adopted beta-mandate"));
    pair.beta.ok("vat upgrade ledger example:ledger").await;
    let ran = pair.beta.run(APPLY).await;
    assert!(ran.code == Some(3) && ran.out.contains("a limit of 3"), "{ran:?}");
    assert_eq!(pair.limit().await, 3);
}

#[tokio::test]
async fn a_reference_that_has_broken_or_a_peer_that_is_away_is_waited_for_and_holds_up_nothing_else() {
    for is_away in [false, true] {
        let mut pair = Pair::new().await;
        pair.join().await;
        let awaited = if is_away {
            pair.beta.ok("stop").await;
            "escrow.connect has not ended"
        } else {
            pair.renew_beta().await;
            "for a new one"
        };
        let own = "[[reference]]\nname = 'own'\nkernel = 'alpha'\nvat = 'ledger'\nto = ['beta']";
        pair.alpha.put("network.toml", pair.file.replace(r#"["beta", {"#, r#"["other", {"#) + own);
        let ran = pair.alpha.run(APPLY).await;
        assert!(ran.code == Some(3) && ran.out.contains(awaited) && ran.out.contains("own.ref"), "{ran:?}");
        if is_away {
            pair.running.push(pair.shop.run(&pair.beta).await);
        }
        pair.join().await;
    }
}

#[tokio::test]
async fn a_retired_peer_stays_out_after_a_restore_though_the_file_gives_it_a_new_key() {
    let mut pair = Pair::new().await;
    for line in
        ["backup backup", "peer retire beta --yes", "stop", "restore backup --yes", "incarnation new --yes"]
    {
        pair.alpha.ok(line).await;
    }
    pair.running.push(pair.shop.run(&pair.alpha).await);
    let (old, new) = (pair.beta.ok("key show").await, pair.beta.ok("key prepare").await);
    pair.alpha.put("network.toml", pair.file.replace(&old, &new));
    let ran = pair.alpha.run(APPLY).await;
    assert!(ran.code == Some(3) && !ran.out.contains("roster"), "{ran:?}");
    assert!(!pair.alpha.ok("member list").await.contains(&new));
}

#[tokio::test]
async fn what_was_revoked_or_withdrawn_with_no_record_is_not_adopted() {
    let pair = Pair::new().await;
    pair.beta.ok("vat deploy ledger example:ledger").await;
    let mandate = pair.beta.call(r#"ledger mandate '"alpha"' '{"debit": [[1, 1]], "limit": 3}'"#).await;
    fs::create_dir(pair.beta.0.join("references")).unwrap();
    fs::write(pair.beta.0.join(MANDATE), pair.beta.ok(format_args!("ref share '{mandate}'")).await).unwrap();
    pair.beta.call(r#"ledger revoke_mandate '"alpha"'"#).await;
    for option in ["--adopt", ""] {
        let ran = pair.beta.run(format_args!("{APPLY} {option}")).await;
        assert!(ran.code == Some(3) && ran.out.contains("revoked") && !ran.out.contains("--make"), "{ran:?}");
    }

    let (own, lacking) = (pair.alpha.ok("key show").await, pair.alpha.ok("key prepare").await);
    pair.edit(&own, &lacking);
    pair.beta.refuses(format_args!("{APPLY} --adopt"), "If that key was withdrawn").await;
    assert!(!pair.beta.ok("member list").await.contains(&lacking));
}

#[tokio::test]
async fn a_call_that_was_given_up_must_end_before_another_is_made_for_its_reference() {
    let pair = Pair::new().await;
    pair.join().await;
    pair.beta.ok("stop").await;
    let slip = pair.file.replace(r#"["beta", {"#, r#"["slip", {"#);
    pair.alpha.put("network.toml", &slip);
    assert!(pair.alpha.run(APPLY).await.out.contains("has not ended"));
    let prompt = pair
        .file
        .replace(r#"["beta", { "$ref" = "beta-mandate" }]"#, "[]")
        .replace("\"connect\"", "\"desk\"");
    pair.alpha.put("network.toml", &prompt);
    let ran = pair.alpha.run(APPLY).await;
    assert!(ran.code == Some(3) && ran.out.contains("has not ended"), "{ran:?}");

    // Its key means nothing at the vat's next URL, whether the call is changed or repeated.
    pair.alpha.ok("url revoke escrow --yes").await;
    for file in [&slip, &prompt] {
        pair.alpha.put("network.toml", file);
        let ran = pair.alpha.run(APPLY).await;
        assert!(ran.code == Some(3) && ran.out.contains("--make beta-teller"), "{ran:?}");
        assert_eq!(pair.alpha.rows("vat calls escrow --all").await.len(), 1);
    }
    let ran = pair.alpha.run(format_args!("{APPLY} --make beta-teller")).await;
    assert!(ran.out.contains("Called escrow.desk"), "{ran:?}");
}

#[tokio::test]
async fn a_file_that_leaves_a_member_with_no_key_is_not_complete() {
    let pair = Pair::new().await;
    let (old, new) = (pair.alpha.ok("key show").await, pair.alpha.ok("key prepare").await);
    pair.edit(&old, &new);
    pair.beta.ok(format_args!("{APPLY} --yes")).await;
    pair.edit("", "");
    let ran = pair.beta.run(format_args!("{APPLY} --yes")).await;
    assert!(ran.code == Some(3) && ran.out.contains("has been withdrawn"), "{ran:?}");
}

#[tokio::test]
async fn a_retirement_that_only_the_store_has_outlasts_a_restore_once_the_kernel_has_started_on_it() {
    let mut pair = Pair::new().await;
    let key = pair.beta.ok("key show").await;
    pair.alpha.ok("backup backup").await;
    let peer = Dir::new(&pair.beta.0).config().unwrap().id;
    Admin::new(Dir::new(&pair.alpha.0).admin_socket()).kernel(Command::RetirePeer { peer }).await.unwrap();
    for lines in [&["stop"][..], &["stop", "restore backup --yes", "incarnation new --yes"]] {
        for line in lines {
            pair.alpha.ok(line).await;
        }
        pair.running.push(pair.shop.run(&pair.alpha).await);
    }
    assert!(!pair.alpha.ok("member list").await.contains(&key));
}

#[tokio::test]
async fn a_connection_that_outlasts_its_peers_restore_needs_no_new_reference() {
    let mut pair = Pair::new().await;
    pair.join().await;
    pair.renew_beta().await;
    assert_eq!(pair.alpha.ok(APPLY).await, "Nothing to change.");
    pair.alpha.until("check", "of peer beta (").await;
}
