//! How often each claim was tested, and where it failed.

use std::{collections::BTreeMap, fmt};

const EXAMPLES: usize = 3;

/// The sections of `docs/promises.md`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Promise {
    Delivery,
    Settling,
    Identity,
    AtomicCranks,
    Backpressure,
    NothingEarly,
    GivingUp,
    Authority,
    Clocks,
    Rejections,
    Keys,
    Disks,
    Money,
    /// What `check` and `/health/ready` say.
    Alarms,
    /// Those of `docs/reference/copies.md`.
    Copies,
    /// The check could not be carried out.
    Complete,
}

#[derive(Default)]
struct Tally {
    tested: u64,
    failed: u64,
    examples: Vec<String>,
}

#[derive(Default)]
pub struct Verdict(BTreeMap<(Promise, &'static str), Tally>);

impl Verdict {
    pub fn require(
        &mut self,
        promise: Promise,
        claim: &'static str,
        holds: bool,
        example: impl FnOnce() -> String,
    ) {
        let tally = self.0.entry((promise, claim)).or_default();
        tally.tested += 1;
        tally.failed += u64::from(!holds);
        if !holds && tally.examples.len() < EXAMPLES {
            tally.examples.push(example());
        }
    }

    pub fn broken(&self) -> Vec<&'static str> {
        self.0.iter().filter(|(_, tally)| tally.failed > 0).map(|((_, claim), _)| *claim).collect()
    }

    pub fn tested(&self) -> u64 {
        self.0.values().map(|tally| tally.tested).sum()
    }

    /// One line for each claim, or for each broken one.
    pub fn lines(&self, all: bool) -> impl fmt::Display {
        fmt::from_fn(move |f| {
            for ((promise, claim), tally) in self.0.iter().filter(|(_, tally)| all || tally.failed > 0) {
                let state =
                    if tally.failed == 0 { "held".into() } else { format!("BROKEN {}", tally.failed) };
                writeln!(f, "  {state:>9} of {:<7} {promise:?}: {claim}", tally.tested)?;
                tally.examples.iter().try_for_each(|example| writeln!(f, "      {example}"))?;
            }
            Ok(())
        })
    }
}
