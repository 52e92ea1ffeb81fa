//! The example escrow must not guess when a disk or a link is lost half-way through a settlement.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    A, B, C, Stage,
    market::{Condition, Market, PAYER, applied},
};
use crate::{
    Promise::{Backpressure, Money},
    directory::Directory,
    record::{Answer, Form, Hold, Status},
    site::{Url, until},
    storm::lose_power,
};

/// An escrow at A, and a settlement that moves 10 from each of the ledgers at A and B to the one at C. That has the directory.
struct Bank {
    directory: Directory,
    escrow: Url,
    ledgers: Vec<Url>,
    settle: Value,
}

impl Bank {
    /// Begins the settlement while C is out of reach, and returns once the other two legs are on hold.
    async fn begin(
        stage: &Stage,
        has_tellers: bool,
        when: Option<&Condition>,
    ) -> Result<(Self, vatkeep_proxy::Fault)> {
        let (site, mut ledgers, mut legs) = (&stage.site, Vec::new(), Vec::new());
        let escrow = site.deploy(A, "escrow", vatkeep_vats::ESCROW).await?;
        let directory = Directory::deploy(site, super::D).await?;
        directory.enrol(site, &escrow, "escrow").await?;
        for (kernel, amount) in [(A, -10), (B, -10), (C, 20)] {
            let ledger = site.deploy(kernel, "ledger", vatkeep_vats::LEDGER).await?;
            directory.enrol(site, &ledger, "ledger").await?;
            site.get::<u64>(&ledger, "open_accounts", json!([1, 1, 100])).await?;
            let imported = if has_tellers {
                site.connect(&escrow, &ledger, &json!({"debit": [[1, 1]], "limit": 100})).await?
            } else {
                let root = site.introduce(&ledger, A).await?;
                site.change(&escrow, "connect", json!([kernel.to_string(), root.argument()])).await?;
                root
            };
            legs.push(json!({"ledger": imported.argument(), "account": 1, "amount": amount}));
            ledgers.push(ledger);
        }
        let when = when.map(|when| when.promise.argument());
        let settle = escrow.call("settle", json!([{"id": "s", "legs": legs, "when": when}]), Some("s"));
        let (bank, cut) = (Self { directory, escrow, ledgers, settle }, stage.part(A, C).await?);
        site.door(A).send(0, Form::Call, &bank.settle).await;
        for ledger in &bank.ledgers[..C] {
            until("a hold", || async { site.listing::<Hold>(ledger, "holds").await.ok()?.pop() }).await?;
        }
        Ok((bank, cut))
    }

    /// Cuts B off once the escrow has the answers to all that it has asked there, as a call behind those shows.
    async fn part_from_b(&self, stage: &Stage) -> Result<vatkeep_proxy::Fault> {
        let at_a = stage.site.introduce(&self.ledgers[B], A).await?;
        stage.site.get::<Value>(&at_a, "summary", json!([])).await?;
        stage.part(A, B).await
    }

    async fn balance(&self, stage: &Stage, kernel: usize) -> Result<(Value, Value)> {
        let mut shown: Value = stage.site.get(&self.ledgers[kernel], "balance", json!([1])).await?;
        Ok((shown["balance"].take(), shown["held"].take()))
    }

    async fn rebuild_b(&mut self, stage: &Stage) -> Result<()> {
        self.ledgers[B] = stage.site.deploy(B, "ledger", vatkeep_vats::LEDGER).await?;
        self.directory.enrol(&stage.site, &self.ledgers[B], "ledger").await?;
        stage.site.until_recovered(&self.ledgers[B]).await
    }

    async fn expect_paid(&self, stage: &mut Stage, claim: &'static str) -> Result<()> {
        let outcome = applied(&stage.site, &self.escrow, "s").await?;
        stage.expect(Money, claim, &*outcome, "committed");
        for (kernel, balance) in [(A, 90), (B, 90), (C, 120)] {
            stage.site.until_recovered(&self.ledgers[kernel]).await?;
            let got = self.balance(stage, kernel).await?;
            stage.expect(Money, claim, got, (json!(balance), json!(0)));
        }
        Ok(())
    }

    async fn outcome(&self, stage: &Stage) -> Result<(String, bool, Vec<usize>)> {
        let Answer::Result(status) = stage.site.ask(A, &self.settle).await? else {
            anyhow::bail!("the settlement was rejected")
        };
        let Status { outcome, applied, in_doubt, .. } = serde_json::from_value(status)?;
        Ok((outcome, applied, in_doubt))
    }
}

/// The backup has the settlement undecided. In the history that is then lost, it commits.
pub async fn a_restored_escrow(stage: &mut Stage) -> Result<()> {
    let (bank, cut) = Bank::begin(stage, false, None).await?;
    let backup = stage.back_up(A).await?;
    drop(cut);
    let got = bank.outcome(stage).await?;
    stage.expect(Money, "a settlement outlasts a cut", got, ("committed".into(), true, vec![]));
    stage.go_back(A, &backup).await?;

    let (outcome, ..) = bank.outcome(stage).await?;
    stage.verdict.require(Money, "a restored escrow does not guess", outcome != "refunded", String::new);
    bank.expect_paid(stage, "a commit that a restored escrow lost is applied beside it too").await
}

