//! Counts its callers' words.
use std::collections::BTreeMap;
use vatkeep_sdk::prelude::*;
vat!(Poll);
export!(run);

#[object]
pub struct Poll {
    votes: BTreeMap<String, u64>,
    is_closed: bool,
}

impl Vat for Poll {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Poll { votes: BTreeMap::new(), is_closed: false }))
    }
}

#[methods]
impl Poll {
    pub fn vote(&mut self, word: String) {
        *self.votes.entry(word).or_default() += 1;
    }

    pub fn votes(&self, word: String) -> u64 {
        self.votes.get(&word).copied().unwrap_or(0)
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }
}
