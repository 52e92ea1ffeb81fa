//! A payroll's rows and a cancelled ID are kept so that nothing more is paid under them. If they are dated, the ledger refuses
//! them for good once it has forgotten IDs of their date. They have then *lapsed*, and go with their notes.
//!
//! A request's ID is undated at the ledger, since it may be paid a year after it was made. So it is the bank that refuses an unknown
//! one which is dated no later than any that has lapsed. The log has that *floor* before anything goes, the ledger's key included.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Note, OrderKey, THE_LEDGER,
    log::{self, State},
    payrolls::payroll_of,
    queue::{EARLIEST_TIME, FURTHEST_DEADLINE},
    requests,
    sendings::{IdState, id_state},
};
use crate::{
    PATIENCE, SLICE_ROWS, answer_if_served,
    companion::{catch_up, write},
    messages::{Outcome, RequestState, TOO_OLD},
    refusal,
};

/// Entries that are removed unread are cheap.
const MOST_REMOVED: usize = 10 * SLICE_ROWS;

#[record]
#[derive(PartialEq)]
pub(super) enum Subject {
    Payroll(String),
    Cancelled(OrderKey),
    Request(RequestName),
}

/// Its payee's bank, as its payer's first called that, and its own ID. One of this bank's own has an empty name.
pub(super) type RequestName = (String, String);

/// What goes with a dated request.
#[record(compact)]
#[derive(Default)]
pub(super) struct Filed {
    /// In their order.
    notes: Vec<u64>,
    /// The addresses under which it has a first name.
    senders: Vec<String>,
    /// An old backup may have it as open until then.
    until: Time,
}

/// The date of the latest request that has lapsed, and the ID of the note that says so.
#[record(compact)]
#[derive(Default)]
pub(super) struct Floor {
    date: Time,
    note: Option<u64>,
}

/// The request that a note is about, and until when it may be open.
fn request_in(note: &Note) -> Option<(RequestName, Time)> {
    let ((bank, id), until) = match note {
        Note::State(_, State::Request { id, expires, .. }) => (("", &id[..]), Time(*expires)),
        Note::State(_, State::NoRequest(id)) => (("", &id[..]), now()),
        Note::State(_, State::Order { key, deadline, .. }) => {
            (requests::parts(&key.1)?, Time(deadline.unwrap_or(0)))
        }
        Note::Void(key) | Note::Cancelled(key) => (requests::parts(&key.1)?, now()),
        Note::FirstName((_, id), bank) => ((&bank[..], &id[..]), now()),
        // Only the bank that has the account knows when it ends.
        Note::PassedOn(id, _) => (requests::parts(id)?, now() + FURTHEST_DEADLINE),
        _ => return None,
    };
    Some(((bank.to_owned(), id.to_owned()), until.max(now())))
}

