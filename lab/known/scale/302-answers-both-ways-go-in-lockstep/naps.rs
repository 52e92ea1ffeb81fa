//! Calls that answer after a while. Build it as the `src/lib.rs` of a `vatkeep new` project.
use vatkeep_sdk::prelude::*;

vat!(Naps);
export!(run);

#[object]
#[derive(Default)]
pub struct Naps {
    begun: u64,
    ended: u64,
    answered: u64,
}

impl Vat for Naps {
    fn start(args: Args) -> Result<Ref<Self>> {
        args.finish()?;
        Ok(Ref::new(Naps::default()))
    }
}

#[methods]
impl Naps {
    pub async fn nap(this: Ref<Self>, ms: u64) -> Result<()> {
        this.update(|it| it.begun += 1);
        sleep(Duration::from_millis(ms)).await;
        this.update(|it| it.ended += 1);
        Ok(())
    }

    pub async fn ask(this: Ref<Self>, peer: Ref<Naps>, ms: u64) -> Result<()> {
        peer.nap(ms).await?;
        this.update(|it| it.answered += 1);
        Ok(())
    }

    pub async fn fill(this: Ref<Self>, peer: Ref<Naps>, count: u32, ms: u64) -> Result<Vec<u64>> {
        (0..count).try_for_each(|_| this.notify().ask(peer, ms))?;
        this.tally().await
    }

    pub fn tally(&self) -> Vec<u64> {
        vec![self.begun, self.ended, self.answered]
    }
}
