//! What can be learned of a settlement after it has ended.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use vatkeep_local::Network;
use vatkeep_node::{Key, Statement};

use crate::harness::{At, PATIENCE, Workshop, World, eventually};
use crate::remote::configure;

/// Plays a collector until it has a span with this name.
async fn spans_until(collector: &TcpListener, name: &str, answer: &str) -> Vec<Value> {
    let mut spans = Vec::<Value>::new();
    while spans.iter().all(|span| span["name"] != name) {
        let (mut socket, mut request) = (collector.accept().await.unwrap().0, Vec::new());
        let body: Value = loop {
            assert_ne!(socket.read_buf(&mut request).await.unwrap(), 0);
            let text = String::from_utf8_lossy(&request);
            if let Some(Ok(body)) = text.split_once("\r\n\r\n").map(|(_, body)| serde_json::from_str(body)) {
                break body;
            }
        };
        assert!(request.starts_with(b"POST /v1/traces "));
        let head = format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}", answer.len());
        socket.write_all(format!("{head}\r\n\r\n{answer}").as_bytes()).await.unwrap();
        spans.extend(body["resourceSpans"][0]["scopeSpans"][0]["spans"].as_array().unwrap().clone());
    }
    spans
}

#[tokio::test]
async fn spans_that_a_collector_rejects_in_a_success_are_counted_as_dropped() {
    let (mut shop, collector) = (Workshop::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (at, address) = (shop.init("bank").await, collector.local_addr().unwrap());
    configure(&at, |config| config.traces_url = Some(format!("http://{address}")));
    let _kernel = shop.run(&at).await;
    let ledger = at.ok("vat deploy ledger example:ledger").await;
    let url = format!("{}/summary", ledger.trim()).parse().unwrap();
    let http = vatkeep_node::http_client(&url, None).unwrap();
    for (total, count) in [(1, json!(1)), (2, json!("1"))] {
        let parent = format!("00-{}-{}-01", "ab".repeat(16), "cd".repeat(8));
        http.post(url.clone()).header("traceparent", parent).send().await.unwrap();
        let answer = json!({ "partialSuccess": { "rejectedSpans": count } });
        spans_until(&collector, "summary", &answer.to_string()).await;
        eventually("the span is counted", async || {
            let metrics = http.get(url.join("/metrics").unwrap()).send().await.unwrap();
            metrics.text().await.unwrap().contains(&format!("vatkeep_spans_dropped_total {total}\n"))
        })
        .await;
    }
}

#[tokio::test]
async fn a_slow_settlement_is_explained_traced_and_proved_after_it_has_ended() {
    let (network, collector) =
        (Network::create(World::options()).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = collector.local_addr().unwrap();
    configure(&At(network.dir(0)), |config| config.traces_url = Some(format!("http://{address}")));
    let world = World::on(network).await;
    let (hub, trace, parent) = (world.at(0), "ab".repeat(16), "cd".repeat(8));
    let desk = hub.call("escrow desk").await["$ref"].as_str().unwrap().to_owned();

    world.network.pause(2);
    let url = format!("{desk}/settle").parse().unwrap();
    let request = vatkeep_node::http_client(&url, None)
        .unwrap()
        .post(url)
        .body(json!([world.terms("slow", 5)]).to_string());
    let settling = tokio::spawn(request.header("traceparent", format!("00-{trace}-{parent}-01")).send());
    hub.until(r#"call escrow evidence '"slow"'"#, r#""step":"reserve""#).await;
    hub.refuses("proof get escrow slow", "no outcome yet").await;
    tokio::time::sleep(Duration::from_millis(10)).await;
    world.network.resume(2);
    assert!(settling.await.unwrap().unwrap().status().is_success());

    let ended = hub.json("why slow").await["ended"][0].take();
    let [quick, late] = [0, 1].map(|leg| ended["legs"][leg]["ledger"].as_str().unwrap());
    let said = hub.ok("why slow").await;
    assert!(said.contains(&format!("5 in account 1 at {late}; its reserve was answered by")), "{said}");

    let spans = tokio::time::timeout(PATIENCE, spans_until(&collector, &format!("reserve {late}"), "{}"))
        .await
        .unwrap();
    let named = |name: &str| spans.iter().find(|span| span["name"] == name).unwrap();
    let [call, quick, late] = ["settle", &format!("reserve {quick}"), &format!("reserve {late}")].map(named);
    assert!(spans.iter().all(|span| span["traceId"] == trace));
    assert_eq!([&call["parentSpanId"], &late["parentSpanId"]], [&json!(parent), &call["spanId"]]);
    assert!(quick["endTimeUnixNano"].as_str() < late["endTimeUnixNano"].as_str());
    assert!(!json!(spans).to_string().contains(&desk[desk.len() - 32..]));

    let proof = hub.ok(format_args!("proof get {} slow", hub.call("escrow reader").await["$ref"])).await;
    hub.refuses(format_args!("proof get {desk} unknown"), "no settlement there").await;
    hub.put("hub.card", hub.ok("member card").await);
    let mut terms = world.terms("own", 7);
    terms["id_per_payer"] = true.into();
    let bank = hub.call(format_args!("escrow settle '{terms}'")).await["payer"]["ledger"]
        .as_str()
        .unwrap()
        .to_owned();
    hub.refuses("proof get escrow own", "give its payer").await;
    hub.refuses("proof get escrow own --payer 1", "LEDGER:ACCOUNT").await;
    hub.put("proof", hub.ok(format_args!("proof get {desk} own --payer {bank}:1")).await);
    for line in ["proof verify proof --card hub.card", &format!("why own --payer {bank}:1")] {
        assert!(hub.ok(line).await.starts_with(&format!("own of account 1 at {bank} was committed")));
    }
    world.network.kill(0);
    let mut claims = Statement::read(&proof).unwrap().claims;
    claims["settlement"]["status"]["outcome"] = json!("refunded");
    let forged = Statement::sign(&Key::generate(), &claims);
    let claims_of = |proof: &str| proof.split('.').nth(1).unwrap().to_owned();
    for (text, why) in [
        (proof.replace(&claims_of(&proof), &claims_of(&forged)), "signature is wrong"),
        (json!({ "proof": proof, "outcome": "refunded" }).to_string(), "other than a proof"),
        (forged, "not that kernel's"),
    ] {
        hub.put("proof", text);
        hub.refuses("proof verify proof --card hub.card", why).await;
    }
    hub.put("proof", proof);
    assert!(
        hub.ok("proof verify proof --card hub.card")
            .await
            .contains("slow was committed by the vat escrow.\n  Leg 0, -5")
    );
}

#[tokio::test]
async fn a_timeout_is_blamed_on_the_ledger_that_is_away_and_an_open_payment_only_on_its_payer() {
    let world = World::new().await;
    let hub = world.at(0);
    world.network.kill(2);
    let mut terms = world.terms("rent", 5);
    (terms["timeout_ms"], terms["id_per_payer"]) = (2000.into(), true.into());
    let (client, escrow) = (world.network.client(0), world.example.escrow);
    let settling = tokio::spawn(async move { client.call::<Value>(escrow, "settle", &(terms,)).await });

    let said = hub.until("why rent --payer a:1", "was refunded").await.out;
    assert!(said.contains("It still waits for b to answer.") && !said.contains("for a to answer"), "{said}");
    let others = hub.run("why rent --payer a:2").await;
    assert!(others.code == Some(1) && others.out.starts_with("No escrow here has"), "{others:?}");

    world.restart(2).await;
    settling.await.unwrap().unwrap();
    let steps = vatkeep_api::timeline::Step::all_of(&hub.json("why rent --payer a:1").await["ended"][0]);
    let end = steps.iter().find(|it| it.ledger == "a" && it.step == "end").unwrap();
    assert!(end.began_ms >= 2000, "{steps:?}");
}

#[tokio::test]
async fn a_payment_with_no_outcome_yet_is_found_by_its_payer() {
    let world = World::new().await;
    let hub = world.at(0);
    world.network.kill(2);
    let mut terms = world.terms("rent", 5);
    (terms["timeout_ms"], terms["id_per_payer"]) = (3_600_000.into(), true.into());
    let (client, escrow) = (world.network.client(0), world.example.escrow);
    tokio::spawn(async move { client.call::<Value>(escrow, "settle", &(terms,)).await });

    hub.until("why rent", "has been open").await;
    let said = hub.ok("why rent --payer a:1").await;
    assert!(said.starts_with("A call with rent"), "{said}");
}
