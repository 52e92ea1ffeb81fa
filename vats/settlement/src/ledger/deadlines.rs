//! The deadline of a payment with details, whose reference is `HASH~DEADLINE~details`.
//!
//! A bank may call such a payment off only if it can never commit, through any escrow, and whatever any clock says later. So it
//! has the ledger *bar* that ID with that deadline and those terms. A bar shuts out nothing else, so a wrong clock does no lasting harm.
//!
//! A bank before version 0.8 has the ledger [pass] all deadlines up to its clock's time, by the floor of its [lines](super::dates).
//! No one knows all that was called off on that word, so it stands for good. A later bank stops it from rising, and *exempts* each new
//! payment that is under it, as all are for a while after a fast clock.

use vatkeep_sdk::prelude::*;

use super::{
    Act, Ledger,
    dates::balance_after,
    share::{PackedShare, Unread},
};
use crate::{
    Cause,
    cause::Reason,
    id::{Id, check_id},
    party::{Role, recorded},
    wire::Objection,
};

const ENDING: &str = "~details";
const MOST_BARRED: usize = 1000;

/// A deadline, an ID, and the [number](key_of) of one payment or else an account, for all that debit it.
pub(super) type Bar = (Time, String, u64);

/// Every deadline up to either time is barred.
#[record(compact)]
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Floors {
    /// The lines' floor as it was when a bank first said that it passes no more deadlines.
    passed: Option<Time>,
    /// The latest deadline whose bar has been pruned.
    pruned: Time,
}

#[section]
#[derive(Default)]
pub(super) struct Deadlines {
    #[map(name = "bars")]
    bars: Map<Bar, ()>,
    /// Those that `passed` does not bar. One that a restore loses is only declined.
    #[map(name = "exemptions")]
    exemptions: Map<Bar, ()>,
    /// One row.
    #[map(name = "deadline_floors")]
    floors: Map<u8, Floors>,
}

impl Deadlines {
    fn floors(&self) -> Floors {
        self.floors.shared(&0).map(|it| *it).unwrap_or_default()
    }

    /// Whether its bank has a core, or has had any payment with details.
    pub fn are_used(&self) -> bool {
        self.floors().passed.is_some()
    }

    pub fn keep_floors(&mut self, floors: &Floors) {
        self.floors.insert(&0, floors);
    }

    pub fn keep_bars(&mut self, bars: &[Bar]) {
        bars.iter().for_each(|bar| self.bars.insert(bar, &()));
    }

    pub fn has_bar(&self, bar: &Bar) -> bool {
        self.bars.contains(bar)
    }
}

/// What a share shows ends in its reference.
#[inline(always)]
pub(super) fn deadline_of(share: &PackedShare) -> Option<Time> {
    share.shown_bytes().strip_suffix(ENDING.as_bytes()).and_then(last_number).map(Time)
}

fn last_number(text: &[u8]) -> Option<u64> {
    str::from_utf8(text.rsplit(|byte| *byte == b'~').next()?).ok()?.parse().ok()
}

/// The last number of the key by which its payee's bank knows it, which is all that is left of an offer that this has lost.
fn key_of(share: &PackedShare, Time(deadline): Time) -> Option<u64> {
    let shown = Unread(share.shown_bytes()).shown()?;
    let payer = share.debits().next().map(|it| it.account).or(shown.payer.map(|it| it.1))?;
    let hash = u128::from_str_radix(str::from_utf8(shown.reference?.get(..32)?).ok()?, 16).ok()?;
    let terms = [payer, share.moves[0].amount.unsigned_abs(), (hash >> 64) as u64, hash as u64, deadline];
    let key = blake3::hash(terms.map(u64::to_le_bytes).as_flattened());
    key.as_bytes()[8..].first_chunk().copied().map(u64::from_be_bytes)
}

fn bars_of(payments: &[(String, Time, u64)]) -> Result<Vec<Bar>> {
    ensure!(payments.len() <= MOST_BARRED, "name at most {MOST_BARRED} payments in one call");
    let bar = |(id, deadline, number): &(String, Time, u64)| {
        check_id(id).map(|()| (*deadline, Id::of(id).to_string(), *number))
    };
    payments.iter().map(bar).collect()
}

