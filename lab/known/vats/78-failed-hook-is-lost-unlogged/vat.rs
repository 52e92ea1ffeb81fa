//! Both hooks fail: with `Err`, or in the variant `panic` with a panic.
use vatkeep_sdk::prelude::*;
vat!(Hooks, Lease);
export!(run);

#[object]
pub struct Hooks {}

#[object]
pub struct Lease {}

#[methods]
impl Lease {}

fn fail(hook: &str) -> Result<()> {
    info!("entered {hook}");
    assert!(cfg!(v = "err"), "no room in {hook}");
    bail!("no room in {hook}")
}

impl Vat for Hooks {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Hooks {}))
    }

    fn send_failed(_: Ref<Self>, _: SendFailure) -> Result<()> {
        fail("send_failed")
    }
}

#[methods]
impl Hooks {
    pub fn provoke(&self, this: Ref<Self>) -> Result<()> {
        let lease = Ref::new(Lease {});
        lease.watch(this);
        lease.revoke();
        this.notify().call::<()>("no_such_method", ())
    }

    #[on_broken]
    fn broke(&mut self, _lease: Ref, _error: Error) -> Result<()> {
        fail("on_broken")
    }
}
