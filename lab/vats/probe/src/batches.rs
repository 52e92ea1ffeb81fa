//! Sends one message for all the calls of a commit group.

use vatkeep_sdk::prelude::*;

use crate::{Probe, ProbeCalls};

#[object]
pub struct Batcher {
    pub target: Ref<Probe>,
    pub waiting: Vec<Resolver<usize>>,
}

#[methods]
impl Batcher {
    /// Adds one to the target's count. Gives how many calls shared the message.
    pub fn add_one(&mut self, this: Ref<Self>) -> Promise<usize> {
        let (promise, resolver) = Promise::open_for(Duration::from_secs(60));
        self.waiting.push(resolver);
        this.wake_at_group_end();
        promise
    }

    #[on_group_end]
    async fn send(this: Ref<Self>) -> Result<()> {
        let waiting = this.update(|batcher| std::mem::take(&mut batcher.waiting));
        this.read(|batcher| batcher.target).add(waiting.len() as u64).await?;
        waiting.iter().for_each(|resolver| _ = resolver.fulfil(waiting.len()));
        Ok(())
    }
}
