//! References that one kernel makes and another holds.

use vatkeep_sdk::prelude::*;

#[object]
pub struct Item {
    pub number: u64,
}

#[methods]
impl Item {
    pub fn number(&self) -> u64 {
        self.number
    }
}

/// Holds another keeper's items on numbered shelves. The items of shelf `s` are numbered from `s << 32`.
#[object]
pub struct Keeper {
    shelves: Map<u32, Vec<Ref<Item>>>,
    parked: Option<Resolver<()>>,
}

#[methods]
impl Keeper {
    pub(crate) fn new() -> Self {
        Self { shelves: Map::new(), parked: None }
    }

    pub fn mint(&self, shelf: u32, count: u32) -> Vec<Ref<Item>> {
        (0..count).map(|place| Ref::new(Item { number: number(shelf, place) })).collect()
    }

    /// Fills a shelf with new items of `maker`, which drops those that were on it.
    pub async fn stock(this: Ref<Self>, maker: Ref<Keeper>, shelf: u32, count: u32) -> Result<usize> {
        let items = maker.mint(shelf, count).await?;
        let stocked = items.len();
        this.update(|keeper| keeper.shelves.insert(&shelf, &items));
        Ok(stocked)
    }

    pub fn clear(&mut self, shelf: u32) {
        self.shelves.remove(&shelf);
    }

    /// Sends a shelf home, and returns how many of its items their maker knows for what they should be.
    pub async fn inspect(this: Ref<Self>, maker: Ref<Keeper>, shelf: u32) -> Result<usize> {
        let items = this.read(|keeper| keeper.shelves.get(&shelf)).unwrap_or_default();
        maker.recognise(shelf, items).await
    }

    pub fn recognise(&self, shelf: u32, items: Vec<Ref<Item>>) -> usize {
        (0..)
            .zip(items)
            .filter(|(place, item)| item.read(|item| item.number) == number(shelf, *place))
            .count()
    }

    /// Returns a promise that stays open for a day.
    pub fn park(&mut self) -> Promise<()> {
        let (promise, resolver) = Promise::open_until(now() + Duration::from_secs(86_400));
        self.parked = Some(resolver);
        promise
    }

    /// Waits on a promise that `other` leaves open, and returns the code of its rejection.
    pub async fn wait_on(_this: Ref<Self>, other: Ref<Keeper>) -> Result<Option<Code>> {
        Ok(other.park().await.err().and_then(|error| error.code()))
    }

    pub fn has_parked(&self) -> bool {
        self.parked.is_some()
    }
}

fn number(shelf: u32, place: u32) -> u64 {
    u64::from(shelf) << 32 | u64::from(place)
}
