//! Version 2 counts in cents, and keeps the debts of version 1 in a map of their own.
use vatkeep_sdk::prelude::*;
vat!(Books);
export!(run);

#[cfg(v = "1")]
#[object]
pub struct Books {
    debts: Map<String, u64>,
}

#[cfg(not(v = "1"))]
#[object]
pub struct BooksV1 {
    debts: Map<String, u64>,
}

#[cfg(v = "moved")]
#[object(version = 2, from = BooksV1)]
pub struct Books {
    in_euros: Map<String, u64>,
    debts: Map<String, u64>,
}

#[cfg(v = "named")]
#[object(version = 2, from = BooksV1)]
pub struct Books {
    #[map(name = "debts")]
    in_euros: Map<String, u64>,
    #[map(name = "in_cents")]
    debts: Map<String, u64>,
}

#[cfg(not(v = "1"))]
impl From<BooksV1> for Books {
    fn from(old: BooksV1) -> Self {
        Books { in_euros: old.debts, debts: Map::new() }
    }
}

impl Vat for Books {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Books {
            #[cfg(not(v = "1"))]
            in_euros: Map::new(),
            debts: Map::new(),
        }))
    }
}

#[methods]
impl Books {
    pub fn owe(&mut self, name: String, amount: u64) {
        self.debts.insert(&name, &amount);
    }

    pub fn debts(&self, name: String) -> (Option<u64>, Option<u64>) {
        #[cfg(v = "1")]
        return (self.debts.get(&name), None);
        #[cfg(not(v = "1"))]
        return (self.in_euros.get(&name), self.debts.get(&name));
    }
}
