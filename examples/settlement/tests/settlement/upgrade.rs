use vatkeep_sdk::abi::{Delivery, Host};

use super::*;

/// A later ledger, cut down to ending holds, in which amounts have a currency.
mod next {
    use vatkeep_sdk::prelude::*;

    vat!(Ledger, Hold);

    #[record]
    #[derive(Clone, PartialEq, Debug)]
    pub struct Money {
        pub cents: i64,
        pub currency: String,
    }

    #[record]
    struct OldReserved {
        account: u64,
        amount: i64,
    }

    #[record(version = 2, from = OldReserved)]
    struct Reserved {
        account: u64,
        amount: Money,
    }

    impl From<OldReserved> for Reserved {
        fn from(old: OldReserved) -> Self {
            Self { account: old.account, amount: Money { cents: old.amount, currency: "EUR".to_owned() } }
        }
    }

    #[record]
    struct OldAccount {
        balance: i64,
    }

    #[record(version = 2, from = OldAccount)]
    struct Account {
        balance: Money,
    }

    impl From<OldAccount> for Account {
        fn from(old: OldAccount) -> Self {
            Self { balance: Money { cents: old.balance, currency: "EUR".to_owned() } }
        }
    }

    #[object]
    pub struct Ledger {
        accounts: Map<u64, Account>,
        #[map(name = "holds")]
        open: Map<u64, Reserved>,
        receipts: u64,
    }

    impl Vat for Ledger {
        fn start(_: Args) -> Result<Ref<Self>> {
            bail!("only an upgrade leads here")
        }
    }

    #[methods]
    impl Ledger {
        pub fn receipt(&mut self, _id: String, _leg: u32, _note: Option<Bytes>) {
            self.receipts += 1;
        }

        /// An account's money, the open holds and the receipts.
        pub fn books(&self, account: u64) -> (Money, usize, u64) {
            (self.accounts.get(&account).unwrap().balance, self.open.iter().count(), self.receipts)
        }
    }

    #[object]
    pub struct Hold {
        ledger: Ref<Ledger>,
        number: u64,
    }

    #[methods]
    impl Hold {
        pub fn commit(&mut self, _note: Option<Bytes>) {
            self.ledger.update(|ledger| {
                let hold = ledger.open.remove(&self.number).expect("each commit comes once");
                ledger.accounts.update(&hold.account, |account| account.balance.cents += hold.amount.cents);
            });
        }
    }
}

#[test]
fn an_upgrade_that_changes_a_record_type_under_10_000_holds_loses_nothing_in_a_crash() {
    use next::LedgerCalls as _;
    const HOLDS: usize = 10_000;

    let world = World::new();
    let market = Market::native(&world);
    let [east, west] = market.banks;
    market.ledgers[0].open_accounts(9, 1, HOLDS as i64, None).wait().unwrap();
    world.cut(market.hub, east);
    let settling: Vec<_> = (0..HOLDS)
        .map(|n| {
            let mut settlement = market.swap(&n.to_string(), 1);
            settlement.legs[0].account = 9;
            let settling = market.escrow.settle(settlement);
            world.run();
            settling
        })
        .collect();
    assert_eq!(market.open_holds(1), HOLDS as u64);

    world.upgrade(west, "ledger", next::run, ()).unwrap();
    let rebuilt = |delivery: Delivery<'_>, host: &mut dyn Host| escrow::run(delivery, host);
    world.upgrade(market.hub, "escrow", rebuilt, ()).unwrap();
    world.crash_and_restart(west);
    assert_eq!(world.suspended_calls(market.hub).iter().filter(|call| call.old_code).count(), HOLDS);

    world.heal();
    while settling[HOLDS / 4].poll().is_none() {
        assert!(world.step());
    }
    assert!(settling.iter().any(|settling| settling.poll().is_none()));
    world.crash_and_restart(west);
    world.crash_and_restart(market.hub);

    for settling in settling {
        let status = settling.wait().unwrap();
        assert_eq!((status.outcome, status.applied), (Outcome::Committed, true));
    }
    let money = next::Money { cents: OPENING + HOLDS as i64, currency: "EUR".to_owned() };
    assert_eq!(market.ledgers[1].cast::<next::Ledger>().books(2).wait(), Ok((money, 0, HOLDS as u64)));
    assert_eq!(market.ledgers[0].balance(9).wait().unwrap().balance, 0);
}

#[test]
fn an_upgrade_to_the_wrong_module_changes_nothing() {
    let world = sandboxed();
    let market = Market::built(&world);
    let error = world.upgrade(market.banks[0], "ledger", vatkeep_vats::ESCROW, ()).unwrap_err();
    assert!(error.message().contains("is this the right module?"), "{error}");
    assert_eq!(market.settle("x", 5).wait().unwrap().outcome, Outcome::Committed);
}
