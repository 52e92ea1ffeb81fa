//! Finds again, at start-up, entries that the checkpoint covers and whose segments have not been reused.
//!
//! The store does not need them. So whatever cannot be read is no damage, and only ends the search.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use super::{
    Index, Slot,
    frame::Header,
    segment::{LABEL_BYTES, LogFile, Segment},
};

/// Puts the last of `frames`, which lead up to the checkpoint, in front of `index`, and their segments in `written`.
pub(super) fn take_back(
    frames: Range<u64>,
    most_bytes: u64,
    index: &mut Index,
    written: &mut VecDeque<Arc<Segment>>,
    unused: &mut Vec<LogFile>,
) {
    let labelled = unused.iter().filter_map(|home| home.segment().ok()?);
    let mut labelled: BTreeMap<_, _> = labelled.map(|segment| (segment.serial, segment)).collect();
    let (mut segments, mut bytes) = (vec![written[0].clone()], 0);
    for serial in (0..written[0].serial).rev() {
        let Some(segment) = labelled.remove(&serial).filter(|_| bytes < most_bytes) else { break };
        bytes += segment.room_bytes;
        segments.push(Arc::new(segment));
    }
    let mut found = Index::after((index.base, 0), u64::MAX);
    segments.iter().rev().for_each(|segment| read(segment, &frames, &mut found));
    if found.synced_number != frames.end || found.last() != index.base {
        return;
    }
    index.put_in_front(found);
    for segment in segments.drain(1..) {
        unused.retain(|home| home.name != segment.home.name);
        written.push_front(segment);
    }
}

/// `found` begins anew after each frame that does not follow from it.
fn read(segment: &Arc<Segment>, frames: &Range<u64>, found: &mut Index) {
    let (mut bytes, mut offset) = (segment.read(0..segment.capacity()).unwrap_or_default(), LABEL_BYTES);
    while let Some(rest) = bytes.get_mut(offset as usize..)
        && let Some(header) = Header::decode(rest, segment.seed(offset)).filter(|it| it.number < frames.end)
        && let Some(data) = header.unmask(rest)
    {
        let index = header.position.index;
        if header.number > frames.start && header.number == found.synced_number && found.can_take(index) {
            found.push(index, Slot::on_disk(&header, data, segment, offset));
        } else {
            *found = Index::after((header.position, 0), 0);
        }
        found.synced_number = header.number + 1;
        offset += header.frame_bytes() as u64;
    }
}
