//! Which key a row has. A key names its vat, unless the row may have been posted under a key of version 0.6, which it then keeps.
//!
//! That goes by the row's time, so a restore that has lost the time leaves the key in doubt. So does an upgrade by version 0.7,
//! for the rows that an older worker may have posted since: one of 0.6 went on with its keys, and left the same files as one of 0.7.
//! A bank of 0.7 that kept no notice of 0.6 says neither that it has run 0.6 nor that it has been restored, until it is upgraded.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::events::{event, event_of_0_6};

/// As a reader gives it. One of version 0.6 gives none.
#[derive(Deserialize)]
pub struct Source {
    address: String,
    upgraded: Option<u64>,
    left_0_6: Option<u64>,
    /// One of version 0.7 gives neither of these. A later bank always gives the first, and the second if it has run 0.6.
    pub latest: Option<u64>,
    was_restored: Option<bool>,
}

impl Source {
    fn is_a_bank_that_never_ran_0_6(&self) -> bool {
        self.latest.is_some() && self.upgraded.is_none() && self.was_restored.is_none()
    }
}

/// What had been done with a cursor's file before this worker began.
#[derive(Clone, Copy)]
pub struct Past {
    pub has_posted: bool,
    /// Its page has shown that the source is a bank.
    pub is_of_a_bank: bool,
    /// A worker of 0.6 or 0.7 has used it.
    pub is_inherited: bool,
    /// The source's, as this worker began.
    pub latest: Option<u64>,
}

/// Of a bank's page that follows a restore.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Shared {
    pub last_shared: Option<u64>,
    last_shared_at: Option<u64>,
}

/// Until the vat can say which rows it has.
const OPEN: u64 = u64::MAX;

/// What a worker keeps beside its cursor, if its vat has run version 0.6.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Changeover {
    /// Rows up to this time have the keys of 0.6.
    at: u64,
    /// Later ones up to this time may have been posted with those too.
    doubted_until: u64,
    /// A restore has taken back a notice of either kind. It may come again at any time, and then looks like a new one.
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
    /// For a bank of 0.7 that may have run 0.6.
    const UNTOLD: Self = Self { at: 0, doubted_until: OPEN, has_lost_a_notice: false };

    fn first(source: &Source, past: Past, shared: Shared) -> Option<Self> {
        let Some(left) = source.left_0_6.or(source.upgraded).or(source.was_restored.map(|_| 0)) else {
            let may_have_old_keys = past.is_inherited || shared.last_shared == Some(0);
            return (past.is_of_a_bank && may_have_old_keys).then_some(Self::UNTOLD);
        };
        let latest = past.latest.or(source.latest).map(|latest| latest.max(left));
        let (at, doubted_until) = match (past.is_inherited, source.left_0_6.and(latest)) {
            (false, _) => (left, left),
            (true, Some(latest)) => (latest, latest),
            (true, None) => (left, latest.unwrap_or(OPEN)),
        };
        let has_lost_a_notice = past.has_posted && source.was_restored == Some(true);
        Some(Self { at, doubted_until, has_lost_a_notice })
    }

    /// Brings what the worker has kept up to date, before a page is posted.
    pub fn review(kept: Option<Self>, source: Option<&Source>, past: Past, shared: Shared) -> Option<Self> {
        let mut changeover = kept.or_else(|| Self::first(source?, past, shared))?;
        if changeover == Self::UNTOLD && source.is_some_and(Source::is_a_bank_that_never_ran_0_6) {
            return None;
        }
        if let (OPEN, Some(&Source { latest: Some(latest), was_restored, .. })) =
            (changeover.doubted_until, source)
        {
            changeover.doubted_until = latest.max(changeover.at);
            changeover.has_lost_a_notice |= was_restored == Some(true);
        }
        let is_lost = shared.last_shared_at.is_some_and(|at| at < changeover.doubted_until);
        changeover.has_lost_a_notice |= source.is_none() || is_lost;
        Some(changeover)
    }

    /// Whether an upgrade of the vat would narrow the doubt.
    pub fn awaits_an_upgrade(self) -> bool {
        self.doubted_until == OPEN
    }
}

pub fn is_notice(row: &Map<String, Value>) -> bool {
    ["payment", "request"].iter().any(|field| row.get(*field).is_some_and(|it| !it.is_null()))
}

