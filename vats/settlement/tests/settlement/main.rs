mod absent;
mod alarms;
mod authority;
mod back_office;
mod batches;
mod beside;
mod by_name;
mod clocks;
mod codes;
mod conditions;
mod connections;
mod cost;
mod cursors;
mod deadlines;
mod early;
mod elsewhere;
mod escrow_rules;
mod escrow_sizes;
mod faults;
mod file_answers;
mod files;
mod final_answers;
mod gate;
mod joint;
mod large;
mod late;
mod layouts;
mod ledger_rules;
mod ledger_sizes;
mod left_by_0_4;
mod left_by_0_5;
mod left_by_0_6;
mod liars;
mod lines;
mod loose_ends;
mod losses;
mod lost_files;
mod old_stores;
mod pinned;
mod pinned_by_0_7;
mod reconnecting;
mod recovery;
mod releases;
mod reopening;
mod rights;
mod room;
mod settling;
mod shared_rows;
mod stopped;
mod storms;
mod struck;
mod upgrade;
mod waiting;
mod witnessed;

use std::sync::LazyLock;

use releases::*;
use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::{Any, Promise, Ref, Target};
use vatkeep_settlement::*;
use vatkeep_testkit::{Kernel, Pending, Program, Remote, World};

const OPENING: i64 = 1000;
const UUID: &str = "6f1c0a52-9d3e-4b07-a8c4-00e1f2d3b4a5";
const NAMES: [&str; 2] = ["east", "west"];

fn any_terms() -> Terms {
    Terms { debit: Accounts::all(), credit: None, limit: u64::MAX }
}

/// `SEEDS=FIRST..END` runs others.
fn seeds(usual: impl Iterator<Item = u64>) -> impl Iterator<Item = u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return Vec::from_iter(usual).into_iter() };
    let (first, end) = seeds.split_once("..").unwrap();
    Vec::from_iter(first.parse().unwrap()..end.parse().unwrap()).into_iter()
}

/// An escrow on one kernel, and a ledger on each of two others, with accounts 1 to 3.
pub struct Market<'w> {
    world: &'w World,
    hub: Kernel,
    banks: [Kernel; 2],
    escrow: Remote<'w, Escrow>,
    ledgers: [Remote<'w, Ledger>; 2],
    /// What [`Market::swap`] names in its legs.
    tellers: [Ref<Teller>; 2],
}

/// Compiling a module takes longer than most tests, so all share one compiler.
fn sandbox() -> Sandbox {
    static COMPILER: LazyLock<Compiler> = LazyLock::new(|| Compiler::new(None).unwrap());
    Sandbox::new(COMPILER.clone())
}

fn sandboxed() -> World {
    World::new().with_vm(|| Box::new(sandbox()))
}

impl<'w> Market<'w> {
    fn native(world: &'w World) -> Self {
        Self::new(world, escrow::run, ledger::run)
    }

    /// The built modules, under the real limits of fuel and memory.
    fn built(world: &'w World) -> Self {
        Self::new(world, vatkeep_vats::ESCROW, vatkeep_vats::LEDGER)
    }

    fn new(world: &'w World, escrow: impl Program, ledger: impl Program + Copy) -> Self {
        let mut market = Self::deployed(world, escrow, ledger);
        market.tellers = market.connect(market.escrow);
        market.introduced()
    }

    /// Gives an escrow a mandate of each ledger.
    fn connect(&self, escrow: Remote<'w, Escrow>) -> [Ref<Teller>; 2] {
        [0, 1].map(|side| {
            let mandate = self.ledgers[side].mandate("hub", any_terms()).wait().unwrap();
            escrow.connect(NAMES[side], mandate).wait().unwrap()
        })
    }

    /// Its legs name the ledgers' roots.
    fn direct(world: &'w World, escrow: impl Program, ledger: impl Program + Copy) -> Self {
        Self::deployed(world, escrow, ledger).introduced()
    }

    fn deployed(world: &'w World, escrow: impl Program, ledger: impl Program + Copy) -> Self {
        let [hub, east, west] = world.kernels();
        let ledgers = [east, west].map(|kernel| {
            let ledger = world.deploy::<Ledger>(kernel, "ledger", ledger, ());
            assert_eq!(ledger.open_accounts(1, 3, OPENING, None).wait(), Ok(3));
            ledger
        });
        let escrow = world.deploy::<Escrow>(hub, "escrow", escrow, ());
        let tellers = ledgers.map(|ledger| ledger.reference().cast());
        Self { world, hub, banks: [east, west], escrow, ledgers, tellers }
    }

    fn connect_roots(&self, escrow: Remote<'w, Escrow>) {
        let roots = [0, 1].map(|side| (NAMES[side].to_owned(), self.ledgers[side].reference().cast()));
        assert_eq!(escrow.connect_all(roots.to_vec()).wait(), Ok(Vec::new()));
    }

