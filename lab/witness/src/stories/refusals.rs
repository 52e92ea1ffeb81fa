//! What an escrow refuses, and what it still says, while a ledger is out of its reach for a while or for good.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::{
    A, B, C, Stage,
    market::{Condition, Market, PAYEE, PAYER, leg},
};
use crate::{
    Promise::Money,
    record::{Answer, Form, Status},
    site::until,
};

impl Stage {
    async fn retire(&self, kernel: usize, peer: usize) -> Result<()> {
        let leader = self.site.network.ready(kernel).await?;
        let (code, said) = self.vatkeep(leader, &format!("peer retire k{peer} --yes")).await?;
        ensure!(code == Some(0), "{said}");
        Ok(())
    }
}

pub async fn a_restored_escrow_with_a_full_link(stage: &mut Stage) -> Result<()> {
    let site = &stage.site;
    site.network.configure(A, |config| config.limits.peer_outbox_entries = 100)?;
    site.restart(A).await?;
    let market = Market::open(site).await?;
    market.enrol(site).await?;
    ensure!(market.pay(site, "first", 1, 1).await? == "committed", "nothing was paid");
    site.network.kill(B);
    let (mut queued, mut is_full) = (Vec::new(), false);
    while !is_full {
        ensure!(queued.len() < 900, "the link never filled");
        let mut payment = market.payment(&queued.len().to_string(), 1, 1);
        payment["timeout_ms"] = json!(600_000);
        let tried =
            site.door(A).send_within(Duration::from_millis(20), 0, Form::Call, &market.line(&payment)).await;
        is_full = tried.answer.code() == Some("OutboxFull");
        queued.push(payment);
    }
    stage.go_back(A, &stage.back_up(A).await?).await?;
    let names_it = || async {
        let recovery: Value = site.get(&market.escrow, "recovery", json!([])).await.ok()?;
        recovery["waits_for"]
            .as_array()?
            .iter()
            .map(|it| &it["name"])
            .eq([&json!(B.to_string())])
            .then_some(())
    };
    let names_it = until("`recovery` to name the ledger", names_it).await.is_ok();
    site.restart(B).await?;
    market.until_recovered(site).await?;
    let mut paid = 1;
    for payment in queued {
        paid += i64::from(market.settle(site, payment).await? == "committed");
    }
    stage.expect(Money, "a restored escrow names the ledger that it waits for", names_it, true);
    stage.expect_paid(&market, "what filled its link is then paid at most once", paid).await
}

pub async fn an_escrow_restored_from_before_its_ledgers(stage: &mut Stage) -> Result<()> {
    let first = Market::open(&stage.site).await?;
    ensure!(first.pay(&stage.site, "first", 1, 1).await? == "committed", "nothing was paid");
    let heir = stage.site.deploy(A, "heir", vatkeep_vats::ESCROW).await?;
    let (desk, backup) = (stage.site.get_url(&heir, "desk", json!([])).await?, stage.back_up(A).await?);
    Market::join(&stage.site, heir.clone(), first.ledgers.clone()).await?;
    for _ in 0..2 {
        stage.go_back(A, &backup).await?;
        let root = stage.site.introduce(&first.ledgers[PAYER], A).await?;
        let within = |ledger| json!([leg(ledger, 1, -1), leg(ledger, 2, 1)]);
        for settlement in [
            json!({"id": "by its root", "legs": within(&root)}),
            json!({"id": "hurried", "legs": within(&root), "timeout_ms": 1}),
            json!({"id": "at no ledger", "legs": within(&desk)}),
            json!({"id": "empty", "legs": []}),
            json!({"id": "lone", "legs": [leg(&root, 1, 0)]}),
        ] {
            for target in [&heir, &desk] {
                let got = stage.site.call(target, "settle", json!([settlement])).await?;
                stage.expect(
                    Money,
                    "an escrow that has lost its ledgers settles nothing",
                    got.result(),
                    None,
                );
            }
        }
    }
    stage.site.change(&heir, "open_without", json!(["directory"])).await?;
    let market = Market::join(&stage.site, heir, first.ledgers).await?;
    market.until_recovered(&stage.site).await?;
    for id in ["first", "second"] {
        let got = market.pay(&stage.site, id, 1, 1).await?;
        stage.expect(Money, "it settles once it has connected them again", &*got, "committed");
    }
    stage.expect_paid(&market, "it does not pay what another escrow has", 2).await
}

