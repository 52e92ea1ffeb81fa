//! Each leg is applied once, through repeats, pruning and restores.

use std::{cell::RefCell, collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::sleep;
use vatkeep_kernel::admin::Mode;

use super::{
    A, B, C, Stage,
    market::{
        ACCOUNTS, Condition, Market, OPENING, PAYEE, PAYER, applied, gist, leg, open_ledger, wide_terms,
    },
};
use crate::{
    Promise::Money,
    follower::Follower,
    record::{Answer, Entry, random_id},
    site::until,
};

impl Stage {
    pub(super) async fn go_back(&self, kernel: usize, backup: &Path) -> Result<()> {
        self.site.restore(kernel, backup)?;
        self.site.network.new_incarnation(kernel)?;
        self.site.restart(kernel).await
    }

    pub(super) async fn expect_paid(
        &mut self,
        market: &Market,
        claim: &'static str,
        amount: i64,
    ) -> Result<()> {
        let got = market.gains(&self.site, 1).await?;
        self.expect(Money, claim, got, [-amount, amount]);
        Ok(())
    }
}

pub async fn a_leg_by_every_route(stage: &mut Stage) -> Result<()> {
    let market = Market::open(&stage.site).await?;
    market.enrol(&stage.site).await?;
    let backup = stage.back_up(A).await?;
    for _ in 0..2 {
        let got = market.pay(&stage.site, "first", 1, 10).await?;
        stage.expect(Money, "a repeated ID gets its outcome", &*got, "committed");
    }
    let got = market.pay(&stage.site, "first", 1, 11).await?;
    stage.expect(Money, "a repeated ID with other amounts is an error", &*got, "Threw");
    let rival = stage.site.deploy(C, "escrow", vatkeep_vats::ESCROW).await?;
    let rival = Market::join(&stage.site, rival, market.ledgers.clone()).await?;
    let got = rival.pay(&stage.site, "first", 1, 10).await?;
    stage.expect(Money, "a repeat at another escrow gets its outcome", &*got, "committed");
    stage.expect_paid(&market, "no other escrow pays an account's ID again", 10).await?;

    let when = Condition::new(&stage.site, "condition").await?;
    let held = market.fund(&stage.site, market.payment("held", 1, 10), &when).await?;
    let got = rival.pay(&stage.site, "held", 1, 10).await?;
    stage.expect(Money, "an ID that is on hold has no outcome at another escrow", &*got, "Threw");
    when.fulfil(&stage.site).await?;
    market.outcome(&stage.site, &held).await?;
    stage.expect_paid(&market, "no other escrow pays an ID that is on hold", 20).await?;

    market.pay(&stage.site, "swapped", 2, 10).await?;
    stage.go_back(A, &backup).await?;
    market.until_recovered(&stage.site).await?;
    let got = market.pay(&stage.site, "first", 1, 10).await?;
    stage.expect(Money, "a restored escrow learns that a repeat was committed", &*got, "committed");
    market.pay(&stage.site, "held", 1, 7).await?;
    let [payer, payee] = &market.tellers;
    market
        .settle(&stage.site, json!({"id": "swapped", "legs": [leg(payee, 2, 10), leg(payer, 2, -10)]}))
        .await?;
    let got = market.gains(&stage.site, 2).await?;
    stage.expect(Money, "a repeat with its legs in another order pays nothing twice", got, [-10, 10]);
    stage.expect_paid(&market, "a restored escrow pays nothing twice", 20).await?;

    for (vat, listing) in [
        (&market.ledgers[PAYER], "statement"),
        (&market.ledgers[PAYEE], "statement"),
        (&market.escrow, "outcomes"),
    ] {
        let page: Value = stage.site.get(vat, listing, json!([])).await?;
        stage.site.change(vat, "keep_for", json!([0])).await?;
        stage.site.change(vat, "prune", json!([page["next"]])).await?;
    }
    market.pay(&stage.site, "first", 1, 10).await?;
    rival.pay(&stage.site, "held", 1, 10).await?;
    stage.expect_paid(&market, "a pruned leg is not applied again", 20).await?;

    stage.site.wipe(A).await?;
    let heir = stage.site.deploy(A, "heir", vatkeep_vats::ESCROW).await?;
    stage.site.change(&heir, "open_without", json!(["directory"])).await?;
    stage.site.until_recovered(&heir).await?;
    let market = Market::join(&stage.site, heir, market.ledgers).await?;
    let got = market.pay(&stage.site, "first", 1, 10).await?;
    stage.verdict.require(Money, "what was paid is not then called refunded", got != "refunded", String::new);
    stage.expect_paid(&market, "an escrow that takes a lost one's place pays nothing twice", 20).await?;

    market.pay(&stage.site, "first", 3, 10).await?;
    let got = market.gains(&stage.site, 3).await?;
    stage.expect(Money, "two payers' equal IDs do not collide", got, [-10, 10]);
    Ok(())
}

/// The payment was made in the history that is lost, and its repeat times out behind two cuts.
pub async fn a_restored_escrow_that_reaches_no_ledger(stage: &mut Stage) -> Result<()> {
    const TIMEOUT_MS: u64 = 500;
    let mut market = Market::open(&stage.site).await?;
    // The cuts also hide the directory, and without that only the root takes a settlement.
    let desk = std::mem::replace(&mut market.desk, market.escrow.clone());
    market.enrol(&stage.site).await?;
    let backup = stage.back_up(A).await?;
    ensure!(market.pay(&stage.site, "paid", 1, 10).await? == "committed", "nothing was lost");
    let hurried = |id, account| {
        let mut payment = market.payment(id, account, 10);
        payment["timeout_ms"] = json!(TIMEOUT_MS);
        payment
    };
    let cut = |stage: &Stage, kernel| stage.site.proxy.cut(stage.site.ends(A), stage.site.ends(kernel));

    let (cuts, repeat) = ([B, C].map(|kernel| cut(stage, kernel)), hurried("paid", 1));
    stage.go_back(A, &backup).await?;
    market.submit(&stage.site, &repeat).await?;
    sleep(Duration::from_millis(3 * TIMEOUT_MS)).await;
    let status: Value = stage.site.get(&market.desk, "status", json!(["paid"])).await?;
    let claim = "a restored escrow that reaches no ledger does not say \"refunded\"";
    stage.verdict.require(Money, claim, status["outcome"] != "refunded", || status.to_string());
    let got = format!("{:?}", stage.site.call(&desk, "status", json!(["paid"])).await?);
    let silence = "its desk says nothing until it knows what was revoked";
    stage.verdict.require(Money, silence, got.contains("what was revoked"), || got.clone());
    drop(cuts);
    let got = market.outcome(&stage.site, &repeat).await?;
    stage.verdict.require(Money, claim, got != "refunded", String::new);
    market.until_recovered(&stage.site).await?;
    let market = Market { desk, ..market.clone() };
    let got = applied(&stage.site, &market.desk, "paid").await?;
    stage.expect(Money, "once it reaches them, it says that the ID was paid", &*got, "committed");
    stage.expect_paid(&market, "a restored escrow pays nothing twice", 10).await?;

    let (from_payee, new) = (cut(stage, C), hurried("new", 2));
    market.submit(&stage.site, &new).await?;
    let refunded = || async {
        let status: Value = stage.site.get(&market.desk, "status", json!(["new"])).await.ok()?;
        (status["outcome"] == "refunded").then_some(())
    };
    until("the payer's ledger's word to be enough for a refund", refunded).await?;
    market.wait_for_holds(&stage.site, PAYER, 0).await?;
    drop(from_payee);
    let got = (market.outcome(&stage.site, &new).await?, market.gains(&stage.site, 2).await?);
    stage.expect(
        Money,
        "a restored escrow refunds on the payer's ledger's word",
        got,
        ("refunded".into(), [0, 0]),
    );
    Ok(())
}

/// The payer's ledger is backed up under load and later goes back to that, while a back office follows it.
pub async fn a_ledger_restored_under_load(stage: &mut Stage) -> Result<()> {
    let (site, told) = (&stage.site, RefCell::new(BTreeMap::new()));
    let market = Market::open(site).await?;
    market.enrol(site).await?;
    let ledger = &market.ledgers[PAYER];
    let mut follower = Follower::<Entry>::new(site.get_url(ledger, "reader", json!([])).await?);
    let open = std::cell::Cell::new(true);
    let client = async |account: u64| {
        while open.get() {
            let (id, amount) = (random_id(&mut fastrand::Rng::new()), fastrand::i64(-600..600));
            let outcome = market.pay(site, &id, account, amount).await?;
            told.borrow_mut().insert(id, (outcome, account, amount));
            sleep(Duration::from_millis(5)).await;
        }
        anyhow::Ok(())
    };
    let from_directory = stage.part(B, C).await?;
    let lose_history = async {
        sleep(Duration::from_millis(300)).await;
        let backup = stage.back_up(B).await?;
        ensure!(market.pay(site, "everything", 1, OPENING).await? == "committed", "nothing was lost");
        sleep(Duration::from_millis(300)).await;
        follower.read(site, "statement").await?;
        open.set(false);
        stage.go_back(B, &backup).await
    };
    tokio::try_join!(lose_history, try_join_all((2..=ACCOUNTS).map(client)))?;
    let restored: Vec<Entry> = site.listing(ledger, "statement").await?;
    let shared = restored.iter().zip(&follower.rows).take_while(|(one, other)| one == other).count();

    let spent_early = market.pay(site, "everything too soon", 1, OPENING).await?;
    let kept: Value = site.get(&market.escrow, "status", json!(["everything too soon"])).await?;
    ensure!(
        spent_early == "Threw" && kept.is_null(),
        "a client spent money twice, before the ledger had recovered"
    );
    drop(from_directory);
    market.until_recovered(site).await?;
    let finished =
        || async { site.listing::<Value>(&market.escrow, "unfinished").await.ok()?.is_empty().then_some(()) };
    until("the escrow to finish its settlements", finished).await?;
    let spent_again = market.pay(site, "everything again", 1, OPENING).await?;
    let refusal = site.ask(B, &follower.line("statement")).await?;
    let Answer::Error(crate::record::Error { data: Some(parted), .. }) = &refusal else {
        bail!("a cursor from a lost history got {refusal:?}")
    };
    follower.rows.truncate(parted["last_shared"].as_u64().context("`last_shared`")? as usize);
    let kept = follower.rows.len();
    follower.cursor = parted["resume"].clone();
    follower.catch_up(site, "statement").await?;
    let statement: Vec<Entry> = site.listing(ledger, "statement").await?;
    let mut gains = BTreeMap::from([(1, OPENING)]);
    for (id, (outcome, account, amount)) in told.take() {
        let status: Value = site.get(&market.desk, "status", json!([id])).await?;
        // A try is dropped if the restore took its payer's answer.
        let is_dropped = outcome == "Threw" && status.is_null();
        let stands = status["outcome"] == outcome || is_dropped || outcome == "pending";
        ensure!(stands, "{id} was {outcome}, and is now {status}");
        *gains.entry(account).or_default() += if status["outcome"] == "committed" { amount } else { 0 };
    }
    let (conflicts, positions): (Vec<Value>, Vec<Value>) =
        (site.listing(ledger, "conflicts").await?, site.listing(ledger, "mandates").await?);

    stage.expect(Money, "a cursor from a lost history says where the two part", kept, shared);
    stage.expect(Money, "a follower that resumes has the statement", follower.rows == statement, true);
    stage.expect(Money, "each line has a time", statement.iter().all(|it| it.at.is_some()), true);
    stage.expect(Money, "what was spent in a lost history stays spent", &*spent_again, "refunded");
    stage.expect(Money, "recovery leaves no conflict", conflicts, Vec::new());
    let net = -gains.values().sum::<i64>();
    stage.expect(Money, "recovery puts a mandate's position right", &positions[0]["net"], &json!(net));
    for (account, gain) in gains {
        let got = market.gains(&stage.site, account).await?;
        stage.expect(Money, "recovery gives the balances that clients were told", got, [-gain, gain]);
    }
    let got = market.pay(&stage.site, "back", 1, -1).await?;
    stage.expect(Money, "a ledger that has recovered settles", &*got, "committed");
    market.wait_for_holds(&stage.site, PAYER, 0).await
}

/// The payee's kernel cannot say what it had seen of the payer's, so that one's moved store needs a new incarnation.
pub async fn a_move_while_a_peer_is_wiped(stage: &mut Stage) -> Result<()> {
    let site = &stage.site;
    let mut market = Market::open(site).await?;
    let directory = market.enrol(site).await?;
    ensure!(market.pay(site, "paid", 1, 10).await? == "committed", "nothing was paid");
    let when = Condition::new(site, "condition").await?;
    let deal = market.fund(site, market.payment("open", 1, 20), &when).await?;
    site.copy_store(B)?;
    site.wipe(C).await?;
    site.network.start(B)?;
    let waits = |mode: &Mode| *mode == Mode::Unconfirmed { waiting_for: vec![site.network.id(C)] };
    stage.wait_for_mode(B, waits).await?;
    when.fulfil(site).await?;
    sleep(Duration::from_secs(2)).await;
    let still_waits = waits(&site.network.status(B).await?.mode) && stage.knock(B).await.is_refusal();

    site.network.kill(B);
    site.network.new_incarnation(B)?;
    site.restart(B).await?;
    let early = market.pay(site, "after", 1, 40).await?;
    market.rebuild(site, &directory, PAYEE).await?;
    market.until_recovered(site).await?;
    let (told, outcome) = (market.outcome(site, &deal).await?, applied(site, &market.desk, "open").await?);
    let after = (market.pay(site, "after", 1, 40).await?, market.gains(site, 1).await?);

    stage.expect(Money, "a wiped peer confirms no moved store", still_waits, true);
    stage.verdict.require(
        Money,
        "its client is not told that it failed",
        ["pending", "committed"].contains(&&*told),
        || told,
    );
    stage.expect(Money, "a deal that was decided meanwhile is applied", &*outcome, "committed");
    stage.expect(Money, "no leg is taken until both ledgers have recovered", &*early, "Threw");
    stage.expect(Money, "a wipe and a move leave exact books", after, ("committed".into(), [-70, 70]));
    Ok(())
}

/// The payer's kernel is gone, and its ledger is deployed again at one that knows of no loss.
pub async fn a_ledger_replaced_at_another_kernel(stage: &mut Stage) -> Result<()> {
    let site = &stage.site;
    let market = Market::open(site).await?;
    ensure!(market.pay(site, "everything", 1, OPENING).await? == "committed", "nothing was paid");
    site.network.kill(B);
    let heir = open_ledger(site, A, "heir", json!([])).await?;
    let again =
        json!([{"id": "again", "legs": [leg(&heir, 1, -OPENING), leg(&market.tellers[PAYEE], 1, OPENING)]}]);
    let mut by_roots = again.clone();
    by_roots[0]["legs"][1]["ledger"] = site.introduce(&market.ledgers[PAYEE], A).await?.argument();
    let unconnected = gist(&site.call(&market.escrow, "settle", by_roots).await?);
    let taken = gist(&site.call(&market.escrow, "connect", json!([B.to_string(), heir.argument()])).await?);
    let connected = gist(&site.call(&market.escrow, "settle", again).await?);
    site.restart(B).await?;
    stage.expect(
        Money,
        "no other ledger takes a lost one's name or legs",
        [&*unconnected, &*taken, &*connected],
        ["Threw"; 3],
    );
    stage.expect_paid(&market, "a replaced ledger's money is not spent again", OPENING).await
}

pub async fn currencies_and_conditions(stage: &mut Stage) -> Result<()> {
    let site = &stage.site;
    let euros = open_ledger(site, B, "ledger", json!(["EUR"])).await?;
    let ledgers = [euros, open_ledger(site, C, "ledger", json!(["USD"])).await?];
    let market = Market::join(site, site.deploy(A, "escrow", vatkeep_vats::ESCROW).await?, ledgers).await?;
    let plain = open_ledger(site, A, "ledger", json!([])).await?;
    let plain = site.connect(&market.escrow, &plain, &wide_terms()).await?;
    let [euros, dollars] = &market.tellers;
    let roots = [site.introduce(&market.ledgers[0], A).await?, site.introduce(&market.ledgers[1], A).await?];
    for (place, legs) in [[euros, dollars], [euros, &plain], [&roots[0], &roots[1]]].iter().enumerate() {
        for currency in [Value::Null, json!("EUR"), json!("USD")] {
            let mut legs = [leg(legs[0], 1, -100), leg(legs[1], 1, 100)];
            legs.iter_mut().for_each(|leg| leg["currency"] = currency.clone());
            let settlement = json!({"id": format!("{place} {currency}"), "legs": legs});
            site.call(&market.escrow, "settle", json!([settlement])).await?;
        }
    }
    stage.expect_paid(&market, "one currency does not pay for another", 0).await?;

    let site = &stage.site;
    let legs = [leg(euros, 1, -90), leg(euros, 2, 90), leg(dollars, 2, -100), leg(dollars, 1, 100)];
    let (when, other) = (Condition::new(site, "one").await?, Condition::new(site, "other").await?);
    let swap = market.fund(site, json!({"id": "swap", "legs": legs}), &when).await?;
    for wanted in ["pending", "committed"] {
        for (when, wanted) in
            [(when.promise.argument(), wanted), (other.promise.argument(), "Threw"), (Value::Null, "Threw")]
        {
            let got = market.settle(&stage.site, json!({"id": "swap", "legs": legs, "when": when})).await?;
            stage.expect(Money, "an ID may be repeated only with its own `when`", &*got, wanted);
        }
        if wanted == "pending" {
            when.fulfil(&stage.site).await?;
            market.outcome(&stage.site, &swap).await?;
            stage.site.restart(A).await?;
        }
    }
    let got = market.gains(&stage.site, 1).await?;
    stage.expect(Money, "legs that balance in each currency commit", got, [-90, 100]);
    Ok(())
}