impl Ledger {
    #[inline(always)]
    pub(super) fn check_deadline(&self, share: &PackedShare) -> Result<(), Objection> {
        if deadline_of(share).is_some_and(|deadline| self.has_passed(deadline, share)) {
            let reason = Reason::new(Cause::Declined, "its deadline has passed by the ledger's clock");
            return Err(Objection::Declined(reason.at(share.moves[0].leg)));
        }
        Ok(())
    }

    #[inline(never)]
    fn has_passed(&self, deadline: Time, share: &PackedShare) -> bool {
        let Floors { passed, pruned } = self.deadlines.floors();
        let (bar, key) = (|number| (deadline, share.id.to_string(), number), key_of(share, deadline));
        let is_exempt = || key.is_some_and(|key| self.deadlines.exemptions.contains(&bar(key)));
        passed.map_or(deadline < self.line_time(), |passed| {
            deadline < now() || deadline <= passed && !is_exempt()
        }) || deadline <= pruned
            || share
                .debits()
                .map(|it| it.account)
                .chain(key)
                .any(|number| self.deadlines.has_bar(&bar(number)))
    }

    pub(super) fn bar(&mut self, payments: &[(String, Time, u64)]) -> Result<()> {
        self.check_open()?;
        let mut bars = bars_of(payments)?;
        bars.retain(|bar| !self.deadlines.has_bar(bar));
        bars.sort_unstable();
        if !bars.is_empty() {
            self.deadlines.keep_bars(&bars);
            self.log(&Act::Bar(bars));
        }
        Ok(())
    }

    /// Returns the time up to which a deadline needs that.
    pub(super) fn exempt(&mut self, payments: &[(String, Time, u64)]) -> Result<Time> {
        let (new, floors) = (bars_of(payments)?, self.deadlines.floors());
        let passed = match floors.passed {
            Some(passed) => passed,
            None => self.check_open().map(|()| self.dating.latest_floor())?,
        };
        self.change_floors(Floors { passed: Some(passed), ..floors });
        new.iter().filter(|it| it.0 <= passed).for_each(|it| self.deadlines.exemptions.insert(it, &()));
        Ok(passed)
    }

    fn change_floors(&mut self, floors: Floors) {
        if floors != self.deadlines.floors() {
            self.deadlines.keep_floors(&floors);
            self.log(&Act::DeadlineFloors(floors));
        }
    }

    /// Puts a floor in the place of a slice of the bars up to the `horizon`, and drops such exemptions. Returns whether none is left.
    pub(super) fn prune_bars(&mut self, horizon: Time) -> bool {
        let is_whole = self.is_whole();
        let old_of = |map: &Map<Bar, ()>| {
            let old = map.iter().take_while(|(bar, ())| is_whole && bar.0 <= horizon);
            Vec::from_iter(old.take(page_of(MOST_BARRED)).map(|(bar, ())| bar))
        };
        let (old, exempt) = (old_of(&self.deadlines.bars), old_of(&self.deadlines.exemptions));
        self.deadlines.exemptions.set_many(exempt.iter().map(|bar| (bar, None::<()>)));
        let Some(&(latest, ..)) = old.last() else { return exempt.is_empty() };
        let floors = self.deadlines.floors();
        self.change_floors(Floors { pruned: floors.pruned.max(latest), ..floors });
        self.deadlines.bars.set_many(old.iter().map(|bar| (bar, None::<()>)));
        false
    }
}

/// Returns a time that has just passed. No later hold has a deadline up to then, whatever is restored.
pub(super) async fn pass(this: Ref<Ledger>, account: u64) -> Result<Time> {
    let time = Time(now().0 - 1);
    this.update(|ledger| ledger.change_floors(Floors { passed: None, ..ledger.deadlines.floors() }));
    balance_after(this, account, time).await?;
    recorded(this).await.map(|()| time).map_err(|error| Cause::LedgerUnavailable.refusal(error.message()))
}
