//! A vat with one faulty method. Build: `vatkeep new spin`, use this as its `src/lib.rs`.

use vatkeep_sdk::prelude::*;

vat!(Spin);
export!(run);

#[record]
pub struct Link {
    next: u64,
    amounts: Vec<u64>,
}

#[object]
pub struct Spin {
    links: Map<u64, Link>,
    count: u64,
}

impl Vat for Spin {
    fn start(_: Args) -> Result<Ref<Self>> {
        let this = Ref::new(Self { links: Map::new(), count: 0 });
        this.update(|it| (0..2).for_each(|key| it.links.insert(&key, &Link { next: 1 - key, amounts: vec![7; 100] })));
        Ok(this)
    }
}

#[methods]
impl Spin {
    /// Follows links, which by mistake go round for ever.
    pub fn total(&self, mut key: u64) -> u64 {
        let mut sum = 0;
        while let Some(link) = self.links.get(&key) {
            (sum, key) = (sum + link.amounts.iter().map(|it| interest(*it)).sum::<u64>(), link.next);
        }
        sum
    }

    /// An endless loop that reads nothing.
    pub fn idle(&self, key: u64) -> u64 {
        loop {
            std::hint::black_box(key);
        }
    }

    pub fn add(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn ask(&self, other: Ref<Spin>) -> Promise<u64> {
        other.add()
    }
}

fn interest(amount: u64) -> u64 {
    (0..4).fold(amount, |owed, day| owed + owed / (3650 + day + owed % 7))
}
