//! Making a cut, and sorting commits by the cuts.
//!
//! A cut is one value of up to 800 KB, and a restored hub may have thousands to sort by. So it is put together only once all
//! its pages are listed, and is split into short runs when a commit first needs it.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;

use super::{Name, Windows, name, payments::Commit};
use crate::{
    Page, companion, digest,
    hub::Hub,
    messages::{Outcome, Side},
};

/// A cut must fit in one note.
pub(super) const MOST_PENDING: usize = 100_000;
/// Those of a page that have yet to be sought are kept in the windows' own record.
const PENDING_AT_ONCE: usize = 200;
/// A busy escrow's pending settlements mostly end within this, and then need not be sought. So a cut waits after its first page.
const ENDING: Duration = Duration::from_millis(250);
const DIGEST_BYTES: usize = 8;
const DIGESTS_PER_RUN: usize = 32;

type Digest = [u8; DIGEST_BYTES];
/// An ID and its payer.
type Sought = (String, Option<Side>);

fn digest_of((id, payer): &Name) -> Digest {
    digest(&format!("{}/{id}{payer}", id.len())).to_be_bytes()
}

/// Of a settlement's status.
#[record]
pub(in crate::hub) struct Unfinished {
    pub id: String,
    pub outcome: Outcome,
    #[serde(default)]
    pub applied: bool,
    #[serde(default)]
    pub payer: Option<Side>,
}

#[record]
#[derive(Clone)]
pub(super) struct Cut {
    pub before: Time,
    /// The digests of their names. They are in order once all are listed.
    pub pending: Bytes,
}

#[section]
#[derive(Default)]
pub(super) struct Sorting {
    /// The digests for the cut that is being made, by how many came before them.
    #[map(name = "listed")]
    listed: Map<u64, Bytes>,
    count: u64,
    /// The rest of its latest page, and whether that is the last.
    unsought: Option<(Vec<Sought>, bool)>,
    /// The time of each cut that has been split.
    #[map(name = "cut_times")]
    times: Map<u64, Time>,
    /// By window and last digest.
    #[map(name = "cut_runs")]
    runs: Map<(u64, u64), Bytes>,
    /// An outcome's number, and the first window that it may yet be in.
    reached: Option<(u64, u64)>,
}

/// What sorting has read in this crank.
pub(super) struct Bounds {
    /// The first window that may take more and has no cut.
    open: u64,
    last_tries: BTreeMap<u64, Option<u64>>,
}

impl Windows {
    pub(super) fn bounds(&self) -> Bounds {
        let next = self.counting.max(self.recorded + 1);
        Bounds { open: next + u64::from(self.cuts.contains(&next)), last_tries: BTreeMap::new() }
    }

    fn last_try(&self, bounds: &mut Bounds, window: u64) -> Option<u64> {
        *bounds.last_tries.entry(window).or_insert_with(|| self.last_tries.get(&window))
    }

    /// Whether version 0.6 made its cut.
    pub(super) fn is_cut_by_time(&self, bounds: &mut Bounds, window: u64) -> bool {
        window < bounds.open && self.last_try(bounds, window).is_none()
    }

    /// The first whose cut follows the commit. It is `None` if the crank is spent first, and then goes on from there in the next.
    pub(super) fn window_for(&mut self, bounds: &mut Bounds, commit: &Commit) -> Option<u64> {
        let (mut window, mut end) = (self.counting, bounds.open);
        if window == end {
            return Some(window);
        }
        // Last tries never fall, and windows with none come first.
        if let Some(own) = commit.attempt.filter(|_| !self.is_cut_by_time(bounds, window)) {
            while window < end {
                let middle = window.midpoint(end);
                match self.last_try(bounds, middle).is_some_and(|last| last < own) {
                    true => window = middle + 1,
                    false => end = middle,
                }
            }
        }
        let reached = self.sorting.reached.take().filter(|(number, _)| *number == commit.number);
        window = reached.map_or(window, |(_, reached)| reached.max(window));
        while window < bounds.open && !self.follows(bounds, window, commit) {
            window += 1;
            if is_spent() {
                self.sorting.reached = Some((commit.number, window));
                return None;
            }
        }
        Some(window)
    }

    /// Only times can be compared if version 0.6 made the cut, or an earlier one the settlement.
    fn follows(&mut self, bounds: &mut Bounds, window: u64, commit: &Commit) -> bool {
        let Some(before) = self.sorting.times.get(&window).or_else(|| self.split_cut(window)) else {
            return true;
        };
        let tries = commit.attempt.zip(self.last_try(bounds, window));
        let digest = digest_of(&name(commit.id, commit.payer().as_ref()));
        let is_listed = || {
            let run = self.sorting.runs.iter_from(&(window, u64::from_be_bytes(digest))).next();
            run.is_some_and(|((its, _), run)| its == window && run.as_chunks().0.contains(&digest))
        };
        tries.map_or(commit.submitted < Some(before.0), |(own, last)| own <= last) && !is_listed()
    }

