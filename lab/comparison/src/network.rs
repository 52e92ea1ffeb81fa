//! Three banks, two escrows, a hub and a directory, called with plain JSON so that no type hides a field.

use std::{collections::BTreeMap, sync::LazyLock};

use serde::Serialize;
use serde_json::{Value as Json, json};
use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::{Any, Arguments, AsWritten, Promise, Ref, Target};
use vatkeep_testkit::{Kernel, Pending, Remote, World};

use crate::{outsiders, script::*};

/// Which vats a run has.
#[derive(Clone, Copy, PartialEq, Eq, Debug, clap::ValueEnum)]
pub enum Code {
    /// The modules of 0.7.0
    Released,
    /// Today's source, run natively
    Source,
    /// Today's modules
    Built,
    /// Those of 0.7.0 at first, which are upgraded to today's one by one amid open work
    Upgraded,
}

fn module(vat: Vat, is_released: bool) -> &'static [u8] {
    let (released, built): (&[u8], _) = match vat {
        Vat::Directory => (include_bytes!("../0.7.0/directory.wasm"), vatkeep_vats::DIRECTORY),
        Vat::Escrow | Vat::Spare => (include_bytes!("../0.7.0/escrow.wasm"), vatkeep_vats::ESCROW),
        Vat::Hub => (include_bytes!("../0.7.0/hub.wasm"), vatkeep_vats::HUB),
        Vat::Ledger(_) => (include_bytes!("../0.7.0/ledger.wasm"), vatkeep_vats::LEDGER),
        Vat::Bank(_) => (include_bytes!("../0.7.0/bank.wasm"), vatkeep_vats::BANK),
        Vat::Hook | Vat::Conditions | Vat::SpareConditions => unreachable!("it is not shipped"),
    };
    if is_released { released } else { built }
}

fn name(vat: Vat) -> &'static str {
    match vat {
        Vat::Directory => "directory",
        Vat::Escrow | Vat::Spare => "escrow",
        Vat::Hub => "hub",
        Vat::Ledger(_) => "ledger",
        Vat::Bank(_) => "bank",
        Vat::Hook | Vat::Conditions | Vat::SpareConditions => "outsider",
    }
}

pub fn world() -> World {
    static COMPILER: LazyLock<Compiler> = LazyLock::new(|| Compiler::new(None).expect("it needs no cache"));
    World::new().with_vm(|| Box::new(Sandbox::new(COMPILER.clone())))
}

#[derive(Serialize)]
#[serde(untagged)]
enum Argument {
    Plain(Json),
    Teller(Ref),
    Condition(Promise),
    List(Vec<Self>),
    Fields(BTreeMap<String, Self>),
}

pub struct Network<'w> {
    pub world: &'w World,
    code: Code,
    pub kernels: [Kernel; 6],
    roots: BTreeMap<Vat, Remote<'w, Any>>,
    /// By escrow and bank.
    tellers: BTreeMap<(Vat, usize), Ref>,
}

impl<'w> Network<'w> {
    pub fn new(world: &'w World, code: Code) -> Self {
        let (roots, tellers) = Default::default();
        let mut network = Self { world, code, kernels: world.kernels(), roots, tellers };
        for vat in [Vat::Directory, Vat::Hook, Vat::Conditions, Vat::SpareConditions] {
            network.deploy(vat, ());
        }
        for escrow in [Vat::Escrow, Vat::Spare] {
            network.deploy(escrow, ());
            network.set_up(escrow, "enrol", json!([network.address(Vat::Directory)]));
        }
        network.deploy(Vat::Hub, (network.roots[&Vat::Escrow].reference(),));
        for bank in 0..BANKS.len() {
            network.open_ledger(bank);
            network.open_bank(bank);
        }
        network
    }

    fn open_ledger(&mut self, bank: usize) {
        let ledger = Vat::Ledger(bank);
        self.deploy(ledger, ("EUR",));
        self.set_up(ledger, "enrol", json!([self.address(Vat::Directory)]));
        self.set_up(ledger, "open_accounts", json!([AMPLE[0], AMPLE.len(), AMPLE_FUNDS]));
        self.set_up(ledger, "open_accounts", json!([SCARCE[0], SCARCE.len() + 1, SCARCE_FUNDS]));
        let screening = json!({"hook": self.address(Vat::Hook), "credits": [[SCREENED, SCREENED]]});
        self.set_up(ledger, "screen", json!([screening]));
        for (escrow, limit) in [(Vat::Escrow, i64::MAX), (Vat::Spare, SPARE_LIMIT)] {
            let terms = json!({"debit": [[0, MISSING]], "limit": limit});
            let mandate =
                self.roots[&ledger].call::<Ref>("mandate", (format!("{escrow:?}"), AsWritten(terms)));
            let mandate = mandate.wait().expect("a new ledger gives a mandate");
            let teller = self.roots[&escrow].call("connect", (BANKS[bank], mandate));
            self.tellers.insert((escrow, bank), teller.wait().expect("a new mandate connects"));
        }
    }

