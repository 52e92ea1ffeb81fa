//! A line of jobs, each of which waits for the one before it.

use vatkeep_sdk::prelude::*;

vat!(Line);
export!(run);

#[object]
pub struct Line {
    last: Promise<()>,
    start: Resolver<()>,
}

impl Vat for Line {
    fn start(_: Args) -> Result<Ref<Self>> {
        let (last, start) = Promise::open_for(Duration::from_secs(86_400));
        Ok(Ref::new(Self { last, start }))
    }
}

#[methods]
impl Line {
    pub fn join(&mut self, this: Ref<Self>, count: u32) {
        (0..count).for_each(|_| self.last = this.job(self.last));
    }

    pub async fn job(_this: Ref<Self>, before: Promise<()>) -> Result<()> {
        before.await
    }

    /// The mistake: the start now waits for the last job, and has no deadline any more.
    pub fn tangle(&self) -> Promise<()> {
        self.start.follow(self.last);
        self.last
    }
}
