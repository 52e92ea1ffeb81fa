//! Draws memory into the processor's cache.

pub(crate) const LINE_BYTES: usize = 64;

/// Reads `bytes` in a loop so short that its misses overlap.
#[inline]
pub(crate) fn fetch<'a>(bytes: impl Iterator<Item = &'a u8>) {
    std::hint::black_box(bytes.fold(0, |all, byte| all ^ byte));
}