/// A commit cannot leave for the payee's ledger, and then each kernel retires the other.
pub async fn a_commit_for_a_retired_ledger(stage: &mut Stage) -> Result<()> {
    let (site, network) = (&stage.site, &stage.site.network);
    let (market, when) = (Market::open(site).await?, Condition::new(site, "condition").await?);
    let (escrow, ledger) = (&market.escrow, &market.ledgers[PAYEE]);
    let addresses = [format!("{}/escrow", network.id(A)), format!("{}/ledger", network.id(C))];
    ensure!(market.pay(site, "paid", 1, 1).await? == "committed", "nothing was paid");
    let stuck = market.fund(site, market.payment("stuck", 1, 10), &when).await?;
    site.slots(C).for_each(|slot| network.kill(slot));
    when.fulfil(site).await?;
    let is_committed = || async {
        (site.get::<Status>(escrow, "status", json!(["stuck"])).await.ok()?.outcome == "committed")
            .then_some(())
    };
    until("the commit", is_committed).await?;
    stage.retire(A, C).await?;
    site.restart(stage.leader_of_all().await?).await?;
    let leader = stage.leader_of_all().await?;
    stage.expect_check(leader, "leg_in_doubt", true, "a commit for a retired ledger is critical").await?;

    let site = &stage.site;
    let answers = [market.pay(site, "paid", 1, 1).await?, market.pay(site, "new", 1, 1).await?];
    let is_unknown = site.get::<Value>(escrow, "status", json!(["new"])).await?.is_null();
    let undone = site.call(escrow, "resolve", json!(["stuck", PAYEE, "release", "by hand"])).await?;
    let outcomes: Value = site.get(escrow, "outcomes", json!([])).await?;
    site.change(escrow, "keep_for", json!([0])).await?;
    site.change(escrow, "prune", json!([outcomes["next"]])).await?;
    site.change(escrow, "gone", json!([addresses[1]])).await?;
    let told = site.ask(A, &market.line(&stuck)).await?;
    let unfinished =
        Vec::from_iter(site.listing::<Status>(escrow, "unfinished").await?.into_iter().map(|it| it.id));
    let got = (answers.each_ref().map(String::as_str), is_unknown);
    stage.expect(Money, "a retired ledger's IDs keep their answers", got, (["committed", "Threw"], true));
    stage.expect(Money, "no operator can release a leg of a commit", undone.code(), Some("Threw"));
    let wanted = json!({"id": "stuck", "outcome": "committed", "applied": false, "in_doubt": [PAYEE]});
    stage.expect(Money, "its client is told of the leg in doubt", told, Answer::Result(wanted));
    stage.expect(Money, "it stays listed, through a prune too", unfinished, vec!["stuck".into()]);

    stage.site.network.start_all().await?;
    stage.retire(C, A).await?;
    let leader = stage.site.network.ready(C).await?;
    stage.expect_check(leader, "overdue_hold", true, "a retired escrow's hold is critical").await?;
    let hold =
        stage.site.listing::<Value>(ledger, "holds").await?.pop().context("the hold is gone")?["hold"].take();
    stage.site.change(ledger, "gone", json!([addresses[0]])).await?;
    stage.site.change(ledger, "resolve", json!([hold, "commit", "by hand"])).await?;
    let again = stage.site.call(ledger, "resolve", json!([hold, "release", "by hand"])).await?;
    stage.expect(Money, "a hold is resolved only one way", again.code(), Some("Threw"));
    stage.expect_check(leader, "overdue_hold", false, "the alarm ends once the hold is resolved").await?;
    stage.expect_paid(&market, "a leg that is resolved by hand leaves exact books", 11).await
}
