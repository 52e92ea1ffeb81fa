//! The order of keys.

use std::cmp::Ordering;

/// Byte order. Keys are a few words long, for which a call to `memcmp` is all overhead.
#[inline]
pub(crate) fn compare(mut left: &[u8], mut right: &[u8]) -> Ordering {
    while let (Some((ours, left_rest)), Some((theirs, right_rest))) =
        (left.split_first_chunk(), right.split_first_chunk())
    {
        if ours != theirs {
            return u64::from_be_bytes(*ours).cmp(&u64::from_be_bytes(*theirs));
        }
        (left, right) = (left_rest, right_rest);
    }
    left.iter().cmp(right)
}
