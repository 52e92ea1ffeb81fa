//! `1` issues vouchers, and `2` drops that type. `3` has a new type of that name, and `fresh` one of another.
use vatkeep_sdk::prelude::*;
#[cfg(not(v = "2"))]
vat!(Shop, Voucher);
#[cfg(v = "2")]
vat!(Shop);
export!(run);

#[object]
pub struct Shop {}

impl Vat for Shop {
    #[cfg(v = "2")]
    const DROPPED: &[&str] = &["Voucher"];

    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop {}))
    }
}

#[cfg(not(v = "2"))]
#[cfg_attr(not(v = "fresh"), object)]
#[cfg_attr(v = "fresh", object(name = "Voucher2"))]
pub struct Voucher {
    /// Loyalty points in `1`, and euros later.
    value: u64,
}

#[cfg(not(v = "2"))]
#[methods]
impl Voucher {
    pub fn redeem(&mut self) -> String {
        format!("{} {}", std::mem::take(&mut self.value), if cfg!(v = "1") { "points" } else { "euros" })
    }
}

#[cfg(not(v = "2"))]
#[methods]
impl Shop {
    pub fn issue(&mut self, value: u64) -> Ref<Voucher> {
        Ref::new(Voucher { value })
    }
}

#[cfg(v = "2")]
#[methods]
impl Shop {
    pub fn ping(&self) {}
}
