//! [`Data`] for the standard library's types and the SDK's own.

use std::{
    borrow::Cow,
    cell::{Cell, RefCell},
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, LinkedList, VecDeque},
    ffi::CString,
    hash::{BuildHasher, Hash},
    marker::PhantomData,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6},
    num::{NonZero, Saturating, Wrapping},
    ops::{Bound, Range, RangeFrom, RangeInclusive, RangeTo},
    path::PathBuf,
    rc::Rc,
    sync::{
        Arc, Mutex, RwLock,
        atomic::{self, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use super::{Claim, Codec, Data, Sendable, assert_claim};
use crate::{Answers, Any, Bytes, Code, Effect, Error, Moment, Promise, Ref, Resolver, Time};

/// `[generics] type => |value, copy| is same, |claim| proof`, for a type that is [`Sendable`] by its parts.
macro_rules! holders {
    ($([$($generics:tt)*] $type:ty => |$value:pat_param, $copy:pat_param| $is_same:expr $(, |$claim:pat_param| $proof:expr)?;)+) => {$(
        #[allow(unused_variables)]
        impl<$($generics)*> Data for $type where Self: Codec {
            #[inline]
            fn is_same(&self, $copy: &Self) -> bool {
                let $value = self;
                $is_same
            }

            $(#[inline(always)]
            fn proves(&self, $claim: Claim) -> bool {
                let $value = self;
                $proof
            })?
        }
    )+};
}

/// The same, for a type that is checked whole when it is sent.
macro_rules! data {
    ($([$($generics:tt)*] $type:ty => |$value:pat_param, $copy:pat_param| $is_same:expr $(, |$claim:pat_param| $proof:expr)?;)+) => {$(
        holders! { [$($generics)*] $type => |$value, $copy| $is_same $(, |$claim| $proof)?; }

        impl<$($generics)*> Sendable for $type where Self: Codec {
            #[inline(always)]
            fn assert_claim(&self, claim: Claim) {
                assert_claim(self, claim);
            }
        }
    )+};
}

macro_rules! plain {
    ($($type:ty),+) => { data! { $([] $type => |a, b| a == b, |_| true;)+ } };
}

macro_rules! integers {
    ($($type:ty),+) => { plain!($($type, NonZero<$type>, Saturating<$type>),+); };
}

macro_rules! atomics {
    ($($type:ident)+) => { data! { $([] atomic::$type => |a, b| a.load(Relaxed) == b.load(Relaxed);)+ } };
}

integers!(u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize);
plain!(bool, char, String, CString, Duration, PathBuf, SystemTime);
plain!(IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6);
plain!(Any, Bytes, Code, Effect, Error, Moment, Time);
atomics!(AtomicBool AtomicU8 AtomicU16 AtomicU32 AtomicU64 AtomicUsize AtomicI8 AtomicI16 AtomicI32 AtomicI64 AtomicIsize);

/// Serde grows a longer list by doubling, so its reader may need more memory than its writer had.
const EXACT_BYTES: usize = 1 << 20;

#[inline(always)]
fn all_prove<T: Data>(items: &[T], claim: Claim) -> bool {
    (claim == Claim::Arrives || size_of_val(items) <= EXACT_BYTES)
        && items.iter().all(|item| item.proves(claim))
}

/// A collection with an order of its own proves no more, since that may depend on a field that is skipped.
fn all_arrive<'a, T: Data + 'a>(items: impl IntoIterator<Item = &'a T>, claim: Claim) -> bool {
    claim == Claim::Arrives && items.into_iter().all(|item| item.proves(claim))
}

fn are_same<'a, T: Data + 'a, I: IntoIterator<Item = &'a T, IntoIter: ExactSizeIterator>>(
    a: I,
    b: I,
) -> bool {
    let (a, b) = (a.into_iter(), b.into_iter());
    a.len() == b.len() && a.zip(b).all(|(a, b)| a.is_same(b))
}

fn sorted<T: Ord>(heap: &BinaryHeap<T>) -> Vec<&T> {
    BinaryHeap::from_iter(heap).into_sorted_vec()
}

data! {
    [] () => |_, _| true, |_| true;
    [] f32 => |a, b| f64::from(*a).is_same(&f64::from(*b)), |_| true;
    [] f64 => |a, b| a.to_bits() == b.to_bits() || a.is_nan() && b.is_nan(), |_| true;
    [T: ?Sized] PhantomData<T> => |_, _| true, |_| true;
    [T] Ref<T> => |a, b| a == b, |_| true;
    [T] Promise<T> => |a, b| a == b, |_| true;
    [T] Answers<T> => |a, b| a == b, |_| true;
    [T] Resolver<T> => |a, b| a == b, |_| true;

    [T: Data] Rc<T> => |a, b| T::is_same(a, b);
    [T: Data] Arc<T> => |a, b| T::is_same(a, b);
    [T: Data] Reverse<T> => |a, b| a.0.is_same(&b.0);
    [T: Data] Wrapping<T> => |a, b| a.0.is_same(&b.0);
    [T: Data + Copy] Cell<T> => |a, b| a.get().is_same(&b.get());
    [T: Data] RefCell<T> => |a, b| T::is_same(&a.borrow(), &b.borrow());
    [T: Data] Mutex<T> => |a, b| are_same(a.lock().as_deref().ok(), b.lock().as_deref().ok());
    [T: Data] RwLock<T> => |a, b| are_same(a.read().as_deref().ok(), b.read().as_deref().ok());

    [T: Data] Bound<T> => |a, b| match (a, b) {
        (Bound::Included(a), Bound::Included(b)) | (Bound::Excluded(a), Bound::Excluded(b)) => a.is_same(b),
        both => matches!(both, (Bound::Unbounded, Bound::Unbounded)),
    };
    [T: Data] Range<T> => |a, b| a.start.is_same(&b.start) && a.end.is_same(&b.end);
    [T: Data] RangeInclusive<T> => |a, b| a.start().is_same(b.start()) && a.end().is_same(b.end());
    [T: Data] RangeFrom<T> => |a, b| a.start.is_same(&b.start);
    [T: Data] RangeTo<T> => |a, b| a.end.is_same(&b.end);

    [T: Data] LinkedList<T> => |a, b| are_same(a, b), |claim| all_arrive(a, claim);
    [T: Data + Ord] BinaryHeap<T> => |a, b| are_same(sorted(a), sorted(b));
    [T: Data + Hash + Eq, S: BuildHasher] HashSet<T, S> =>
        |a, b| a.len() == b.len() && a.iter().all(|item| are_same(Some(item), b.get(item)));
    [K: Data + Hash + Eq, V: Data, S: BuildHasher] HashMap<K, V, S> => |a, b| a.len() == b.len()
        && a.iter().all(|(key, value)| b.get_key_value(key).is_some_and(|(k, v)| key.is_same(k) && value.is_same(v)));
}

holders! {
    [] Box<str> => |a, b| a == b, |_| true;
    [] Cow<'_, str> => |a, b| a == b, |_| true;
    [T: Data] Box<T> => |a, b| T::is_same(a, b), |claim| T::proves(a, claim);
    [T: Data + Clone] Cow<'_, T> => |a, b| T::is_same(a, b);
    [T: Data] Option<T> => |a, b| are_same(a, b), |claim| a.as_ref().is_none_or(|inner| inner.proves(claim));
    [T: Data, E: Data] Result<T, E> => |a, b| are_same(a, b) && are_same(a.as_ref().err(), b.as_ref().err()),
        |claim| a.as_ref().map_or_else(|error| error.proves(claim), |value| value.proves(claim));
    [T: Data] Vec<T> => |a, b| are_same(a, b), |claim| all_prove(a, claim);
    [T: Data] Box<[T]> => |a, b| are_same(a, b), |claim| all_prove(a, claim);
    [T: Data + Clone] Cow<'_, [T]> => |a, b| are_same(a.iter(), b.iter()), |claim| all_prove(a, claim);
    [T: Data, const N: usize] [T; N] => |a, b| are_same(a, b), |claim| all_prove(a, claim);
    [T: Data] VecDeque<T> => |a, b| are_same(a, b), |claim| all_arrive(a, claim);
    [T: Data] BTreeSet<T> => |a, b| are_same(a, b), |claim| all_arrive(a, claim);
    [K: Data, V: Data] BTreeMap<K, V> => |a, b| are_same(a.keys(), b.keys()) && are_same(a.values(), b.values()),
        |claim| all_arrive(a.keys(), claim) && all_arrive(a.values(), claim);
}

macro_rules! tuples {
    ([$($done:tt)*]) => {};
    ([$($item:ident $nth:tt)*] $next:ident $next_nth:tt $($rest:tt)*) => {
        holders! {
            [$($item: Data,)* $next: Data] ($($item,)* $next,) =>
                |a, b| $(a.$nth.is_same(&b.$nth) &&)* a.$next_nth.is_same(&b.$next_nth),
                |claim| $(a.$nth.proves(claim) &&)* a.$next_nth.proves(claim);
        }
        tuples!([$($item $nth)* $next $next_nth] $($rest)*);
    };
}

tuples!([] A 0 B 1 C 2 D 3 E 4 F 5 G 6 H 7 I 8 J 9 K 10 L 11 M 12 N 13 O 14 P 15);
