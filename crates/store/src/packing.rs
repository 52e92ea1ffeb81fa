//! Rows on their way to a backup or another copy are compressed, since neighbours share most of their keys.

/// No chunk is longer than a row can be, with the rows before it.
const MOST_BYTES: usize = 1 << 31;

pub(crate) fn pack(chunk: &[u8]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(chunk)
}

/// `None` if it is malformed.
pub fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let (bytes, rest) = lz4_flex::block::uncompressed_size(packed).ok()?;
    (bytes <= MOST_BYTES).then(|| lz4_flex::block::decompress(rest, bytes).ok())?
}