    fn open_bank(&mut self, place: usize) {
        let bank = Vat::Bank(place);
        self.deploy(bank, (self.roots[&Vat::Ledger(place)].reference(),));
        let alias = |number| json!({"alias": format!("holder{number}"), "account": number, "name": format!("Holder {number}")});
        self.set_up(bank, "set_aliases", json!([AMPLE.map(alias)]));
        self.set_up(Vat::Hub, "admit", json!([BANKS[place], self.address(bank)]));
        self.set_up(bank, "join", json!([self.address(Vat::Hub)]));
    }

    fn deploy(&mut self, vat: Vat, args: impl Arguments) {
        use vatkeep_payments::{bank, hub};
        use vatkeep_settlement::{directory, escrow, ledger};

        let (world, kernel, name) = (self.world, self.kernel(vat), name(vat));
        let root = match (self.code, vat) {
            (_, Vat::Hook | Vat::Conditions | Vat::SpareConditions) => {
                world.deploy(kernel, name, outsiders::run, args)
            }
            (Code::Source, Vat::Directory) => world.deploy(kernel, name, directory::run, args),
            (Code::Source, Vat::Escrow | Vat::Spare) => world.deploy(kernel, name, escrow::run, args),
            (Code::Source, Vat::Hub) => world.deploy(kernel, name, hub::run, args),
            (Code::Source, Vat::Ledger(_)) => world.deploy(kernel, name, ledger::run, args),
            (Code::Source, Vat::Bank(_)) => world.deploy(kernel, name, bank::run, args),
            (code, _) => world.deploy(kernel, name, module(vat, code != Code::Built), args),
        };
        self.roots.insert(vat, root);
    }

    pub fn upgrade(&self, vat: Vat) {
        let upgraded = self.world.upgrade(self.kernel(vat), name(vat), module(vat, false), ());
        upgraded.unwrap_or_else(|error| panic!("could not upgrade {vat:?}: {error}"));
    }

    fn set_up(&self, to: Vat, method: &'static str, args: Json) {
        let answer = self.send(&Call { to, method, args }).wait();
        answer.unwrap_or_else(|error| panic!("`{method}` failed at {to:?}: {error}"));
    }

    pub fn kernel(&self, vat: Vat) -> Kernel {
        self.kernels[match vat {
            Vat::Directory => 0,
            Vat::Hook => 1,
            Vat::Escrow | Vat::Hub | Vat::Conditions => 2,
            Vat::Spare | Vat::SpareConditions => 3,
            Vat::Ledger(bank) | Vat::Bank(bank) => 3 + bank,
        }]
    }

    fn address(&self, vat: Vat) -> String {
        self.kernel(vat).address_of(name(vat))
    }

    pub fn send(&self, call: &Call) -> Pending<'w, Json> {
        let Argument::List(args) = self.argument(call.to, &call.args) else { panic!("arguments are a list") };
        let args = Vec::from_iter(args.into_iter().map(AsWritten));
        let (root, method) = (self.roots[&call.to], call.method);
        match &args[..] {
            [] => root.call(method, ()),
            [only] => root.call(method, (only,)),
            [first, second] => root.call(method, (first, second)),
            [first, second, third] => root.call(method, (first, second, third)),
            _ => panic!("no script has a call with so many arguments"),
        }
    }

    fn argument(&self, to: Vat, value: &Json) -> Argument {
        if let Some(bank) = value["$teller"].as_u64() {
            return Argument::Teller(self.tellers[&(to, bank as usize)]);
        }
        if let Some(id) = value["$when"].as_str() {
            let opened = self.roots[&to.conditions()].call::<(Promise,)>("open", (id,)).wait();
            return Argument::Condition(opened.expect("it always opens one").0);
        }
        match value {
            Json::Array(items) => Argument::List(items.iter().map(|item| self.argument(to, item)).collect()),
            Json::Object(fields) => {
                let field = |(name, value): (&String, _)| (name.clone(), self.argument(to, value));
                Argument::Fields(fields.iter().map(field).collect())
            }
            plain => Argument::Plain(plain.clone()),
        }
    }
}
