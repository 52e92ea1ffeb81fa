//! Features that are timed small and large.

use vatkeep_sdk::prelude::*;

use crate::references::Item;

#[object]
pub struct Sizes {
    items: Map<u64, Ref<Item>>,
    asleep: u64,
    woken: u64,
}

#[methods]
impl Sizes {
    pub(crate) fn new() -> Self {
        Self { items: Map::new(), asleep: 0, woken: 0 }
    }

    pub fn echo(&self, bytes: Bytes) -> Bytes {
        bytes
    }

    pub async fn echo_through(_this: Ref<Self>, other: Ref<Sizes>, bytes: Bytes) -> Result<Bytes> {
        other.echo(bytes).await
    }

    pub fn twice(&self, number: u64) -> u64 {
        2 * number
    }

    /// Awaits `left` calls to itself in turn, and returns `sum` plus their answers.
    pub async fn count_down(this: Ref<Self>, left: u64, sum: u64) -> Result<u64> {
        if left == 0 {
            return Ok(sum);
        }
        let sum = sum + this.twice(left).await?;
        tail!(Self::count_down(this, left - 1, sum))
    }

    /// Makes and keeps an object for each of these numbers.
    pub fn make(&mut self, first: u64, count: u64) {
        for number in first..first + count {
            self.items.insert(&number, &Ref::new(Item { number }));
        }
    }

    pub fn look_up(&self, number: u64) -> Option<u64> {
        Some(self.items.get(&number)?.read(|item| item.number))
    }

    pub async fn nap(this: Ref<Self>, until: Time) -> Result<()> {
        this.update(|sizes| sizes.asleep += 1);
        sleep_until(until).await;
        ensure!(now() >= until, "a timer fired early");
        this.update(|sizes| sizes.woken += 1);
        Ok(())
    }

    /// Starts `count` naps, and returns once they are all asleep.
    pub async fn naps(this: Ref<Self>, count: u32, until: Time) -> Result<(u64, u64)> {
        for _ in 0..count {
            this.notify().nap(until)?;
        }
        this.tally().await
    }

    /// How many naps have begun, and how many have ended.
    pub fn tally(&self) -> (u64, u64) {
        (self.asleep, self.woken)
    }
}
