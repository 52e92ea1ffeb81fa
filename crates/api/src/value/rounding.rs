//! Notices when serde rounds a number from its buffer to a float, or drops one that its type cannot hold.
//!
//! Rounding leaves no trace, and a refusal does not say whether another type then took the number. So the value is read again
//! for each such number, with a stand-in in its place. Each type that is offered the stand-in names itself in an error.
//!
//! A flattened map or enum leaves its entries to the next flattened field, which no trial reaches. So a number that one of
//! them takes must be one that every float holds.

use std::{cell::RefCell, collections::HashSet, ops::Range};

use serde::{
    Deserializer,
    de::{Error, Expected, Unexpected, Visitor},
    forward_to_deserialize_any,
};
use serde_json::value::RawValue;

use super::{
    excerpt::{Excerpts, Extra, TRIPWIRE, address},
    hidden::Fault,
    number,
};

/// An error that serde made, and may have dropped.
#[derive(PartialEq)]
pub(super) enum Complaint {
    /// `number` is the one that was refused, if it was any.
    Mismatch {
        number: Option<Offered>,
        wanted: String,
    },
    MissingField(&'static str),
    TooFewParts,
    Other(String),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Offered {
    Whole(i128),
    /// Its bits.
    Fraction(u64),
    StandIn,
    /// As a tripwire is.
    Unit,
}

/// A buffered number.
struct Suspect {
    at: usize,
    text: Box<RawValue>,
    /// The address of the value that has it, if that is left to flattened fields.
    entry: Option<usize>,
    /// The address of the outermost value that went to its buffer.
    buffer: usize,
    /// The complaints from its copying until the type that had it copied was read.
    complaints: Range<usize>,
}

#[derive(Default)]
struct Reading {
    /// A number's address, and what replaces it.
    replaced: Option<(usize, StandIn)>,
    complaints: Vec<Complaint>,
    /// Those whose buffers have yet to be read.
    buffered: Vec<Suspect>,
    read: Vec<Suspect>,
}

thread_local! {
    // Serde gives an error's constructor no context.
    static READING: RefCell<Reading> = RefCell::default();
}

pub(super) fn complain(complaint: Complaint) {
    READING.with_borrow_mut(|reading| reading.complaints.push(complaint));
}

pub(super) fn note_mismatch(found: Unexpected<'_>, wanted: &dyn Expected) {
    let number = match found {
        Unexpected::Unsigned(whole) => Some(Offered::Whole(whole.into())),
        Unexpected::Signed(whole) => Some(Offered::Whole(whole.into())),
        Unexpected::Float(float) => Some(Offered::Fraction(float.to_bits())),
        Unexpected::NewtypeStruct | Unexpected::Str(STAND_IN_TEXT) => Some(Offered::StandIn),
        Unexpected::Unit => Some(Offered::Unit),
        _ => None,
    };
    complain(Complaint::Mismatch { number, wanted: wanted.to_string() });
}

pub(super) fn is_buffer<T>() -> bool {
    let name = std::any::type_name::<T>();
    name.starts_with("serde") && name.contains("::Content")
}

/// A visitor that makes a `T` is about to be given this number. Returns what it gets instead, if anything.
pub(super) fn note_number<T>(text: &RawValue) -> Option<StandIn> {
    if !is_buffer::<T>() {
        return None;
    }
    READING.with_borrow_mut(|reading| {
        let (at, now) = (address(text.get()), reading.complaints.len());
        reading.buffered.push(Suspect {
            at,
            text: text.to_owned(),
            entry: None,
            buffer: at,
            complaints: now..now,
        });
        reading.replaced.and_then(|(replaced, stand_in)| (replaced == at).then_some(stand_in))
    })
}

/// Reads a `T`. Unless that is itself a buffer, it is the last to see the numbers that are buffered meanwhile.
pub(super) fn within<T, E>(read: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    fn close(first: usize) {
        READING.with_borrow_mut(|Reading { complaints, buffered, read, .. }| {
            let close = |it: Suspect| Suspect { complaints: it.complaints.start..complaints.len(), ..it };
            read.extend(buffered.drain(first..).map(close));
        });
    }
    let first = READING.with_borrow(|reading| reading.buffered.len());
    let value = read();
    if !is_buffer::<T>() {
        close(first);
    }
    value
}

/// Buffers a value for flattened fields.
pub(super) fn flattened<T>(value: &RawValue, read: impl FnOnce() -> T) -> T {
    marking(read, |suspect| suspect.entry = Some(address(value.get())))
}

/// Reads a list or a map for a visitor that takes anything.
pub(super) fn buffer<T>(value: &RawValue, read: impl FnOnce() -> T) -> T {
    marking(read, |suspect| suspect.buffer = address(value.get()))
}

/// Marks the numbers that `read` buffers.
fn marking<T>(read: impl FnOnce() -> T, mark: impl Fn(&mut Suspect)) -> T {
    let first = READING.with_borrow(|reading| reading.buffered.len());
    let value = read();
    READING.with_borrow_mut(|reading| reading.buffered.iter_mut().skip(first).for_each(mark));
    value
}

pub(super) fn is_tripwire(key: &str) -> bool {
    key == TRIPWIRE && READING.with_borrow(|reading| reading.replaced.is_some())
}

fn observe<T>(
    replaced: Option<(usize, StandIn)>,
    read: impl FnOnce() -> Result<T, Fault>,
) -> (Result<T, Fault>, Reading) {
    let outer = READING.replace(Reading { replaced, ..Reading::default() });
    (within(read), READING.replace(outer))
}

/// What `read` makes of `json`, unless it may have rounded or dropped a number.
pub(super) fn watch<T>(json: &str, read: impl Fn(&str) -> Result<T, Fault>) -> Result<T, Fault> {
    let (value, reading) = observe(None, || read(json));
    if value.is_ok() && !reading.read.is_empty() {
        check(json, &reading, &|text| read(text).map(drop))?;
    }
    value
}

fn check(json: &str, real: &Reading, read: &dyn Fn(&str) -> Result<(), Fault>) -> Result<(), Fault> {
    let refusals: HashSet<_> = real.complaints.iter().filter_map(Complaint::of_number).collect();
    let refused: HashSet<_> = refusals.iter().map(|(number, _)| *number).collect();
    let mut excerpts = None;
    for suspect in &real.read {
        let number = suspect.number();
        if !number.is_some_and(|it| refused.contains(&it)) && number::single(&suspect.text).is_ok() {
            continue;
        }
        let excerpts = excerpts.get_or_insert_with(|| Excerpts::of(json));
        let check_taken = |offers: &[&str]| match number.zip(offers.last()) {
            Some((number, last)) if offers.iter().all(|to| refusals.contains(&(number, to))) => {
                Err(Fault::custom(format_args!("the number {} is not {last}", suspect.text)))
            }
            _ => Ok(()),
        };
        let trial = try_stand_in(excerpts, (suspect.at, StandIn::OF_NO_TYPE), read);
        let made = &real.complaints[suspect.complaints.clone()];
        // If the trial begins with all the complaints that were really made, the next type took the number for good.
        let repeats = made.iter().zip(&trial).all(|(made, tried)| suspect.is_repeat(made, tried));
        let offers = offers_in(trial.iter().take(if repeats { made.len() + 1 } else { usize::MAX }));
        suspect.check_floats(&offers)?;
        check_taken(&offers_in(&trial))?;
        let (mut stand_in, mut taker) = (StandIn::OF_NO_TYPE, taker_in(&trial).map(str::to_owned));
        // A flattened map leaves its entries to the next flattened field too, but its refusal has ended the trial.
        if let Some(place) = offers.iter().position(|to| *to == ANY_VALUE) {
            stand_in = StandIn::Text;
            let trial = try_stand_in(excerpts, (suspect.at, stand_in), read);
            taker = taker_in(&trial).map(str::to_owned);
            let offers = offers_in(&trial);
            suspect.check_floats(&offers)?;
            check_taken(offers.get(place..).unwrap_or_default())?;
        }
        if let Some(taker) = taker
            && number::single(&suspect.text).is_err()
            && is_passed_on(excerpts, suspect, (stand_in, &taker), read)
        {
            return Err(Fault::custom(format_args!(
                "a flattened map or enum takes the number {}, and leaves it to any later flattened field, whose \
                 float would round it; use a named field, a flattened struct with no flattened field of its own, \
                 or a flattened map of `serde_json::Value`",
                suspect.text
            )));
        }
    }
    Ok(())
}

/// Whether the first type to be given the number is within a flattened field that leaves it to later ones.
///
/// A struct takes its entries away, and looks at no others. A map or an enum looks at all, so a tripwire stops it.
fn is_passed_on(
    excerpts: &Excerpts<'_>,
    suspect: &Suspect,
    (stand_in, taker): (StandIn, &str),
    read: &dyn Fn(&str) -> Result<(), Fault>,
) -> bool {
    let trial = |entry, extra| {
        let excerpt = excerpts.around(suspect.at, Some((entry, extra)));
        let replaced = address(&excerpt.text) + excerpt.offset;
        observe(Some((replaced, stand_in)), || read(&excerpt.text)).1.complaints
    };
    let is_reached = |entry, extra| taker_in(&trial(entry, extra)) == Some(taker);
    // Only a map takes a key twice.
    let is_map = |entry| is_reached(entry, Extra::Repeat);
    let looks_at_all =
        |entry| !is_reached(entry, Extra::TripwireBefore) && is_reached(entry, Extra::TripwireAfter);
    // Within a buffer, a flattened map's keys go through a struct first.
    let is_behind_struct = |entry| {
        let complaints = trial(entry, Extra::TripwireBefore);
        let mut tripped = complaints.iter().filter_map(Complaint::of_unit).peekable();
        tripped.peek().is_some() && tripped.all(|wanted| wanted == FIELD_NAME)
    };
    let buffered = excerpts.entries_between(suspect.buffer, suspect.at);
    suspect.entry.is_some_and(|entry| is_map(entry) || looks_at_all(entry))
        || buffered.into_iter().any(|entry| is_map(entry) && is_behind_struct(entry))
}

/// The first type, other than `Value`, that refused the stand-in.
fn taker_in(trial: &[Complaint]) -> Option<&str> {
    offers_in(trial).into_iter().find(|to| *to != ANY_VALUE)
}

/// The types that refused the stand-in.
fn offers_in<'a>(trial: impl IntoIterator<Item = &'a Complaint>) -> Vec<&'a str> {
    trial.into_iter().filter_map(Complaint::of_stand_in).collect()
}

