//! Clients. They repeat a call under its key until they have its outcome, or give up while sure that it did not run.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use fastrand::Rng;
use futures::{StreamExt, future::join, stream};
use serde_json::{Value, json};
use tokio::{
    sync::Semaphore,
    time::{MissedTickBehavior, interval, sleep},
};

use super::{Home, KERNELS, Storm, plans::Planner};
use crate::{
    ids::shaped,
    record::{ACCOUNTS, Answer, Ask, Form, Leg, Request, Try, now_ms, random_id},
    site::{LIMIT, Url},
};

const MOST_OPEN: usize = 2000;
/// Now and then this many requests come at once, so that they share batches.
const BURST: usize = 150;

pub(super) struct Asked {
    pub request: Request,
    pub home: Arc<Home>,
    pub target: Url,
    pub key: String,
    pub call: Value,
}

/// What one client is about to do.
struct Client {
    asked: Asked,
    takes_no_for_an_answer: bool,
    /// A second client sends the same call at the same time.
    has_twin: bool,
}

pub(super) async fn run(storm: Arc<Storm>, calm: Arc<AtomicBool>) -> Vec<Asked> {
    let mut planner = Planner { dice: Rng::with_seed(storm.options.seed), last_id: 0 };
    let mut ticks = interval(Duration::from_micros(1_000_000 / storm.options.requests_per_s));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (room, mut clients) = (Arc::new(Semaphore::new(MOST_OPEN)), Vec::new());
    let mut burst = 0;
    while !calm.load(Relaxed) {
        if burst == 0 {
            ticks.tick().await;
            burst = if planner.dice.u32(..500) == 0 { BURST } else { 1 };
        }
        burst -= 1;
        let Ok(place) = room.clone().try_acquire_owned() else { continue };
        let living = storm.living();
        let home = living[planner.dice.usize(..) % living.len()].clone();
        let (client, storm, calm) = (client(&mut planner, home), storm.clone(), calm.clone());
        clients.push(tokio::spawn(async move { (client.run(&storm, &calm).await, drop(place)).0 }));
    }
    stream::iter(clients).then(|client| async { client.await.expect("no client panics") }).collect().await
}

fn client(planner: &mut Planner, home: Arc<Home>) -> Client {
    let key = random_id(&mut planner.dice);
    let (ask, target, call) = match planner.dice.u8(..10) {
        0..4 => {
            let plan = planner.plan(2, false);
            let call = home.actor.call("act", json!([plan]), Some(&key));
            (Ask::Act(plan), home.actor.clone(), call)
        }
        4..8 => {
            let id = shaped(&key);
            let (legs, mut terms) = settlement(&mut planner.dice, &home, &id);
            // By the key, so that a seed's other requests stay as they were.
            let early = key.ends_with(['0', '1', '2', '3', '4']);
            if early {
                terms["wait_until"] = json!("decided");
            }
            let call = home.desk.call("settle", json!([terms]), Some(&key));
            let timeout_ms = terms["timeout_ms"].as_u64().expect("it was just set");
            (Ask::Settle { id, legs, early, timeout_ms }, home.desk.clone(), call)
        }
        _ => (Ask::Peek, home.actor.clone(), home.actor.call("last_line", json!([]), None)),
    };
    let keyed = !matches!(ask, Ask::Peek);
    Client {
        asked: Asked {
            request: Request { life: home.life, ask, tries: Vec::new(), repeat: None, glances: Vec::new() },
            home,
            target,
            key,
            call,
        },
        takes_no_for_an_answer: planner.dice.bool(),
        has_twin: keyed && planner.dice.u8(..10) == 0,
    }
}

