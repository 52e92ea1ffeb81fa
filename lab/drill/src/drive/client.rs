//! One operation's life at its client: the request, its retries and its look-ups, each recorded with its answer.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};
use vatkeep_api::{Bytes, Code, Effect, Error, Json, Ref};
use vatkeep_client::{Client, Reply, Request};
use vatkeep_rig::examples::{Leg, Refusal, Settlement, Status};

use super::site::Site;
use crate::{
    history::{Answer, Decision, Event},
    plan::{Micros, Operation, PLAIN_BYTES},
    workload::Kind,
};

const ASK_EVERY: Micros = 1_000_000;
/// One kernel's overdue operations ask in rounds this far apart, so that they share system calls.
const ASK_ROUND: Micros = 50_000;

/// The same operation always gives the same request, as long as its kernels keep their URLs.
fn request(site: &Site, op: &Operation) -> (Ref, Request) {
    let (directory, key) = (site.directory(op.origin), site.ids.id(op.id));
    let mut rng = fastrand::Rng::with_seed(site.workload.seed.rotate_left(32) ^ op.id);
    let mut random = |length: u32| {
        let mut bytes = vec![0; length as usize];
        rng.fill(&mut bytes);
        Bytes(bytes)
    };
    let program = directory.escrows[op.escrow];
    let target = |leg: usize| directory.peers[&op.legs[leg].kernel][op.legs[leg].ledger];
    let (first, note) = (target(0).0, random(PLAIN_BYTES));
    let release = op.release.map(|release| site.clock.unix_ms(release));
    let mut settlement = || {
        let leg = |(place, leg): (usize, &crate::plan::Leg)| Leg {
            ledger: target(place).1,
            account: leg.account,
            amount: leg.amount,
            memo: Some(random(op.payload)),
        };
        let timeout_ms = (site.workload.streams[op.stream].get_ref().deadline_s() * 1e3).ceil() as u64;
        let legs = op.legs.iter().enumerate().map(leg).collect();
        Settlement { id: &key, legs, timeout_ms: Some(timeout_ms), note: Some(&note) }
    };
    let (method, args) = match op.kind {
        Kind::Swap | Kind::MultiParty | Kind::Refund => ("settle", Json::of(&(settlement(),))),
        Kind::Pipelined => ("pipelined", Json::of(&(settlement(), first, op.count))),
        Kind::LongHold => ("long_hold", Json::of(&(settlement(), first, release))),
        Kind::Throw => ("throw", Json::of(&(settlement(), target(1).0))),
        Kind::Handoff => ("handoff", Json::of(&(settlement(), first, target(1).0))),
        Kind::OpenPromise => ("open_promise", Json::of(&(op.id, first, release, random(op.payload)))),
        Kind::Churn => ("churn", Json::of(&(op.id, first, op.count, random(op.payload), &note))),
        Kind::Notice => {
            ("notice", Json::of(&(op.id, first, (op.legs[0].kernel, op.legs[0].ledger), random(op.payload))))
        }
        Kind::Pay | Kind::NoFunds | Kind::WrongName | Kind::NoAlias | Kind::Return => {
            unreachable!("a bank's client sends these")
        }
    };
    let object = if method == "settle" { program.example } else { program.helper };
    (object, Request::call(object, method, args.expect("arguments are plain data"), Some(key)))
}

/// The rejection that an origin passed on.
#[derive(Deserialize)]
struct Failure {
    code: Code,
    effect: Effect,
    state_lost: bool,
}

/// An error here is an answer that no drill should get.
pub fn interpret(reply: Result<Reply, Error>) -> Result<Answer, Error> {
    Ok(match reply {
        Ok(Reply::Value(value)) if !value.as_str().starts_with('{') => Answer::Value(value.decode()?),
        Ok(Reply::Value(value)) => match value.decode()? {
            Status { outcome: Decision::Committed, applied: true, .. } => Answer::Committed,
            Status { outcome: Decision::Refunded, applied: true, reason, .. } => {
                Answer::Refunded(reason.unwrap_or_default())
            }
            Status { outcome, in_doubt, .. } => Answer::InDoubt { decision: outcome, legs: in_doubt },
        },
        Ok(Reply::Pending | Reply::Done) => Answer::Pending,
        Err(error) if error.is_outcome() => {
            let own = Failure {
                code: error.code,
                effect: error.effect,
                state_lost: error.state_lost == Some(true),
            };
            let Failure { code, effect, state_lost } =
                error.data.as_ref().and_then(|data| data.decode().ok()).unwrap_or(own);
            let message = match error.data.and_then(|data| data.decode().ok()) {
                Some(Refusal { code, repeat: true }) => format!("{code}: {}", error.message),
                _ => error.message,
            };
            Answer::Rejected { code, effect, state_lost, message }
        }
        Err(error) if error.code == Code::UnknownKey => Answer::Unknown,
        Err(error)
            if error.is_backpressure() && error.effect == Effect::DidNotRun
                || error.code == Code::UnknownUrl =>
        {
            Answer::Refused(error.code)
        }
        Err(error) if error.retry => Answer::Lost(error.code),
        Err(error) => return Err(error),
    })
}

