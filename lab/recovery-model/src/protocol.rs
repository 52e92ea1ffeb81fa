//! The rules and amendments of the README, but for the life of a single try, which is the shipped vats' own.
//! Each use of `keeps` is a place where a rule can be taken out.

use vatkeep_settlement_core::escrow::{Booking, Event};

use crate::{
    scenarios::Scenario,
    state::{Record::*, *},
};

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Rule {
    KeyIsThePayers,
    CommitNeedsEveryHold,
    RefundUsesUpTheKey,
    CommitIsSaidByALedger,
    RefundIsSaidByThePayer,
    RefundNeedsTheAccount,
    RefundIsKeptElsewhere,
    DecidedIsSaidElsewhere,
    CreditBesideCommitsLast,
    FundedIsMarkedElsewhere,
    InsideHasAWitness,
    InsideAwaitsEveryReport,
    WitnessIsBooked,
    DealIsRevived,
    RevivedHoldIsChecked,
    DealIsFreedLast,
    LoggedEndStands,
    LoggedFactIsReplayed,
    LossBeginsAnEpoch,
    Fence,
    DirectoryHasEpochs,
    DirectoryHasTies,
    DirectoryHasBranches,
    LedgerConfirms,
    EscrowConfirms,
    RestoredDirectoryIsClosed,
    RollCallFollowsTies,
    RollCallHasOthersEpochs,
    CallerJoinsRollCall,
    GapIsStored,
    GapLastsUntilWhole,
    EveryReport,
    AnyEndStands,
    LastingTryGoesOn,
    GoingOnNeedsEveryHold,
    GoingOnNeedsWholePayers,
    EndsAreFinal,
    EveryBook,
    BookNamesAbsentees,
    BookHasHolds,
    AbsenteesAreRefused,
    UnsureConfirmsNoRefund,
    OldIdIsRefused,
    FloorCoversTheEscrow,
    RecoveryStopsPruning,
}

pub struct Model<'a> {
    pub scenario: &'a Scenario,
    pub without: Option<Rule>,
}

pub fn counterparties(known: Epochs) -> Set {
    Set::of((0..PARTIES).filter(|&party| known[party] != 0))
}

pub fn about(kind: Kind, t: usize, record: Record) -> Message {
    Message { kind, number: t as u8, records: [record; TRIES], ..Message::default() }
}

pub fn send(w: &mut World, slot: usize, to: usize, message: Message) {
    let me = &w.slots[slot];
    w.post(Message { from: [me.name, me.epoch], to: [to as u8, me.known[to]], ..message });
}

fn tries_of(w: &World, escrow: usize) -> Set {
    Set::of((0..TRIES).filter(|&t| w.tries[t].epoch != 0 && w.tries[t].escrow as usize == escrow))
}

impl Process {
    pub fn is_recovered(&self) -> bool {
        self.open && self.awaits.is_empty() && self.missing.iter().all(|it| it.is_empty())
    }

    pub fn is_whole_for(&self, escrow: usize) -> bool {
        !self.is_asking && self.missing[escrow].is_empty()
    }

    /// A later epoch voids what was exchanged with the earlier one.
    pub fn learn(&mut self, party: usize, epoch: u8) {
        if epoch > self.known[party] {
            self.known[party] = epoch;
            self.gave.remove(party);
            self.got.remove(party);
            self.listeners.remove(party);
        }
    }
}

