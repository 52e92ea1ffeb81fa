//! `1` has `Settled`. `2` renames it to `Paid`, by an alias. `3` gives the old name to a new variant, and `fresh` another name.
use vatkeep_sdk::prelude::*;
vat!(Book);
export!(run);

#[record]
pub enum State {
    Open,
    #[cfg(v = "1")]
    Settled,
    #[cfg(not(v = "1"))]
    #[cfg_attr(not(v = "3"), serde(alias = "Settled"))]
    Paid,
    /// Agreed, and still to be paid.
    #[cfg(any(v = "3", v = "fresh"))]
    #[cfg_attr(v = "fresh", serde(rename = "Agreed"))]
    Settled,
}

#[cfg(v = "1")]
const PAID: State = State::Settled;
#[cfg(not(v = "1"))]
const PAID: State = State::Paid;

#[object]
pub struct Book {
    paid_out: u64,
    invoices: Map<u64, State>,
}

impl Vat for Book {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Book { paid_out: 0, invoices: Map::new() }))
    }
}

#[methods]
impl Book {
    /// Pays an invoice of 100 unless it has been paid, and returns all that has been paid out.
    pub fn pay(&mut self, invoice: u64) -> u64 {
        if self.invoices.get(&invoice).is_none_or(|state| std::mem::discriminant(&state) != std::mem::discriminant(&PAID)) {
            self.invoices.insert(&invoice, &PAID);
            self.paid_out += 100;
        }
        self.paid_out
    }
}
