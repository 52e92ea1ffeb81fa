//! Sorts rows by eight bytes of their keys at a time, so that comparing two needs no look at either key.

use super::Row;
use crate::{
    keys::{compare, head, shared_bytes},
    pace::Pace,
};

/// So few are quicker to sort by their whole keys.
const FEW_ROWS: usize = 8;
/// What these cost, as so many bytes of log.
const ROW_BYTES: usize = 16;
const COMPARISON_BYTES: usize = 4;

/// Puts `rows` in key order, and of those with one key cancels all but the last.
pub(super) fn sort(rows: &mut [Row], bytes: &[u8], pace: &mut Pace) {
    let mut groups = vec![(rows, 0)];
    while let Some((rows, mut shared)) = groups.pop() {
        let rest = |row: &Row, shared| &row.key(bytes)[shared..];
        if rows.len() <= FEW_ROWS {
            rows.sort_by(|left, right| compare(rest(left, shared), rest(right, shared)));
            for nth in 1..rows.len() {
                if compare(rest(&rows[nth - 1], shared), rest(&rows[nth], shared)).is_eq() {
                    rows[nth - 1].cancel();
                }
            }
            continue;
        }
        let first = rest(&rows[0], shared);
        shared += rows.iter().fold(first.len(), |most, row| shared_bytes(&first[..most], rest(row, shared)));
        for row in &mut *rows {
            // The last byte says how many of the other seven are real, or is 8 if the key goes on.
            let rest = rest(row, shared);
            row.word = head(rest) & !0xff | rest.len().min(8) as u64;
            pace.worked(ROW_BYTES);
        }
        rows.sort_by(|left, right| {
            pace.worked(COMPARISON_BYTES);
            left.word.cmp(&right.word)
        });
        for ties in rows.chunk_by_mut(|left, right| left.word == right.word).filter(|ties| ties.len() > 1) {
            match ties[0].word & 0xff {
                8 => groups.push((ties, shared + 7)),
                _ => ties.iter_mut().rev().skip(1).for_each(Row::cancel),
            }
        }
    }
}