/// The complaints from the stand-in's copying on, in an excerpt that has all that its reader needs.
fn try_stand_in(
    excerpts: &mut Excerpts<'_>,
    (at, stand_in): (usize, StandIn),
    read: &dyn Fn(&str) -> Result<(), Fault>,
) -> Vec<Complaint> {
    loop {
        let excerpt = excerpts.around(at, None);
        let replaced = address(&excerpt.text) + excerpt.offset;
        let (result, mut trial) = observe(Some((replaced, stand_in)), || read(&excerpt.text));
        let is_blocked = result.is_err() && trial.complaints.iter().all(|it| it.of_stand_in().is_none());
        let has_grown = trial.complaints.iter().any(|complaint| match complaint {
            Complaint::MissingField(field) => excerpts.keep(field),
            Complaint::TooFewParts => excerpts.widen(),
            _ => false,
        });
        if !(has_grown || is_blocked && excerpts.widen()) {
            let stand_in = trial.read.iter().find(|it| it.at == replaced);
            return trial.complaints.split_off(stand_in.map_or(0, |it| it.complaints.start));
        }
    }
}

impl Complaint {
    /// What was offered, and the type that refused it.
    fn of_number(&self) -> Option<(Offered, &str)> {
        if let Self::Mismatch { number: Some(number), wanted } = self {
            Some((*number, wanted))
        } else {
            None
        }
    }