/// Whether it can be a request's first note. Version 0.7 filed none, so a request that it opened never lapses: that note would stay alone.
fn opens_request(note: &Note) -> bool {
    matches!(
        note,
        Note::State(_, State::Order { outcome: Outcome::Requested, .. })
            | Note::State(_, State::Request { state: RequestState::Open, is_presented: false, .. })
            | Note::FirstName(..)
            | Note::PassedOn(..)
    )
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
        if let Note::RequestsLapsed(_) = note {
            let earlier = self.request_floor.note.replace(id).filter(|it| *it != id);
            earlier.inspect(|it| self.drop_notes(&[*it]));
        }
        if let Some((name, until)) = request_in(note) {
            return self.file_request(name, until, note, id);
        }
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

    fn file_request(&mut self, name: RequestName, until: Time, note: &Note, id: u64) {
        let Some(until) = date_of(&name.1).map(|date| date.max(until)) else { return };
        let mut filed = match self.filed_requests.get(&name) {
            Some(filed) => filed,
            None if opens_request(note) => {
                self.lapsing.insert(&(until, id), &Subject::Request(name.clone()));
                Filed::default()
            }
            None => return,
        };
        filed.notes.push(id);
        filed.until = filed.until.max(until);
        if let Note::FirstName((sender, _), _) = note {
            filed.senders.push(sender.clone());
        }
        self.filed_requests.insert(&name, &filed);
    }

    pub(super) fn raise_request_floor(&mut self, date: Time) {
        self.request_floor.date = self.request_floor.date.max(date);
    }

    /// For the own ID of a request that the bank does not know.
    pub(super) fn check_not_lapsed(&self, id: &str) -> Result<()> {
        let why =
            || format!("`{id}` is dated before requests that have been forgotten, so it may have been paid");
        date_of(id)
            .filter(|it| *it <= self.request_floor.date)
            .map_or(Ok(()), |_| Err(refusal(TOO_OLD, why())))
    }

    /// Returns its notes, and adds its key at the ledger. If it may yet be needed, it returns when to look again.
    fn drop_request(
        &mut self,
        name: &RequestName,
        through: Time,
        keys: &mut Vec<OrderKey>,
    ) -> Result<Vec<u64>, Time> {
        let (Filed { notes, senders, until }, (bank, id)) =
            (self.filed_requests.get(name).unwrap_or_default(), name);
        let full_id = requests::id_at_payer(bank, id);
        let key = self.payers.get(&full_id).map(|account| (account, full_id.clone()));
        let is_kept = match bank.is_empty() {
            true => self.sent.contains(id),
            false => key.as_ref().is_some_and(|it| self.orders.contains(it)),
        };
        if is_kept || until > through {
            return Err(if is_kept { until.max(now()) } else { until });
        }
        self.raise_request_floor(date_of(id).unwrap_or_default());
        self.filed_requests.remove(name);
        if bank.is_empty() {
            self.pruned_requests.remove(id);
            self.paying_banks.remove(id);
            self.unrecorded.remove(&log::of_request(id));
            let [first, end] = [id.clone(), format!("{id}\0")].map(|it| (it, 0, i64::MIN));
            self.paid_requests.remove_range(&first, &end, MOST_REMOVED);
        } else {
            self.payers.remove(&full_id);
            self.passed_on.remove(&full_id);
            senders.into_iter().for_each(|it| _ = self.first_names.remove(&(it, id.clone())));
            keys.extend(key.inspect(|it| _ = self.voided.remove(it)));
        }
        Ok(notes)
    }

    /// Returns whether there was nothing to delete.
    fn drop_lapsed(&mut self, through: Time) -> bool {
        let due =
            Vec::from_iter(self.lapsing.iter().take_while(|(key, _)| key.0 <= through).take(SLICE_ROWS));
        let (mut ids, mut keys, mut gone, floor) = (Vec::new(), Vec::new(), None, self.request_floor.date);
        for (key, subject) in due.iter().sliced() {
            match subject {
                Subject::Cancelled(key) => _ = self.voided.remove(key),
                Subject::Payroll(_) if gone == Some(subject) => {}
                Subject::Payroll(name) if self.drop_payroll(name) => gone = Some(subject),
                Subject::Payroll(_) => break,
                Subject::Request(name) => match self.drop_request(name, through, &mut keys) {
                    Ok(notes) => ids.extend(notes),
                    Err(later) => self.lapsing.insert(&(later, key.1), subject),
                },
            }
            self.lapsing.remove(key);
            ids.extend((!matches!(subject, Subject::Request(_))).then_some(key.1));
        }
        let ledger = self.place.party;
        if self.request_floor.date > floor {
            _ = write(ledger, random(), &Note::RequestsLapsed(self.request_floor.date.0));
        }
        self.drop_notes(&ids);
        if !keys.is_empty() {
            _ = ledger.call::<()>("forget_requests", (keys,));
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
        if let Some(((_, payer), ())) =
            self.payroll_payers.iter_from(&(from.clone(), 0)).next().filter(|it| it.0.0 == from)
        {
            let [first, end] = ['/', '0'].map(|it| (payer, format!("{name}{it}")));
            if self.paid_rows.remove_range(&first, &end, MOST_REMOVED)
                + self.packed_rows.remove_range(&first, &end, MOST_REMOVED)
                == 0
            {
                self.payroll_payers.remove(&(from, payer));
            }
            return false;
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
    let history = incarnation();
    let through = answer_if_served::<Time>(THE_LEDGER, PATIENCE, asked).await?.unwrap_or_default();
    // The ledger then takes notes, and the bank has those of every history.
    catch_up(bank).await?;
    if history != incarnation() {
        return Ok(false);
    }
    Ok(bank.update(|bank| bank.drop_lapsed(through.min(Time(before.0.saturating_sub(1))))))
}
