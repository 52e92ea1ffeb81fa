//! A vat that hands out a promise to use as a settlement's `when`.

use vatkeep_sdk::prelude::*;

vat!(Conditions);

#[object]
pub struct Conditions {
    resolver: Option<Resolver>,
}

impl Vat for Conditions {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { resolver: None }))
    }
}

#[methods]
impl Conditions {
    /// In a list, so that the call does not wait for it.
    pub fn open(&mut self) -> (Promise,) {
        let (promise, resolver) = Promise::open_until(now() + Duration::from_secs(3600));
        self.resolver = Some(resolver);
        (promise,)
    }

    pub fn refuse(&self) -> bool {
        self.resolver.is_some_and(|resolver| resolver.reject("no"))
    }
}