fn settlement(dice: &mut Rng, home: &Home, id: &str) -> (Vec<Leg>, Value) {
    let mut amounts: Vec<i64> = (0..dice.usize(1..4)).map(|_| dice.i64(-400..400)).collect();
    amounts.push(-amounts.iter().sum::<i64>());
    let leg = |amount| {
        let kernel = dice.usize(..KERNELS);
        let teller = home.tellers.lock()[kernel].clone().expect("the home is ready");
        let account = kernel as u64 * ACCOUNTS + dice.u64(..ACCOUNTS);
        (Leg { account, amount }, json!({"ledger": teller.argument(), "account": account, "amount": amount}))
    };
    let (legs, terms): (Vec<_>, Vec<_>) = amounts.into_iter().map(leg).unzip();
    let timeout_ms = [20, 500, 60_000][dice.usize(..3)];
    (legs, json!({"id": id, "legs": terms, "timeout_ms": timeout_ms}))
}

impl Client {
    async fn run(mut self, storm: &Storm, calm: &AtomicBool) -> Asked {
        let twin = async { if self.has_twin { self.persist(storm, calm).await } else { Vec::new() } };
        let ((first, second), glances) = self.asked.watch(storm, join(self.persist(storm, calm), twin)).await;
        self.asked.request.tries = [first, second].concat();
        self.asked.request.glances = [glances, self.asked.look_back(storm).await].concat();
        self.asked
    }

    async fn persist(&self, storm: &Storm, calm: &AtomicBool) -> Vec<Try> {
        let (door, mut tries) = (storm.site.door(self.asked.target.kernel), Vec::<Try>::new());
        let (is_peek, mut calm_ms) = (matches!(self.asked.request.ask, Ask::Peek), None);
        loop {
            // A peek also tries copies that should not answer, such as a leader that has been deposed.
            let skip = if is_peek { fastrand::usize(..3) } else { tries.len() };
            tries.push(door.send(skip, Form::Call, &self.asked.call).await);
            let answer = &tries[tries.len() - 1].answer;
            let gives_up = self.takes_no_for_an_answer && tries.iter().all(|it| it.answer.is_refusal());
            let too_late = calm.load(Relaxed)
                && now_ms() > *calm_ms.get_or_insert_with(now_ms) + LIMIT.as_millis() as u64;
            if !answer.is_passing() || is_peek || gives_up || too_late || self.asked.home.lost.load(Relaxed) {
                return tries;
            }
            sleep(Duration::from_millis(10 * tries.len().min(20) as u64)).await;
        }
    }
}

/// Looks every key up again, and uses each key that has an outcome for another call. Repeats each settlement
/// under a new key.
pub(super) async fn ask_again(storm: &Storm, asked: &mut [Asked]) {
    let again = async |Asked { request, target, key, call, .. }: &mut Asked| {
        let has_status = request.outcome().is_some_and(|it| it.answer.result().is_some());
        // The repeat of a try that its operator has dropped would be a new settlement.
        if let Ask::Settle { id, .. } = &request.ask
            && has_status
            && !storm.site.get::<Value>(target, "status", json!([id])).await.is_ok_and(|it| it.is_null())
        {
            request.repeat = storm.site.call(target, "settle", call["args"].take()).await.ok();
        }
        let reuse = request.outcome().map(|_| (Form::Reuse, target.call("other", json!([]), Some(key))));
        for (form, line) in [(Form::LookUp, target.look_up(key))].into_iter().chain(reuse) {
            let sent_ms = now_ms();
            // A call that was pending, and was turned back, keeps its refusal.
            let is_final = |it: &Answer| !it.is_passing() || form == Form::LookUp && it.is_denial();
            let answer = storm.site.ask_until(target.kernel, &line, is_final).await.ok();
            let tried = answer.map(|answer| Try { form, sent_ms, answered_ms: now_ms(), line: None, answer });
            request.tries.extend(tried);
        }
    };
    let keyed =
        asked.iter_mut().filter(|it| !it.home.lost.load(Relaxed) && !matches!(it.request.ask, Ask::Peek));
    stream::iter(keyed).for_each_concurrent(500, again).await;
}
