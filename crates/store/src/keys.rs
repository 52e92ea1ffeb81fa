//! The order of keys.

use std::cmp::Ordering;

/// A key's first byte.
#[inline]
pub(crate) fn table(key: &[u8]) -> usize {
    key.first().copied().unwrap_or(0).into()
}

/// Byte order. Keys are a few words long, for which a call to `memcmp` is all overhead.
#[inline]
pub(crate) fn compare(left: &[u8], right: &[u8]) -> Ordering {
    let common = left.len().min(right.len());
    let (ours, theirs) = (&left[..common], &right[..common]);
    let (Some(our_last), Some(their_last)) = (ours.last_chunk(), theirs.last_chunk()) else {
        return (squeeze(ours), left.len()).cmp(&(squeeze(theirs), right.len()));
    };
    let mut words = ours.as_chunks().0.iter().zip(theirs.as_chunks().0);
    let (ours, theirs) = words.find(|(ours, theirs)| ours != theirs).unwrap_or((our_last, their_last));
    (u64::from_be_bytes(*ours), left.len()).cmp(&(u64::from_be_bytes(*theirs), right.len()))
}

/// Fewer than eight bytes as a number that orders those of one length.
#[inline]
fn squeeze(bytes: &[u8]) -> u64 {
    match (bytes.first_chunk(), bytes.last_chunk(), bytes) {
        (Some(first), Some(last), _) => {
            u64::from(u32::from_be_bytes(*first)) << 32 | u64::from(u32::from_be_bytes(*last))
        }
        (.., []) => 0,
        _ => u32::from_be_bytes([0, bytes[0], bytes[bytes.len() / 2], bytes[bytes.len() - 1]]).into(),
    }
}

/// The first eight bytes as a number, with zeros for any that are missing.
#[inline]
pub(crate) fn head(key: &[u8]) -> u64 {
    match key.first_chunk() {
        Some(word) => u64::from_be_bytes(*word),
        None => {
            key.iter().zip((0..8).rev()).fold(0, |word, (&byte, place)| word | u64::from(byte) << (8 * place))
        }
    }
}

/// How many bytes the two start with in common.
#[inline]
pub(crate) fn shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(ours, theirs)| ours == theirs).count();
    whole + left[whole..].iter().zip(&right[whole..]).take_while(|(ours, theirs)| ours == theirs).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_of_every_length_that_differ_anywhere_are_in_byte_order() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut key =
            || (0..rng.usize(..27)).map(|_| [rng.u8(..), 0][rng.usize(..12).min(1)]).collect::<Vec<_>>();
        for _ in 0..200_000 {
            let (left, right) = (key(), key());
            assert_eq!(compare(&left, &right), left.cmp(&right));
            assert!(left > right || head(&left) <= head(&right));
            assert_eq!(
                shared_bytes(&left, &right),
                left.iter().zip(&right).take_while(|(a, b)| a == b).count()
            );
        }
    }
}
