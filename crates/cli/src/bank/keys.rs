//! Which key a row has. A key names its vat, unless the row may have been posted under a key of version 0.6, which it then keeps.
//!
//! That goes by the row's time, so a restore that has lost the time leaves the key in doubt.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::events::{event, event_of_0_6};

/// As a reader gives it. One of version 0.6 gives none.
#[derive(Deserialize)]
pub struct Source {
    address: String,
    upgraded: Option<u64>,
    left_0_6: Option<u64>,
    latest: Option<u64>,
}

/// What a worker keeps beside its cursor, if its vat has run version 0.6.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Changeover {
    /// Rows up to this time have the keys of 0.6.
    at: u64,
    /// A restore has taken back such a notice. It may come again at any time, and then looks like a new one.
    has_lost_a_notice: bool,
}

#[derive(PartialEq, Debug)]
pub enum Event {
    Known(Value),
    /// It may have been posted as either.
    InDoubt {
        new: Value,
        old: Value,
    },
}

impl Changeover {
    /// Brings what the worker has kept up to date, before a page is posted. `last_shared_at` is from a bank's page.
    pub fn review(
        kept: Option<Self>,
        source: Option<&Source>,
        has_cursor: bool,
        last_shared_at: Option<u64>,
    ) -> Option<Self> {
        let first = source.and_then(|source| match source.left_0_6 {
            Some(left) if has_cursor => source.latest.max(Some(left)),
            left => left.or(source.upgraded),
        });
        let mut changeover = kept.or(first.map(|at| Self { at, has_lost_a_notice: false }))?;
        // What a restored bank says of its upgrade may itself be from before the notices that it lost.
        let is_lost = |shared: u64| shared < changeover.at || kept.is_none() && shared == changeover.at;
        changeover.has_lost_a_notice |= source.is_none() || last_shared_at.is_some_and(is_lost);
        Some(changeover)
    }
}

pub fn event_of(row: &Value, source: Option<&Source>, changeover: Option<Changeover>) -> Event {
    let old = || event_of_0_6(row.clone());
    let Some(source) = source else { return Event::Known(old()) };
    let new = json!([source.address, event(row)]);
    let Some(Changeover { at, has_lost_a_notice }) = changeover else { return Event::Known(new) };
    let is_notice = !row["payment"].is_null() || !row["request"].is_null();
    let (since, until) = span(row);
    if is_notice && has_lost_a_notice || (since..until).contains(&at) {
        return Event::InDoubt { new, old: old() };
    }
    Event::Known(if until <= at { old() } else { new })
}

/// The earliest and the latest time that the row can first have had. A restore keeps when a settlement was submitted, but not
/// when its outcome was listed.
fn span(row: &Value) -> (u64, u64) {
    let time = row.get("submitted").unwrap_or(&row["at"]).as_u64().unwrap_or(0);
    Deserialize::deserialize(&row["between"]).unwrap_or((time, time))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn source(upgraded: u64, left_0_6: Option<u64>) -> Source {
        Source { address: "vat".into(), upgraded: Some(upgraded), left_0_6, latest: Some(200) }
    }

    fn kind(row: Value, source: &Source, changeover: Option<Changeover>) -> &'static str {
        match event_of(&row, Some(source), changeover) {
            Event::InDoubt { .. } => "in doubt",
            Event::Known(event) if event[0] == "vat" => "new",
            Event::Known(_) => "old",
        }
    }

    #[test]
    fn a_line_is_in_doubt_only_if_it_may_be_from_either_side_of_the_upgrade() {
        let source = source(100, None);
        let changeover = Changeover::review(None, Some(&source), true, None);
        let kinds = [[0, 100], [100, 101], [101, 300]]
            .map(|between| kind(json!({ "at": 150, "between": between }), &source, changeover));
        assert_eq!(kinds, ["old", "in doubt", "new"]);
    }

    #[test]
    fn keys_change_where_a_worker_takes_over_a_vat_that_skipped_0_7() {
        let source = source(u64::MAX, Some(100));
        let kinds = |has_cursor| {
            let changeover = Changeover::review(None, Some(&source), has_cursor, None);
            [100, 200, 201].map(|at| kind(json!({ "at": at }), &source, changeover))
        };
        assert_eq!([kinds(true), kinds(false)], [["old", "old", "new"], ["old", "new", "new"]]);
    }

    #[test]
    fn notices_are_in_doubt_for_good_once_a_restore_has_taken_back_one_of_0_6() {
        let source = source(100, None);
        let kept = Changeover::review(None, Some(&source), true, None);
        let after = |shown, last_shared_at| {
            let restored = Changeover::review(kept, shown, true, last_shared_at);
            let later = Changeover::review(restored, Some(&source), true, None);
            kind(json!({ "at": 900, "payment": { "id": "x" } }), &source, later)
        };
        assert_eq!(after(Some(&source), Some(100)), "new");
        assert_eq!([after(Some(&source), Some(99)), after(None, None)], ["in doubt"; 2]);
    }
}