    fn split_cut(&mut self, window: u64) -> Option<Time> {
        let Cut { before, pending } = self.cuts.get(&window)?;
        for run in pending.as_chunks::<DIGEST_BYTES>().0.chunks(DIGESTS_PER_RUN) {
            let last = u64::from_be_bytes(run[run.len() - 1]);
            self.sorting.runs.insert(&(window, last), &run.as_flattened().to_vec().into());
        }
        self.sorting.times.insert(&window, &before);
        Some(before)
    }

    pub(super) fn drop_cut(&mut self, window: u64) {
        self.cuts.set_many([(window, None::<Cut>)]);
        if self.sorting.times.remove(&window).is_some() {
            let runs = self.sorting.runs.iter_from(&(window, 0)).map(|(key, _)| key);
            let runs = Vec::from_iter(runs.take_while(|(its, _)| *its == window));
            self.sorting.runs.set_many(runs.into_iter().map(|key| (key, None::<Bytes>)));
        }
    }

    pub(super) fn begin_cut(&mut self) {
        self.cuts.insert(&self.counting, &Cut { before: Time(now().0 + 1), pending: Bytes::new() });
        self.listing = Some((incarnation(), None));
    }

    /// Returns the digests that were listed.
    fn end_listing(&mut self) -> Vec<u8> {
        (self.listing, self.sorting.unsought, self.sorting.count) = (None, None, 0);
        let (keys, pages): (Vec<_>, Vec<_>) = self.sorting.listed.iter().unzip();
        self.sorting.listed.set_many(keys.into_iter().map(|key| (key, None::<Bytes>)));
        pages.into_iter().flatten().collect()
    }

    /// Nothing has been sorted by it yet.
    fn give_up_cut(&mut self) {
        self.end_listing();
        self.drop_cut(self.counting);
    }

    fn take_pending(&mut self, last_try: u64, page: &Page<Unfinished, u64>) {
        if self.listing.is_some_and(|(_, after)| after.is_none()) {
            self.last_tries.insert(&self.counting, &last_try);
        }
        // A cursor is a try's number, and later tries are in later windows anyway.
        let next = page.next.filter(|next| Some(*next) < self.last_tries.get(&self.counting));
        let pending = page.rows.iter().filter(|it| it.outcome == Outcome::Pending);
        self.listing = Some((incarnation(), next));
        self.sorting.unsought =
            Some((pending.map(|it| (it.id.clone(), it.payer.clone())).collect(), next.is_none()));
    }

    /// Goes on with the latest page, and completes the cut after the last. Returns false if there is no such page.
    fn seek_pending(&mut self) -> bool {
        let Some((mut unsought, is_last)) = self.sorting.unsought.take() else { return false };
        let mut digests = Vec::new();
        for (id, payer) in std::iter::from_fn(|| unsought.pop()).sliced() {
            vatkeep_sdk::declare_items(1);
            // A try that was dropped may outlast the one that paid its ID.
            if self.window_named(&id, payer.as_ref()).is_none() {
                digests.push(digest_of(&name(&id, payer.as_ref())));
            }
        }
        if !digests.is_empty() {
            self.sorting.listed.insert(&self.sorting.count, &digests.as_flattened().to_vec().into());
            self.sorting.count += digests.len() as u64;
        }
        if self.sorting.count > MOST_PENDING as u64 {
            self.give_up_cut();
            self.wanted = self.recorded;
            self.news.ring();
        } else if !unsought.is_empty() {
            self.sorting.unsought = Some((unsought, is_last));
        } else if is_last {
            let mut cut = self.cuts.get(&self.counting).expect("it is being listed");
            cut.pending.extend(self.end_listing());
            cut.pending.as_chunks_mut::<DIGEST_BYTES>().0.sort_unstable();
            self.cuts.insert(&self.counting, &cut);
        }
        true
    }
}

/// Takes a step in listing the settlements that are pending at a cut. Returns false if no cut is being made.
pub(in crate::hub) async fn list_pending(hub: Ref<Hub>, round: u64) -> bool {
    let (escrow, windows) = hub.read(|hub| (hub.place.party, hub.windows));
    let Some((history, after)) = windows.read(|windows| windows.listing) else { return false };
    if history != incarnation() {
        windows.update(Windows::give_up_cut);
    } else if windows.update(Windows::seek_pending) {
        sleep(Duration::ZERO).await;
    } else {
        let page = || escrow.call::<Page<Unfinished, u64>>("unfinished", (after, page_of(PENDING_AT_ONCE)));
        let (last_try, page) = join(escrow.call::<u64>("last_try", ()), page()).await;
        let answer = last_try.ok().zip(page.ok()).filter(|_| history == incarnation());
        if companion::is_latest(hub, round) {
            windows.update(|windows| match &answer {
                Some((last_try, page)) => {
                    windows.take_pending(*last_try, page);
                    windows.seek_pending();
                }
                None => windows.give_up_cut(),
            });
        }
        if after.is_none() && answer.is_some_and(|(_, page)| page.rows.len() == page_of(PENDING_AT_ONCE)) {
            sleep(ENDING).await;
        }
    }
    true
}
