//! Lists whose items take far more memory than they do bytes in an entry.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer,
    de::{SeqAccess, Visitor},
};

/// Reads a whole list, and keeps at most one item more than `MOST`, which shows that it was too long. That is no
/// error, since an outbox that release 0.4 stored may hold such a list, and its link must not close for ever.
pub(crate) fn cut_after<'de, const MOST: usize, T: Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    from.deserialize_seq(CutAfter(MOST, PhantomData))
}

struct CutAfter<T>(usize, PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for CutAfter<T> {
    type Value = Vec<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
        let mut kept = Vec::new();
        while let Some(item) = items.next_element()? {
            kept.extend((kept.len() <= self.0).then_some(item));
        }
        Ok(kept)
    }
}
