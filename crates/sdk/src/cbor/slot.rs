//! Values behind trait objects.
//!
//! A vat has hundreds of types. Code that seldom runs is shared by them all. Code that most cranks run is compiled for
//! each, since an indirect call in WebAssembly misses the cache several times.

use std::{any::type_name, marker::PhantomData, mem::ManuallyDrop};

use serde::de::DeserializeOwned;

use super::{quick::Miss, *};

/// Where a value is read to. Whoever fills it must also take the value, or clear it.
pub(crate) struct Slot<T>(ManuallyDrop<Result<T, Miss>>);

impl<T> Slot<T> {
    pub const EMPTY: Self = Self(ManuallyDrop::new(Err(Miss)));

    #[inline(always)]
    pub fn holding(value: T) -> Self {
        Self(ManuallyDrop::new(Ok(value)))
    }

    #[inline(always)]
    pub fn value(&self) -> &T {
        self.0.as_ref().unwrap_or_else(|_| empty())
    }

    #[inline(always)]
    pub fn value_mut(&mut self) -> &mut T {
        self.0.as_mut().unwrap_or_else(|_| empty())
    }

    #[inline(always)]
    pub fn into_value(self) -> T {
        match ManuallyDrop::into_inner(self.0) {
            Ok(value) => value,
            Err(Miss) => empty(),
        }
    }
}

#[cold]
#[inline(never)]
fn empty() -> ! {
    unreachable!("no value has been read")
}

pub(crate) trait AnySlot {
    /// Reads a value in its usual form off the front of `body`, which is within `depth` lists or maps. After `false`,
    /// `body` is of no use, and the slot must be cleared.
    fn quickly(&mut self, body: &mut &[u8], refs: &[Handle], depth: u32) -> bool;
    fn carefully(&mut self, from: &mut Decoder<'_>) -> Result<(), Error>;
    fn clear(&mut self);
}

impl<T: DeserializeOwned> AnySlot for Slot<T> {
    #[inline(never)]
    fn quickly(&mut self, body: &mut &[u8], refs: &[Handle], depth: u32) -> bool {
        reading(refs, || quick::read(&mut self.0, body, depth))
    }

    #[cold]
    #[inline(never)]
    fn carefully(&mut self, from: &mut Decoder<'_>) -> Result<(), Error> {
        *self = Self::holding(from.part(PhantomData)?);
        Ok(())
    }

    #[inline(never)]
    fn clear(&mut self) {
        *self.0 = Err(Miss);
    }
}

/// A borrow of a value. Unlike the value, it has no destructor to be compiled.
pub(crate) trait AnyValue {
    fn write(&self, to: &mut Encoder<'_>) -> Result<(), Error>;
}

impl<T: Serialize + ?Sized> AnyValue for &T {
    #[inline(never)]
    fn write(&self, to: &mut Encoder<'_>) -> Result<(), Error> {
        T::serialize(self, to)
    }
}

/// A slot for a copy, and the test of whether that may stand for its original.
pub(crate) struct CopyOf<'a, T>(Slot<T>, &'a dyn Test<T>);

/// A `dyn Fn` would compile its closure three times.
pub(crate) trait Test<T> {
    fn passes(&self, copy: &T) -> bool;
}

impl<T, F: Fn(&T) -> bool> Test<T> for F {
    fn passes(&self, copy: &T) -> bool {
        self(copy)
    }
}

impl<'a, T> CopyOf<'a, T> {
    #[inline(always)]
    pub fn new(is_same: &'a impl Fn(&T) -> bool) -> Self {
        Self(Slot::EMPTY, is_same)
    }
}

pub(crate) trait AnyCopy {
    /// Also the name of its type.
    fn slot(&mut self) -> (&mut dyn AnySlot, &'static str);
    fn is_same(&self) -> bool;
}

impl<T: DeserializeOwned> AnyCopy for CopyOf<'_, T> {
    fn slot(&mut self) -> (&mut dyn AnySlot, &'static str) {
        (&mut self.0, type_name::<T>())
    }

    fn is_same(&self) -> bool {
        self.1.passes(self.0.value())
    }
}
