//! What a ledger's log has: all that changes it, but for tries.

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use crate::{
    Decision,
    id::Id,
    ledger::{
        Ledger, Screening, Terms, TryName,
        controls::Control,
        deadlines::{Bar, Floors},
        door::Joiner,
        mandate::State,
        recount::Cut,
    },
    party::{Gift, Life, Needs, Note, Party, Role, Tie},
    wire::Move,
};

const RANGES_PER_ROW: usize = 100;

#[derive(Serialize, Deserialize)]
pub(crate) enum Act {
    /// A version before 0.6 had opened this many accounts, which are in no log.
    Upgraded(u64),
    Currency(String),
    KeepFor(u64),
    Open(u64, u64, i64, bool),
    Mandate(String, State),
    /// Its ID, the mandate and the amount.
    Shift(String, String, i64),
    /// With the connection's last try before that.
    Join(Tie, Joiner, u64),
    Suspect(Tie),
    /// An escrow, and its last try here.
    Gone(String, u64),
    Resolve(TryName, Decision, String),
    /// The limit, and the accounts, with which members may pay in.
    Accept(Option<(u64, Option<crate::Accounts>)>),
    Gift(Gift),
    Note(Note),
    Control(u64, Control),
    Screen(Option<Screening>),
    LateCurrency,
    /// With the last try that its escrow drafted before that.
    KnowsCurrency(Tie, u64),
    /// Whether a member's mandate follows the acceptance.
    Accepted(String, bool),
    Memo((String, String), String, u64),
    /// As `Open`, with its time.
    OpenAt(u64, u64, i64, bool, Time),
    /// For a hold from before version 0.6.
    ResolveEarlier(u64, Decision, String),
    /// From version 0.6.
    UpgradedAt(Time),
    /// An account gets its first control, and its payments count from then on.
    CountsFrom(u64, Time, Option<Cut>),
    /// Only version 0.7 wrote this. An account's payment counted for a later day than its time's.
    CountsAt(TryName, u64, Time),
    /// No prune may make an account's ID too old.
    Await(u64, String),
    /// Its key has been forgotten, so it is too old after all.
    EndAwait(u64, String),
    /// As `UpgradedAt`, but past version 0.7.
    SkippedAt(Time),
    /// Balances may have been given for every time up to this one.
    Floor(Time),
    /// None is known from the one time to the other.
    Unsure(Time, Time),
    /// An escrow's address, and the name and generation of the mandate that it may fetch.
    Share(String, (String, u32)),
    /// Accounts with their own balances.
    OpenListed(Vec<(u64, i64)>, Time),
    /// The name and generation of a mandate, and the only escrows that may use it.
    Confine((String, u32), Vec<String>),
    /// In order.
    Bar(Vec<Bar>),
    DeadlineFloors(Floors),
    /// It has been asked about an account's ID, which it has as refunded.
    Refunded(u64, String),
}

impl From<Note> for Act {
    fn from(note: Note) -> Self {
        Self::Note(note)
    }
}

impl From<Gift> for Act {
    fn from(gift: Gift) -> Self {
        Self::Gift(gift)
    }
}

impl Ledger {
    pub(super) fn life_of(&self, act: Act) -> Life {
        match act {
            Act::Note(note) => note.life(),
            Act::Await(account, id) => Life::Of(format!("await {account} {id}")),
            Act::EndAwait(account, id) => Life::Ends(format!("await {account} {id}")),
            Act::Floor(_) => Life::Replaces("floor".to_owned()),
            Act::DeadlineFloors(_) => Life::Replaces("deadlines".to_owned()),
            Act::Bar(ref bars) if let Some(last) = bars.last() => Life::While {
                subject: format!("bars {} {} {}", last.0.0, last.2, last.1),
                is_kept: self.deadlines.has_bar(last),
                needed_by: Needs::Nobody,
            },
            Act::Memo((hook, id), _, until) => Life::While {
                subject: format!("memo {until} {hook} {id}"),
                is_kept: now() <= Time(until),
                needed_by: Needs::Nobody,
            },
            Act::Refunded(account, id) => Life::While {
                is_kept: self.keys.logged.contains(&self.key_name(&Id::of(&id), account)),
                subject: format!("refunded {account} {id}"),
                needed_by: Needs::Nobody,
            },
            _ => Life::Lasting,
        }
    }

