//! An empty seat takes one byte in the store, and about a hundred in memory. `unproved` has an alias, so it is read back.
use vatkeep_sdk::prelude::*;
vat!(Venue, Hall);
export!(run);

#[record]
#[derive(Clone)]
pub struct Booking {
    name: String,
    email: String,
    street: String,
    town: String,
    phone: String,
    paid: u64,
    at: Time,
    until: Option<Time>,
}

#[object]
pub struct Hall {
    #[cfg_attr(v = "unproved", serde(alias = "cash"))]
    takings: u64,
    seats: Vec<Option<Booking>>,
}

#[methods]
impl Hall {
    pub fn pay(&mut self, sum: u64) {
        self.takings += sum;
    }

    pub fn lay_out(&mut self, seats: usize) {
        self.seats = vec![None; seats];
    }

    pub fn takings(&self) -> u64 {
        self.takings
    }
}

#[object]
pub struct Venue {}

impl Vat for Venue {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Venue {}))
    }
}

#[methods]
impl Venue {
    pub fn hall(&self) -> Ref<Hall> {
        Ref::new(Hall { takings: 0, seats: Vec::new() })
    }
}
