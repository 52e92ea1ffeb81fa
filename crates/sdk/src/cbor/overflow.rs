//! Finds a number that serde has cast from its buffer to an infinite `f32`.
//!
//! A cast leaves no trace. So for each number that an `f32` cannot hold, the value is read again with a stand-in there, which
//! an `f32` refuses by name. Long lists and maps are cut down for those trials.

use super::*;

/// No standard tuple or array is longer, so the items of a longer list have one type.
const SHORT_PARTS: usize = 32;

thread_local! {
    /// If any type has refused the stand-in, whether an `f32` has.
    static REFUSAL: Cell<Option<bool>> = const { Cell::new(None) };
}

pub(super) fn overflows(wide: f64) -> bool {
    wide.is_finite() && (wide as f32).is_infinite()
}

#[cold]
#[inline(never)]
pub(super) fn note_refusal(by: &dyn de::Expected) {
    REFUSAL.set(REFUSAL.get().max(Some(fmt::format(format_args!("{by}")) == "f32")));
}

/// `places` are those of such numbers in `value`, which `slot` has read. It is left empty.
#[cold]
#[inline(never)]
pub(super) fn check(slot: &mut dyn AnySlot, value: Value<'_>, places: &[usize]) -> Result<(), Error> {
    let whole = Part::take(&[], &mut Decoder::new(value.body))?;
    slot.clear();
    for &place in places {
        // A long map's tag, or a field that it needs, is nearly always among its first entries.
        for first_parts in [1, SHORT_PARTS, usize::MAX] {
            let (mut excerpt, mut offset) = (Vec::new(), 0);
            whole.write(place, first_parts, &mut excerpt, &mut offset);
            let mut trial = Decoder::new(&excerpt);
            trial.stand_in = excerpt[offset..].as_ptr().addr();
            REFUSAL.set(None);
            let is_read = quietly(|| trial.read(slot, value.refs)).is_ok();
            slot.clear();
            match REFUSAL.get() {
                Some(true) => return Err(too_large()),
                None if !is_read => {}
                _ => break,
            }
        }
    }
    Ok(())
}

#[cold]
pub(super) fn too_large() -> Error {
    Error::new(format_args!("too large for an `f32`"))
}

struct Part<'a> {
    key: &'a [u8],
    value: &'a [u8],
    parts: Vec<Part<'a>>,
}

impl<'a> Part<'a> {
    fn take(key: &'a [u8], from: &mut Decoder<'a>) -> Result<Self, Error> {
        let (start, mut parts) = (from.rest(), Vec::new());
        while from.eat(SOME) {}
        if let major @ (LIST | MAP) = from.major() {
            let mut left = from.open(major, "")?;
            while from.has_next(&mut left) {
                let key = if major == MAP { Self::take(&[], from)?.value } else { &[] };
                parts.push(Self::take(key, from)?);
            }
            from.close(left)?;
        } else {
            from.skip()?;
        }
        Ok(Self { key, value: &start[..start.len() - from.rest().len()], parts })
    }

    /// Of a long list or map, only the first parts and that with the address `place`, which comes to be at `offset`.
    fn write(&self, place: usize, first_parts: usize, to: &mut Vec<u8>, offset: &mut usize) {
        let whole = if self.parts.is_empty() { self.value } else { &[] };
        for bytes in [self.key, whole] {
            let within = place.wrapping_sub(bytes.as_ptr().addr());
            if within < bytes.len() {
                *offset = to.len() + within;
            }
            to.extend_from_slice(bytes);
        }
        if self.parts.is_empty() {
            return;
        }
        let tags = self.value.iter().take_while(|&&byte| byte == SOME).count();
        to.extend_from_slice(&self.value[..tags]);
        to.push(self.value[tags] | UNSTATED_LENGTH);
        let kept = if self.parts.len() > SHORT_PARTS { first_parts } else { SHORT_PARTS };
        let nearest = self.parts.partition_point(|part| part.value.as_ptr_range().end.addr() <= place);
        for part in self.parts.iter().take(kept).chain(self.parts.get(nearest).filter(|_| nearest >= kept)) {
            part.write(place, first_parts, to, offset);
        }
        to.push(BREAK);
    }
}
