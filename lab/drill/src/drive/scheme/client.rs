//! One call's life at a bank's client: its tries, its look-ups and its late repeat, each recorded with its answer.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};
use vatkeep_api::{Code, Effect, Error, Json, Ref};
use vatkeep_client::{Client, Reply, Request};
use vatkeep_rig::examples::{Refusal, is_backpressure};

use super::{Site, alias, bank_named, companion, holder};
use crate::{
    drive::{client, setup::ledger_name},
    history::{Answer, Event, return_id},
    plan::{Leg, Micros, Operation},
    workload::Kind,
};

/// A duplicate is sent once more, up to this long after its outcome.
const REPEAT_WITHIN_MS: u64 = 2000;

/// All that a look-up needs of a payment.
#[derive(Clone, Copy)]
pub struct Payment {
    pub id: u64,
    pub bank: usize,
    pub account: u64,
}

fn arguments(site: &Site, op: &Operation, id: &str) -> (&'static str, Json) {
    #[derive(Serialize)]
    struct Order<'a> {
        id: &'a str,
        account: u64,
        to: String,
        name: String,
        amount: i64,
        reference: String,
    }
    #[derive(Serialize)]
    struct Return {
        payment: String,
        account: u64,
        amount: i64,
        part: u32,
        reference: String,
    }
    let (account, Leg { kernel: bank, account: payee, amount, .. }) = (op.legs[0].account, op.legs[1]);
    let mut rng = fastrand::Rng::with_seed(site.workload.seed.rotate_left(32) ^ op.id);
    let reference = (0..op.payload).map(|_| rng.alphanumeric()).collect();
    let (method, args) = if let Some(of) = op.returns {
        let payment = site.ids.id(of.payment);
        ("return_payment", Json::of(&(Return { payment, account, amount, part: of.part, reference },)))
    } else {
        let named = if op.kind == Kind::NoAlias { site.workload.accounts_per_ledger } else { payee };
        let to = format!("{}@{}", alias(bank, named), ledger_name(bank, 0));
        let name = if op.kind == Kind::WrongName { "Somebody Else".into() } else { holder(bank, payee) };
        ("pay", Json::of(&(Order { id, account, to, name, amount, reference },)))
    };
    (method, args.expect("arguments are plain data"))
}

fn refusal(error: &Error) -> Option<Refusal> {
    error.data.as_ref()?.decode().ok()
}

pub fn asks_for_a_repeat(error: &Error) -> bool {
    refusal(error).is_some_and(|refusal| refusal.repeat)
}

/// `expected` is the payment's ID in the books. An error here is an answer that no drill should get.
fn interpret(site: &Site, expected: u64, reply: Result<Reply, Error>) -> anyhow::Result<Answer> {
    #[derive(Deserialize)]
    struct Shown {
        id: String,
        outcome: String,
        account: u64,
        payee: Payee,
        amount: i64,
        code: Option<String>,
    }
    #[derive(Deserialize)]
    struct Payee {
        ledger: String,
        account: u64,
    }
    let shown: Option<Shown> = match reply {
        Ok(reply) => reply.decode()?,
        Err(error) if error.is_outcome() => {
            let text = || format!("{}: {}", error.code, error.message);
            return Ok(match refusal(&error) {
                Some(Refusal { code, repeat: false }) if code == "refunded_before" => Answer::Refunded(code),
                Some(Refusal { code, repeat: false }) => Answer::Declined(code),
                _ if is_backpressure(&text()) => Answer::Shed(text()),
                Some(Refusal { code, .. }) => Answer::Again(format!("{code}: {}", error.message)),
                None if error.code == Code::PeerRestarted || error.effect == Effect::InDoubt => {
                    Answer::Again(text())
                }
                None => client::interpret(Err(error))?,
            });
        }
        Err(error) => return Ok(client::interpret(Err(error))?),
    };
    let Some(Shown { id, outcome, account, payee, amount, code }) = shown else { return Ok(Answer::Unknown) };
    anyhow::ensure!(site.operation(&id)? == expected, "the payment `{id}`");
    Ok(match (outcome.as_str(), bank_named(&payee.ledger)) {
        ("committed", Some(kernel)) => {
            Answer::Paid { account, to: Leg { kernel, ledger: 0, account: payee.account, amount } }
        }
        ("refunded", _) => Answer::Refunded(code.unwrap_or_default()),
        ("pending", _) => Answer::Pending,
        _ => anyhow::bail!("a payment to `{}` that is {outcome}", payee.ledger),
    })
}

