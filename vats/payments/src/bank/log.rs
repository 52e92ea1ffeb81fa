//! Open orders and requests are in no ledger's books, so each change of one is a note, and no answer shows it until the
//! directory has that. A note has the whole state, so the last one counts, and one that failed is just written anew.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, Note, OrderKey, Payment, Request, RequestStatus, THE_BANK,
    clerk::{self, ClerkCalls},
};
use crate::{
    Page,
    companion::{be_informed, write},
    for_now, heard,
    messages::{Outcome, RequestState, Side},
};

/// An answer waits this often, for this long. An order that is paid meanwhile needs no note.
const LOOKS: usize = 20;
const LOOK: Duration = Duration::from_millis(500);

/// A kind, an account and an ID.
pub(super) type Subject = (u64, u64, String);
const ORDER: u64 = 0;
const REQUEST: u64 = 1;

pub(super) fn of_order((account, id): &OrderKey) -> Subject {
    (ORDER, *account, id.clone())
}

pub(super) fn of_request(id: &str) -> Subject {
    (REQUEST, 0, id.to_owned())
}

/// The log keeps these by position, so they may never change.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) enum State {
    Order {
        key: OrderKey,
        outcome: Outcome,
        payee: (String, u64),
        amount: i64,
        deadline: Option<u64>,
        priority: Option<u8>,
        texts: [Option<String>; 5],
    },
    Request {
        id: String,
        state: RequestState,
        is_presented: bool,
        account: u64,
        payer: String,
        amount: i64,
        expires: u64,
        texts: [Option<String>; 2],
    },
    NoRequest(String),
    /// Each sending of a payroll's row has done nothing.
    NoRow(OrderKey),
    /// Pending rows of one payroll, and the account that pays them.
    Rows(String, u64, Vec<super::rolls::Row>),
}

impl Bank {
    fn state_to_note(&self, (kind, account, id): &Subject) -> Option<State> {
        if *kind == ORDER {
            let key = (*account, id.clone());
            let Kept { payment, alias, .. } = self.orders.get(&key)?;
            let Payment { outcome, payee, amount, reference, name, deadline, priority, code, reason, .. } =
                payment;
            let (payee, deadline) = ((payee.ledger, payee.account), deadline.map(|it| it.0));
            let texts = [reference, name, code, reason, alias];
            return Some(State::Order { key, outcome, payee, amount, deadline, priority, texts });
        }
        let Some(RequestStatus { state, terms }) = self.sent.get(id) else {
            return Some(State::NoRequest(id.clone()));
        };
        let Request { id, account, payer, amount, expires: Time(expires), reference, name } = terms;
        let (is_presented, texts) = (!self.unpresented.contains(&id), [reference, name]);
        Some(State::Request { id, state, is_presented, account, payer, amount, expires, texts })
    }

    pub(super) fn take_state(&mut self, this: Ref<Self>, state: State) {
        // After a restore only a line says that money has moved. A vat that is deployed anew may find those pruned.
        let needs_line = !self.place.is_new();
        match state {
            State::Order { outcome: Outcome::Committed, .. }
            | State::Request { state: RequestState::Paid, .. }
                if needs_line => {}
            State::Order { key: (account, id), outcome, payee, amount, deadline, priority, texts } => {
                let [reference, name, code, reason, alias] = texts;
                let (payee, deadline) = (Side { ledger: payee.0, account: payee.1 }, deadline.map(Time));
                let payment = Payment {
                    id,
                    outcome,
                    account,
                    payee,
                    amount,
                    reference,
                    name,
                    deadline,
                    priority,
                    code,
                    reason,
                };
                self.take_order(this, Kept { alias, ..payment.into() });
            }
            State::Request {
                id,
                state,
                is_presented,
                account,
                payer,
                amount,
                expires,
                texts: [reference, name],
            } => {
                let terms = Request { id, account, payer, amount, expires: Time(expires), reference, name };
                self.recover_request(this, &terms, state, is_presented);
            }
            State::NoRequest(id) => _ = self.withdraw_request(&id),
            State::NoRow(key) => self.end_presumption(&key),
            State::Rows(payroll, account, rows) => {
                let rows = rows.into_iter().filter_map(|row| row.pending(&payroll, account));
                rows.for_each(|row| self.take_order(this, row));
            }
        }
    }

