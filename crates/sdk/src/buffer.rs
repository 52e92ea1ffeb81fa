//! A vector that can start in room on the stack.
//!
//! Most of what a crank encodes is short, and is handed to the host or digested at once. In WebAssembly, allocating
//! and freeing a vector for it costs more than writing it does.

use std::{
    marker::PhantomData,
    mem::{self, ManuallyDrop, MaybeUninit},
    ops::{Deref, DerefMut},
    ptr::NonNull,
    slice,
};

use vatkeep_abi::{Handle, Value, ValueBuf};

/// The first `len` of the `capacity` items at `start` have been written.
pub(crate) struct Buffer<'room, T: Copy> {
    start: NonNull<T>,
    len: usize,
    capacity: usize,
    /// The items are a [`Vec`]'s, and not the room's.
    is_allocated: bool,
    room: PhantomData<&'room mut [MaybeUninit<T>]>,
}

impl<'room, T: Copy> Buffer<'room, T> {
    pub const EMPTY: Self = Self::within(&mut []);

    #[inline(always)]
    pub const fn within(room: &'room mut [MaybeUninit<T>]) -> Self {
        let capacity = room.len();
        Self {
            start: NonNull::from_mut(room).cast(),
            len: 0,
            capacity,
            is_allocated: false,
            room: PhantomData,
        }
    }

    #[inline(always)]
    pub fn with_capacity(capacity: usize) -> Self {
        Self::from_vec(Vec::with_capacity(capacity))
    }

    #[inline(always)]
    fn from_vec(items: Vec<T>) -> Self {
        let mut items = ManuallyDrop::new(items);
        // SAFETY: a vector's pointer is never null.
        let start = unsafe { NonNull::new_unchecked(items.as_mut_ptr()) };
        Self { start, len: items.len(), capacity: items.capacity(), is_allocated: true, room: PhantomData }
    }

    #[inline(always)]
    pub fn into_vec(self) -> Vec<T> {
        #[cold]
        #[inline(never)]
        fn copy<T: Copy>(items: &[T]) -> Vec<T> {
            items.to_vec()
        }
        let this = ManuallyDrop::new(self);
        if !this.is_allocated {
            return if this.is_empty() { Vec::new() } else { copy(&this) };
        }
        // SAFETY: these are the parts of a vector, and `this` will not free them.
        unsafe { Vec::from_raw_parts(this.start.as_ptr(), this.len, this.capacity) }
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.len = 0;
    }

    /// Lends `most` items past the end to `write`, which returns how many of them to keep.
    ///
    /// # Safety
    /// `write` has written that many, from the first.
    #[inline(always)]
    pub unsafe fn append(&mut self, most: usize, write: impl FnOnce(&mut [MaybeUninit<T>]) -> usize) {
        let len = self.len;
        if self.capacity.wrapping_sub(len) < most {
            self.grow(most);
        }
        // SAFETY: there is that much room.
        unsafe {
            let written = write(slice::from_raw_parts_mut(self.start.add(len).as_ptr().cast(), most));
            self.len = len.unchecked_add(written);
        }
    }

    #[inline(always)]
    pub fn extend(&mut self, items: &[T]) {
        // SAFETY: it writes them all.
        unsafe { self.append(items.len(), |room| room.write_copy_of_slice(items).len()) }
    }

    #[inline(always)]
    pub fn push(&mut self, item: T) {
        self.extend(&[item]);
    }

    #[cold]
    #[inline(never)]
    fn grow(&mut self, more: usize) {
        const LEAST_BYTES: usize = 128;
        let old = mem::replace(self, Self::EMPTY);
        let mut items;
        if old.is_allocated {
            items = old.into_vec();
            items.reserve(more);
        } else {
            items = Vec::with_capacity((old.len + more).max(LEAST_BYTES / size_of::<T>()));
            items.extend_from_slice(&old);
        }
        *self = Self::from_vec(items);
    }
}

impl<T: Copy> Deref for Buffer<'_, T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: that many have been written.
        unsafe { slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl<T: Copy> DerefMut for Buffer<'_, T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: that many have been written.
        unsafe { slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

impl<T: Copy> Drop for Buffer<'_, T> {
    #[inline(always)]
    fn drop(&mut self) {
        if self.is_allocated {
            // SAFETY: these are the parts of a vector.
            unsafe { free(self.start, self.capacity) };
        }
    }
}

/// # Safety
/// They are the parts of a vector, which is not used again.
#[cold]
#[inline(never)]
unsafe fn free<T>(start: NonNull<T>, capacity: usize) {
    // SAFETY: as promised.
    drop(unsafe { Vec::from_raw_parts(start.as_ptr(), 0, capacity) });
}

/// Enough for most values.
pub(crate) struct Room([MaybeUninit<u8>; Room::BYTES], [MaybeUninit<Handle>; 8]);

impl Room {
    pub const BYTES: usize = 256;

    #[inline(always)]
    pub fn new() -> Self {
        Self([const { MaybeUninit::uninit() }; _], [const { MaybeUninit::uninit() }; _])
    }
}

/// A value that is being put together.
pub(crate) struct Draft<'room> {
    pub body: Buffer<'room, u8>,
    pub refs: Buffer<'room, Handle>,
}

impl<'room> Draft<'room> {
    pub const EMPTY: Self = Self { body: Buffer::EMPTY, refs: Buffer::EMPTY };

    #[inline(always)]
    pub fn within(Room(body, refs): &'room mut Room) -> Self {
        Self { body: Buffer::within(body), refs: Buffer::within(refs) }
    }

    #[inline(always)]
    pub fn extend(&mut self, value: Value<'_>) {
        self.body.extend(value.body);
        if !value.refs.is_empty() {
            self.refs.extend(value.refs);
        }
    }

    #[inline(always)]
    pub fn as_value(&self) -> Value<'_> {
        Value { body: &self.body, refs: &self.refs }
    }

    #[inline(always)]
    pub fn into_value(self) -> ValueBuf {
        ValueBuf { body: self.body.into_vec(), refs: self.refs.into_vec() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_keeps_its_items_as_it_leaves_its_room_and_grows() {
        for (room_items, step) in (0..6).flat_map(|room| [0, 1, 2, 5, 100].map(|step| (room, step))) {
            for steps in 0..8 {
                let mut room = vec![MaybeUninit::uninit(); room_items];
                let (mut buffer, mut expected) = (Buffer::within(&mut room), Vec::new());
                for first in 0..steps {
                    let items: Vec<u32> = (first..first + step).collect();
                    buffer.extend(&items);
                    expected.extend(items);
                    assert_eq!(*buffer, *expected);
                    assert_eq!(buffer.is_allocated, expected.len() > room_items);
                }
                assert_eq!(buffer.into_vec(), expected);
            }
        }
    }
}