/// Sends once, and records the answer.
async fn attempt(site: &Site, client: &Client, id: u64, sent: Micros, request: &Request) -> Answer {
    let answer = interpret(client.attempt(request).await).unwrap_or_else(|error| {
        site.record(Event::Trouble { t: site.clock.now(), what: format!("operation {id} got {error}") });
        Answer::Refused(error.code)
    });
    // A wiped kernel knows none of its old URLs, and so none of their keys.
    let forgotten = answer == Answer::Refused(Code::UnknownUrl) && matches!(request, Request::Outcome { .. });
    let answer = if forgotten { Answer::Unknown } else { answer };
    site.record(Event::Reply { t: site.clock.now(), id, sent, answer: answer.clone() });
    answer
}

/// `due` is the scheduled time of a look-up of a finished ID.
pub async fn ask(site: &Site, kernel: usize, target: Ref, id: u64, due: Option<Micros>) -> Answer {
    let t = site.clock.now();
    site.record(Event::Ask { t, id, due });
    let client = if due.is_some() { &site.kernels[kernel].client } else { &site.kernels[kernel].overdue };
    attempt(site, client, id, t, &Request::Outcome { target, key: site.ids.id(id), wait: false }).await
}

/// Until the round that is nearest to [`ASK_EVERY`] from now. Kernels' rounds are staggered.
pub fn until_next_ask(site: &Site, kernel: usize) -> Duration {
    let (latest, offset) = (site.clock.now() + ASK_EVERY + ASK_ROUND / 2, kernel as Micros * 1000);
    site.clock.time_until(latest - (latest + offset) % ASK_ROUND)
}

/// Runs until the operation has ended and every try is answered. `on_outcome` is given the URL that knows its key.
pub async fn submit(site: &Site, op: Operation, late: bool, on_outcome: impl FnOnce(Ref)) {
    let (id, origin, duplicate, rules) = (op.id, op.origin, op.duplicate, site.workload.client);
    let (target, request) = request(site, &op);
    let (request, began) = (&request, site.clock.now());
    site.record(Event::Request { t: began, op, late });
    // Tries are numbered from 0; a look-up has no number.
    let send = |number: Option<u32>| async move {
        let t = if number == Some(0) { began } else { site.clock.now() };
        match number {
            None => return (None, ask(site, origin, target, id, None).await),
            Some(0) => {}
            Some(_) => site.record(Event::Retry { t, id }),
        }
        let kernel = &site.kernels[origin];
        let client = if number > Some(duplicate.into()) { &kernel.overdue } else { &kernel.client };
        (number, attempt(site, client, id, t, request).await)
    };
    let mut waiting: FuturesUnordered<_> =
        (0..=u32::from(duplicate)).map(|number| send(Some(number))).collect();
    let (mut tries, mut unanswered) = (waiting.len() as u32, waiting.len());
    let (mut retries_left, mut last_refused, mut doubted, mut asking) =
        (rules.max_retries, false, false, false);
    let retry_after = Duration::from_secs_f64(rules.retry_after_ms / 1e3);
    let mut next = Instant::now() + retry_after;
    loop {
        let try_again = tokio::select! {
            biased;
            Some((number, answer)) = waiting.next() => {
                if answer.is_outcome() {
                    break on_outcome(target);
                }
                match number {
                    Some(number) => {
                        unanswered -= 1;
                        doubted |= matches!(answer, Answer::Lost(_));
                        last_refused |= number + 1 == tries && (matches!(answer, Answer::Refused(_)) || answer.is_backpressure());
                    }
                    None => asking = false,
                }
                // A try whose answer was lost may have been accepted, so then only a look-up shows that none was.
                let found_none = number.is_none() && matches!(answer, Answer::Unknown | Answer::Refused(_));
                let none_accepted = unanswered == 0 && (!doubted || found_none);
                if retries_left == 0 && last_refused && none_accepted {
                    return site.record(Event::GaveUp { t: site.clock.now(), id });
                }
                answer == Answer::Unknown && !last_refused
            }
            () = sleep_until(next) => {
                if site.has_stopped_clients.load(Relaxed) {
                    break;
                }
                let retrying = retries_left > 0;
                retries_left -= u32::from(retrying);
                next = Instant::now() + if retrying { retry_after } else { until_next_ask(site, origin) };
                if !retrying && !std::mem::replace(&mut asking, true) {
                    waiting.push(send(None));
                }
                retrying
            }
        };
        if try_again {
            waiting.push(send(Some(tries)));
            (tries, unanswered, last_refused) = (tries + 1, unanswered + 1, false);
        }
    }
    while waiting.next().await.is_some() {}
}
