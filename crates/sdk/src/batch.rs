//! Methods that take many clients' calls in one crank, and answer them in any later ones.

use std::{borrow::Borrow, marker::PhantomData};

use serde::Serialize;
use vatkeep_abi::{
    Handle, MAX_REFS, Value, ValueBuf,
    batch::{self, Entry, Verdict},
};

use crate::{
    Args, Data, Error, Object, Promise, Ref, Result,
    cbor::{self, Form},
    crank,
    data::AsData,
    history,
    reference::handle_type,
    returns::Unfollowed,
    stored,
};

/// The argument of a `#[batch(method)]` method: calls of that method, whose arguments are an `A` and whose results are `R`s.
/// They are all to one object, unless `To` is `Ref<Self>`.
pub struct Batch<A, R, To = ()> {
    /// In the order that they came.
    pub items: Vec<Item<A, To>>,
    pub answers: Answers<R>,
}

pub struct Item<A, To = ()> {
    /// What [`Replies`] knows it by. Places ascend, and may have gaps.
    pub place: u8,
    pub args: A,
    pub target: To,
}

handle_type!(
    /// The right to answer a batch's items, which only its vat can use. When nothing holds it any more, those that are
    /// still open are rejected as `Abandoned`.
    Answers
);

impl<R> Answers<R> {
    /// An item's first answer is the one that counts.
    pub fn send(self, replies: Replies<R>) {
        if !replies.is_empty() {
            send(self.handle(), replies.list.as_value());
        }
    }
}

fn send(answers: Handle, list: Value<'_>) {
    history::trace(|trail| _ = trail.handles(&[answers]));
    history::trace_given(list);
    history::unit_step(|| crank::host(|host| host.answer(answers, list)));
}

/// Answers to some of a batch's items, for [`Answers::send`].
#[must_use = "nothing is answered until these are sent"]
pub struct Replies<R> {
    list: ValueBuf,
    results: PhantomData<fn(R)>,
}

impl<R> Default for Replies<R> {
    fn default() -> Self {
        Self { list: ValueBuf::default(), results: PhantomData }
    }
}

impl<R> Replies<R> {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn is_empty(&self) -> bool {
        self.list.body.is_empty()
    }

    pub fn fulfil(&mut self, place: u8, value: impl Borrow<R>)
    where
        R: Data,
    {
        AsData.assert_arrives::<R>(value.borrow());
        self.add_value(place, &Unfollowed::<R>(value.borrow()));
    }

    /// Settles the item as `other` does.
    pub fn follow(&mut self, place: u8, other: Promise<R>) {
        self.add_value(place, &other);
    }

    /// Rejects the item as `Threw`, after it has run.
    pub fn reject(&mut self, place: u8, error: impl Into<Error>) {
        self.add_failure(place, Verdict::Rejected, &error.into());
    }

    /// Rejects the item as if its call had thrown and been rolled back, so keep nothing of it. Only the batch's first
    /// crank may say so.
    pub fn refuse(&mut self, place: u8, error: impl Into<Error>) {
        let error = error.into();
        self.add_failure(
            place,
            if error.is_backpressure() { Verdict::TurnedBack } else { Verdict::Refused },
            &error,
        );
    }

    /// The same, since the vat has too much under way. The kernel then holds its clients' calls back for a moment, and if
    /// that lasts, refuses the excess itself.
    pub fn turn_back(&mut self, place: u8, error: &Error) {
        self.add_failure(place, Verdict::TurnedBack, error);
    }

    /// Leaves the item to the ordinary method, which gets it after this crank and before any later call. Only the batch's
    /// first crank may.
    pub fn alone(&mut self, place: u8) {
        add(&mut self.list, place, Verdict::Alone, Value { body: &[], refs: &[] });
    }

    fn add_value(&mut self, place: u8, value: &impl Serialize) {
        cbor::with_encoded(Form::Plain, &value, |value| {
            add(&mut self.list, place, Verdict::Fulfilled, value)
        });
    }

    fn add_failure(&mut self, place: u8, verdict: Verdict, error: &Error) {
        let body = &batch::failure(&error.to_string(), error.raw_data());
        add(&mut self.list, place, verdict, Value { body, refs: &[] });
    }
}

fn add(list: &mut ValueBuf, place: u8, verdict: Verdict, value: Value<'_>) {
    let first = list.refs.len();
    list.refs.extend_from_slice(value.refs);
    assert!(list.refs.len() <= MAX_REFS, "answers that are sent together may have {MAX_REFS} references");
    Entry::put(&mut list.body, [place, verdict as u8], first as u16..list.refs.len() as u16, value.body);
}

/// What an item says of its target, in a batch for a `T`.
pub trait Addressee<T> {
    const SPANS_OBJECTS: bool;

    fn of(target: Ref<T>) -> Self;
}

impl<T> Addressee<T> for () {
    const SPANS_OBJECTS: bool = false;

    fn of(_: Ref<T>) {}
}

impl<T> Addressee<T> for Ref<T> {
    const SPANS_OBJECTS: bool = true;

    fn of(target: Self) -> Self {
        target
    }
}

/// Tells the kernel that this call's method has a batch method, whose argument is a `B`.
#[inline]
pub fn offer<T, B: Batched<T>>() {
    crank::host(|host| host.offer_batches(B::SPANS_OBJECTS));
}

pub trait Batched<T> {
    const SPANS_OBJECTS: bool;
}

impl<T, A, R, To: Addressee<T>> Batched<T> for Batch<A, R, To> {
    const SPANS_OBJECTS: bool = To::SPANS_OBJECTS;
}

/// An item whose target or arguments will not do is left to the ordinary method, and so gets the usual error.
pub(crate) fn read<T: Object, A, R, To: Addressee<T>>(
    this: Handle,
    list: Value<'_>,
    take: impl Fn(&mut Args<'_>) -> Result<A>,
) -> Batch<A, R, To> {
    let answers = Answers::from_handle(history::reference_step(|| crank::host(|host| host.open_batch())));
    let (mut items, mut unfit) = (Vec::with_capacity(batch::items(list.body).count()), Replies::new());
    let (mut refs, mut last_fit) = (Vec::new(), this);
    for (place, entry) in (0..).zip(batch::items(list.body)) {
        let target = list.refs[usize::from(u16::from_le_bytes(entry.own))];
        let is_own = || history::number_step(|| stored::is_own(target, T::CLASS).into()) == 1;
        if target != last_fit && !(To::SPANS_OBJECTS && is_own()) {
            unfit.alone(place);
            continue;
        }
        last_fit = target;
        refs.clear();
        refs.extend(entry.refs().map(|place| list.refs[place]));
        let args = Args::new(Value { body: entry.body, refs: &refs })
            .and_then(|mut args| take(&mut args).and_then(|taken| args.finish().map(|()| taken)));
        match args {
            Ok(args) => items.push(Item { place, args, target: To::of(Ref::from_handle(target)) }),
            Err(_) => unfit.alone(place),
        }
    }
    answers.send(unfit);
    Batch { items, answers }
}
