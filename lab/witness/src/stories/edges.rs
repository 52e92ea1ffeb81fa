//! The limits that the manual gives for the client port and the example vats, from both sides.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use vatkeep_abi::Effect::InDoubt;

use super::{
    A, B, Stage,
    market::{Condition, Market, PAYER, gist, leg},
    rejection,
};
use crate::{
    Promise::{Authority, Copies, Keys, Money, Rejections},
    record::{Answer, Form},
    site::{LIMIT, Url, until},
};

fn about(op: &str, url: &Url) -> Value {
    json!({"op": op, "ref": url.token.0.to_string()})
}

impl Stage {
    /// Sends one line on a new stream, and returns all the answers once A has closed that.
    async fn last_words(&self, line: &[u8]) -> Result<Vec<Value>> {
        let mut socket = TcpStream::connect(self.site.network.addresses(A).client).await?;
        let head =
            "GET /v1/stream HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n\r\n";
        socket.write_all(&[head.as_bytes(), line, b"\n"].concat()).await?;
        let mut reply = String::new();
        timeout(LIMIT, socket.read_to_string(&mut reply)).await??;
        Ok(reply.lines().filter_map(|line| serde_json::from_str(line).ok()).collect())
    }
}

pub async fn limits_of_the_port(stage: &mut Stage) -> Result<()> {
    const BODY_BYTES: usize = 4 << 20;
    let actor = stage.actors[A].clone();
    let padded = |bytes: usize| format!("[]{}", " ".repeat(bytes - 2));
    let keyed = |bytes: usize| format!("last_line?key={}", "k".repeat(bytes));
    for (path, body, wanted) in [
        ("m".repeat(128), padded(2), 422),
        ("m".repeat(129), padded(2), 400),
        (keyed(0), padded(2), 400),
        (keyed(256), padded(2), 200),
        (keyed(257), padded(2), 400),
        ("last_line".into(), padded(BODY_BYTES), 200),
        ("last_line".into(), padded(BODY_BYTES + 1), 413),
    ] {
        let (got, _) = stage.site.http(A, &format!("POST /v1/refs/{}/{path}", actor.token.0), &body).await?;
        stage.expect(Rejections, "the port takes a request at each limit, and none past it", got, wanted);
    }
    for (name, key) in ["a b", "a+b", "é/?&=#%20", "\0\n", " x ", "x"].into_iter().enumerate() {
        let first = stage.site.ask(A, &actor.call("mint", json!([name]), Some(key))).await?;
        let got = (first.result().is_some(), stage.site.ask(A, &actor.look_up(key)).await? == first);
        stage.expect(Keys, "any text is a key of its own", got, (true, true));
    }
    let wait = json!({"id": 1, "op": "outcome", "wait": true,
        "ref": Condition::new(&stage.site, "never").await?.promise.token.0.to_string()});
    for line in [b"{}", &br#"{"id":-1,"op":"ping"}"#[..], b"\xff", format!("{wait}\n{wait}").as_bytes()] {
        let said = stage.last_words(line).await?;
        let got = Vec::from_iter(said.iter().map(|it| (it.get("id").is_some(), it.get("error").is_some())));
        stage.expect(
            Rejections,
            "a line with no usable ID ends its stream with an error",
            got,
            vec![(false, true)],
        );
    }
    Ok(())
}

pub async fn limits_of_the_examples(stage: &mut Stage) -> Result<()> {
    let market = Market::open(&stage.site).await?;
    let ([payer, payee], ledger) = (&market.tellers, &market.ledgers[PAYER]);
    let with_legs = |count| json!({"id": format!("{count} legs"), "legs": vec![leg(payer, 1, 0); count]});
    for (settlement, wanted) in [
        (market.payment("", 1, 1), "Threw"),
        (market.payment("\0", 1, 1), "committed"),
        (market.payment(&"é".repeat(64), 1, 1), "committed"),
        (market.payment(&("é".repeat(64) + "x"), 1, 1), "Threw"),
        (with_legs(1), "Threw"),
        (with_legs(1001), "Threw"),
    ] {
        let got = market.settle(&stage.site, settlement).await?;
        stage.expect(Money, "an ID has 1 to 128 bytes, and a settlement 2 to 1,000 legs", &*got, wanted);
    }
    for (count, wanted) in [(5001, None), (5000, Some(json!(4990))), (5000, Some(json!(0)))] {
        let got = stage.site.call(ledger, "open_accounts", json!([1, count, 7])).await?;
        stage.expect(
            Money,
            "a call opens up to 5,000 accounts, and counts the new",
            got.result(),
            wanted.as_ref(),
        );
    }
    let reader = stage.site.get_url(ledger, "reader", json!([])).await?;
    for (method, args, wanted) in
        [("statement", json!([]), 1000), ("statement", json!([null, 5000]), 1000), ("follow", json!([]), 100)]
    {
        let page: Value = stage.site.get(&reader, method, args).await?;
        stage.expect(
            Money,
            "a page has its stated length",
            page["rows"].as_array().map(Vec::len),
            Some(wanted),
        );
    }

    let questions = stage.site.deploy(A, "questions", vatkeep_vats::QUESTIONS).await?;
    for span_ms in [0, 300] {
        let mut payment = market.payment(&format!("silent for {span_ms}"), 1, 1);
        payment["when"] = stage.site.change(&questions, "ask", json!(["", span_ms])).await?["answer"].take();
        let got = market.settle(&stage.site, payment).await?;
        stage.expect(Money, "a question that no one answers refunds its settlement", &*got, "refunded");
    }

    let desk = json!([market.desk.argument()]);
    let arbiter = stage.site.deploy_with(A, "arbiter", vatkeep_vats::ARBITER, desk).await?;
    let deal = |bytes| json!(["d".repeat(bytes), [leg(payer, 1, -1), leg(payee, 1, 1)]]);
    let parties = stage.site.change(&arbiter, "open", deal(111)).await?;
    let got = gist(&stage.site.call(&arbiter, "open", deal(112)).await?);
    stage.expect(Money, "a deal's name has at most 111 bytes", &*got, "Threw");
    for (party, method) in [("buyer", "refund"), ("seller", "release")] {
        let got = stage.site.call(&arbiter.beside(&parties[party])?, method, json!([])).await?;
        stage.expect(
            Authority,
            "neither party to a deal can take its money",
            got.code(),
            Some("NoSuchMethod"),
        );
    }
    Ok(())
}

