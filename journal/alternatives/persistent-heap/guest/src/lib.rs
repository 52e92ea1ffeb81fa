//! A swap's escrow and ledger with their state in linear memory: ordinary collections, and futures that stay where
//! they are. It has only the path on which every leg commits. Messages use the SDK's codec, as the real vats do.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    future::{Future, poll_fn},
    pin::Pin,
    task::{Context, Poll, Waker},
};

use serde::{Deserialize, Serialize};
use vatkeep_sdk::{Bytes, abi::Value, cbor};

#[link(wasm_import_module = "host")]
unsafe extern "C" {
    fn send(to: u32, bytes: *const u8, len: usize);
}

#[derive(Serialize, Deserialize)]
struct Leg {
    ledger: u32,
    account: u64,
    amount: i64,
    memo: Bytes,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Settle { id: String, legs: Vec<Leg>, note: Bytes },
    Reserve(u64, String, u32, u64, i64, Bytes),
    Commit(u64, u32, u64, Bytes),
    Receipt(String, u32, Bytes),
    Answer(u64, u32, u64),
    Done { id: String, outcome: String, applied: bool },
}

#[derive(Default)]
struct State {
    accounts: BTreeMap<u64, (i64, i64)>,
    holds: BTreeMap<u64, (String, u64, i64)>,
    statement: Vec<(String, u64, i64, i64)>,
    settlements: BTreeMap<String, u8>,
    answers: BTreeMap<u64, Vec<Option<u64>>>,
    calls: BTreeMap<u64, Pin<Box<dyn Future<Output = ()>>>>,
    next: u64,
    receipts: u64,
}

thread_local!(static STATE: RefCell<State> = RefCell::default());
static mut INBOX: [u8; 1024] = [0; 1024];
const ESCROW: u32 = 0;
const CLIENT: u32 = 9;

fn post(to: u32, message: &Message) {
    let body = cbor::encode(message).body;
    unsafe { send(to, body.as_ptr(), body.len()) }
}

async fn answers(call: u64, count: usize) -> Vec<u64> {
    STATE.with_borrow_mut(|state| state.answers.insert(call, vec![None; count]));
    poll_fn(|_| {
        STATE.with_borrow_mut(|state| match state.answers[&call].iter().copied().collect() {
            Some(all) => state.answers.remove(&call).map_or(Poll::Pending, |_| Poll::Ready(all)),
            None => Poll::Pending,
        })
    })
    .await
}

async fn settle(call: u64, id: String, legs: Vec<Leg>, note: Bytes) {
    STATE.with_borrow_mut(|state| state.settlements.insert(id.clone(), 0));
    let mut ledgers = Vec::new();
    for (place, leg) in (0..).zip(legs) {
        post(leg.ledger, &Message::Reserve(call, id.clone(), place, leg.account, leg.amount, leg.memo));
        ledgers.push((place, leg.ledger));
    }
    let holds = answers(call, ledgers.len()).await;
    STATE.with_borrow_mut(|state| state.settlements.insert(id.clone(), 1));
    for (&(place, ledger), hold) in ledgers.iter().zip(holds) {
        post(ledger, &Message::Commit(call, place, hold, note.clone()));
    }
    answers(call, ledgers.len()).await;
    STATE.with_borrow_mut(|state| state.settlements.insert(id.clone(), 2));
    for (place, ledger) in ledgers {
        post(ledger, &Message::Receipt(id.clone(), place, note.clone()));
    }
    post(CLIENT, &Message::Done { id, outcome: "committed".into(), applied: true });
}

fn poll(call: u64, mut future: Pin<Box<dyn Future<Output = ()>>>) {
    if future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
        STATE.with_borrow_mut(|state| state.calls.insert(call, future));
    }
}

#[unsafe(no_mangle)]
extern "C" fn open(accounts: u32) -> *const u8 {
    STATE.with_borrow_mut(|state| state.accounts = (0..accounts.into()).map(|n| (n, (1 << 40, 0))).collect());
    (&raw const INBOX).cast()
}

#[unsafe(no_mangle)]
extern "C" fn crank(len: usize) {
    let body = unsafe { std::slice::from_raw_parts((&raw const INBOX).cast(), len) };
    let number = STATE.with_borrow_mut(|state| {
        state.next += 1;
        state.next
    });
    match cbor::decode(Value { body, refs: &[] }).unwrap() {
        Message::Settle { id, legs, note } => poll(number, Box::pin(settle(number, id, legs, note))),
        Message::Answer(call, place, value) => {
            let future = STATE.with_borrow_mut(|state| {
                state.answers.get_mut(&call).unwrap()[place as usize] = Some(value);
                state.calls.remove(&call).unwrap()
            });
            poll(call, future);
        }
        Message::Reserve(call, id, place, account, amount, _) => STATE.with_borrow_mut(|state| {
            state.accounts.get_mut(&account).unwrap().1 += amount;
            state.holds.insert(number, (id, account, amount));
            post(ESCROW, &Message::Answer(call, place, number));
        }),
        Message::Commit(call, place, hold, _) => STATE.with_borrow_mut(|state| {
            let (id, account, amount) = state.holds.remove(&hold).unwrap();
            let funds = state.accounts.get_mut(&account).unwrap();
            *funds = (funds.0 + amount, funds.1 - amount);
            state.statement.push((id, account, amount, funds.0));
            post(ESCROW, &Message::Answer(call, place, 0));
        }),
        Message::Receipt(..) => STATE.with_borrow_mut(|state| state.receipts += 1),
        Message::Done { .. } => unreachable!(),
    }
}
