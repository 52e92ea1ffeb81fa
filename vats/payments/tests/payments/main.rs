mod accounts;
mod aliases;
mod answers;
mod bank_rules;
mod bank_sizes;
mod bounds;
mod core_rules;
mod cores;
mod history;
mod hub_rules;
mod hub_sizes;
mod hubs;
mod identities;
mod left_by_0_6;
mod left_by_0_7;
mod losses;
mod pace;
mod payrolls;
mod pruning;
mod queues;
mod races;
mod requests;
mod returns;
mod screening;
mod shelves;
mod splits;
mod together;
mod traps;
mod windows;

use std::time::Duration;

use vatkeep_payments::*;
use vatkeep_sdk::{Error, Ref, Target, Time};
use vatkeep_settlement::{
    self as settlement, Accounts, Escrow, EscrowCalls, Ledger, LedgerCalls, Leg, Settlement, Teller, Terms,
};
use vatkeep_testkit::{Backup, Kernel, Remote, World};

const OPENING: i64 = 1000;
const NAMES: [&str; 3] = ["north", "south", "west"];
const HOLDERS: [(&str, &str); 3] = [("ann", "Ann Archer"), ("bo", "Bo Baker"), ("cy", "Cy Cooper")];
const A_WHILE: Duration = Duration::from_secs(20);
const HOUR: Duration = Duration::from_secs(3600);

/// An escrow and its hub.
#[derive(Clone, Copy)]
struct Centre<'w> {
    kernel: Kernel,
    escrow: Remote<'w, Escrow>,
    hub: Remote<'w, Hub>,
    tellers: [Ref<Teller>; 3],
}

/// Three banks, a hub and a directory, each on a kernel of its own. Each ledger has accounts 1 to 3, and an alias for the first.
struct Scheme<'w> {
    world: &'w World,
    directory: Kernel,
    kernels: [Kernel; 3],
    ledgers: [Remote<'w, Ledger>; 3],
    banks: [Remote<'w, Bank>; 3],
    centre: Centre<'w>,
}

fn open_ledger<'w>(
    world: &'w World,
    directory: Kernel,
    kernel: Kernel,
    currency: &str,
) -> Remote<'w, Ledger> {
    let ledger = world.deploy::<Ledger>(kernel, currency, settlement::ledger::run, (currency,));
    ledger.enrol(directory.address_of("directory"), None).wait().unwrap();
    ledger.open_accounts(1, 3, OPENING, None).wait().unwrap();
    ledger
}

fn connect(escrow: Remote<'_, Escrow>, name: &str, ledger: Remote<'_, Ledger>) -> Ref<Teller> {
    let mandate = ledger.mandate("hub", Terms { debit: Accounts::all(), credit: None, limit: u64::MAX });
    escrow.connect(name, mandate.wait().unwrap()).wait().unwrap()
}

fn alias(alias: &str, account: u64, name: &str) -> Alias {
    Alias { alias: alias.into(), account, name: name.into(), reveal: Reveal::default(), moved_from: None }
}

fn moved(alias: Alias, from: u64) -> Alias {
    Alias { moved_from: Some(from), ..alias }
}

