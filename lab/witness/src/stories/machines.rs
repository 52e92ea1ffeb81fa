//! Settlements on machines that lack memory, space or connections, or whose disk flips a bit.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use serde_json::{Value, json};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::sleep};
use vatkeep_abi::Effect::DidNotRun;

use super::{
    A, B, C, Stage,
    market::{ACCOUNTS, Condition, Market, PAYEE, PAYER, gist},
    plan, rejection, sending,
};
use crate::{
    Promise::{Alarms, Authority, Backpressure, Disks, Keys, Money},
    record::{Answer, End, Form, random_id},
    site::{LIMIT, until},
};

impl Stage {
    async fn readiness(&self, kernel: usize) -> Result<u16> {
        Ok(self.site.http(kernel, "GET /health/ready", "").await?.0)
    }

    /// Makes calls until the kernel finds that its disk is full.
    async fn fill_disk(&self, kernel: usize) -> Result<()> {
        self.site.disk(kernel.into()).set_room(Some(0)).await?;
        for id in 10_000..12_000 {
            // A message to its own vat may never be logged, and so would use up none of the log's spare segments.
            let mut call = sending(if kernel == B { A } else { B }, true, plan(id, End::Return));
            call.errands[0].ballast_bytes = 20_000;
            let line = self.actors[kernel].call(
                "act",
                json!([call, null, {"$bytes": "AAAA".repeat(5000)}]),
                Some(&id.to_string()),
            );
            if self.site.door(kernel).send(0, Form::Call, &line).await.answer.code() == Some("Busy") {
                return Ok(());
            }
        }
        bail!("the disk of kernel {kernel} never filled")
    }

    fn segments(&self, kernel: usize) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
        let mut segments = BTreeMap::new();
        for file in std::fs::read_dir(self.site.network.store_dir(kernel))? {
            let path = file?.path();
            if path.file_stem().is_some_and(|stem| stem == "log") {
                segments.insert(path.clone(), std::fs::read(path)?);
            }
        }
        Ok(segments)
    }
}

/// The payee's ledger restarts with 6 GiB of addresses, while a commit waits for it.
pub async fn a_ledger_with_too_few_addresses(stage: &mut Stage) -> Result<()> {
    let site = &stage.site;
    let (market, when) = (Market::open(site).await?, Condition::new(site, "condition").await?);
    let payment = market.fund(site, market.payment("waiting", 1, 10), &when).await?;
    site.network.kill(C);
    when.fulfil(site).await?;
    market.wait_for_holds(site, PAYER, 0).await?;
    stage.start_with(C, "ulimit -v 6291456");
    site.restart(C).await?;
    let unready = || async {
        let (status, why) = site.http(C, "GET /health/ready", "").await.ok()?;
        (status == 503 && why.contains("cannot run a vat")).then_some(())
    };
    let is_unready = until("the ledger's kernel to say so", unready).await.is_ok();
    stage.start_with(C, "true");
    site.restart(C).await?;
    let got = (market.outcome(site, &payment).await?, market.gains(site, 1).await?);
    stage.expect(Alarms, "a machine that cannot run a vat is not ready", is_unready, true);
    stage.expect(Money, "a failure of the host consumes no commit", got, ("committed".into(), [-10, 10]));
    Ok(())
}

/// The last record that was confirmed holds 1,500 zero bytes.
pub async fn a_flipped_bit_among_zeros(stage: &mut Stage) -> Result<()> {
    let (site, network) = (&stage.site, &stage.site.network);
    let market = Market::open(site).await?;
    let _cuts = (stage.part(A, B).await?, stage.part(A, C).await?);
    let (mut payment, before) = (market.payment("zeros", 1, 10), stage.segments(A)?);
    payment["legs"][0]["memo"] = json!({"$bytes": "AAAA".repeat(500)});
    market.submit(site, &payment).await?;
    network.kill(A);
    let find_id = |(path, bytes): (PathBuf, Vec<u8>)| {
        let ids = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"zeros")));
        (!ids.is_empty() && before.get(&path) != Some(&bytes)).then_some((path, bytes, ids))
    };
    let (path, sound, ids) = stage.segments(A)?.into_iter().find_map(find_id).context("the record")?;
    // The file may hold the record twice. The last case spares one, and so may let the kernel write again.
    let last = &ids[ids.len() - 1..];
    for (places, past, is_every) in
        [(&ids[..], 0, true), (&ids, 400, true), (&ids, 1000, true), (last, 0, false)]
    {
        let mut bytes = sound.clone();
        places.iter().for_each(|id| bytes[id + past] ^= 4);
        std::fs::write(&path, bytes)?;
        let earlier = std::fs::read_to_string(network.log(A))?.len();
        let answer = match stage.site.restart(A).await {
            Ok(()) => Some(site.ask(A, &market.desk.look_up("zeros")).await?),
            Err(_) => None,
        };
        let logged = std::fs::read_to_string(network.log(A))?.split_off(earlier);
        let is_reported = answer.is_none() && logged.contains("damage");
        let is_mended = !is_every && answer == Some(Answer::Pending(true));
        let claim =
            "a flipped bit in the last confirmed record is reported as damage, or mended from a sound copy";
        stage.verdict.require(Disks, claim, is_reported || is_mended, || format!("{answer:?} {logged}"));
        network.kill(A);
    }
    Ok(())
}

