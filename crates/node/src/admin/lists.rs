//! Keeps a copy's lists of revocations and of operators abreast of the other copies'.
//!
//! Reading another copy's takes a new connection. So each copy's notice has a stamp that changes with its lists, and a sound
//! copy is left alone while both stamps are as they were at the last exchange with it.
//!
//! The stamp's upper half names the file of revocations. What has been learnt of a copy's file holds for one [`Era`] of it.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
    os::unix::fs::MetadataExt,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{sync::Notify, task::JoinSet, time::sleep};

use crate::{
    revocations::list_id,
    shared::{Shared, lock},
};

/// A change is stamped at one look, and fetched at the other copy's next.
const LOOK_EVERY: Duration = Duration::from_millis(2500);

/// It ends with each notice that does not name the same file as the one before, and each new process sends a notice.
/// Read it before asking that copy, so that an answer from before a change is never taken for one from after.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Era(u64);

#[derive(Default)]
pub(crate) struct Stamps {
    own: Mutex<Option<i64>>,
    theirs: Mutex<HashMap<u64, (Option<i64>, Era)>>,
    /// For one waiter.
    pub era_ended: Notify,
}

impl Stamps {
    pub fn own(&self) -> Option<i64> {
        *lock(&self.own)
    }

    pub fn hear(&self, copy: u64, stamp: Option<i64>) {
        let theirs = &mut *lock(&self.theirs);
        let (last, era) = theirs.entry(copy).or_default();
        if stamp.zip(*last).is_none_or(|(stamp, last)| stamp >> u32::BITS != last >> u32::BITS) {
            era.0 += 1;
            self.era_ended.notify_one();
        }
        *last = stamp;
    }

    pub fn era(&self, copy: u64) -> Era {
        lock(&self.theirs).get(&copy).map(|(_, era)| *era).unwrap_or_default()
    }
}

impl Shared {
    /// Gives the stamp, and the copies whose notices can be relied on. This blocks.
    fn stamp_lists(&self) -> (i64, Vec<u64>) {
        let mut hasher = DefaultHasher::new();
        list_id(&self.dir).ok().hash(&mut hasher);
        let file_hash = hasher.finish();
        for name in [crate::revocations::FILE, super::passes::FILE] {
            let file = self.dir.path().join(name).metadata().ok();
            file.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())).hash(&mut hasher);
        }
        // They are in force even if they could not be saved.
        serde_json::json!(self.operators()).to_string().hash(&mut hasher);
        let stamp = (file_hash << u32::BITS | hasher.finish() >> u32::BITS).cast_signed();
        if lock(&self.office.stamps.own).replace(stamp) != Some(stamp) {
            self.announce_roster();
        }
        let copies = lock(&self.figures).copies.upgrade();
        let all = copies.into_iter().flat_map(|copies| copies.status().copies);
        (stamp, all.filter(|copy| copy.sound).map(|copy| copy.number).collect())
    }

    /// Returns whether nothing is left to do.
    async fn exchange_lists(self: Arc<Self>, copy: u64) -> bool {
        let merge = async { self.config.admin_listen.is_none() || self.merge_both_ways(copy).await };
        let (fetched, has_merged) = tokio::join!(self.clone().fetch_revocations(copy), merge);
        fetched.is_some() && has_merged
    }

    pub(super) async fn keep_lists_abreast(self: Arc<Self>) {
        let (mut is_named, mut exchanged) = (false, HashMap::new());
        loop {
            let (pause, others, shared) = (sleep(LOOK_EVERY), self.other_copies(), self.clone());
            if !others.is_empty() {
                is_named = is_named || self.name_revocations().await.is_ok();
                let Ok((own, sound)) = self.side.spawn_blocking(move || shared.stamp_lists()).await else {
                    return;
                };
                let mut exchanges = JoinSet::new();
                for copy in others {
                    let theirs = lock(&self.office.stamps.theirs).get(&copy).and_then(|(stamp, _)| *stamp);
                    let stamps = theirs.filter(|_| sound.contains(&copy)).map(|theirs| (own, theirs));
                    if stamps.is_none() || exchanged.get(&copy) != Some(&stamps) {
                        let exchange = self.clone().exchange_lists(copy);
                        exchanges.spawn(async move { (copy, exchange.await.then_some(stamps).flatten()) });
                    }
                }
                exchanged.extend(exchanges.join_all().await);
            }
            pause.await;
        }
    }
}