impl Model<'_> {
    pub fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub fn ledgers(&self, t: usize) -> Set {
        Set::of((A..PARTIES).filter(|&ledger| self.amount(t, ledger) != 0))
    }

    pub fn amount(&self, t: usize, ledger: usize) -> i8 {
        self.scenario.requests.get(t).map_or(0, |request| request.legs[ledger - A])
    }

    /// Whether the try's escrow sends this ledger a debit that is meant for another's account.
    pub fn lacks_payer(&self, t: usize, ledger: usize) -> bool {
        self.amount(t, ledger) < 0 && self.scenario.requests[t].meant()[ledger - A] >= 0
    }

    /// Whether both tries debit this ledger's account under one ID.
    pub fn share_a_key(&self, t: usize, u: usize, ledger: usize) -> bool {
        let id = |t: usize| self.scenario.requests[t].id;
        t != u && self.amount(t, ledger) < 0 && self.amount(u, ledger) < 0 && id(t) == id(u)
    }

    /// Rule 1. The other tries that the ledger files under the same key.
    pub fn rivals(&self, w: &World, t: usize, ledger: usize) -> Set {
        let same_escrow = |u: usize| w.tries[u].escrow == w.tries[t].escrow;
        let is_rival = |&u: &usize| {
            self.share_a_key(t, u, ledger) && (self.keeps(Rule::KeyIsThePayers) || same_escrow(u))
        };
        Set::of((0..TRIES).filter(is_rival))
    }

    /// A mandate allows debits only if some request needs that.
    fn may_debit(&self, escrow: usize, ledger: usize) -> bool {
        self.scenario.requests.iter().any(|it| it.at.contains(&escrow) && it.legs[ledger - A] < 0)
    }

    /// Amendment 5. The try may repeat one of another escrow's, of which only an absentee has a record.
    pub fn is_unsure(&self, w: &World, me: &Process, t: usize) -> bool {
        let mut others = (0..A).filter(|&it| it != w.tries[t].escrow as usize);
        let is_debit = self.amount(t, me.name as usize) < 0;
        is_debit && others.any(|it| self.may_debit(it, me.name as usize) && !me.is_whole_for(it))
    }

    /// Amendment 7. Pruning a try raises the store's floor past its ID.
    pub fn is_too_old(&self, store: Store, t: usize) -> bool {
        store.pruned.iter().any(|u| self.scenario.requests[u].id == self.scenario.requests[t].id)
    }

    pub fn ignores(&self, store: Store, t: usize) -> bool {
        store.get(t) == Nothing && self.is_too_old(store, t)
    }

    pub fn spendable(&self, process: &Process) -> i8 {
        let ledger = process.name as usize;
        let effect = |t: usize| match process.store.records[t] {
            Committed => self.amount(t, ledger),
            Held => self.amount(t, ledger).min(0),
            _ => 0,
        };
        self.scenario.opening[ledger - A] + (0..TRIES).map(effect).sum::<i8>()
    }

    fn book_for(&self, me: &Process, ledger: usize) -> Records {
        std::array::from_fn(|t| match me.store.get(t) {
            end if me.store.witnesses[t].has(ledger) && self.keeps(Rule::WitnessIsBooked) => {
                end.max(me.reports[ledger][t])
            }
            _ if self.amount(t, ledger) == 0 => Nothing,
            Nothing => Nothing,
            _ if self.scenario.rewriter == Some(me.name as usize) => Dropped,
            Held if !self.keeps(Rule::BookHasHolds) => Nothing,
            Held if !matches!(self.booking(me, t, ledger), Booking::Try { .. }) => Nothing,
            // Any end that is not booked still frees the ledger's hold.
            _ if self.booking(me, t, ledger) == Booking::Nothing => Dropped,
            record => record,
        })
    }

    pub fn deliver(&self, w: &mut World, slot: usize, message: Message) {
        let (from, t) = (message.from[0] as usize, message.number as usize);
        let me = &w.slots[slot];
        // A ledger beside it gets no book while another has yet to report.
        let is_idle = slot < PARTIES
            && self.scenario.kernels.contains(&(me.name as usize, from))
            && !Set::of([from]).covers(me.awaits)
            && !self.scenario.hasty;
        let may_act = message.kind != Kind::Report || is_idle || self.confirm(w, slot, Rule::EscrowConfirms);
        let me = &mut w.slots[slot];
        me.learn(from, message.from[1]);
        match message.kind {
            _ if !may_act => {}
            Kind::Hello => {}
            Kind::Report => {
                me.got.add(from);
                if message.number == 0 {
                    me.listeners.add(from);
                }
                if me.awaits.has(from) {
                    self.take_first_report(w, slot, from, message);
                }
            }
            Kind::Book | Kind::Heard => {
                let (store, is_false) = (me.store, self.scenario.rewriter == Some(from));
                for t in (0..TRIES)
                    .filter(|&t| is_false || store.asks_for(t, from) || message.records[t] == Refunded)
                {
                    self.take_entry(w, slot, t, message.records[t]);
                }
                let me = &mut w.slots[slot];
                me.got.add(from);
                message.marks.iter().for_each(|t| me.store.marks.add(t));
                if !me.missing[from].is_empty() {
                    me.missing[from] =
                        if self.keeps(Rule::BookNamesAbsentees) { message.missing } else { Set::default() };
                }
                if me.missing[from].is_empty() {
                    me.store.lacks_from[from] = 0;
                }
            }
            Kind::Reserve => {
                let vote = self.reserve(w, slot, t);
                send(w, slot, from, about(Kind::Vote, t, vote));
            }
            Kind::Vote => self.count_vote(w, slot, t, from, message.records[t]),
            Kind::End | Kind::Refund => {
                self.take_end(w, slot, t, message.records[t], message.kind == Kind::Refund)
            }
        }
    }

    /// Amendment 3. Each try waits only for its own ledgers.
    fn take_first_report(&self, w: &mut World, slot: usize, from: usize, mut report: Message) {
        let me = &mut w.slots[slot];
        let is_unwitnessed = |t: usize| {
            !self.ledgers(t).has(from) && me.store.records[t] > Held && me.store.witnesses[t].is_empty()
        };
        (0..TRIES)
            .filter(|&t| !me.store.asks_for(t, from) && !is_unwitnessed(t))
            .for_each(|t| report.records[t] = Nothing);
        me.awaits.remove(from);
        if me.awaits.is_empty() {
            me.store.lacks_from = [0; PARTIES];
        } else if !self.keeps(Rule::GapLastsUntilWhole) {
            me.store.lacks_from[from] = 0;
        }
        me.reports[from] = report.records;
        report.marks.iter().for_each(|t| me.store.marks.add(t));
        if report.number == 1 {
            me.were_whole.add(from);
        }
        for t in 0..TRIES {
            let me = &mut w.slots[slot];
            let is_witness = !self.ledgers(t).has(from);
            if is_witness && report.records[t] > Held {
                me.store.witnesses[t].add(from);
            }
            if (report.records[t] != Nothing || is_witness && report.marks.has(t))
                && me.store.get(t) == Nothing
                && !self.ignores(me.store, t)
            {
                me.store.pruned.remove(t);
                me.store.records[t] = Held;
                me.doubts.add(t);
            }
            if me.doubts.has(t) {
                self.review(w, slot, t);
            }
        }
        let me = w.slots[slot];
        for ledger in me.listeners.iter().filter(|&it| me.gave.has(it)) {
            let records = std::array::from_fn(|t| if me.revived[t].has(ledger) { Held } else { Nothing });
            send(
                w,
                slot,
                ledger,
                Message { kind: Kind::Heard, records, missing: me.awaits, ..Message::default() },
            );
        }
    }

    /// What a party does by itself once it can.
    pub fn advance(&self, w: &mut World, slot: usize) {
        if is_ledger(w.slots[slot].name as usize) {
            self.advance_ledger(w, slot)
        } else {
            self.advance_escrow(w, slot)
        }
    }

    /// Amendment 3. An escrow serves each ledger as soon as that one has reported.
    fn advance_escrow(&self, w: &mut World, slot: usize) {
        for ledger in w.slots[slot].got.iter() {
            let me = w.slots[slot];
            if !me.gave.has(ledger) {
                for t in (0..TRIES).filter(|&t| self.amount(t, ledger) != 0) {
                    if me.store.records[t] == Held && self.booking(&me, t, ledger) == Booking::Unread {
                        self.run(w, slot, t, Event::VoteVoided);
                    }
                }
                w.slots[slot].gave.add(ledger);
                let records = self.book_for(&w.slots[slot], ledger);
                send(
                    w,
                    slot,
                    ledger,
                    Message {
                        kind: Kind::Book,
                        records,
                        missing: me.awaits,
                        marks: me.store.marks,
                        ..Message::default()
                    },
                );
            }
        }
        let me = &mut w.slots[slot];
        if me.awaits.is_empty() {
            (me.reports, me.were_whole, me.listeners) = Default::default();
        }
    }

    /// Amendments 4 and 5.
    fn advance_ledger(&self, w: &mut World, slot: usize) {
        let ledger = w.slots[slot].name as usize;
        for escrow in counterparties(w.slots[slot].known).iter() {
            let is_asked = w
                .slot_of([escrow as u8, w.slots[slot].known[escrow]])
                .is_some_and(|it| w.slots[it].awaits.has(ledger));
            // A replaced process is at another kernel than the new escrow.
            let is_beside = slot < PARTIES && self.scenario.kernels.contains(&(escrow, ledger));
            if is_asked && !is_beside && !self.confirm(w, slot, Rule::LedgerConfirms) {
                continue;
            }
            if !w.slots[slot].gave.has(escrow) {
                w.slots[slot].gave.add(escrow);
                let (tries, me) = (tries_of(w, escrow), &w.slots[slot]);
                let denies = self.scenario.denier == Some(ledger);
                let records = std::array::from_fn(|t| {
                    if tries.has(t) && !denies { self.report(w, slot, t) } else { Nothing }
                });
                let number = me.missing[escrow].is_empty() as u8;
                let marks = Set::of(me.store.marks.iter().filter(|&t| tries.has(t)));
                send(
                    w,
                    slot,
                    escrow,
                    Message { kind: Kind::Report, number, records, marks, ..Message::default() },
                );
            }
        }
        let me = &mut w.slots[slot];
        let debtors = (0..A).filter(|&it| self.may_debit(it, ledger));
        let is_whole = |escrow: usize| me.missing[escrow].is_empty();
        let is_sure = if self.keeps(Rule::EveryBook) { (0..A).all(is_whole) } else { (0..A).any(is_whole) };
        let is_hasty = !is_sure && self.scenario.hasty && debtors.clone().all(|it| !me.missing[it].has(it));
        let lacks_debits = !debtors.clone().all(is_whole);
        let opens = (is_sure || is_hasty) && self.confirm(w, slot, Rule::LedgerConfirms);
        w.slots[slot].open |= opens;
        if is_hasty && lacks_debits {
            w.ghost.hasty.add(ledger);
        }
    }
}
