//! Reads the keys of one range from the tree and from each run, to make a [zone](super::zones).

use super::{
    Tree, Version,
    block::Pointer,
    cache::Keep,
    cursor::Leaves,
    filter::KeyHash,
    source::{Mode, Source},
    zones::Zone,
};
use crate::{Options, Result, keys::compare, pace::Pace};

/// Zones take up to this share of the cache.
const CACHE_SHARE: usize = 3;

struct Survey {
    source: Source,
    from: Vec<u8>,
    /// It draws nearer whenever the tree or a run has more than `most_bytes` before it.
    to: Vec<u8>,
    most_bytes: usize,
    /// Each leaf's first key, and its keys' hashes. Some of those keys are hidden by tombstones.
    leaves: Vec<(Vec<u8>, Vec<KeyHash>)>,
    pace: Pace,
}

impl Tree {
    /// Makes one zone, if readers have paid for it. No draft may be under way. An error is left for the read or the
    /// check that needs the page.
    pub fn survey(&mut self, options: &Options) {
        let version = self.version();
        let (pages, zones) = (&version.pages, &version.pages.zones);
        let Some((from, to)) = zones.next_survey() else { return };
        let (source, most_bytes) =
            (Source { pages: pages.clone(), mode: Mode::Bulk }, options.merge_bytes / 2);
        let room = (options.cache_bytes / CACHE_SHARE).saturating_sub(zones.bytes());
        let mut survey = Survey { source, from, to, most_bytes, leaves: Vec::new(), pace: Pace::new(0) };
        // The filter is seldom larger than this.
        let has_room = room > most_bytes / 4;
        if has_room && survey.read(&version).is_ok() {
            let within = survey.leaves.into_iter().filter(|(first, _)| *first < survey.to);
            let zone = Zone::new(&within.flat_map(|(_, hashes)| hashes).collect::<Vec<_>>(), version.number);
            zones.set(&survey.from, &survey.to, Some(zone).filter(|zone| zone.bytes() <= room));
        } else {
            // A crowded zone makes way for others.
            zones.set(&survey.from, &survey.to, None);
        }
        pages.lend_to_zones();
    }
}

impl Survey {
    /// The largest go first, since they settle where it ends.
    fn read(&mut self, version: &Version) -> Result<()> {
        version.header.root.into_iter().try_for_each(|root| self.read_tree(root, &[], &mut 0))?;
        for run in version.layout.runs(self.from[0].into()).iter().rev() {
            let (first, mut bytes) = (run.live().partition_point(|piece| *piece.last < *self.from), 0);
            for piece in &run.live()[first..] {
                if *piece.first >= *self.to {
                    break;
                }
                self.read_tree(piece.root, &run.from, &mut bytes)?;
            }
        }
        Ok(())
    }

    fn read_tree(&mut self, root: Pointer, least: &[u8], bytes: &mut usize) -> Result<()> {
        let (from, mut key) = (least.max(&self.from), Vec::new());
        let mut leaves = Leaves::seek(&self.source, root, from, Keep::Never)?;
        let (Ok(mut first) | Err(mut first)) = leaves.leaf.search(from, None);
        loop {
            let leaf = &leaves.leaf;
            self.leaves.push((leaf.row(0).key(), Vec::with_capacity(leaf.count())));
            let (_, hashes) = self.leaves.last_mut().expect("one was just added");
            for row in (first..leaf.count()).map(|nth| leaf.row(nth)) {
                row.copy_key(&mut key);
                if compare(&key, &self.to).is_ge() {
                    return Ok(());
                }
                if *bytes > self.most_bytes {
                    self.to = key;
                    return Ok(());
                }
                hashes.extend((!row.is_tombstone()).then(|| KeyHash::of(&key)));
                *bytes += key.len() + row.value.len();
            }
            self.pace.worked(leaf.bytes().len());
            first = 0;
            if !leaves.advance(&self.source)? {
                return Ok(());
            }
        }
    }
}
