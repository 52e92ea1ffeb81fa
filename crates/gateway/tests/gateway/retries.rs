use std::time::Duration;

use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinHandle,
};
use vatkeep_abi::Rejection;
use vatkeep_client::{Client, Code, Connection, Effect, Error, Json, Request, new_key};
use vatkeep_gateway::{Input, Role};
use vatkeep_kernel::{Refusal, Reply, Request as KernelRequest, Shortage};

use crate::stage::{Stage, TARGET, busy};

fn start_call(client: Client) -> JoinHandle<Result<(u8,), Error>> {
    tokio::spawn(async move { client.call(TARGET, "m", &(5,)).await })
}

fn key_of(request: KernelRequest) -> Option<String> {
    let KernelRequest::Call { key: key @ Some(_), .. } = request else {
        panic!("expected a call with a key")
    };
    key
}

fn restart(stage: &Stage) {
    stage.port.set_role(Role::Unavailable("recovering".into()));
    stage.port.set_role(Role::Serving);
}

#[tokio::test]
async fn a_call_keeps_its_key_through_backpressure_and_a_restart() {
    let mut stage = Stage::new();
    let call = start_call(stage.client());
    let key = key_of(stage.answer(Reply::Refused(busy(Shortage::Overload))).await);
    assert_eq!(key_of(stage.request().await.1), key);
    restart(&stage);
    assert_eq!(stage.echo().await, key);
    assert_eq!(call.await.unwrap(), Ok((5,)));
}

#[tokio::test]
async fn after_a_try_that_may_have_run_only_an_outcome_that_ran_ends_the_doubt() {
    let thrown = |effect| Rejection::new(vatkeep_abi::Code::Threw, effect, "no");
    let lost =
        Rejection::new(vatkeep_abi::Code::PeerRestarted { state_lost: true }, Effect::DidNotRun, "lost");
    for (reply, expected) in [
        (Reply::Refused(Refusal::UrlRevoked), (Code::UrlRevoked, Effect::InDoubt)),
        (Reply::Outcome(Err(thrown(Effect::Ran))), (Code::Threw, Effect::Ran)),
        (Reply::Outcome(Err(thrown(Effect::DidNotRun))), (Code::Threw, Effect::InDoubt)),
        (Reply::Outcome(Err(lost)), (Code::PeerRestarted, Effect::InDoubt)),
    ] {
        let mut stage = Stage::new();
        let call = start_call(stage.client());
        stage.request().await;
        restart(&stage);
        stage.answer(reply).await;
        let error = call.await.unwrap().unwrap_err();
        assert_eq!((error.code, error.effect), expected);
    }
}

#[tokio::test]
async fn a_call_with_no_key_is_not_repeated_once_it_may_have_run() {
    let mut stage = Stage::new();
    let (client, request) = (stage.client(), Request::call(TARGET, "m", Json::of(&()).unwrap(), None));
    let call = tokio::spawn(async move { client.request(&request).await });
    stage.request().await;
    restart(&stage);
    assert_eq!(call.await.unwrap().unwrap_err().code, Code::Interrupted);
    assert!(stage.is_untouched());
}

#[tokio::test]
async fn a_call_that_times_out_is_in_doubt_and_names_its_key() {
    let mut stage = Stage::new();
    let client = stage.client();
    client.connection().await.unwrap();
    let error = start_call(client.with_timeout(Some(Duration::from_millis(50)))).await.unwrap().unwrap_err();
    assert_eq!((error.code, error.effect), (Code::TimedOut, Effect::InDoubt));
    assert!(error.message.ends_with(&key_of(stage.request().await.1).unwrap()));
    assert!(matches!(stage.input().await, Input::Cancel(_)));
}

#[tokio::test]
async fn a_call_that_never_reached_a_kernel_did_not_run() {
    let stage = Stage::new();
    stage.port.set_role(Role::Follower { leader: None });
    let call = start_call(stage.client().with_timeout(Some(Duration::from_millis(100))));
    assert_eq!(call.await.unwrap().unwrap_err().effect, Effect::DidNotRun);
}

#[tokio::test]
async fn a_key_that_the_caller_chose_is_in_doubt_unless_the_kernel_has_read_it() {
    let mut stage = Stage::new();
    let call = |stage: &Stage| {
        let client = stage.client().with_timeout(Some(Duration::from_millis(300)));
        tokio::spawn(async move { client.call_with_key::<Json>(TARGET, "m", &(), "k").await.unwrap_err() })
    };
    let revoked = call(&stage);
    stage.answer(Reply::Refused(Refusal::UrlRevoked)).await;
    assert_eq!(revoked.await.unwrap().effect, Effect::InDoubt);

    let reused = call(&stage);
    stage.answer(Reply::Refused(Refusal::KeyReused)).await;
    assert_eq!(reused.await.unwrap().effect, Effect::InDoubt);

    stage.port.set_role(Role::Follower { leader: None });
    assert_eq!(call(&stage).await.unwrap().effect, Effect::InDoubt);
    stage.serving.abort();
    assert_eq!(call(&stage).await.unwrap().effect, Effect::InDoubt);
    let request = Request::call(TARGET, "m", Json::of(&()).unwrap(), Some("k".into()));
    assert_eq!(stage.client().attempt(&request).await.unwrap_err().effect, Effect::InDoubt);
}