    pub(super) fn redo(&mut self, act: Act, insists: bool) -> Result<usize> {
        match act {
            Act::Upgraded(accounts) => {
                ensure!(
                    insists || self.counts.opened >= accounts,
                    "its log lacks the {accounts} accounts that were opened before version 0.6; restore a backup that has them"
                );
                self.party().update(Party::replay_upgrade);
            }
            Act::Accept(terms) => {
                self.accept(terms.map(|(limit, credit)| crate::Acceptance { limit, credit }).as_ref())
            }
            Act::Accepted(name, is_accepted) => self.mandates.accepted.insert(&name, &is_accepted),
            Act::Share(escrow, mandate) => self.mandates.shared.insert(&escrow, &mandate),
            Act::Confine(mandate, users) => self.confine(&mandate, &users),
            Act::Bar(bars) => {
                self.deadlines.keep_bars(&bars);
                return Ok(bars.len());
            }
            Act::DeadlineFloors(floors) => self.deadlines.keep_floors(&floors),
            Act::Gift(gift) => self.party().update(|party| party.replay_gift(&gift)),
            Act::Note(note) => _ = self.party().update(|party| party.keep_note(&note)),
            Act::Control(account, control) => {
                ensure!(
                    self.control(account, control).is_ok() || insists,
                    "its log has a control of account {account}, which this store lacks; restore a backup that has it"
                );
                self.review_funds(&[Move { leg: 0, account, amount: 0 }]);
            }
            Act::Memo(key, text, until) => self.hook.set_memo(&key, &text, Time(until)),
            Act::Screen(screening) => self.set_screening(screening.as_ref()),
            Act::Currency(currency) => {
                let own = self.currency.get_or_insert_with(|| currency.clone());
                ensure!(
                    insists || *own == currency,
                    "its log is of a ledger in {currency}, and this one is in {own}; terminate it, and deploy it again"
                );
            }
            Act::SkippedAt(at) => self.party().update(|party| party.note_skipped(at)),
            Act::UpgradedAt(at) => {
                let last = self.feed.last();
                self.party().update(|party| party.replay_upgraded(at, last))
            }
            Act::Floor(floor) => self.replay_floor(floor),
            Act::Unsure(since, until) => _ = self.keep_unsure(since, until),
            Act::LateCurrency => self.note_late_currency(),
            Act::KnowsCurrency(tie, after) => _ = self.connections.note_currency_known(&tie, after),
            Act::KeepFor(ms) => self.retention.keep_ms = Some(ms),
            Act::Open(first, count, balance, unlimited)
            | Act::OpenAt(first, count, balance, unlimited, _) => {
                let dated = if let Act::OpenAt(.., at) = act { Some(at) } else { None };
                self.open_range(first..first + count, balance, unlimited, dated);
                if dated.is_none() {
                    let last = self.feed.last();
                    self.party().update(|party| party.note_row_of_0_6(last));
                }
                return Ok(count as usize);
            }
            Act::OpenListed(accounts, at) => {
                for &(account, balance) in &accounts {
                    self.open_range(account..account + 1, balance, false, Some(at));
                }
                return Ok(accounts.len());
            }
            Act::Mandate(name, state) => {
                self.restore_mandate(&name, state);
                let ranges: usize = self.mandates.former_terms(&name).iter().map(Terms::ranges).sum();
                return Ok(1 + ranges / RANGES_PER_ROW);
            }
            Act::Shift(id, name, amount) if !self.mandates.shifts.contains(&id) => {
                self.shift_net(&id, &name, amount)
            }
            Act::Shift(..) => {}
            Act::Join(tie, joiner, last_try) => self.admit(&tie, joiner, last_try)?,
            Act::Suspect(tie) => self.suspect(&tie),
            Act::Gone(party, last) => {
                ensure!(
                    insists || self.last_try_of(&party) >= last,
                    "its log shows that this store lacks settlements of {party}, which is gone; restore a newer backup"
                );
                self.part_with(&party);
            }
            Act::ResolveEarlier(hold, decision, note) => _ = self.resolve_earlier(hold, decision, note),
            Act::Await(account, id) => self.keys.awaited_ids.insert(&(account, id), &()),
            Act::EndAwait(account, id) => _ = self.keys.awaited_ids.remove(&(account, id)),
            Act::Refunded(account, id) => self.replay_refund(&Id::of(&id), account),
            Act::CountsFrom(account, at, cut) => self.date_first_control(account, at, cut),
            Act::CountsAt(_, account, _) => self.days.doubt(account),
            Act::Resolve(name, decision, note) => self.end_orphan(name, decision, &note),
        }
        Ok(1)
    }

    pub(in crate::ledger) fn keep_former_terms(&mut self, mandate: &str, more: Vec<Terms>) {
        if !more.is_empty() && !self.is_whole() {
            let widest =
                [self.mandates.former_terms(mandate), more].concat().into_iter().reduce(Terms::union);
            self.mandates.former_terms.insert(mandate, &Vec::from_iter(widest));
        }
    }
}
