//! A payroll's rows and a cancelled ID are kept so that nothing more is paid under them. If they are dated, the ledger refuses
//! them for good once it has forgotten IDs of their date. They have then *lapsed*, and go with their notes.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Note, OrderKey, THE_LEDGER,
    log::State,
    payrolls::payroll_of,
    queue::EARLIEST_TIME,
    sendings::{IdState, id_state},
};
use crate::{PATIENCE, SLICE_ROWS, answer_if_served};

/// Entries that are removed unread are cheap.
const MOST_REMOVED: usize = 10 * SLICE_ROWS;

#[record]
#[derive(PartialEq)]
pub(super) enum Subject {
    Payroll(String),
    Cancelled(OrderKey),
}

/// That of an ID which begins with a UUID of version 7, as a ledger reads it.
fn date_of(id: &str) -> Option<Time> {
    let groups = Vec::from_iter(id.get(..36)?.split('-'));
    let [high, low, version, variant, _] = groups[..] else { return None };
    let is_dated = groups.iter().map(|it| it.len()).eq([8, 4, 4, 4, 12])
        && groups.concat().bytes().all(|it| it.is_ascii_hexdigit())
        && version.starts_with('7')
        && variant.starts_with(['8', '9', 'a', 'b', 'A', 'B']);
    let date = Time(u64::from_str_radix(&[high, low].concat(), 16).ok()?);
    (is_dated && date >= EARLIEST_TIME).then_some(date)
}

/// If no hub took the void, only the note says that the ID was cancelled, so that stays.
pub(super) async fn note_of_void(bank: Ref<Bank>, key: OrderKey) -> Note {
    match date_of(&key.1).is_some() && id_state(bank, &key).await == Ok(IdState::Refunded) {
        true => Note::Cancelled(key),
        false => Note::Void(key),
    }
}

impl Bank {
    pub(super) fn file_if_dated(&mut self, note: &Note, id: u64) {
        let of_payroll = |name: &str| Some((date_of(name)?, Subject::Payroll(name.to_owned())));
        let filed = match note {
            Note::State(_, State::Rows(name, ..)) => of_payroll(name),
            Note::State(_, State::NoRow(key) | State::Order { key, deadline: None, .. }) => {
                payroll_of(&key.1).and_then(of_payroll)
            }
            // An old backup may have it as queued until its deadline.
            Note::Cancelled(key) => {
                let deadline = self.noted.get(key).map(|it| it.deadline).unwrap_or_default();
                date_of(&key.1).map(|date| (date.max(deadline), Subject::Cancelled(key.clone())))
            }
            _ => None,
        };
        filed.inspect(|(time, subject)| self.lapsing.insert(&(*time, id), subject));
    }

    /// Returns whether there was nothing to delete.
    fn drop_lapsed(&mut self, through: Time) -> bool {
        let due =
            Vec::from_iter(self.lapsing.iter().take_while(|(key, _)| key.0 <= through).take(SLICE_ROWS));
        let (mut ids, mut gone) = (Vec::new(), None);
        for (key, subject) in &due {
            match subject {
                Subject::Cancelled(key) => _ = self.voided.remove(key),
                Subject::Payroll(_) if gone == Some(subject) => {}
                Subject::Payroll(name) if self.drop_payroll(name) => gone = Some(subject),
                Subject::Payroll(_) => break,
            }
            self.lapsing.remove(key);
            ids.push(key.1);
        }
        if !ids.is_empty() {
            _ = self.place.party.call::<()>("drop_notes", (ids,));
        }
        due.is_empty()
    }

    /// Returns whether nothing of it was left.
    fn drop_payroll(&mut self, name: &str) -> bool {
        let [from, to] = [name.to_owned(), format!("{name}\0")];
        let any = String::new;
        if self.claims.remove_range(&(from.clone(), 0, any()), &(to.clone(), 0, any()), MOST_REMOVED) > 0 {
            return false;
        }
        for payer in self.payers_of(name) {
            let [first, end] = ['/', '0'].map(|it| (payer, format!("{name}{it}")));
            if self.paid_rows.remove_range(&first, &end, MOST_REMOVED)
                + self.packed_rows.remove_range(&first, &end, MOST_REMOVED)
                > 0
            {
                return false;
            }
            self.payroll_payers.remove(&(from.clone(), payer));
        }
        self.listed_ledgers.remove_range(&(from.clone(), any()), &(to.clone(), any()), MOST_REMOVED)
            + self.payroll_ledgers.remove_range(&(from, any(), any()), &(to, any(), any()), MOST_REMOVED)
            == 0
    }
}

/// Deletes a slice of what has lapsed and is dated before a time. Returns whether there was none.
pub(super) async fn prune(bank: Ref<Bank>, before: Time) -> Result<bool> {
    let ask = |bank: &Bank| {
        bank.lapsing
            .iter()
            .next()
            .filter(|(key, _)| key.0 < before)
            .map(|_| bank.place.party.call("too_old_through", ()))
    };
    let Some(asked) = bank.read(ask) else { return Ok(true) };
    let through = answer_if_served::<Time>(THE_LEDGER, PATIENCE, asked).await?.unwrap_or_default();
    Ok(bank.update(|bank| bank.drop_lapsed(through.min(Time(before.0.saturating_sub(1))))))
}