pub async fn urls_through_failovers(stage: &mut Stage) -> Result<()> {
    let site = &stage.site;
    let find = async || site.get_url(&stage.actors[A], "find", json!([[], B, 0])).await;
    let term = async |slot| {
        let reply = site.http(slot, "GET /v1/leader", "").await?.1;
        anyhow::Ok(serde_json::from_str::<Value>(reply.lines().last().unwrap_or_default())?["term"].as_u64())
    };
    let (one, two, when) = (find().await?, find().await?, Condition::new(site, "condition").await?);
    site.ask(A, &one.call("mint", json!([1]), Some("k"))).await?;
    let second = site.ask(A, &two.call("mint", json!([2]), Some("k"))).await?;
    let revoked = [site.ask(A, &about("revoke", &one)).await?, site.ask(A, &about("revoke", &one)).await?];
    let queued = when.promise.call("any", json!([]), Some("queued"));
    site.door(A).send(0, Form::Call, &queued).await;

    let old = stage.leader_of_all().await?;
    let old_term = term(old).await?;
    site.restart(old).await?;
    let new_term = term(stage.leader_of_all().await?).await?;
    let pending = site.ask(A, &about("outcome", &when.promise)).await?;
    when.fulfil(site).await?;
    let (value, queued) = (site.ask(A, &about("outcome", &when.promise)).await?, site.ask(A, &queued).await?);
    let kept = (second.result().is_some(), site.ask(A, &two.look_up("k")).await? == second);
    let gone =
        [site.ask(A, &one.look_up("k")).await?, site.ask(A, &one.call("mint", json!([1]), Some("k"))).await?];

    stage.expect(Keys, "a key belongs to one URL, and outlasts the revoking of another", kept, (true, true));
    stage.expect(
        Authority,
        "a revocation may be repeated",
        revoked,
        [Answer::Done(true), Answer::Done(true)],
    );
    for answer in &gone {
        stage.expect(
            Keys,
            "a revoked URL's keys are in doubt",
            rejection(answer),
            Some(("UrlRevoked", InDoubt)),
        );
    }
    stage.expect(Copies, "a new leader shows a later term", new_term > old_term, true);
    let wanted = (Answer::Pending(true), Answer::Result(json!("yes")), Some("BadTarget"));
    stage.expect(Copies, "a promise's URL outlasts a failover", (pending, value, queued.code()), wanted);
    Ok(())
}

pub async fn leases_through_failovers(stage: &mut Stage) -> Result<()> {
    const KEPT_MS: u64 = 4000;
    let actor = stage.actors[A].clone();
    for slot in stage.site.slots(A) {
        stage.site.network.kill(slot);
        stage.site.network.configure(slot, |config| {
            (config.limits.lease_ms, config.limits.outcome_retention_ms) = (KEPT_MS, KEPT_MS);
        })?;
    }
    stage.site.network.start_all().await?;
    for fault in ["none", "leader", "all", "hand-over"] {
        let (site, leader, began) = (&stage.site, stage.leader_of_all().await?, Instant::now());
        let minted = site.ask(A, &actor.call("mint", json!([1]), Some(fault))).await?;
        let leased = actor.beside(minted.result().unwrap_or(&Value::Null))?;
        let pinned = site.get_url(&actor, "mint", json!([2])).await?;
        site.ask(A, &about("pin", &pinned)).await?;
        sleep(Duration::from_secs(1)).await;
        match fault {
            "leader" => site.network.kill(leader),
            "all" => site.slots(A).for_each(|slot| site.network.kill(slot)),
            "hand-over" => drop(stage.vatkeep(leader, "copies hand-over").await?),
            _ => {}
        }
        site.network.start_all().await?;
        let ends_after_ms = async |line: Value, code| {
            let has_ended = || async { (site.ask(A, &line).await.ok()?.code() == Some(code)).then_some(()) };
            until(code, has_ended).await.map(|()| began.elapsed().as_millis() as u64)
        };
        let spans_ms = tokio::try_join!(
            ends_after_ms(actor.look_up(fault), "UnknownKey"),
            ends_after_ms(leased.call("answer_to", json!([1]), None), "UnknownUrl"),
        )?;
        sleep(Duration::from_millis(500)).await;
        let name = site.call(&pinned, "link", json!([])).await?;
        let on_time = <[u64; 2]>::from(spans_ms).iter().all(|it| (KEPT_MS..3 * KEPT_MS).contains(it));
        let claim = "a key and a lease last their time through a failover";
        stage.verdict.require(Keys, claim, on_time, || format!("{fault}: {spans_ms:?} ms"));
        stage.expect(Authority, "a pinned URL outlasts its lease", name, Answer::Result(json!(2)));
    }
    Ok(())
}
