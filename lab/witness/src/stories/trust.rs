//! What a client's references, a mandate and a member's key allow.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    A, B, Stage,
    market::{Condition, Market, PAYEE, PAYER, leg, open_ledger, wide_terms},
};
use crate::{Promise::Authority, record::Answer, site::Url};

const FORTUNE: i64 = 1_000_000_000_000_000;

/// Every method in the examples' manual that changes something or hands out a reference, but for `settle` and `submit_file`.
fn powers(any: &Url) -> Vec<(&'static str, Value)> {
    vec![
        ("reserve", json!(["x", 0, 1, FORTUNE, any.argument()])),
        ("commit", json!([])),
        ("join", json!([any.argument(), "x", "x", 1, false])),
        ("exchange", json!(["x", {"$bytes": ""}])),
        ("open_accounts", json!([99, 1, FORTUNE])),
        ("resolve", json!([1, "commit", "note"])),
        ("mandate", json!(["x", wide_terms()])),
        ("revoke_mandate", json!(["0"])),
        ("shift_position", json!(["0", 1])),
        ("connect", json!(["x", any.argument()])),
        ("disconnect", json!(["1"])),
        ("teller", json!(["1", [[1, 10]]])),
        ("revoke_teller", json!([any.argument()])),
        ("prune", json!([1])),
        ("keep_for", json!([0])),
        ("split", json!(["x", [[0, "1"]]])),
        ("enrol", json!(["0123456789abcdef/directory"])),
        ("recovery_key", json!([])),
        ("gone", json!(["directory"])),
        ("open_without", json!(["directory"])),
        ("dismiss", json!(["x"])),
        ("desk", json!([])),
        ("reader", json!([])),
    ]
}

pub async fn what_a_client_holds(stage: &mut Stage) -> Result<()> {
    let (site, verdict) = (&stage.site, &mut stage.verdict);
    let market = Market::open(site).await?;
    let [payer, payee] = &market.tellers;
    let narrow = site.get_url(&market.escrow, "teller", json!([B.to_string(), [[2, 3]]])).await?;
    let statement = site.get_url(&market.ledgers[PAYER], "reader", json!([])).await?;
    let statement = site.introduce(&statement, A).await?;
    let outcomes = site.get_url(&market.escrow, "reader", json!([])).await?;
    for held in [&market.desk, payer, &narrow, &statement, &outcomes] {
        for (method, args) in powers(held) {
            let answer = site.call(held, method, args).await?;
            let claim = "a desk, a teller or a reader has no other power";
            verdict.require(Authority, claim, answer.code() == Some("NoSuchMethod"), || {
                format!("{method}: {answer:?}")
            });
        }
    }

    let private = site.call(&market.escrow, "decide", json!([])).await?.code() == Some("NoSuchMethod");
    verdict.require(Authority, "not even an escrow's root can decide a settlement", private, String::new);

    let own = open_ledger(site, A, "own-ledger", json!([])).await?;
    let own_escrow = site.deploy(A, "own-escrow", vatkeep_vats::ESCROW).await?;
    let own_teller = site.connect(&own_escrow, &own, &wide_terms()).await?;
    let own_mandate = site.get_url(&own, "mandate", json!(["x", wide_terms()])).await?;
    let payers = [&own, &own_teller, &own_mandate, &market.desk, &statement, &outcomes, &narrow];
    let mut attempts = Vec::from_iter(payers.map(|from| json!([leg(from, 1, -5), leg(payee, 1, 5)])));
    attempts.extend([
        json!([leg(payer, 1, -1), leg(payee, 1, 2)]),
        json!([leg(payer, 1, i64::MAX), leg(payee, 1, i64::MAX), leg(payee, 2, 2)]),
        json!([leg(payer, 1, i64::MIN), leg(payee, 1, i64::MIN)]),
        json!([leg(payer, 1, i64::MIN), leg(payee, 1, i64::MAX), leg(payee, 2, 1)]),
        json!([leg(payer, 1, -FORTUNE), leg(payer, 1, FORTUNE)]),
        json!([leg(payer, 1, -600), leg(payer, 1, -600), leg(payee, 1, 1200)]),
        json!([leg(payee, 1, 5)]),
    ]);
    for (number, legs) in attempts.iter().enumerate() {
        for desk in [&market.desk, &own_escrow] {
            site.call(desk, "settle", json!([{"id": number.to_string(), "legs": legs}])).await?;
            let gains = market.gains(site, 1).await?;
            let claim = "only a balanced settlement within its tellers' scope moves money";
            verdict.require(Authority, claim, gains == [0, 0], || format!("{gains:?} after {legs}"));
        }
    }

    let within =
        |id| json!({"id": id, "legs": [leg(&narrow, 2, -5), leg(payee, 2, 5)], "timeout_ms": u64::MAX});
    let before = market.settle(site, within("before")).await?;
    site.change(&market.escrow, "revoke_teller", json!([narrow.argument()])).await?;
    site.restart(A).await?;
    let after = market.settle(site, within("after")).await?;
    let made = market.money_made(site).await?;
    stage.expect(
        Authority,
        "a teller works until it is revoked",
        [&*before, &*after],
        ["committed", "Threw"],
    );
    stage.expect(Authority, "a client makes no money", made, 0);
    market.wait_for_holds(&stage.site, PAYER, 0).await?;
    market.wait_for_holds(&stage.site, PAYEE, 0).await
}

