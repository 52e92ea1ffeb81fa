//! `new` puts an untagged variant before the one that `old` stored.
use vatkeep_sdk::prelude::*;
vat!(Book);
export!(run);

#[record]
#[derive(Debug)]
pub enum Fee {
    Waived,
    #[cfg(v = "new")]
    #[serde(untagged)]
    Percent(f64),
    #[serde(untagged)]
    Cents(u64),
}

#[object]
pub struct Book {
    fees: Map<u64, Fee>,
}

impl Vat for Book {
    /// It is true: `Fee` was partly untagged already.
    #[cfg(v = "new")]
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;

    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Book { fees: Map::new() }))
    }
}

#[methods]
impl Book {
    pub fn charge(&mut self, id: u64, cents: u64) {
        self.fees.insert(&id, &Fee::Cents(cents));
    }

    pub fn fee(&self, id: u64) -> Option<String> {
        self.fees.get(&id).map(|fee| format!("{fee:?}"))
    }
}