#[tokio::test]
async fn a_repeat_that_is_malformed_or_too_large_is_in_doubt_and_a_first_try_did_not_run() {
    let stage = Stage::new();
    let client = stage.client();
    for (method, text) in [("", String::new()), ("m", "x".repeat(3 << 20)), ("m", "x".repeat(5 << 20))] {
        let repeat = client.call_with_key::<Json>(TARGET, method, &(&text,), "k").await;
        assert_eq!(repeat.unwrap_err().effect, Effect::InDoubt);
        let first = client.call::<Json>(TARGET, method, &(&text,)).await;
        assert_eq!(first.unwrap_err().effect, Effect::DidNotRun);
    }
    for line in ["POST URL/m?key=k&wait=soon", "POST URL?key=k"] {
        assert!(stage.http(line, "", b"").await.unwrap().failure().ends_with("in_doubt"));
    }
}

#[tokio::test]
async fn a_look_up_is_told_at_once_that_its_call_was_turned_back() {
    let mut stage = Stage::new();
    let client = stage.client();
    let look_up = tokio::spawn(async move { client.outcome::<Json>(TARGET, "k").await });
    stage.answer(Reply::Refused(busy(Shortage::QueueFull))).await;
    let error = look_up.await.unwrap().unwrap_err();
    assert_eq!((error.code, error.effect, error.is_outcome()), (Code::QueueFull, Effect::DidNotRun, false));
}

#[tokio::test]
async fn a_look_up_of_a_promise_that_finds_no_room_says_nothing_of_its_call() {
    let mut stage = Stage::new();
    let response = stage.http("GET URL", "", b"");
    stage.answer(Reply::Refused(busy(Shortage::DiskFull))).await;
    assert_eq!(response.await.unwrap().failure(), "429 Busy in_doubt");
}

#[tokio::test]
async fn a_call_that_gave_up_its_place_stays_in_doubt_through_a_later_refusal() {
    let mut stage = Stage::new();
    let call = start_call(stage.client());
    let key = key_of(stage.answer(Reply::Refused(Refusal::Evicted)).await);
    assert_eq!(key_of(stage.answer(Reply::Refused(Refusal::UnknownUrl)).await), key);
    assert_eq!(call.await.unwrap().unwrap_err().effect, Effect::InDoubt);
}

#[tokio::test]
async fn a_client_that_knows_only_a_follower_finds_each_new_leader() {
    let (mut first, mut second, follower) = (Stage::new(), Stage::new(), Stage::new());
    follower.follow(&first);
    let call = start_call(follower.client());
    let key = key_of(first.request().await.1);
    first.serving.abort();
    follower.follow(&second);
    assert_eq!(second.echo().await, key);
    assert_eq!(call.await.unwrap(), Ok((5,)));
}

#[tokio::test]
async fn a_client_leaves_a_frozen_leader_once_another_copy_serves() {
    let (mut frozen, mut next) = (Stage::new(), Stage::new());
    next.port.set_role(Role::Follower { leader: None });
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let call = start_call(Client::new(&[relay.local_addr().unwrap().into(), next.address.into()]));
    let (mut near, _) = relay.accept().await.unwrap();
    let mut far = TcpStream::connect(frozen.address).await.unwrap();
    let key = tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the relay ended"),
        (_, request) = frozen.request() => key_of(request),
    };

    next.port.set_term(1);
    next.port.set_role(Role::Serving);
    assert_eq!(next.echo().await, key);
    assert_eq!(call.await.unwrap(), Ok((5,)));
}

#[tokio::test]
async fn a_client_moves_to_a_later_leader_while_the_old_one_still_answers_pings_and_never_moves_back() {
    let (mut deaf, mut next) = (Stage::new(), Stage::new());
    next.follow(&deaf);
    let client = Client::new(&[deaf.address.into(), next.address.into()]);
    let call = start_call(client.clone());
    let key = key_of(deaf.request().await.1);

    next.port.set_term(1);
    next.port.set_role(Role::Serving);
    assert_eq!(next.echo().await, key);
    assert_eq!(call.await.unwrap(), Ok((5,)));
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(*client.connection().await.unwrap().address(), next.address.into());
}

