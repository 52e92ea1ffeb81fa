//! Clients' calls of one method, delivered together, and the answers to them.
//!
//! A batch is a call of [`MARK`] and the method's name. Its one argument is a byte string of its items, each of which has
//! its own arguments and names its own references. The vat answers any of them at a time, with a list in the same form.
//!
//! ```text
//! entry   two bytes of its own, count of references (2 bytes), size (4 bytes), references (2 bytes each), body
//! item    its own bytes are the place of its target among the references
//! answer  its own bytes are the item's place, and a Verdict
//! ```
//!
//! Numbers are little-endian.

/// What a batch's method name begins with.
pub const MARK: char = '*';
pub const MAX_ITEMS: usize = 128;
/// A list of one byte string, whose size follows in four bytes.
const ARGUMENTS: [u8; 2] = [0x81, 0x5a];

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Verdict {
    /// If the value is just a promise, the item follows that.
    Fulfilled,
    /// The body is a [`failure`].
    Rejected,
    /// The same, but the vat has kept nothing of the item. This and the rest are for the batch's first crank.
    Refused,
    /// The same, for the backpressure that the crank has met. If it has met none, the vat itself has no room.
    TurnedBack,
    /// The item is to be delivered by itself.
    Alone,
}

impl Verdict {
    pub fn numbered(number: u8) -> Option<Self> {
        let all = [Self::Fulfilled, Self::Rejected, Self::Refused, Self::TurnedBack, Self::Alone];
        all.get(usize::from(number)).copied()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Entry<'a> {
    pub own: [u8; 2],
    pub body: &'a [u8],
    refs: &'a [[u8; 2]],
}

impl<'a> Entry<'a> {
    /// The places of its references among those of the whole list.
    #[inline]
    pub fn refs(&self) -> impl ExactSizeIterator<Item = usize> + 'a {
        self.refs.iter().map(|place| u16::from_le_bytes(*place).into())
    }

    /// Takes the first from `list`, unless that has no whole one.
    #[inline]
    pub fn take(list: &mut &'a [u8]) -> Option<Self> {
        let (&[a, b, c, d, e, f, g, h], rest) = list.split_first_chunk()?;
        let (refs, rest) = rest.split_at_checked(2 * usize::from(u16::from_le_bytes([c, d])))?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes([e, f, g, h]) as usize)?;
        *list = rest;
        Some(Self { own: [a, b], body, refs: refs.as_chunks().0 })
    }

    #[inline]
    pub fn put(list: &mut Vec<u8>, [a, b]: [u8; 2], refs: impl ExactSizeIterator<Item = u16>, body: &[u8]) {
        let ([c, d], [e, f, g, h]) = ((refs.len() as u16).to_le_bytes(), (body.len() as u32).to_le_bytes());
        list.extend_from_slice(&[a, b, c, d, e, f, g, h]);
        refs.for_each(|place| list.extend_from_slice(&place.to_le_bytes()));
        list.extend_from_slice(body);
    }
}

/// The arguments of a batch, with no items yet. [`end_arguments`] makes them whole.
pub fn begin_arguments(capacity: usize) -> Vec<u8> {
    let mut body = Vec::with_capacity(capacity);
    body.extend(ARGUMENTS.into_iter().chain([0; 4]));
    body
}

pub fn end_arguments(body: &mut [u8]) {
    let (head, items) = body.split_at_mut(ARGUMENTS.len() + 4);
    head[ARGUMENTS.len()..].copy_from_slice(&(items.len() as u32).to_be_bytes());
}

pub fn items(arguments: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut list = arguments.get(ARGUMENTS.len() + 4..).unwrap_or_default();
    std::iter::from_fn(move || Entry::take(&mut list))
}

/// An error's data, after its size in four bytes, and then its message.
pub fn failure(message: &str, data: &[u8]) -> Vec<u8> {
    [&(data.len() as u32).to_le_bytes(), data, message.as_bytes()].concat()
}

pub fn read_failure(body: &[u8]) -> Option<(&str, &[u8])> {
    let (size, rest) = body.split_first_chunk()?;
    let (data, message) = rest.split_at_checked(u32::from_le_bytes(*size) as usize)?;
    Some((str::from_utf8(message).ok()?, data))
}
