//! Cycles of objects, with one link in each of several kernels.

use vatkeep_sdk::prelude::*;

#[object]
pub struct Link {
    next: Option<Ref<Link>>,
}

#[methods]
impl Link {
    pub fn next(&self) -> Result<Ref<Link>> {
        let Some(next) = self.next else { bail!("this link was never closed") };
        Ok(next)
    }
}

#[object]
pub struct Smith {
    kept: Map<u32, Vec<Ref<Link>>>,
}

#[methods]
impl Smith {
    pub(crate) fn new() -> Self {
        Self { kept: Map::new() }
    }

    /// Returns a new link that holds each of `links`.
    pub fn extend(&self, links: Vec<Ref<Link>>) -> Vec<Ref<Link>> {
        links.into_iter().map(|next| Ref::new(Link { next: Some(next) })).collect()
    }

    /// Makes `count` rings through this kernel and those of `others`. With `keep`, it sends them one-way to that
    /// smith, under that number. It holds none of them itself.
    pub async fn forge(
        _this: Ref<Self>,
        others: Vec<Ref<Smith>>,
        count: u32,
        keep: Option<(Ref<Smith>, u32)>,
    ) -> Result<usize> {
        let first: Vec<_> = (0..count).map(|_| Ref::new(Link { next: None })).collect();
        let mut last = first.clone();
        for other in others {
            last = other.extend(last).await?;
        }
        for (first, last) in first.iter().zip(&last) {
            first.update(|link| link.next = Some(*last));
        }
        if let Some((keeper, number)) = keep {
            keeper.notify().keep(number, first)?;
        }
        Ok(last.len())
    }

    pub fn keep(&mut self, number: u32, rings: Vec<Ref<Link>>) {
        self.kept.insert(&number, &rings);
    }

    pub fn release(&mut self, number: u32) {
        self.kept.remove(&number);
    }

    pub fn count(&self, number: u32) -> usize {
        self.kept.get(&number).map_or(0, |rings| rings.len())
    }

    /// Walks round each kept ring, and returns how many come back to their start in `length` steps.
    pub async fn walk(this: Ref<Self>, number: u32, length: u32) -> Result<usize> {
        let first = this.read(|smith| smith.kept.get(&number)).unwrap_or_default();
        let mut here = first.clone();
        for _ in 0..length {
            let steps: Vec<_> = here.iter().map(|link| link.next()).collect();
            here = try_join_all(&steps).await.map_err(|(_, error)| error)?;
        }
        Ok(first.iter().zip(&here).filter(|(first, here)| first == here).count())
    }
}
