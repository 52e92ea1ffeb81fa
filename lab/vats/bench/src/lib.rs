//! The vat that the benchmarks run. Its root makes one kind of object for each kind of load.
//!
//! Every object keeps enough of a count for a benchmark to check, afterwards, that nothing was lost or repeated.

mod calls;
mod claims;
mod hog;
mod payments;
mod references;
mod rings;
mod sizes;
mod stamps;
mod tills;

use vatkeep_sdk::prelude::*;

use calls::{Sink, Source};
use claims::Register;
use hog::Hog;
use payments::Payer;
use references::{Item, Keeper};
use rings::{Link, Smith};
use sizes::Sizes;
use stamps::Stamper;
use tills::Till;

#[object]
pub struct Bench {}

#[methods]
impl Bench {
    pub fn sink(&self) -> Ref<Sink> {
        Ref::new(Sink::default())
    }

    pub fn source(&self, sink: Ref<Sink>, payload_bytes: u32) -> Ref<Source> {
        Ref::new(Source::new(sink, payload_bytes))
    }

    pub async fn payer(_this: Ref<Self>, ledger: Ref, memo_bytes: u32) -> Result<Ref<Payer>> {
        payments::join(ledger.cast(), memo_bytes).await
    }

    pub fn register(&self) -> Ref<Register> {
        Ref::new(Register::new())
    }

    pub fn till(&self) -> Ref<Till> {
        Ref::new(Till::default())
    }

    pub fn hog(&self) -> Ref<Hog> {
        Ref::new(Hog::default())
    }

    pub fn keeper(&self) -> Ref<Keeper> {
        Ref::new(Keeper::new())
    }

    pub fn smith(&self) -> Ref<Smith> {
        Ref::new(Smith::new())
    }

    pub fn sizes(&self) -> Ref<Sizes> {
        Ref::new(Sizes::new())
    }

    pub fn stamper(&self) -> Ref<Stamper> {
        Ref::new(Stamper::new())
    }
}

impl Vat for Bench {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self {}))
    }
}

vat!(Bench, Sink, Source, Payer, Keeper, Item, Smith, Link, Sizes, Hog, Stamper, Register, Till);
export!(run);
vatkeep_sdk::routine! { payments: [*], reads: [] }
