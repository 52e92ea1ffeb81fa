//! Cranks that can be told from their own repeats.
//!
//! Each crank draws a random stamp and saves it under its number. A crank that a power loss erased draws another
//! when it runs again, so a stamp that someone saw and its maker lacks is an output that left too early.

use vatkeep_sdk::prelude::*;

/// A crank's number and what it drew.
type Stamp = (u64, u64);

#[object]
pub struct Stamper {
    cranks: u64,
    made: Map<u64, u64>,
    /// The peer's stamps, by what was drawn, so that a repeat cannot overwrite the first.
    seen: Map<u64, u64>,
    open: u64,
}

#[methods]
impl Stamper {
    pub(crate) fn new() -> Self {
        Self { cranks: 0, made: Map::new(), seen: Map::new(), open: 0 }
    }

    pub fn stamp(&mut self, theirs: Option<Stamp>) -> Stamp {
        if let Some((number, drawn)) = theirs {
            self.seen.insert(&drawn, &number);
        }
        self.cranks += 1;
        let drawn = random();
        self.made.insert(&self.cranks, &drawn);
        (self.cranks, drawn)
    }

    /// Trades stamps with `other`. Returns its stamp, and one made on seeing that.
    pub async fn trade(this: Ref<Self>, other: Ref<Stamper>) -> Result<(Stamp, Stamp)> {
        let ours = this.update(|stamper| {
            stamper.open += 1;
            stamper.stamp(None)
        });
        let theirs = other.stamp(Some(ours)).await?;
        Ok(this.update(|stamper| {
            stamper.open -= 1;
            (theirs, stamper.stamp(Some(theirs)))
        }))
    }

    /// How many cranks have stamped, and how many trades are unfinished.
    pub fn tally(&self) -> (u64, u64) {
        (self.cranks, self.open)
    }

    pub fn made(&self, after: u64) -> Vec<Stamp> {
        self.made.iter_after(Some(&after)).take(2000).collect()
    }

    /// Each is what was drawn, and then its number.
    pub fn seen(&self, after: u64) -> Vec<(u64, u64)> {
        self.seen.iter_after(Some(&after)).take(2000).collect()
    }
}