pub async fn a_repeat_at_a_busy_or_full_kernel(stage: &mut Stage) -> Result<()> {
    stage.site.network.configure(A, |config| {
        (config.limits.open_requests, config.limits.peer_outbox_entries) = (8, 40);
        config.limits.short_outbox_entries = 40;
    })?;
    stage.site.restart(A).await?;
    let (site, door) = (&stage.site, stage.site.door(A));
    let market = Market::open(site).await?;
    let done = market.payment("done", 1, 10);
    market.outcome(site, &done).await?;
    let repeats = async || {
        let (line, look_up) = (market.line(&done), market.desk.look_up("done"));
        join_all([&line, &look_up].repeat(10).into_iter().map(|line| door.send(0, Form::Call, line))).await
    };
    let cut = stage.part(A, C).await?;
    let stuck = Vec::from_iter((0..60).map(|id| market.line(&market.payment(&id.to_string(), 2, 1))));
    let (first, mut repeated) =
        tokio::join!(join_all(stuck.iter().map(|line| door.send(0, Form::Call, line))), repeats());
    // Payments that arrive together share an entry, so it takes single ones to fill the outbox.
    let mut last = None;
    for id in 0..1000 {
        let line = market.line(&market.payment(&format!("filler {id}"), 2, 1));
        let tried = door.send_within(Duration::from_millis(20), 0, Form::Call, &line).await;
        if matches!(last.insert(tried).answer, Answer::Error(_)) {
            break;
        }
    }
    let second = join_all(stuck.iter().map(|line| door.send(0, Form::Call, line))).await;
    stage.fill_disk(A).await?;
    repeated.extend(repeats().await);
    let third = join_all(stuck.iter().map(|line| door.send(0, Form::Call, line))).await;
    let full = stage.readiness(A).await?;
    site.disk(A.into()).set_room(None).await?;
    drop(cut);
    let mut ran = Vec::new();
    for id in 0..stuck.len() {
        ran.push(!site.get::<Value>(&market.desk, "status", json!([id.to_string()])).await?.is_null());
    }

    for tried in repeated {
        let is_true = rejection(&tried.answer).is_none_or(|(_, effect)| effect != DidNotRun);
        let claim = "a busy or full kernel never says that a committed key did not run";
        stage.verdict.require(Keys, claim, is_true, || format!("{tried:?}"));
    }
    for (id, ran) in ran.into_iter().enumerate() {
        let answers = [&first, &second, &third].map(|tries| &tries[id].answer);
        let claim = "a busy or full kernel never says that an open key did not run";
        stage.verdict.require(Keys, claim, !(ran && answers[2].is_refusal()), || format!("{answers:?}"));
    }
    let refusals = second
        .iter()
        .chain(&last)
        .filter(|it| matches!(it.answer, Answer::Error(_)) && it.answer.is_refusal());
    let codes = std::collections::BTreeSet::from_iter(refusals.map(|it| gist(&it.answer)));
    stage.expect(
        Backpressure,
        "a full outbox gives OutboxFull",
        Vec::from_iter(codes),
        vec!["OutboxFull".into()],
    );
    stage.expect(Alarms, "a kernel with a full disk is not ready", full, 503);
    Ok(())
}

