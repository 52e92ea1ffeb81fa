//! Orders of events that the real escrow and ledgers give only under load.

use vatkeep_sdk::{granted, prelude::*};

use crate::{
    Agreed, BankCalls, HOUR, Hub, HubCalls, Scheme, Screen, ScreenCalls, World, fate, hub, order_to, screen,
};
use vatkeep_settlement::ledger::{Proposal, ProposedLeg, Verdict};

/// As an escrow, it has committed every ID on other terms, and is too slow to say so at first.
#[object]
struct StandIn {
    was_asked: bool,
    notes: Vec<Bytes>,
}

vat!(StandIn);

#[record]
struct Status {
    outcome: crate::Outcome,
}

#[record]
#[derive(Default)]
struct Listing {
    notes: Vec<Bytes>,
    rows: Vec<u64>,
    more: bool,
    whole: bool,
    pruned: u64,
}

const COMMITTED: Status = Status { outcome: crate::Outcome::Committed };

impl Vat for StandIn {
    fn start(_: Args) -> Result<Ref<Self>> {
        let this = Ref::new(Self { was_asked: false, notes: Vec::new() });
        this.grant_as("ledger");
        Ok(this)
    }
}

#[methods]
impl StandIn {
    pub fn check_memo(&self, _id: String, _text: String, _until: Time) -> bool {
        true
    }

    pub fn keep_memo(&self, _id: String, _text: String, _until: Time) -> bool {
        true
    }

    pub fn note(&mut self, _id: u64, note: Bytes) {
        self.notes.push(note);
    }

    pub fn notes(&self, _address: String, first: usize, _read: u64) -> Listing {
        Listing { notes: self.notes[first..].to_vec(), ..Listing::default() }
    }

    pub fn tried_outcomes(&self, _after: Option<String>, _limit: u64) -> Listing {
        Listing::default()
    }

    pub fn split_shares(&self, _names: Vec<(String, Option<crate::Side>)>) {}

    pub fn home_teller(&self, this: Ref<Self>, _ledger: String) -> Ref<Self> {
        this
    }

    pub fn status_of(&self, _id: String, _payer: crate::Side) -> Status {
        COMMITTED
    }

    pub async fn settle(this: Ref<Self>, _terms: vatkeep_settlement::Settlement) -> Result<()> {
        if !this.update(|it| std::mem::replace(&mut it.was_asked, true)) {
            sleep(HOUR).await;
        }
        Err(Error::new("other terms").with_data(&COMMITTED))
    }

    /// As a ledger.
    pub async fn propose(_this: Ref<Self>, hook: String, proposal: Proposal) -> Result<Verdict> {
        granted::<Any>(&hook, "screen").call("screen", (proposal,)).await
    }
}

#[test]
fn a_hub_that_times_out_takes_no_other_payments_outcome() {
    let world = World::new();
    let (scheme, [kernel]) = (Scheme::new(&world), world.kernels());
    let escrow = world.deploy::<StandIn>(kernel, "escrow", run, ());
    let (bank, hub) = (scheme.banks[0], world.deploy::<Hub>(kernel, "hub", hub::run, (escrow.reference(),)));
    scheme.pay(0, "x", "bo@south", 1);
    scheme.prune_bank(0);
    hub.admit("north", bank.address().wait().unwrap()).wait().unwrap();
    bank.join(kernel.address_of("hub")).wait().unwrap();
    assert_eq!(fate(bank.pay(order_to("x", "south", 2, 500)).wait()), "error: paid_before");
}

#[test]
fn a_second_attempt_does_not_displace_an_agreed_exchange() {
    let world = World::new();
    let [kernel] = world.kernels();
    let ledger = world.deploy::<StandIn>(kernel, "ledger", run, ());
    let screen = world.deploy::<Screen>(kernel, "screen", screen::run, ());
    let leg =
        |account| Agreed { ledger: Some(kernel.address_of("ledger")), currency: None, account, amount: 5 };
    screen.agree("x", vec![leg(1), leg(2)], world.now() + HOUR).wait().unwrap();
    let [first, _, last] = [("a", 1), ("b", 1), ("a", 2)].map(|(attempt, account)| {
        let (currency, payer, payee, reference) = Default::default();
        let (id, attempt, legs) = ("x".into(), attempt.into(), vec![ProposedLeg { account, amount: 5 }]);
        let proposal = Proposal {
            id,
            attempt,
            currency,
            legs,
            leg_count: 4,
            payer,
            payee,
            reference,
            timeout_ms: 9000,
            memo: None,
        };
        ledger.propose(kernel.address_of("screen"), proposal)
    });
    assert_eq!([first.wait().unwrap(), last.wait().unwrap()], [Verdict::Accept, Verdict::Accept]);
}
