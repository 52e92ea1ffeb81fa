//! The vat that drills run. Each instance is the example escrow with an [`Origin`] beside it, or the example ledger
//! with a [`Station`]. Swaps go straight to the escrow; the other operations of a workload start at the origin.
//!
//! It makes no cycles of references, so whatever an operation leaves behind is collected by counting alone.

mod origin;
mod parts;
mod station;

pub use origin::{Origin, OriginCalls};
use parts::{Account, Step, Token};
pub use station::{Station, StationCalls};
use vatkeep_holds::{LegHold, Party};
use vatkeep_sdk::prelude::*;
use vatkeep_settlement::{
    Desk, Escrow, EscrowReader, Hold, Ledger, LedgerReader, Mandate, Teller, Witness,
    escrow::{Closer, Courier, EscrowAgent, Gate, Lookout},
    ledger::{Door, LedgerAgent},
};

#[rustfmt::skip]
vat!(
    Program, Origin, Station, Account, Step, Token, Party, LegHold,
    Escrow, Desk, Witness, Teller, EscrowReader, Closer, Lookout, Ledger, Mandate, Hold, LedgerReader, Courier, Door, Gate,
    vatkeep_settlement::Party, EscrowAgent, LedgerAgent
);

const PAGE_ROWS: usize = 1000;
const THROWN: &str = "thrown on purpose";

/// `[id, origin kernel, origin escrow, number]`.
#[record]
#[derive(Clone, Copy)]
pub struct Notice(pub u64, pub u64, pub u64, pub u64);

/// A rejection, as the data of the error that passes it on.
#[record]
pub struct Failure {
    pub id: u64,
    pub code: String,
    pub effect: Option<Effect>,
    pub state_lost: bool,
}

impl Failure {
    fn of(id: u64, error: &Error) -> Self {
        let code = error.code().unwrap_or(Code::Threw);
        let state_lost = code == Code::PeerRestarted { state_lost: true };
        Self { id, code: code.name().into(), effect: error.effect(), state_lost }
    }
}

/// The root. Deploy it with `["escrow", kernel, place]` or `["ledger", kernel, place]`. A role that ends in
/// ` with holds` has a [`Party`] in the example's place, with which its origin and station cannot settle.
#[object]
pub struct Program {
    /// The origin or station.
    helper: Ref,
    /// The escrow or ledger.
    example: Ref,
    touches: u64,
    failures: u64,
    failed_sends: Map<u64, Failure>,
}

#[methods]
impl Program {
    pub fn parts(&self) -> (Ref, Ref) {
        (self.helper, self.example)
    }

    /// A crank that must be synced.
    pub fn touch(&mut self) {
        self.touches += 1;
    }

    /// A page of them, from this place in the list on.
    pub fn failed_sends(&self, first: u64) -> Vec<Failure> {
        self.failed_sends.iter_from(&first).take(PAGE_ROWS).map(|(_, failure)| failure).collect()
    }
}

impl Vat for Program {
    const TAKE_OVER: Option<TakeOver> = Some(Escrow::take_over);

    fn start(mut args: Args) -> Result<Ref<Self>> {
        let (role, kernel, place): (String, u64, u64) =
            (args.take("role")?, args.take("kernel")?, args.take("place")?);
        let (helper, example) = match role.as_str() {
            "escrow with holds" => {
                let party = Ref::new(Party::default());
                (Origin::create(party.cast(), kernel, place).cast(), party.cast())
            }
            "ledger with holds" => {
                let party = Ref::new(Party::default());
                (Station::create(party.cast()).cast(), party.cast())
            }
            "escrow" => {
                let escrow = Escrow::create();
                (Origin::create(escrow, kernel, place).cast(), escrow.cast())
            }
            "ledger" => {
                let ledger = Ledger::create(None);
                (Station::create(ledger).cast(), ledger.cast())
            }
            _ => bail!("the role is `escrow` or `ledger`"),
        };
        Ok(Ref::new(Self { helper, example, touches: 0, failures: 0, failed_sends: Map::new() }))
    }

    fn upgrade(this: Ref<Self>, _: Args) -> Result<()> {
        let example = this.read(|program| program.example);
        if example.cast::<Escrow>().is_own() {
            Escrow::upgraded(example.cast())
        } else {
            Ledger::upgraded(example.cast(), None)
        }
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        if failure.method == "hear" {
            this.update(|program| {
                program.failed_sends.insert(&program.failures, &Failure::of(failure.label, &failure.error));
                program.failures += 1;
            });
        } else {
            warn!("one-way `{}` failed: {}", failure.method, failure.error);
        }
        Ok(())
    }
}