/// Sends once, and records the answer.
async fn attempt(
    site: &Site,
    client: &Client,
    (id, expected): (u64, u64),
    sent: Micros,
    request: &Request,
) -> Answer {
    let answer = interpret(site, expected, client.attempt(request).await).unwrap_or_else(|error| {
        site.record(Event::Trouble { t: site.clock.now(), what: format!("operation {id} got {error}") });
        Answer::Lost(Code::Threw)
    });
    site.record(Event::Reply { t: site.clock.now(), id, sent, answer: answer.clone() });
    answer
}

/// `due` is the scheduled time of a look-up of a finished ID.
pub async fn ask(site: &Site, Payment { id, bank, account }: Payment, due: Option<Micros>) -> Answer {
    let (t, kernel) = (site.clock.now(), &site.kernels[bank]);
    site.record(Event::Ask { t, id, due });
    let args = Json::of(&(account, site.ids.id(id))).expect("arguments are plain data");
    let request = Request::call(companion(site, bank), "payment", args, None);
    attempt(site, if due.is_some() { &kernel.client } else { &kernel.overdue }, (id, id), t, &request).await
}

/// Runs until the call has an outcome and every try is answered. `on_outcome` is given each that has used its ID.
///
/// A kernel answers a repeat under one idempotency key by itself. So a duplicate has a key of its own, and reaches the bank.
pub async fn submit(site: &Site, op: Operation, late: bool, on_outcome: impl FnOnce(Payment)) {
    let (id, duplicate, rules) = (op.id, op.duplicate, site.workload.client);
    let payment = Payment { id, bank: op.origin, account: op.legs[0].account };
    let (ids, is_return) = ((id, op.returns.map_or(id, return_id)), op.returns.is_some());
    let (target, text): (Ref, _) = (companion(site, op.origin), &site.ids.id(id));
    let ((method, args), began) = (&arguments(site, &op, text), site.clock.now());
    site.record(Event::Request { t: began, op, late });
    // Tries are numbered from 0, and each has the number of its key. A look-up has neither.
    let send = |numbers: Option<(u32, u32)>| async move {
        let Some((number, key)) = numbers else { return (None, ask(site, payment, None).await) };
        let t = if number == 0 { began } else { site.clock.now() };
        if number > 0 {
            site.record(Event::Retry { t, id });
        }
        let kernel = &site.kernels[payment.bank];
        let client = if number > duplicate.into() { &kernel.overdue } else { &kernel.client };
        let name = if key == 0 { text.clone() } else { format!("{text}/{key}") };
        let request = Request::call(target, *method, args.clone(), Some(name));
        (Some(key), attempt(site, client, ids, t, &request).await)
    };
    let mut key = u32::from(duplicate);
    let mut waiting: FuturesUnordered<_> = (0..=key).map(|number| send(Some((number, number)))).collect();
    let (mut tries, mut unanswered) = (key + 1, key + 1);
    let (mut retries_left, mut asking) = (rules.max_retries, false);
    let retry_after = Duration::from_secs_f64(rules.retry_after_ms / 1e3);
    let mut next = Instant::now() + retry_after;
    let outcome = loop {
        tokio::select! {
            biased;
            Some((its_key, answer)) = waiting.next() => {
                if answer.is_outcome() {
                    break answer;
                }
                unanswered -= u32::from(its_key.is_some());
                asking &= its_key.is_some();
                // The kernel would only give this key the same answer.
                key += u32::from(its_key == Some(key) && !matches!(answer, Answer::Lost(_) | Answer::Refused(_)));
            }
            () = sleep_until(next) => {
                if site.has_stopped_clients.load(Relaxed) {
                    return waiting.for_each(|_| async {}).await;
                }
                if retries_left > 0 || unanswered == 0 {
                    waiting.push(send(Some((tries, key))));
                    (tries, unanswered) = (tries + 1, unanswered + 1);
                } else if !is_return && !std::mem::replace(&mut asking, true) {
                    waiting.push(send(None));
                }
                retries_left = retries_left.saturating_sub(1);
                let pause = if retries_left > 0 { retry_after } else { client::until_next_ask(site, payment.bank) };
                next = Instant::now() + pause;
            }
        }
    };
    if outcome.decision().is_some() && !is_return {
        on_outcome(payment);
    }
    while waiting.next().await.is_some() {}
    if duplicate {
        sleep(Duration::from_millis(fastrand::Rng::with_seed(id).u64(..REPEAT_WITHIN_MS))).await;
        send(Some((tries, key + 1))).await;
    }
}
