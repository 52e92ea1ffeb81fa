//! A ledger by itself, which is sent messages of so many legs. A few accounts are busy, and 8% of the debits are declined.

use fastrand::Rng;
use vatkeep_sdk::prelude::*;
use vatkeep_settlement::{
    Accounts, Ledger, LedgerCalls, Mandate, Side, Terms,
    ledger::{Door, DoorCalls},
    wire::{self, End, Id, Item, Move, Share},
};

use crate::{Samples, timed_world};

const ACCOUNTS: u64 = 200_000;
const LEGS: u64 = 40_000;

vat!(Caller);

#[object]
#[derive(Default)]
pub struct Caller {}

impl Vat for Caller {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self {}))
    }
}

#[methods]
impl Caller {
    pub fn join(&self, address: String, mandate: Ref<Mandate>) -> Promise<Any> {
        vatkeep_sdk::granted::<Door>(&address, wire::GRANT).join(mandate, "east", "hub", 1, false).cast()
    }

    pub fn send(&self, address: String, batch: Bytes) -> Promise<Any> {
        vatkeep_sdk::granted::<Door>(&address, wire::GRANT).exchange("east", batch).cast()
    }
}

/// With the end that it will have.
fn reserve(dice: &mut Rng, number: u64, time: Time) -> [Item<'static>; 2] {
    let (pays, is_short) = (dice.bool(), dice.u8(..100) < 8);
    let amount = if is_short { 1 << 40 } else { dice.i64(1..100_000) } * if pays { -1 } else { 1 };
    let account = (ACCOUNTS as f64).powf(dice.f64()) as u64 * 7919 % ACCOUNTS;
    let other = Some(Side { ledger: "west".into(), account: dice.u64(..ACCOUNTS) });
    let id = u128::from(time.0) << 80 | 7 << 76 | 2 << 62 | u128::from(dice.u64(..) >> 2);
    let share = Share {
        id: Id::Uuid(id.to_be_bytes()),
        moves: vec![Move { leg: pays.into(), account, amount }],
        leg_count: 2,
        named: None,
        payer: other.clone().filter(|_| !pays),
        payee: other.filter(|_| pays),
        reference: None,
        sealed: vec![1; 64].into(),
    };
    let (end, tag) = (if is_short { End::Refunded } else { End::Committed }, dice.u64(..).to_le_bytes());
    [
        Item::Reserve {
            number,
            share,
            timeout_ms: Some(60_000),
            is_firm: true,
            may_wait: false,
            memo: &[1; 128],
        },
        Item::End { number, end, tag, share: None, note: &[] },
    ]
}

pub fn measure(samples: &Samples, together: u64, module: &[u8]) {
    let (world, mut dice) = (timed_world(samples), Rng::with_seed(1));
    let [bank, hub] = world.kernels();
    let (ledger, address) = (world.deploy::<Ledger>(bank, "ledger", module, ()), bank.address_of("ledger"));
    for first in (0..ACCOUNTS).step_by(5000) {
        ledger.open_accounts(first, 5000, 1 << 36, None).wait().unwrap();
    }
    let prune = |through| while !ledger.prune(&through).wait().unwrap().done {};
    let export = || {
        let page = |after: Option<_>| ledger.statement(after, None).wait().unwrap();
        let pages = std::iter::successors(Some(page(None)), |last| {
            (last.more == Some(true)).then(|| page(last.next.clone()))
        });
        pages.last().unwrap().next.unwrap()
    };
    prune(export());
    let caller = world.deploy::<Caller>(hub, "caller", run, ());
    let mandate = ledger.mandate("hub", Terms { debit: Accounts::all(), credit: None, limit: u64::MAX });
    caller.call::<Any>("join", (&address, mandate.wait().unwrap())).wait().unwrap();
    ledger.keep_for(0).wait().unwrap();
    samples.take();

    let (before, legs) = (world.status(bank).counters, (LEGS / together).min(5000) * together);
    for first in (0..legs).step_by(together as usize) {
        let mut messages = [Vec::new(), Vec::new()];
        for number in first + 1..=first + together {
            messages
                .iter_mut()
                .zip(reserve(&mut dice, 3 * number, world.now()))
                .for_each(|(to, item)| wire::append(to, &item));
        }
        for message in messages {
            let answer = caller.call::<Any>("send", (&address, Bytes::from(message))).wait();
            assert!(answer.err().is_none_or(|error| error.data::<Bytes>().is_some()));
        }
    }
    let (after, summary) = (world.status(bank).counters, ledger.summary().wait().unwrap());
    assert_eq!(summary.open_holds, 0);
    prune(export());
    let each = |count: u64| count as f64 / legs as f64;
    let (rows, bytes) =
        (each(after.rows_logged - before.rows_logged), each(after.record_bytes - before.record_bytes));
    print!("{together:4} together: {rows:5.2} rows, {bytes:5.0} bytes");
    for (kind, cranks) in samples.take().into_iter().filter(|(kind, _)| kind != "summary") {
        let [ns, fuel] = [0, 1].map(|nth| each(cranks.iter().map(|it| it[nth]).sum()));
        print!("; {kind} {ns:5.0} ns, {fuel:5.0} fuel");
    }
    println!();
}
