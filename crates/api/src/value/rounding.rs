//! Notices when serde rounds a number from its buffer to a float.
//!
//! That leaves no trace. So the value is read again for each buffered number that a float could round, with a stand-in
//! in its place that no type takes. Each type that is offered the stand-in names itself in an error.

use std::{cell::RefCell, ops::Range};

use serde::{
    Deserializer,
    de::{Expected, Unexpected, Visitor},
    forward_to_deserialize_any,
};
use serde_json::value::RawValue;

use super::{
    excerpt::{Excerpts, address},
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

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Offered {
    Whole(i128),
    Fraction(f64),
    StandIn,
}

/// A buffered number that an `f32` cannot hold.
struct Suspect {
    at: usize,
    text: Box<RawValue>,
    /// The complaints from its copying until the type that had it copied was read.
    complaints: Range<usize>,
}

#[derive(Default)]
struct Reading {
    /// The address of the number that the stand-in replaces.
    replaced: Option<usize>,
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
        Unexpected::Float(float) => Some(Offered::Fraction(float)),
        Unexpected::NewtypeStruct => Some(Offered::StandIn),
        _ => None,
    };
    complain(Complaint::Mismatch { number, wanted: wanted.to_string() });
}

fn is_buffer<T>() -> bool {
    let name = std::any::type_name::<T>();
    name.starts_with("serde") && name.contains("::Content")
}

/// A visitor that makes a `T` is about to be given this number. Returns whether it gets the [`StandIn`] instead.
pub(super) fn note_number<T>(text: &RawValue) -> bool {
    if !is_buffer::<T>() || number::single(text).is_ok() {
        return false;
    }
    READING.with_borrow_mut(|reading| {
        let (at, now) = (address(text.get()), reading.complaints.len());
        reading.buffered.push(Suspect { at, text: text.to_owned(), complaints: now..now });
        reading.replaced == Some(at)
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

fn observe<T>(
    replaced: Option<usize>,
    read: impl FnOnce() -> Result<T, Fault>,
) -> (Result<T, Fault>, Reading) {
    let outer = READING.replace(Reading { replaced, ..Reading::default() });
    (within(read), READING.replace(outer))
}

/// What `read` makes of `json`, unless it may have rounded a number.
pub(super) fn watch<T>(json: &str, read: impl Fn(&str) -> Result<T, Fault>) -> Result<T, Fault> {
    let (value, reading) = observe(None, || read(json));
    if value.is_ok() && !reading.read.is_empty() {
        check(json, &reading, &|text| read(text).map(drop))?;
    }
    value
}

fn check(json: &str, real: &Reading, read: &dyn Fn(&str) -> Result<(), Fault>) -> Result<(), Fault> {
    let mut excerpts = Excerpts::of(json);
    for suspect in &real.read {
        let trial = try_stand_in(&mut excerpts, suspect.at, read);
        let made = &real.complaints[suspect.complaints.clone()];
        // If the trial begins with all the complaints that were really made, the next type took the number for good.
        let repeats = made.iter().zip(&trial).all(|(made, tried)| suspect.is_repeat(made, tried));
        for complaint in trial.iter().take(if repeats { made.len() + 1 } else { usize::MAX }) {
            match complaint.of_stand_in() {
                Some("f32") => _ = number::single(&suspect.text)?,
                Some("f64") => _ = number::double(&suspect.text)?,
                _ => {}
            }
        }
    }
    Ok(())
}

/// The complaints from the stand-in's copying on, in an excerpt that has all that its reader needs.
fn try_stand_in(
    excerpts: &mut Excerpts<'_>,
    at: usize,
    read: &dyn Fn(&str) -> Result<(), Fault>,
) -> Vec<Complaint> {
    loop {
        let excerpt = excerpts.around(at);
        let (result, mut trial) =
            observe(Some(address(&excerpt.text) + excerpt.offset), || read(&excerpt.text));
        let is_blocked = result.is_err() && trial.complaints.iter().all(|it| it.of_stand_in().is_none());
        let has_grown = trial.complaints.iter().any(|complaint| match complaint {
            Complaint::MissingField(field) => excerpts.keep(field),
            Complaint::TooFewParts => excerpts.widen(),
            _ => false,
        });
        if !(has_grown || is_blocked && excerpts.widen()) {
            let stand_in = trial.read.iter().find(|it| Some(it.at) == trial.replaced);
            return trial.complaints.split_off(stand_in.map_or(0, |it| it.complaints.start));
        }
    }
}

impl Complaint {
    /// The type that refused the stand-in.
    fn of_stand_in(&self) -> Option<&str> {
        if let Self::Mismatch { number: Some(Offered::StandIn), wanted } = self { Some(wanted) } else { None }
    }
}

impl Suspect {
    fn is_repeat(&self, made: &Complaint, tried: &Complaint) -> bool {
        match (made, tried.of_stand_in()) {
            (Complaint::Mismatch { number, wanted }, Some(refuser)) if wanted == refuser => match *number {
                Some(Offered::Whole(whole)) => self.text.get().parse() == Ok(whole),
                Some(Offered::Fraction(float)) => self.text.get().parse() == Ok(float),
                _ => false,
            },
            _ => made == tried,
        }
    }
}

/// So many newtypes, one within another. JSON has none, and a type that is one takes off only the outermost.
pub(super) struct StandIn(u8);

impl StandIn {
    pub const NEW: Self = Self(16);
}

impl<'de> Deserializer<'de> for StandIn {
    type Error = Fault;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        match self.0.checked_sub(1) {
            Some(inner) => visitor.visit_newtype_struct(Self(inner)),
            None => visitor.visit_unit(),
        }
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}