pub async fn a_mandates_bounds(stage: &mut Stage) -> Result<()> {
    const LIMIT: i64 = 500;
    let market = Market::open(&stage.site).await?;
    let (ledger, name) = (&market.ledgers[PAYER], A.to_string());
    let terms = json!({"debit": [[1, 2]], "credit": [[3, 3]], "limit": LIMIT});
    let mandate = stage.site.get_url(ledger, "mandate", json!([name, terms])).await?;
    let mandate = stage.site.introduce(&mandate, A).await?;
    // An escrow cannot use up the IDs of an account that it may not debit.
    for (id, account, amount, wanted) in [("debit", 3, 5, "Threw"), ("credit", 2, -5, "refunded")] {
        let got = market.pay(&stage.site, id, account, amount).await?;
        stage.expect(Authority, "a mandate reaches only the accounts in its scope", &*got, wanted);
    }
    let site = &stage.site;
    let crowd = try_join_all((0..40).map(async |id: u32| market.pay(site, &id.to_string(), 1, 30).await));
    tokio::try_join!(crowd, site.restart(B))?;
    let got = market.gains(site, 1).await?;
    stage.expect(Authority, "settlements at once fill a mandate's limit, and no more", got, [-480, 480]);

    // Its holder reserves and commits with no other leg.
    let holder = stage.site.deploy(A, "holder", vatkeep_vats::BENCH).await?;
    let payer = stage.site.get_url(&holder, "payer", json!([mandate.argument(), 0])).await?;
    let alone = async |id: &str, amount: i64| {
        stage.site.change(&payer, "pay", json!([[id, 3, amount]])).await.map(|is_paid| is_paid == true)
    };
    let got = [alone("a", FORTUNE).await?, alone("b", 480 + LIMIT - 10).await?, alone("c", 11).await?];
    let site = &stage.site;
    let when = Condition::new(site, "condition").await?;
    let open = market.fund(site, market.payment("open", 2, 5), &when).await?;
    site.change(ledger, "revoke_mandate", json!([name])).await?;
    site.restart(B).await?;
    let revoked = (alone("d", 1).await?, market.pay(site, "revoked", 2, 5).await?);
    when.fulfil(site).await?;
    let open = market.outcome(site, &open).await?;
    site.get_url(ledger, "renew_mandate", json!([name])).await?;
    let revived = alone("e", 1).await?;
    stage.expect(
        Authority,
        "a mandate's holder moves the total by at most the limit",
        got,
        [false, true, false],
    );
    stage.expect(
        Authority,
        "a revoked mandate fails where it was imported",
        revoked,
        (false, "Threw".into()),
    );
    stage.expect(Authority, "a revoked mandate's holds still end", &*open, "committed");
    stage.expect(Authority, "a new mandate of the same name does not revive it", revived, false);
    Ok(())
}

/// The escrow's leader withdraws the payer's key, and is lost with its disk. Each copy has a roster of its own.
pub async fn a_withdrawn_key(stage: &mut Stage) -> Result<()> {
    let (site, network) = (&stage.site, &stage.site.network);
    for slot in site.slots(A) {
        site.part_roster(slot)?;
        site.restart(slot).await?;
        stage.leader_of_all().await?;
    }
    let market = Market::open(site).await?;
    let (key, payment) = (stage.vatkeep(B, "key show").await?.1, market.payment("stolen", 1, 10));
    let change = async |slot, flag| {
        let (code, said) = stage.vatkeep(slot, &format!("member set k{B} {flag} {}", key.trim())).await?;
        ensure!(code == Some(0), "{said}");
        Ok(())
    };
    let mut leader = stage.leader_of_all().await?;
    let roster = network.dir(leader).join("roster.toml");
    let old = std::fs::read(&roster)?;
    change(leader, "--withdraw-key").await?;
    network.wipe(leader)?;
    std::fs::write(roster, old)?;
    std::fs::remove_file(network.dir(leader).join("roster.history")).context("roster.history")?;
    market.submit(site, &payment).await?;
    let mut seen = Vec::new();
    for round in 0..6 {
        if round == 4 {
            site.slots(A).for_each(|slot| network.kill(slot));
        }
        network.start_all().await?;
        leader = stage.leader_of_all().await?;
        sleep(Duration::from_millis(700)).await;
        let summary: Value = site.get(&market.ledgers[PAYER], "summary", json!([])).await?;
        seen.push((summary["open_holds"].clone(), market.gains(site, 1).await?));
        network.kill(leader);
    }
    network.start_all().await?;
    let (leader, later) = (stage.leader_of_all().await?, market.payment("later", 2, 10));
    market.submit(site, &later).await?;
    change(super::operators::next(leader), "--add-key").await?;
    let first = site.ask(A, &market.line(&payment)).await?;
    // Once all three have been down, only the last leader's clock can tell for how long.
    let outcome = match first {
        it if it.is_dropped_as_late() => {
            ensure!(market.gains(site, 1).await? == [0, 0], "a try that was dropped has moved money");
            market.settle(site, payment).await?
        }
        Answer::Error(it) => it.message,
        _ => market.outcome(site, &payment).await?,
    };
    let later = market.outcome(site, &later).await?;
    for got in seen {
        stage.expect(
            Authority,
            "a withdrawn key settles nothing, whichever copy leads",
            got,
            (json!(0), [0, 0]),
        );
    }
    stage.expect(
        Authority,
        "what waited for a key goes on once a follower admits it",
        [&*outcome, &*later],
        ["committed"; 2],
    );
    Ok(())
}