    fn of_unit(&self) -> Option<&str> {
        self.of_number().and_then(|(number, wanted)| (number == Offered::Unit).then_some(wanted))
    }

    fn of_stand_in(&self) -> Option<&str> {
        self.of_number().and_then(|(number, wanted)| (number == Offered::StandIn).then_some(wanted))
    }
}

impl Suspect {
    fn number(&self) -> Option<Offered> {
        let text = self.text.get();
        let fraction = || text.parse().ok().map(f64::to_bits).map(Offered::Fraction);
        text.parse().ok().map(Offered::Whole).or_else(fraction)
    }

    fn is_repeat(&self, made: &Complaint, tried: &Complaint) -> bool {
        match tried.of_stand_in() {
            Some(refuser) => self.number().is_some_and(|number| made.of_number() == Some((number, refuser))),
            None => made == tried,
        }
    }

    fn check_floats(&self, offers: &[&str]) -> Result<(), Fault> {
        offers.iter().try_for_each(|to| match *to {
            "f32" => number::single(&self.text).map(drop),
            "f64" => number::double(&self.text).map(drop),
            _ => Ok(()),
        })
    }
}

/// What `serde_json::Value` says that it wants.
const ANY_VALUE: &str = "any valid JSON value";
/// What a derived struct says that it wants for a key.
const FIELD_NAME: &str = "field identifier";
const STAND_IN_TEXT: &str = "\0a number's stand-in";

#[derive(Clone, Copy)]
pub(super) enum StandIn {
    /// So many, one within another. JSON has none, and a type that is one takes off only the outermost.
    Newtypes(u8),
    Text,
}

impl StandIn {
    const OF_NO_TYPE: Self = Self::Newtypes(16);
}

impl<'de> Deserializer<'de> for StandIn {
    type Error = Fault;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        match self {
            Self::Newtypes(0) => visitor.visit_unit(),
            Self::Newtypes(count) => visitor.visit_newtype_struct(Self::Newtypes(count - 1)),
            Self::Text => visitor.visit_borrowed_str(STAND_IN_TEXT),
        }
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}