pub async fn a_ledger_lost_before_its_commit(stage: &mut Stage) -> Result<()> {
    let (bank, cut) = Bank::begin(stage, true, None).await?;
    let from_b = bank.part_from_b(stage).await?;
    drop(cut);
    lose_a_committed_leg(stage, bank, from_b).await
}

pub async fn a_ledger_lost_before_the_decision(stage: &mut Stage) -> Result<()> {
    let when = Condition::new(&stage.site, "condition").await?;
    let (mut bank, cut) = Bank::begin(stage, false, Some(&when)).await?;
    let from_b = bank.part_from_b(stage).await?;
    drop(cut);
    let funded = || async {
        let status: Value = stage.site.get(&bank.escrow, "status", json!(["s"])).await.ok()?;
        (status["funded"] == true).then_some(())
    };
    until("the settlement to be funded", funded).await?;
    stage.site.wipe(B).await?;
    drop(from_b);

    bank.rebuild_b(stage).await?;
    let got = bank.balance(stage, B).await?;
    stage.expect(
        Money,
        "a rebuilt ledger has a funded deal's hold again as it opens",
        got,
        (json!(100), json!(10)),
    );
    when.fulfil(&stage.site).await?;
    bank.expect_paid(stage, "a deal commits on a hold that was given back").await
}

async fn lose_a_committed_leg(stage: &mut Stage, mut bank: Bank, from_b: vatkeep_proxy::Fault) -> Result<()> {
    let moved = || async { (bank.balance(stage, C).await.ok()?.0 == 120).then_some(()) };
    until("the legs that can be reached to commit", moved).await?;
    stage.site.wipe(B).await?;
    drop(from_b);

    let got = bank.outcome(stage).await?;
    stage.expect(
        Money,
        "the lost leg is listed, and not refunded",
        got,
        ("committed".into(), false, vec![B]),
    );
    let got = bank.balance(stage, A).await?;
    stage.expect(Money, "the other legs stand", got, (json!(90), json!(0)));
    bank.rebuild_b(stage).await?;
    bank.expect_paid(stage, "a rebuilt ledger is given the leg that it lost").await
}

/// The payee's ledger is cut off once it has its hold, and the escrow loses power after it has answered.
pub async fn an_answer_at_the_decision(stage: &mut Stage) -> Result<()> {
    let site = &stage.site;
    let (market, when) = (Market::open(site).await?, Condition::new(site, "condition").await?);
    let mut payment = market.payment("early", 1, 10);
    payment["wait_until"] = json!("decided");
    let payment = market.fund(site, payment, &when).await?;
    let cut = stage.part(A, C).await?;
    when.fulfil(site).await?;
    let first = site.ask(A, &market.line(&payment)).await?;
    drop(lose_power(site, A.into()).await?);
    site.restart(A).await?;
    drop(cut);
    let outcome = applied(site, &market.desk, "early").await?;
    let (again, gains) = (site.ask(A, &market.line(&payment)).await?, market.gains(site, 1).await?);

    let early = Answer::Result(json!({"id": "early", "outcome": "committed", "applied": false}));
    stage.expect(Money, "an answer at the decision waits for no ledger", &first, &early);
    stage.expect(Money, "its key keeps that answer", again, early);
    stage.expect(Money, "it is applied after a crash", (&*outcome, gains), ("committed", [-10, 10]));
    Ok(())
}

/// Payments with a short timeout go on coming while the payee's ledger is cut off for ten times as long.
pub async fn a_cut_that_outlasts_the_timeout(stage: &mut Stage) -> Result<()> {
    const TIMEOUT_MS: u64 = 400;
    const PAYMENTS: u64 = 200;
    let site = &stage.site;
    let market = Market::open(site).await?;
    let cut = stage.part(A, C).await?;
    let try_once = async |number: u64| {
        sleep(Duration::from_millis(number * 10 * TIMEOUT_MS / PAYMENTS)).await;
        let mut payment = market.payment(&number.to_string(), 1, 1);
        payment["timeout_ms"] = json!(TIMEOUT_MS);
        let tried = site.door(A).send(0, Form::Call, &market.line(&payment)).await;
        (tried.answer.is_refusal(), payment)
    };
    let tried = join_all((0..PAYMENTS).map(try_once)).await;
    market.wait_for_holds(site, PAYER, 0).await?;
    drop(cut);
    let mut ends = Vec::new();
    for (is_refused, payment) in &tried {
        let status: Option<Status> = site.get(&market.desk, "status", json!([payment["id"]])).await?;
        ends.push(match status {
            None => *is_refused,
            Some(_) => !is_refused && market.outcome(site, payment).await? == "refunded",
        });
    }
    let after = (market.pay(site, "after", 1, 1).await?, market.gains(site, 1).await?);

    let taken_late = tried[PAYMENTS as usize / 2..].iter().filter(|(is_refused, _)| !is_refused).count();
    stage.expect(Backpressure, "a cut that outlasts an expiry refuses new calls", taken_late, 0);
    for is_right in ends {
        stage.expect(Money, "what a long cut strands is refunded, or was never begun", is_right, true);
    }
    stage.expect(Money, "settlements commit again after a long cut", after, ("committed".into(), [-1, 1]));
    Ok(())
}