    fn take_order(&mut self, this: Ref<Self>, kept: Kept) {
        self.spill(&kept.payment.key());
        let is_pending = kept.payment.outcome == Outcome::Pending;
        // Any later state ends an open order.
        if !is_pending || self.orders.get(&kept.payment.key()).is_some_and(|it| it.payment.is_open()) {
            self.recover_order(this, kept.clone());
        }
        if is_pending {
            self.recover_row(&kept);
        }
    }

    /// A call that a restore has resumed must open nothing that the log may have ended.
    pub(super) fn check_informed(&self) -> Result<()> {
        self.review.has_ended().then_some(()).ok_or_else(|| for_now("unavailable", "the kernel was restored"))
    }

    /// Writes the subject's present state. Nothing waits for that.
    pub(super) fn mention(&self, subject: &Subject) -> Promise<()> {
        match self.state_to_note(subject).filter(|_| self.place.is_informed()) {
            Some(state) => write(self.place.party, random(), &Note::State(self.author(), state)),
            None => Promise::rejected("the log may have a later state"),
        }
    }

    /// For the crank that changes it.
    pub(super) fn record(&mut self, subject: &Subject) {
        let receipt = self.mention(subject);
        self.unrecorded.insert(subject, &receipt);
    }

    pub(super) fn is_recorded(&self, subject: &Subject) -> bool {
        self.unrecorded.get(subject).is_none_or(|receipt| receipt.settled() == Some(Ok(())))
    }

    /// What to wait for, unless the directory has it.
    pub(super) fn receipt(&mut self, subject: &Subject) -> Option<Promise<()>> {
        match self.unrecorded.get(subject)?.settled() {
            Some(Ok(())) => _ = self.unrecorded.remove(subject),
            Some(Err(_)) => self.record(subject),
            None => {}
        }
        self.unrecorded.get(subject)
    }
}

/// For the notes that the directory may lack.
#[record]
#[derive(Clone)]
pub struct Wait {
    subjects: Vec<Subject>,
    history: u64,
    looks: usize,
}

impl Wait {
    /// Waits a little, unless the directory has them all. Returns what may be left.
    pub(super) async fn look(&self, bank: Ref<Bank>) -> Result<Option<Self>> {
        if self.looks == LOOKS || self.history != incarnation() {
            let why = "the directory has yet to record this, so a restore could undo it";
            return Err(for_now("unavailable", why));
        }
        let (subjects, receipts): (Vec<_>, Vec<_>) = bank.update(|bank| {
            self.subjects
                .iter()
                .filter_map(|it| bank.receipt(it).map(|receipt| (it.clone(), receipt)))
                .unzip()
        });
        let Some(receipt) = receipts.last() else { return Ok(None) };
        if let Ok(Err(_)) = timeout(LOOK, *receipt).await {
            be_informed(bank).await?;
            sleep(LOOK).await;
        }
        Ok(Some(Self { subjects, looks: self.looks + 1, ..*self }))
    }
}

/// Returns once no restore can take these back to an earlier state than their present one.
pub(super) async fn recorded(bank: Ref<Bank>, subjects: &[Subject]) -> Result<()> {
    let mut wait = Wait { subjects: subjects.to_vec(), history: incarnation(), looks: 0 };
    // The second look is usually the last.
    while wait.looks < 2 {
        let Some(rest) = wait.look(bank).await? else { return Ok(()) };
        wait = rest;
    }
    heard(THE_BANK, Some(clerk::of(bank).await_notes(wait).await))
}

pub(super) async fn show_page(bank: Ref<Bank>, page: Page<Payment, String>) -> Result<Page<Payment, String>> {
    recorded(bank, &Vec::from_iter(page.rows.iter().map(|it| of_order(&it.key())))).await.map(|()| page)
}
