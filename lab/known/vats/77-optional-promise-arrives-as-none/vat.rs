//! A look-up that returns a job's promise if there is a job. The variant `tuple` puts the promise in a tuple.
use vatkeep_sdk::prelude::*;
vat!(Desk);
export!(run);

#[cfg(v = "option")]
type Found = Promise<()>;
#[cfg(v = "tuple")]
type Found = (Promise<()>,);

#[object]
pub struct Desk {
    job: Option<(Promise<()>, Resolver<()>)>,
}

impl Vat for Desk {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Desk { job: None }))
    }
}

#[methods]
impl Desk {
    pub fn begin(&mut self) {
        self.job = Some(Promise::open_for(Duration::from_secs(600)));
    }

    pub fn finish(&self) -> bool {
        self.job.is_some_and(|(_, resolver)| resolver.fulfil(()))
    }

    pub fn job(&self) -> Option<Found> {
        #[cfg(v = "option")]
        return self.job.map(|(promise, _)| promise);
        #[cfg(v = "tuple")]
        return self.job.map(|(promise, _)| (promise,));
    }

    pub async fn knows_job(this: Ref<Self>) -> Result<bool> {
        Ok(this.job().await?.is_some())
    }
}
