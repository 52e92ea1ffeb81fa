//! Work that is too long for one crank: taking over what earlier versions stored, and finding a lost escrow's holds.

use vatkeep_sdk::prelude::*;

use super::once::{LegName, UNNAMED};
use crate::{
    Accounts, Cursor, SLICE_ROWS, check_name,
    feed::{Feed, Row},
    ledger::{
        Act, Counts, Door, Ledger, LedgerAgent, LedgerCalls, LedgerReader, Terms,
        mandate::{Grant, OLD_TELLERS},
    },
    party::{Role, Tie},
};

#[record]
pub(in crate::ledger) struct LedgerV1 {
    opened: u64,
    total: i128,
    entries: u64,
    reserved: u64,
    ended: u64,
    receipts: u64,
}

impl From<LedgerV1> for Ledger {
    fn from(LedgerV1 { opened, total, entries, reserved, ended, receipts }: LedgerV1) -> Self {
        let counts = Counts { opened, total, reserved, ended, receipts, ..Counts::default() };
        Self { counts, feed: Feed::of_rows(entries), ..Self::default() }
    }
}

impl Ledger {
    /// What [`Vat::upgrade`] does, for a vat that has a ledger inside it. A ledger with no currency may be given one.
    pub fn upgraded(this: Ref<Self>, currency: Option<&str>) -> Result<()> {
        this.update(|ledger| {
            if let Some(currency) = currency {
                check_name(currency, "a currency's")?;
                if ledger.currency.is_none()
                    && ledger.keeps_keys
                    && (ledger.connections.count() > 0 || !ledger.is_whole())
                {
                    ledger.note_late_currency();
                    ledger.log(&Act::LateCurrency);
                }
                let own = ledger.currency.get_or_insert_with(|| currency.to_owned());
                ensure!(own == currency, "this ledger's currency is {own}");
            }
            if ledger.counts.salt == 0 {
                ledger.adopt();
            }
            if !std::mem::replace(&mut ledger.keeps_keys, true) {
                ledger.unkeyed = Some(ledger.feed.pruned());
                Door::grant(this);
                ledger.become_party(this);
            }
            // Older code may have begun a recovery, on a store from before this upgrade.
            ledger.keep_gap(None);
            // Whoever has a teller of version 0.3 could otherwise move any money.
            if ledger.mandates.grants.contains(OLD_TELLERS) {
                ledger.take_mandate(OLD_TELLERS, false)?;
            }
            if !ledger.earlier.since.contains(&0) {
                // What is older may have been paid at another ledger of its name, and be in its opening balances.
                let first = ledger.lines.apart.iter().next().filter(|_| ledger.predates_keys());
                ledger.open_log(first.map_or(Time(0), |(_, first)| first.stamp().0));
                let at = ledger.feed.horizon();
                ledger.party().update(|party| party.note_skipped(at));
                ledger.log(&Act::UpgradedAt(at));
                ledger.log(&Act::SkippedAt(at));
            } else {
                currency.inspect(|it| ledger.log(&Act::Currency((*it).to_owned())));
            }
            Ref::revives(ledger.helpers().1);
            ledger.ask_again();
            crate::party::consult_anew(ledger);
            ledger.begin_upkeep(this)
        })
    }

    /// [`Vat::TAKE_OVER`], also for a vat that has a ledger inside it. Code before 0.6 cannot read the root, so it keeps no call.
    /// A `vote` of 0.6 stays there, since its hook must not be asked twice.
    pub fn take_over(mut call: Cancelled) -> Result<Option<Restart>> {
        let (is_ledger, is_reader) =
            (call.target.cast::<Self>().is_own(), call.target.cast::<LedgerReader>().is_own());
        let is_agent = call.target.cast::<LedgerAgent>().is_own();
        Ok(match call.method {
            "follow" if is_reader => {
                let args: (Option<Cursor>, Option<usize>) =
                    (call.args.take("after")?, call.args.take("limit")?);
                Some(Restart::new("follow", args))
            }
            "seek" if is_agent => Some(Restart::new("seek", (call.args.take::<u32>("connection")?, 0))),
            "ask" if is_agent => Some(Restart::new(
                "ask",
                (call.args.take::<Tie>("tie")?, call.args.take::<u64>("history")?, 0),
            )),
            "upkeep" if is_ledger => Some(Restart::new("upkeep", ())),
            "greet" | "misses_no_escrow" | "reserve_after_roll_call" if is_ledger => {
                Some(Restart::new("reserve_after_roll_call", ()))
            }
            _ => None,
        })
    }

    fn adopt(&mut self) {
        (self.counts.salt, self.counts.open_in) = (random() | 1, Self::first_open_in());
        self.feed.note_incarnation();
        (self.unmarked, self.unreviewed) = (self.feed.last(), Some(0));
        self.wary = self.earlier.lost_escrows.iter().next().is_some();
        let terms = Terms { debit: Accounts::all(), credit: None, limit: u64::MAX };
        self.mandates.grants.insert(OLD_TELLERS, &Grant::new(terms));
    }

    /// Does a first slice, which is all that a small ledger needs.
    pub(in crate::ledger) fn begin_upkeep(&mut self, this: Ref<Self>) -> Result<()> {
        if self.upkeep_slice() { Ok(()) } else { this.notify().upkeep() }
    }

    /// Returns whether nothing is left to do.
    pub(in crate::ledger) fn upkeep_slice(&mut self) -> bool {
        self.check_names() && self.count_offers() && self.mark_slice()
    }

    fn mark_slice(&mut self) -> bool {
        if let Some(after) = self.unreviewed {
            self.review_holds(after);
        }
        // So that no hold lacks its mark once no entry does.
        if self.unreviewed.is_some() {
            return false;
        }
        // The newest come first, since they are the ones that a restored escrow has forgotten.
        for number in (1..=self.unmarked).rev().take(SLICE_ROWS) {
            let change = self.lines.apart.get(&number).expect("nothing is pruned before it is marked");
            if let (Some(id), Some(leg)) = (change.id, change.leg) {
                self.mark(LegName { escrow: UNNAMED, id: &id, leg }, None, Some(number.cast_signed()));
                if change.note.is_some() {
                    self.earlier.adjustments.remove(&(id.into(), leg));
                }
            }
            self.unmarked = number - 1;
        }
        self.unmarked == 0 && self.unreviewed.is_none()
    }

    fn review_holds(&mut self, after: u64) {
        let holds: Vec<_> = self.earlier.holds.iter_after(Some(&after)).take(SLICE_ROWS).collect();
        self.unreviewed = holds.last().map(|(number, _)| *number).filter(|_| holds.len() == SLICE_ROWS);
        for (number, hold) in holds {
            if hold.escrow == UNNAMED && !hold.has_sole_mark {
                self.mark(hold.name(), None, Some(-number.cast_signed()));
            }
            self.review_alarm(number, &hold);
        }
    }
}