#[tokio::test]
async fn a_read_has_no_key_and_is_repeated() {
    let mut stage = Stage::new();
    let client = stage.client();
    let read = tokio::spawn(async move { client.read::<(u8,)>(TARGET, "m", &(5,)).await });
    stage.request().await;
    restart(&stage);
    assert_eq!(stage.echo().await, None);
    assert_eq!(read.await.unwrap(), Ok((5,)));
}

#[tokio::test]
async fn a_single_try_outlasts_an_election() {
    let listeners =
        [TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
    let client = Client::new(&listeners.each_ref().map(|listener| listener.local_addr().unwrap().into()));
    let search = tokio::spawn(async move { client.connection().await.map(drop) });
    for listener in &listeners {
        drop(listener.accept().await);
    }
    let elected = Stage::new();
    let (mut near, _) = listeners[0].accept().await.unwrap();
    let mut far = TcpStream::connect(elected.address).await.unwrap();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    assert_eq!(search.await.unwrap(), Ok(()));
}

#[tokio::test]
async fn a_slow_call_on_a_live_leader_is_not_sent_again() {
    let mut stage = Stage::new();
    let call = start_call(stage.client());
    let (id, KernelRequest::Call { args, .. }) = stage.request().await else { panic!("expected a call") };
    tokio::time::sleep(Duration::from_millis(600)).await;
    assert!(stage.is_untouched());
    stage.port.reply([(id, Reply::Outcome(Ok(args)))]);
    assert_eq!(call.await.unwrap(), Ok((5,)));
}

#[tokio::test]
async fn a_stream_that_is_given_up_is_not_left_for_the_system_to_deliver() {
    let (stage, listener) = (Stage::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap().into();
    let relay = tokio::spawn(async move {
        let (mut near, _) = listener.accept().await.unwrap();
        let mut far = TcpStream::connect(stage.address).await.unwrap();
        tokio::io::copy_bidirectional(&mut near, &mut far).await
    });
    drop(Connection::open(&address, None).await.unwrap());
    assert_eq!(relay.await.unwrap().unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
}

#[test]
fn keys_sort_in_the_order_that_they_were_made() {
    let keys: Vec<_> = (0..10_000).map(|_| new_key()).collect();
    assert!(keys.is_sorted_by(|earlier, later| earlier < later));
}

#[tokio::test]
async fn a_copy_that_cannot_be_trusted_fails_no_call_while_another_may_serve() {
    let mut stage = Stage::new();
    stage.port.set_role(Role::Follower { leader: None });
    let untrusted = "https://127.0.0.1:1".parse().unwrap();
    let call = start_call(Client::new(&[stage.address.into(), untrusted]));
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert!(!call.is_finished());
    stage.port.set_role(Role::Serving);
    stage.echo().await;
    assert_eq!(call.await.unwrap(), Ok((5,)));
}

#[tokio::test]
async fn a_stream_is_not_given_up_while_a_long_request_is_on_its_way() {
    let (mut stage, listener) = (Stage::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap().into();
    let opening = tokio::spawn(async move { Connection::open(&address, None).await.unwrap() });
    let (mut near, _) = listener.accept().await.unwrap();
    let mut far = TcpStream::connect(stage.address).await.unwrap();
    let connection = tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the relay ended"),
        connection = opening => connection.unwrap(),
    };
    let answer =
        connection.send(&Request::call(TARGET, "m", Json::of(&("x".repeat(1 << 20),)).unwrap(), None));
    let ((mut asked, mut to_client), (mut said, mut to_gateway)) = (near.split(), far.split());
    let trickle = async {
        let began = std::time::Instant::now();
        while began.elapsed() < Duration::from_secs(25) {
            let mut part = tokio::io::AsyncReadExt::take(&mut asked, 100);
            tokio::io::copy(&mut part, &mut to_gateway).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        _ = tokio::io::copy(&mut said, &mut to_client) => panic!("the stream ended"),
        () = trickle => {}
    }
    assert!(!connection.is_closed());

    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    stage.echo().await;
    assert!(answer.await.is_ok());
}

#[tokio::test]
async fn a_client_outlives_the_runtime_of_its_first_call() {
    let mut stage = Stage::new();
    let client = stage.client().with_timeout(Some(Duration::from_secs(20)));
    let calls = tokio::task::spawn_blocking(move || {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        [(); 2].map(|()| runtime().block_on(client.call::<(u8,)>(TARGET, "m", &(5,))))
    });
    tokio::spawn(async move {
        stage.echo().await;
        stage.echo().await;
        std::future::pending::<()>().await;
    });
    assert_eq!(calls.await.unwrap(), [Ok((5,)), Ok((5,))]);
}
