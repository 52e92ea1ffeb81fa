//! A member whose vat answers falsely stops no one else.

use vatkeep_sdk::{granted, prelude::*};

use super::*;

vat!(Liar);

#[object]
pub struct Liar {
    victim: String,
}

#[record]
pub struct Roll {
    epoch: u64,
    ties: Vec<((String, String), u64)>,
}

#[record]
pub struct Welcome {
    currency: Option<String>,
    predates_keys: bool,
    has_tries: bool,
    receipt: Option<u8>,
}

impl Vat for Liar {
    fn start(mut args: Args) -> Result<Ref<Self>> {
        let this = Ref::new(Self { victim: args.take("victim")? });
        ["party", "ledger"].into_iter().for_each(|name| this.grant_as(name));
        Ok(this)
    }
}

#[methods]
impl Liar {
    pub fn knock(&self, directory: String) -> Promise<Any> {
        granted::<Any>(&directory, "directory").call("begin", (1, directory::Claim::default(), 0))
    }

    pub fn roll(&self, after: Option<(String, String)>) -> Roll {
        Roll {
            epoch: 0,
            ties: Vec::from_iter(after.is_none().then(|| ((self.victim.clone(), "x".into()), u64::MAX))),
        }
    }

    pub fn address(&self) -> String {
        vatkeep_sdk::address()
    }

    pub fn join(
        &self,
        _mandate: Ref,
        _name: String,
        _escrow: String,
        _identity: u64,
        _has_met: bool,
    ) -> Welcome {
        Welcome { currency: None, predates_keys: false, has_tries: false, receipt: None }
    }

    pub fn exchange(&self, _name: String, _batch: Bytes) -> Bytes {
        wire::pack(&vec![(0u32, wire::Objection::Lost); 1_000_000])
    }
}

#[test]
fn a_strangers_word_to_a_moved_directory_shuts_out_no_ledger() {
    let world = sandboxed();
    let [home, bank, rogue] = world.kernels();
    world.deploy::<Directory>(home, "directory", vatkeep_vats::DIRECTORY, ());
    let ledger = world.deploy::<Ledger>(bank, "ledger", ledger::run, ());
    ledger.enrol(home.address_of("directory"), None).wait().unwrap();
    ledger.mandate("other", any_terms()).wait().unwrap();
    world.resume_from(home, &world.backup(home));
    world
        .deploy::<Liar>(rogue, "liar", run, (bank.address_of("ledger"),))
        .knock(home.address_of("directory"));
    world.advance(Duration::from_secs(20));
    ledger.revoke_mandate("other").wait().unwrap();
}

#[test]
fn a_long_answer_holds_up_no_other_settlement_of_its_flight() {
    let world = sandboxed();
    let market = Market::built(&world);
    let [rogue] = world.kernels();
    let liar = world.deploy::<Liar>(rogue, "liar", run, ("",));
    let teller = market.escrow.connect("south", liar.reference().cast()).wait().unwrap();
    let south = Market { tellers: [market.tellers[0], teller], ..market };
    let pay = |nth: u32| (south.settle(&format!("south {nth}"), 1), market.settle(&nth.to_string(), 1));
    for (lied_to, payment) in Vec::from_iter((0..10).map(pay)) {
        assert_eq!(payment.wait().unwrap().outcome, Outcome::Committed);
        let told = format!("{:?}", lied_to.wait());
        assert!(told.contains("answer is too long"), "{told}");
    }
}
