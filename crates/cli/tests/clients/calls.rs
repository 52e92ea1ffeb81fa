//! Idempotency keys, promises, leases and backpressure.

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use vatkeep_client::{Code, Effect, Json, Ref, Reply, Request};

use crate::world::{Object, Probe, World, eventually};

fn request(target: &Object, method: &str, args: impl Serialize, key: &str) -> Request {
    Request::call(target.url, method, Json::of(&args).unwrap(), Some(key.into()))
}

#[tokio::test]
async fn integers_and_text_come_back_from_another_kernel_unchanged() {
    #[derive(Serialize, Deserialize, PartialEq, Debug)]
    struct Sample {
        unsigned: u128,
        signed: i128,
        text: String,
        by_number: std::collections::BTreeMap<u64, String>,
    }
    let world = World::new(2).await;
    let far = world.introduce(&world.probes[1], 0).await;
    let text = "\u{feff}{\"$ref\": 0}\r\n\0😀".to_owned();
    let sample =
        Sample { unsigned: u128::MAX, signed: i128::MIN, by_number: [(u64::MAX, text.clone())].into(), text };
    assert_eq!(far.answer::<Sample>("echo", (&sample,)).await, sample);

    let thrown = far.client.call::<()>(far.url, "add_then_throw", &("no",)).await.unwrap_err();
    assert_eq!(thrown.data.unwrap().decode(), Ok(u128::MAX));
}

#[tokio::test]
async fn a_key_gives_one_outcome_to_everyone_and_across_a_crash() {
    let world = World::new(1).await;
    let Object { client, url, .. } = &world.probes[0];
    let add = async |amount: u64| client.call_with_key::<u64>(*url, "add", &(amount,), "k").await;
    assert_eq!(join_all([5; 20].map(add)).await, [const { Ok(5) }; 20]);
    let made: Ref = client.call_with_key(*url, "make", &(), "made").await.unwrap();

    world.restart(0).await;
    assert_eq!((add(5).await, client.outcome(*url, "k").await), (Ok(5), Ok(Some(5))));
    assert_eq!(client.await_outcome(*url, "made").await, Ok(made));
    assert_eq!(add(6).await.unwrap_err().code, Code::KeyReused);
    assert_eq!(client.outcome::<u64>(*url, "other").await.unwrap_err().code, Code::UnknownKey);
    assert_eq!(client.call_with_key(made, "add", &(6,), "k").await, Ok(6), "a key is scoped to its URL");
    assert_eq!(world.probes[0].add(0).await, 5);
}

#[tokio::test]
async fn calls_in_flight_through_repeated_crashes_each_run_once() {
    let world = World::new(2).await;
    let far = world.introduce(&world.probes[1], 0).await;
    let mut counts = Vec::new();
    for victim in [0, 1, 0] {
        let calls = join_all((0..20).map(async |_| {
            let mut counts = Vec::new();
            for _ in 0..50 {
                counts.push(far.add(1).await);
            }
            counts
        }));
        let crash = async {
            eventually("calls began", async || far.add(0).await > counts.len() as u64 + 100).await;
            world.restart(victim).await;
        };
        let (more, ()) = tokio::join!(calls, crash);
        counts.extend(more.concat());
    }
    counts.sort();
    assert_eq!(counts, Vec::from_iter(1..=3000));
}

#[tokio::test]
async fn an_open_call_is_pending_and_can_be_awaited_across_a_crash() {
    let world = World::new(1).await;
    let probe = &world.probes[0];
    let (status, body) = world.post(probe.url, "hold?key=k&wait=0", "").await;
    assert_eq!((status, body), (202, serde_json::json!({"pending": true})));

    let release = async {
        world.restart(0).await;
        assert_eq!(probe.client.outcome::<String>(probe.url, "k").await, Ok(None));
        assert!(probe.answer::<bool>("release", ("done",)).await);
    };
    let (outcome, ()) = tokio::join!(probe.client.await_outcome::<String>(probe.url, "k"), release);
    assert_eq!(outcome.unwrap(), "done");
}

#[tokio::test]
async fn a_promise_in_another_kernels_result_is_a_url_that_can_be_awaited() {
    let world = World::new(2).await;
    let far = world.introduce(&world.probes[1], 0).await;
    let (ticket,): (Ref,) = far.answer("ticket", ()).await;
    assert_eq!(far.client.promise::<String>(ticket).await, Ok(None));
    world.probes[1].answer::<bool>("release", ("done",)).await;
    assert_eq!(far.client.await_promise::<String>(ticket).await.unwrap(), "done");
    assert_eq!(far.client.promise::<String>(far.url).await.unwrap_err().code, Code::BadRequest);
}

#[tokio::test]
async fn a_url_ends_with_its_lease_unless_it_is_pinned() {
    let world = World::with(1, |options| options.limits.lease_ms = 3000).await;
    let probe = &world.probes[0];
    let pinned = probe.get("make").await;
    probe.client.pin(pinned.url).await.unwrap();
    let leased = probe.get("make").await;
    let has_ended = async || probe.client.call::<u64>(leased.url, "add", &(0,)).await.is_err();
    eventually("the lease ended", has_ended).await;
    assert_eq!(leased.failure("add", (1,)).await, (Code::UnknownUrl, Effect::DidNotRun));
    assert_eq!(pinned.add(1).await, 1);
}

#[tokio::test]
async fn a_full_outbox_is_429_and_the_same_key_works_once_there_is_room() {
    let world = World::with(2, |options| options.limits.peer_outbox_entries = 10).await;
    let far = world.introduce(&world.probes[1], 0).await;
    far.add(0).await;
    world.network.kill(1);

    let stream = far.client.connection().await.unwrap();
    let requests: Vec<_> = (0..30).map(|number| request(&far, "add", (1,), &format!("k{number}"))).collect();
    let mut answers: Vec<_> = requests.iter().map(|request| stream.send(request)).collect();
    assert!(answers.pop().unwrap().await.unwrap_err().is_backpressure());
    assert_eq!(world.post(far.url, "add", "[1]").await.0, 429);

    world.restart(1).await;
    let outcomes = join_all(requests.iter().map(|request| far.client.request(request))).await;
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Ok(Reply::Value(_)))), "{outcomes:?}");
    assert_eq!(far.add(0).await, 30);
}

#[tokio::test]
async fn calls_on_one_stream_run_in_the_order_sent() {
    let world = World::new(2).await;
    let far = world.introduce(&world.probes[1], 0).await;
    let stream = far.client.connection().await.unwrap();
    let answers: Vec<_> =
        (0..2000).map(|number| stream.send(&request(&far, "add", (1,), &number.to_string()))).collect();
    for (count, answer) in (1..).zip(answers) {
        assert_eq!(answer.await.unwrap().decode::<u64>(), Ok(count));
    }
}
