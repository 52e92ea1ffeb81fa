//! A list is answered in *parts*, so that an item that is slow holds up no other.

use vatkeep_sdk::{Data, prelude::*, serde::de::DeserializeOwned};

/// Of one list.
pub(crate) const MOST_LISTED: usize = 128;

/// The ends of some of a list's items, by their places, and the promise of more.
#[record]
pub struct Part<T> {
    pub ends: Vec<(u8, T)>,
    pub rest: Option<Promise<Part<T>>>,
}

/// Gives a list's answer.
#[record(compact)]
pub(crate) struct Outlet<T> {
    /// How many of its items have yet to end.
    open: u8,
    next: Resolver<Part<T>>,
}

impl<T> Clone for Outlet<T> {
    fn clone(&self) -> Self {
        Self { open: self.open, next: self.next }
    }
}

impl<T: Data> Outlet<T> {
    pub fn open(items: usize) -> (Promise<Part<T>>, Self) {
        let (answer, next) = Promise::open_until(Time::NEVER);
        (answer, Self { open: items as u8, next })
    }

    pub fn give(&mut self, ends: Vec<(u8, T)>) {
        if !ends.is_empty() {
            self.open -= ends.len() as u8;
            let (rest, next) = (self.open > 0).then(|| Promise::open_until(Time::NEVER)).unzip();
            self.next.fulfil(Part { ends, rest });
            self.next = next.unwrap_or(self.next);
        }
    }
}

/// What is still to come of a list's answer.
#[record(compact)]
#[derive(Clone, Copy)]
pub struct Parts {
    pub next: Promise,
    is_first: bool,
}

/// Why no more parts will come.
pub(crate) enum Break {
    /// The list's own call has failed so.
    Call(Error),
    /// Any of the other items may have been carried out.
    Later(Error),
}

impl Parts {
    pub fn of<T>(call: Promise<Part<T>>) -> Self {
        Self { next: call.cast(), is_first: true }
    }

    /// The ends that have come since, and a break if they are the last.
    pub fn take<T: Data + DeserializeOwned>(&mut self) -> (Vec<(u8, T)>, Option<Break>) {
        let mut all = Vec::new();
        while let Some(part) = self.next.cast::<Part<T>>().settled() {
            let Part { mut ends, rest } = match part {
                Ok(part) => part,
                Err(error) => {
                    return (all, Some(if self.is_first { Break::Call } else { Break::Later }(error)));
                }
            };
            all.append(&mut ends);
            let Some(rest) = rest else { return (all, Some(Break::Later("it left this out".into()))) };
            *self = Self { next: rest.cast(), is_first: false };
        }
        (all, None)
    }
}

/// For what is kept or sent by the hundred. Its fields are known only by their order, so they may never change.
pub(crate) fn pack(value: &(impl serde::Serialize + ?Sized)) -> Bytes {
    postcard::to_stdvec(value).expect("every list has its length").into()
}

pub(crate) fn unpack<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> T {
    unpack_first(bytes).0
}

/// Also returns the bytes that follow it.
pub(crate) fn unpack_first<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> (T, &'a [u8]) {
    postcard::take_from_bytes(bytes).expect("this vat packed it")
}

/// One item of a list. Those before it are read as `Passed`, which has the same form.
pub(crate) fn unpack_nth<'a, Passed: serde::Deserialize<'a>, T: serde::Deserialize<'a>>(
    list: &'a [u8],
    nth: usize,
) -> T {
    let (count, items) = unpack_first::<usize>(list);
    assert!(nth < count, "the list has that item");
    unpack((0..nth).fold(items, |rest, _| unpack_first::<Passed>(rest).1))
}