pub fn event_of(row: &Value, source: Option<&Source>, changeover: Option<Changeover>) -> Event {
    let old = || event_of_0_6(row.clone());
    let Some(source) = source else { return Event::Known(old()) };
    let new = json!([source.address, event(row)]);
    let Some(Changeover { at, doubted_until, has_lost_a_notice }) = changeover else {
        return Event::Known(new);
    };
    let is_notice = row.as_object().is_some_and(is_notice);
    let (since, until) = span(row);
    if is_notice && has_lost_a_notice || since <= doubted_until && at < until {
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
        Source {
            address: "vat".into(),
            upgraded: Some(upgraded),
            left_0_6,
            latest: Some(200),
            was_restored: None,
        }
    }

    fn first(source: &Source, is_inherited: bool) -> Option<Changeover> {
        let past = Past { has_posted: is_inherited, is_of_a_bank: true, is_inherited, latest: None };
        Changeover::review(None, Some(source), past, Shared::default())
    }

    fn again(
        kept: Option<Changeover>,
        source: Option<&Source>,
        last_shared_at: Option<u64>,
    ) -> Option<Changeover> {
        let past = Past { has_posted: true, is_of_a_bank: true, is_inherited: false, latest: None };
        Changeover::review(kept, source, past, Shared { last_shared: last_shared_at, last_shared_at })
    }

    fn notice(at: u64) -> Value {
        json!({ "at": at, "payment": { "id": "x" } })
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
        let changeover = first(&source, false);
        let kinds = [[0, 100], [100, 101], [101, 300]]
            .map(|between| kind(json!({ "at": 150, "between": between }), &source, changeover));
        assert_eq!(kinds, ["old", "in doubt", "new"]);
    }

    #[test]
    fn keys_change_where_a_worker_takes_over_a_vat_that_skipped_0_7() {
        let source = source(u64::MAX, Some(100));
        let kinds = |is_inherited| {
            let changeover = first(&source, is_inherited);
            [100, 200, 201].map(|at| kind(json!({ "at": at }), &source, changeover))
        };
        assert_eq!([kinds(true), kinds(false)], [["old", "old", "new"], ["old", "new", "new"]]);
    }

    #[test]
    fn notices_are_in_doubt_for_good_once_a_restore_has_taken_back_one_of_0_6() {
        let source = source(100, None);
        let kept = first(&source, false);
        let after = |shown, last_shared_at| {
            let restored = again(kept, shown, last_shared_at);
            let later = again(restored, Some(&source), None);
            kind(notice(900), &source, later)
        };
        assert_eq!(after(Some(&source), Some(100)), "new");
        assert_eq!([after(Some(&source), Some(99)), after(None, None)], ["in doubt"; 2]);
    }

    #[test]
    fn rows_that_an_older_worker_may_have_posted_since_an_upgrade_by_0_7_are_in_doubt() {
        let (new, of_0_7) = (source(100, None), Source { latest: None, ..source(100, None) });
        let kinds = |changeover| [100, 101, 200, 201].map(|at| kind(json!({ "at": at }), &new, changeover));
        assert_eq!(kinds(first(&new, true)), ["old", "in doubt", "in doubt", "new"]);
        assert_eq!(kinds(first(&of_0_7, true)), ["old", "in doubt", "in doubt", "in doubt"]);
        assert_eq!(kinds(again(first(&of_0_7, true), Some(&new), None)), kinds(first(&new, true)));
        assert_eq!(kind(notice(900), &new, again(first(&new, true), Some(&new), Some(150))), "in doubt");
    }

    #[test]
    fn a_bank_that_kept_no_notice_of_0_6_may_have_lost_one_before_this_worker_began() {
        let bank = |was_restored| Source { upgraded: None, was_restored, ..source(0, None) };
        let later = |was_restored, is_inherited| {
            kind(notice(900), &bank(was_restored), first(&bank(was_restored), is_inherited))
        };
        assert_eq!(later(Some(true), true), "in doubt");
        assert_eq!([later(Some(true), false), later(Some(false), true), later(None, true)], ["new"; 3]);
    }

    #[test]
    fn a_bank_of_0_7_leaves_an_inherited_cursors_notices_in_doubt_until_it_can_tell() {
        let bank = |latest, was_restored| Source { upgraded: None, latest, was_restored, ..source(0, None) };
        let of_0_7 = bank(None, None);
        let kinds = |changeover| [200, 900].map(|at| kind(notice(at), &of_0_7, changeover));
        let kept = first(&of_0_7, true);
        assert_eq!([kinds(kept), kinds(first(&of_0_7, false))], [["in doubt"; 2], ["new"; 2]]);
        let upgraded = |was_restored| kinds(again(kept, Some(&bank(Some(200), was_restored)), None));
        let expected = [["new", "new"], ["in doubt", "new"], ["in doubt", "in doubt"]];
        assert_eq!([None, Some(false), Some(true)].map(upgraded), expected);
        // This worker may itself have followed it under 0.6, after a backup that has no notice.
        assert_eq!(kinds(again(None, Some(&of_0_7), Some(0))), ["in doubt"; 2]);
        let of_a_ledger = Past { has_posted: true, is_of_a_bank: false, is_inherited: true, latest: None };
        assert!(Changeover::review(None, Some(&of_0_7), of_a_ledger, Shared::default()).is_none());
    }
}
