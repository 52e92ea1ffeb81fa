use vatkeep_sdk::prelude::*;

// Every object type of the vat, the root first.
vat!(Counter);
export!(run);
// Any other call on the root gets a line in the record of actions, for good.
vatkeep_sdk::routine! { payments: [add, add_to_both], reads: [total, reached] }

/// An object's fields are durable. A `Map` is stored entry by entry, so it can be any size.
#[object]
pub struct Counter {
    total: u64,
    history: Map<u64, Time>,
}

impl Vat for Counter {
    fn start(args: Args) -> Result<Ref<Self>> {
        args.finish()?;
        Ok(Ref::new(Counter { total: 0, history: Map::new() }))
    }
}

#[methods]
impl Counter {
    /// A plain method is one transaction. If it returns an error or panics, nothing has changed.
    pub fn add(&mut self, amount: u64) -> Result<u64> {
        ensure!(amount > 0, "add at least 1");
        self.total += amount;
        self.history.insert(&self.total, &now());
        Ok(self.total)
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    /// When the total first reached `total`.
    pub fn reached(&self, total: u64) -> Option<Time> {
        self.history.iter_from(&total).next().map(|(_, time)| time)
    }

    /// An `async` method commits at each `await`, and carries on after crashes and cuts.
    pub async fn add_to_both(this: Ref<Self>, other: Ref<Counter>, amount: u64) -> Result<u64> {
        let theirs = other.add(amount).await?;
        let ours = this.update(|counter| counter.add(amount))?;
        info!("the totals are now {ours} and {theirs}");
        Ok(ours + theirs)
    }
}