impl<'w> Centre<'w> {
    /// Every bank joins it.
    fn new(
        world: &'w World,
        directory: Kernel,
        ledgers: [Remote<'w, Ledger>; 3],
        banks: [Remote<'w, Bank>; 3],
    ) -> Self {
        let [kernel] = world.kernels();
        let escrow = world.deploy::<Escrow>(kernel, "escrow", settlement::escrow::run, ());
        escrow.enrol(directory.address_of("directory"), None).wait().unwrap();
        let hub = world.deploy::<Hub>(kernel, "hub", hub::run, (escrow.reference(),));
        let tellers = [0, 1, 2].map(|it| {
            hub.admit(NAMES[it], banks[it].address().wait().unwrap()).wait().unwrap();
            banks[it].join(kernel.address_of("hub")).wait().unwrap();
            connect(escrow, NAMES[it], ledgers[it])
        });
        Self { kernel, escrow, hub, tellers }
    }
}

impl<'w> Scheme<'w> {
    fn new(world: &'w World) -> Self {
        Self::with_modules(world, [None; 3])
    }

    /// A bank with no module runs today's code.
    fn with_modules(world: &'w World, modules: [Option<&'static [u8]>; 3]) -> Self {
        let ([directory], kernels) = (world.kernels(), world.kernels());
        world.deploy::<settlement::Directory>(directory, "directory", settlement::directory::run, ());
        let ledgers = kernels.map(|kernel| open_ledger(world, directory, kernel, "EUR"));
        let banks = [0, 1, 2].map(|it| {
            let args = (ledgers[it].reference(),);
            let bank = match modules[it] {
                Some(module) => world.deploy::<Bank>(kernels[it], "bank", module, args),
                None => world.deploy::<Bank>(kernels[it], "bank", bank::run, args),
            };
            bank.set_aliases(vec![alias(HOLDERS[it].0, 1, HOLDERS[it].1)]).wait().unwrap();
            bank
        });
        Self {
            world,
            directory,
            kernels,
            ledgers,
            banks,
            centre: Centre::new(world, directory, ledgers, banks),
        }
    }

    fn move_to_a_spare_hub(&mut self) {
        self.centre = Centre::new(self.world, self.directory, self.ledgers, self.banks);
    }

    #[track_caller]
    fn pay(&self, bank: usize, id: &str, to: &str, amount: i64) {
        assert_eq!(fate(self.banks[bank].pay(order(id, to, amount)).wait()), "committed");
    }

    /// Of each bank's first account. Nothing may be on hold there.
    #[track_caller]
    fn balances(&self) -> [i64; 3] {
        self.world.run();
        let all = self.ledgers.map(|ledger| ledger.balance(1).wait().unwrap());
        assert!(all.iter().all(|it| (it.held, it.incoming) == (0, 0)), "{all:?}");
        all.map(|it| it.balance)
    }

    /// Each bit chooses one of the first bank, the second and the hub.
    fn some_kernels(&self, bits: usize) -> Vec<Kernel> {
        let all = [self.kernels[0], self.kernels[1], self.centre.kernel];
        (0..3).filter(|it| bits >> it & 1 == 1).map(|it| all[it]).collect()
    }

    fn back_up(&self, bits: usize) -> Vec<(Kernel, Backup)> {
        self.some_kernels(bits).into_iter().map(|kernel| (kernel, self.world.backup(kernel))).collect()
    }

    fn restore(&self, backups: &[(Kernel, Backup)]) {
        backups.iter().for_each(|(kernel, backup)| self.world.restore(*kernel, backup));
        self.world.advance(A_WHILE);
    }

    fn prune_bank(&self, bank: usize) {
        self.world.advance(A_WHILE);
        while !self.banks[bank].prune(self.world.now()).wait().unwrap() {}
    }

    fn prune_escrow(&self) {
        let escrow = self.centre.escrow;
        escrow.keep_for(0).wait().unwrap();
        self.world.advance(A_WHILE);
        let through = escrow.outcomes(None, None, None).wait().unwrap().next.unwrap();
        while !escrow.prune(&through).wait().unwrap().done {}
    }

    /// A row of the payroll `march`, as the command of version 0.6 sends it to the first bank.
    fn row_of_0_6(&self, order: Order) -> Order {
        let id = bank::row_id_of_0_6(&self.kernels[0].address_of("bank"), "march", order.account, &order.to);
        Order { id, may_wait: true, ..order }
    }

    fn in_an_hour(&self) -> Time {
        self.world.now() + HOUR
    }
}

const NORTH: usize = 1;
const SOUTH: usize = 2;
const HUB: usize = 4;
/// Every choice of kernels that leaves a party with each settlement.
const LOSSES: std::ops::Range<usize> = 1..7;

fn order(id: &str, to: &str, amount: i64) -> Order {
    Order {
        id: id.into(),
        account: 1,
        to: Payee::Alias(to.into()),
        amount,
        reference: None,
        name: None,
        queue: None,
        may_wait: false,
        deadline: None,
        details: None,
    }
}

fn order_to(id: &str, ledger: &str, account: u64, amount: i64) -> Order {
    Order { to: Payee::Account { ledger: ledger.into(), account }, ..order(id, "", amount) }
}

fn code(error: Error) -> String {
    error
        .data::<Refusal>()
        .map_or(error.to_string(), |it| format!("{}: {}", if it.repeat { "later" } else { "error" }, it.code))
}

/// An outcome and its code, or an error's.
fn fate(answer: Result<Payment, Error>) -> String {
    answer.map_or_else(code, |it| {
        format!("{:?} {}", it.outcome, it.code.unwrap_or_default()).trim().to_lowercase()
    })
}
