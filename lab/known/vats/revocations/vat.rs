//! Issues a pass with a limit, after a wait such as one for a peer that is away. The last pass's limit is in force.
use std::time::Duration;
use vatkeep_sdk::prelude::*;
vat!(Desk, Pass);
export!(run);

#[object]
pub struct Pass {}

#[methods]
impl Pass {}

#[object]
pub struct Desk {
    limits: Vec<u64>,
}

impl Vat for Desk {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Desk { limits: Vec::new() }))
    }
}

#[methods]
impl Desk {
    pub async fn issue(this: Ref<Self>, limit: u64, seconds: u64) -> Ref<Pass> {
        sleep(Duration::from_secs(seconds)).await;
        this.update(|it| it.limits.push(limit));
        Ref::new(Pass {})
    }

    pub fn limits(&self) -> Vec<u64> {
        self.limits.clone()
    }
}