    /// Introduces the kernels to each other, so that a test may start with a fault. An earlier release's escrow is left
    /// with no ledger connected.
    fn introduced(self) -> Self {
        let nothing = self.tellers.map(|ledger| Leg::new(ledger, 0, 0));
        let settle = || self.escrow.settle(Settlement::new("-", nothing.to_vec())).wait();
        let status = settle().or_else(|_| {
            self.connect_roots(self.escrow);
            settle()
        });
        assert_eq!(status.unwrap().outcome, Outcome::Refunded);
        self
    }

    /// Account 1 of the first ledger pays account 2 of the second.
    fn swap(&self, id: &str, amount: i64) -> Settlement {
        let [payer, payee] = self.tellers;
        Settlement::new(id, vec![Leg::new(payer, 1, -amount), Leg::new(payee, 2, amount)])
    }

    fn settle(&self, id: &str, amount: i64) -> Pending<'w, Status> {
        self.escrow.settle(self.swap(id, amount))
    }

    /// A promise that stays open for an hour.
    fn condition(&self, name: &str) -> Promise {
        let keeper = self.world.deploy::<Any>(self.hub, name, conditions::run, ());
        keeper.call::<(Promise,)>("open", ()).wait().unwrap().0
    }

    fn balances(&self) -> [i64; 2] {
        [0, 1].map(|side| self.ledgers[side].balance(side as u64 + 1).wait().unwrap().balance)
    }

    fn open_holds(&self, side: usize) -> u64 {
        self.ledgers[side].summary().wait().unwrap().open_holds
    }

    /// Each alarm's name, and its number of subjects.
    fn alarms(&self, kernel: Kernel) -> Vec<(String, u64)> {
        self.world.status(kernel).alarms.into_iter().map(|alarm| (alarm.name, alarm.count)).collect()
    }

    fn outcome(&self, id: &str) -> Option<Outcome> {
        self.escrow.status(id).wait().unwrap().map(|status| status.outcome)
    }

    fn cut_off_the_hub(&self) {
        self.banks.iter().for_each(|&bank| self.world.cut(self.hub, bank));
    }

    /// Stops when the escrow has decided to commit, and its commit to the second ledger is stuck behind a cut.
    fn commit_one_leg(&self, id: &str, amount: i64) -> Pending<'w, Status> {
        let [payer, payee] = self.balances();
        let Self { world, hub, banks, .. } = *self;
        world.cut(hub, banks[0]);
        let settling = self.settle(id, amount);
        world.run();
        world.heal();
        world.cut(hub, banks[1]);
        world.run();
        assert_eq!(self.balances(), [payer - amount, payee]);
        settling
    }

    /// Prunes every line and outcome.
    fn export(&self) {
        let end = self.escrow.outcomes(None, Some(1000), None).wait().unwrap().next.unwrap();
        while !self.escrow.prune(&end).wait().unwrap().done {}
        for ledger in self.ledgers {
            let end = ledger.statement(None, None).wait().unwrap().next.unwrap();
            while !ledger.prune(&end).wait().unwrap().done {}
        }
    }

    /// The same, and keeps no try.
    fn prune_all(&self) {
        self.escrow.keep_for(0).wait().unwrap();
        self.ledgers.iter().for_each(|ledger| ledger.keep_for(0).wait().unwrap());
        self.export();
    }

    /// No money is frozen, made or lost, and no call is left waiting.
    #[track_caller]
    fn assert_nothing_frozen(&self) {
        self.world.run();
        let mut total = 0;
        for ledger in self.ledgers {
            let balances = ledger.balances(None, None).wait().unwrap().rows;
            assert!(balances.iter().all(|funds| (funds.held, funds.incoming) == (0, 0)), "{balances:?}");
            assert_eq!(ledger.holds(None, None).wait().unwrap().rows, []);
            let sum: i64 = balances.iter().map(|funds| funds.balance).sum();
            assert_eq!(statement(ledger).iter().map(|entry| entry.amount).sum::<i64>(), sum);
            total += sum;
        }
        assert_eq!(total, 6 * OPENING);
        // Earlier versions have no such list.
        assert_eq!(
            self.escrow
                .call::<Page<Status, u64>>("unfinished", ())
                .wait()
                .map_or(Vec::new(), |page| page.rows),
            []
        );
        assert_eq!(self.world.suspended_calls(self.hub), []);
        assert_eq!([self.hub, self.banks[0], self.banks[1]].map(|kernel| self.alarms(kernel)), [[], [], []]);
    }
}

/// Follows the cursor to the end, and checks that no number is missing.
fn statement(ledger: Remote<'_, Ledger>) -> Vec<Entry> {
    let (mut entries, mut cursor) = (Vec::new(), None);
    loop {
        let page = ledger.statement(&cursor, None).wait().unwrap();
        if page.rows.is_empty() {
            assert!(entries.iter().zip(1..).all(|(entry, number): (&Entry, _)| entry.number == number));
            return entries;
        }
        entries.extend(page.rows);
        cursor = page.next;
    }
}
