//! A service that loads its rates once, and whose requests wait a little for them.

use vatkeep_sdk::prelude::*;

vat!(Service);
export!(run);

#[object]
pub struct Service {
    rates: Option<Promise<u64>>,
}

impl Vat for Service {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { rates: None }))
    }
}

#[methods]
impl Service {
    pub fn load(&mut self, this: Ref<Self>, source: Ref<Service>) -> Promise<u64> {
        *self.rates.insert(source.compute(this))
    }

    /// The mistake: the source asks the service for the rates that it is computing.
    pub async fn compute(_this: Ref<Self>, service: Ref<Service>) -> Result<u64> {
        service.rates().await
    }

    pub fn rates(&self) -> Result<Promise<u64>> {
        Ok(self.rates.ok_or("not loading")?)
    }

    /// Whether the rates came within a second. Without `waits` it only sleeps that long.
    pub async fn quote(this: Ref<Self>, waits: bool) -> Result<bool> {
        let (rates, span) = (this.read(|it| it.rates.filter(|_| waits)), Duration::from_secs(1));
        let Some(rates) = rates else {
            sleep(span).await;
            return Ok(false);
        };
        Ok(timeout(span, rates).await.is_ok())
    }
}