/// The payee's disk fills while it has open holds and its peer goes on reserving.
pub async fn a_full_ledger(stage: &mut Stage) -> Result<()> {
    const OPEN: i64 = 50;
    let site = &stage.site;
    let (market, when) = (Market::open(site).await?, Condition::new(site, "condition").await?);
    let fund = |id: i64| market.fund(site, market.payment(&id.to_string(), 1, 1), &when);
    let open = try_join_all((0..OPEN).map(fund)).await?;
    stage.fill_disk(C).await?;
    let client = async |client: u64| {
        let mut outcomes = Vec::new();
        for round in 0..30 {
            let mut payment = market.payment(&format!("{client} {round}"), 2, 1);
            payment["legs"][PAYEE]["memo"] = json!({"$bytes": "BBBB".repeat(2000)});
            outcomes.push(market.settle(site, payment).await?);
        }
        anyhow::Ok(outcomes)
    };
    let new = try_join_all((0..30).map(client)).await?.concat();
    when.fulfil(site).await?;
    let begun = try_join_all(open.iter().map(|payment| market.outcome(site, payment))).await?;
    market.wait_for_holds(site, PAYER, 0).await?;
    site.disk(C.into()).set_room(None).await?;
    let committed = new.iter().filter(|it| *it == "committed").count() as i64;
    let got = [market.gains(site, 1).await?, market.gains(site, 2).await?];
    let ready = || async { (stage.readiness(C).await.ok()? == 200).then_some(()) };
    until("the ledger to find its space", ready).await?;
    let later = market.pay(site, "later", 3, 1).await?;
    let ends = ["Threw", "refunded"].map(|end| new.contains(&end.into()));
    stage.expect(
        Money,
        "a full ledger turns new work away, and has none of it refunded",
        ends,
        [true, false],
    );
    stage.expect(Money, "it finishes what it has begun", begun, vec!["committed".into(); OPEN as usize]);
    stage.expect(Money, "its books are right", got, [[-OPEN, OPEN], [-committed, committed]]);
    stage.expect(Money, "it takes new work once it has room", &*later, "committed");
    Ok(())
}

pub async fn open_settlements_at_a_full_escrow(stage: &mut Stage) -> Result<()> {
    open_settlements_on_a_full_disk(stage, A).await
}

pub async fn open_settlements_at_a_full_ledger(stage: &mut Stage) -> Result<()> {
    open_settlements_on_a_full_disk(stage, B).await
}

/// Thousands with long IDs and notes wait for the payee's ledger, and a disk fills before that is reached.
async fn open_settlements_on_a_full_disk(stage: &mut Stage, full: usize) -> Result<()> {
    const OPEN: u64 = 4000;
    let site = &stage.site;
    let (market, cut) = (Market::open(site).await?, stage.part(A, C).await?);
    let open = Vec::from_iter((0..OPEN).map(|number| {
        let id = random_id(&mut fastrand::Rng::new()).repeat(4);
        let mut payment = market.payment(&id, 1 + number % ACCOUNTS, 1);
        (payment["timeout_ms"], payment["note"]) = (json!(600_000), json!({"$bytes": "AAAA".repeat(334)}));
        payment
    }));
    stream::iter(&open).map(Ok).try_for_each_concurrent(200, |it| market.submit(site, it)).await?;
    market.wait_for_holds(site, PAYER, open.len()).await?;
    stage.fill_disk(full).await?;
    drop(cut);
    let outcomes = try_join_all(open.iter().map(|payment| market.outcome(site, payment))).await?;
    site.disk(full.into()).set_room(None).await?;
    let got = (outcomes.iter().filter(|it| *it == "committed").count(), market.gains(site, 1).await?);
    let each = (OPEN / ACCOUNTS) as i64;
    stage.expect(Money, "open settlements end while a disk is full", got, (open.len(), [-each, each]));
    Ok(())
}

/// More connections than the port has places show no URL: some open a stream, and some send half a request or none.
pub async fn idle_strangers(stage: &mut Stage) -> Result<()> {
    let (site, mut idle) = (&stage.site, Vec::new());
    let (market, address) = (Market::open(site).await?, site.network.addresses(A).client);
    let upgrade =
        "GET /v1/stream HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n\r\n";
    for head in [upgrade, upgrade, upgrade, "GET /health/live HT", ""].repeat(1500) {
        let mut socket = tokio::time::timeout(LIMIT, TcpStream::connect(address)).await??;
        let _evicted = socket.write_all(head.as_bytes()).await;
        idle.push(socket);
    }
    sleep(Duration::from_millis(500)).await;
    let (request, began) =
        (format!("POST /v1/refs/{}/settle", market.desk.token.0), std::time::Instant::now());
    let settled = site.http(A, &request, &json!([market.payment("s", 1, 1)]).to_string()).await?.0;
    let got = (settled, stage.readiness(A).await?, began.elapsed() < Duration::from_secs(10));
    stage.expect(Authority, "idle strangers shut out no client or health check", got, (200, 200, true));
    Ok(())
}
