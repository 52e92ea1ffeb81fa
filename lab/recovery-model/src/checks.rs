//! The promises, and their excuses.

use vatkeep_settlement_core::escrow::Outcome;

use crate::{
    protocol::{Model, Rule},
    scenarios::Mode,
    state::{Record::*, *},
};

pub type Verdict = Result<(), &'static str>;

fn require(holds: bool, otherwise: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise) }
}

impl Model<'_> {
    /// Notes all that a client could be told now (rule 5), and which ends a loss has left no record of.
    pub fn observe(&self, w: &World, before: &World, is_loss: bool) -> Ghost {
        let mut ghost = w.ghost;
        for (t, request) in self.scenario.requests.iter().enumerate().filter(|&(t, _)| w.tries[t].epoch != 0)
        {
            let (escrow, ledgers) = (w.tries[t].escrow as usize, self.ledgers(t));
            let has = |party: usize, record: Record| {
                let own = w.slots[party].store.records[t];
                own == record || (own, record) == (Declined, Refunded)
            };
            let holds =
                |it: usize| has(it, Held) && (self.amount(t, it) > 0 || w.slots[it].is_whole_for(escrow));
            let is_kept = |end: Record| {
                (0..PARTIES).any(|party| has(party, end))
                    || w.directory.facts[t] == end
                    || end == Committed && request.mode == Mode::Early && ledgers.iter().all(holds)
            };
            let keepers = self.keepers(escrow as u8, t);
            let is_unwitnessed = self.is_inside(escrow as u8, t) && keepers == ledgers;
            let is_apart =
                |ledger: usize| is_unwitnessed || !self.scenario.kernels.contains(&(escrow, ledger));
            let is_refund_safe = keepers.iter().any(|it| is_apart(it) && has(it, Refunded));
            let has_mark =
                |it: usize| w.slots[it].store.marks.has(t) || !self.keeps(Rule::FundedIsMarkedElsewhere);
            let is_marked = request.mode == Mode::When
                && (keepers.iter().any(|it| is_apart(it) && has_mark(it)) || w.directory.marks.has(t));
            let mut confirmers = Set::default();
            for (slot, me) in w.slots.iter().enumerate().filter(|(_, it)| it.open) {
                let (party, record) = (me.name as usize, me.store.records[t]);
                if record.end().is_some() && !ghost.ends[t].has(record as usize) {
                    ghost.ends[t].add(record as usize);
                    // What a replaced process decides is lost from the start.
                    if slot >= PARTIES && !is_kept(record) && self.matters(t, record) {
                        ghost.forgotten.add(t);
                    }
                }
                let is_heard = || {
                    let listens = |it: &Process| it.name as usize == escrow && it.known[party] == me.epoch;
                    me.got.has(escrow) && w.slots.iter().any(|it| listens(it) && it.epoch == me.known[escrow])
                };
                let is_alone = || {
                    self.rivals(w, t, party).iter().all(|u| !matches!(me.store.records[u], Held | Committed))
                };
                let was_unheld = before.slots[slot].open
                    && !matches!(before.slots[slot].store.records[t], Held | Committed);
                if (A..PARTIES).contains(&slot)
                    && record == Committed
                    && was_unheld
                    && !ghost.hasty.has(party)
                    && self.amount(t, party) < 0
                    && is_alone()
                {
                    ghost.unheld.add(t);
                }
                // A decline is a refund only if the escrow's end is.
                let is_refund = |it: &Process| it.name as usize == escrow && it.store.records[t] == Refunded;
                let record =
                    if record == Declined && w.slots.iter().any(is_refund) { Refunded } else { record };
                let is_unsure = || self.is_unsure(w, me, t) || me.missing[escrow].meets(ledgers);
                let confirms = match record {
                    _ if slot >= PARTIES || !ledgers.has(party) => false,
                    Committed => self.scenario.denier != Some(party),
                    Refunded => {
                        let is_barred = self.is_too_old(me.store, t) || self.lacks_payer(t, party);
                        !is_barred && !is_unsure() && is_alone() && is_heard()
                    }
                    _ => false,
                };
                if confirms && record == w.slots[escrow].store.records[t] {
                    confirmers.add(party);
                }
                match (is_ledger(party), record) {
                    // Amendment 6.
                    (true, Committed) if !is_apart(party) => {}
                    (true, Refunded)
                        if !is_apart(party) && !is_refund_safe && self.keeps(Rule::RefundIsKeptElsewhere) => {
                    }
                    (true, Refunded) if is_unsure() && self.keeps(Rule::UnsureConfirmsNoRefund) => {}
                    (true, Refunded) if self.is_too_old(me.store, t) => {}
                    (true, Refunded)
                        if self.lacks_payer(t, party) && self.keeps(Rule::RefundNeedsTheAccount) => {}
                    (false, Committed)
                        if !ledgers.iter().all(is_apart) && self.keeps(Rule::DecidedIsSaidElsewhere) => {}
                    (true, Committed) if self.scenario.denier != Some(party) => ghost.said_committed.add(t),
                    (true, Refunded) if self.amount(t, party) < 0 && is_alone() && is_heard() => {
                        ghost.said_refunded.add(t)
                    }
                    (false, Committed) if request.mode == Mode::Early && me.epoch == w.tries[t].epoch => {
                        ghost.said_committed.add(t)
                    }
                    (false, Committed) if !self.keeps(Rule::CommitIsSaidByALedger) => {
                        ghost.said_committed.add(t)
                    }
                    (false, Refunded) if !self.keeps(Rule::RefundIsSaidByThePayer) => {
                        ghost.said_refunded.add(t)
                    }
                    (false, Held) if me.yes[t] == ledgers && (ledgers.iter().all(is_apart) || is_marked) => {
                        ghost.said_funded.add(t)
                    }
                    _ => {}
                }
            }
            self.hear_escrow(&w.slots[escrow], t, confirmers, &mut ghost);
            ghost.is_reversed |= ledgers.iter().any(|it| {
                let (was, is) = (before.slots[it].store.records[t], w.slots[it].store.records[t]);
                !is_loss && was > Held && is != was
            });
            let is_lost =
                |end: Record| ghost.ends[t].has(end as usize) && self.matters(t, end) && !is_kept(end);
            if is_loss && [Committed, Refunded, Dropped].into_iter().any(is_lost) {
                ghost.forgotten.add(t);
            }
        }
        ghost
    }

    /// Adds what the shipped rules would say, so that they are held to the same promises.
    fn hear_escrow(&self, me: &Process, t: usize, confirmers: Set, ghost: &mut Ghost) {
        let ledgers = self.ledgers(t);
        let is_funded = || ledgers.iter().any(|last| self.agreed_deal(me, t, last).is_funded());
        match me.store.records[t] {
            Held if me.yes[t] == ledgers && !ghost.said_funded.has(t) && is_funded() => {
                ghost.said_funded.add(t)
            }
            Committed if ghost.said_committed.has(t) => {}
            // A report of a refund is no confirmation here, since the model's record may stand for its keys alone.
            Refunded if ghost.said_refunded.has(t) || me.doubts.has(t) => {}
            Committed | Refunded | Dropped if me.open => match self.outcome(me, t, confirmers) {
                Some(Outcome::Committed) => ghost.said_committed.add(t),
                Some(Outcome::Refunded) => ghost.said_refunded.add(t),
                Some(Outcome::Pending) | None => {}
            },
            _ => {}
        }
    }

    /// A plain try whose drop is forgotten is only dropped again.
    fn matters(&self, t: usize, end: Record) -> bool {
        end != Dropped || self.scenario.requests[t].mode != Mode::Plain
    }

    fn is_hit_on_both_sides(&self, w: &World, t: usize) -> bool {
        w.ghost.hit.has(w.tries[t].escrow as usize) && self.ledgers(t).iter().any(|it| w.ghost.hit.has(it))
    }

    /// The excuse: the try's escrow and one of its ledgers have lost state, in two losses or more, and at some moment no party had its end.
    fn is_excused(&self, w: &World, t: usize) -> bool {
        self.scenario.excuses
            && w.ghost.losses > 1
            && w.ghost.forgotten.has(t)
            && self.is_hit_on_both_sides(w, t)
    }

    /// The other excuse, that of amendment 5: the ledger chose to open without an absentee.
    fn is_hasty(&self, w: &World, ledger: usize) -> bool {
        self.scenario.excuses_haste && w.ghost.hasty.has(ledger)
    }

    /// Haste excuses only an ID that is used again with other ledgers.
    fn must_exclude(&self, w: &World, t: usize, u: usize, ledger: usize) -> bool {
        self.share_a_key(t, u, ledger) && (self.ledgers(t) == self.ledgers(u) || !self.is_hasty(w, ledger))
    }

    /// Holds in every state.
    pub fn always(&self, w: &World) -> Verdict {
        require(!w.ghost.is_reversed, "a running ledger changes an end")?;
        require(!w.ghost.is_reapplied, "a pruned commit is applied again")?;
        if self.scenario.only_finality {
            return Ok(());
        }
        let tries = 0..self.scenario.requests.len();
        let is_whole = |ledger: usize, t: usize| w.slots[ledger].is_whole_for(w.tries[t].escrow as usize);
        for t in w.ghost.said_committed.iter() {
            let needs_it = |it: usize| {
                is_whole(it, t) || w.slots[it].open && self.amount(t, it) < 0 && !w.ghost.hasty.has(it)
            };
            let lacks_it =
                |it: usize| needs_it(it) && !matches!(w.slots[it].store.records[t], Held | Committed);
            require(
                self.is_excused(w, t) || !self.ledgers(t).iter().any(lacks_it),
                "an open ledger lacks a confirmed payment",
            )?;
            for u in tries.clone().filter(|&u| !self.is_excused(w, t) && !self.is_excused(w, u)) {
                let shares = (A..PARTIES).any(|ledger| self.must_exclude(w, t, u, ledger));
                require(!(shares && w.ghost.said_committed.has(u)), "an ID is paid twice")?;
                let (one, other) = (&self.scenario.requests[t], &self.scenario.requests[u]);
                let is_same = (one.id, one.meant()) == (other.id, other.meant());
                require(
                    !(is_same && w.ghost.said_refunded.has(u)),
                    "one settlement is both committed and refunded",
                )?;
            }
        }
        require(w.ghost.unheld == Set::default(), "an open ledger is debited with no hold")?;
        for (ledger, me) in w.slots.iter().enumerate().take(PARTIES).skip(A) {
            // An account may have spent a credit that is lost, or that is yet to come in a book.
            let lacks_credit = |t: usize| {
                let was_paid = self.amount(t, ledger) > 0 && w.ghost.ends[t].has(Committed as usize);
                was_paid
                    && me.store.records[t] != Committed
                    && (self.is_excused(w, t) || !is_whole(ledger, t))
            };
            let owed: i8 = tries.clone().filter(|&t| lacks_credit(t)).map(|t| self.amount(t, ledger)).sum();
            // It may also have spent what a deal freed, if every party has forgotten that end.
            let is_back = |&t: &usize| {
                let was_freed = w.ghost.ends[t].meets(Set::of([Refunded as usize, Dropped as usize]));
                self.scenario.requests[t].mode == Mode::When
                    && me.store.records[t] == Held
                    && !w.slots[..PARTIES]
                        .iter()
                        .any(|it| it.yes[t].has(ledger) || it.store.records[t] == Committed)
                    && was_freed
                    && self.is_excused(w, t)
            };
            let freed: i8 = tries.clone().filter(is_back).map(|t| self.amount(t, ledger).min(0)).sum();
            require(
                !me.open || self.is_hasty(w, ledger) || self.spendable(me) + owed - freed >= 0,
                "money is spent twice",
            )?;
        }
        Ok(())
    }

    /// Holds once nothing is left to do but for the absent parties.
    fn while_down(&self, w: &World) -> Verdict {
        let up = Set::of((0..PARTIES).filter(|it| !self.scenario.absent.contains(it)));
        for (party, me) in up.iter().map(|it| (it, &w.slots[it])) {
            let serves =
                w.directory.ties[party].iter().all(|it| !up.has(it) || me.gave.has(it) && me.got.has(it));
            require(me.open && serves, "a party stays closed while another is down")?;
            for t in (0..TRIES).filter(|&t| up.has(w.tries[t].escrow as usize) && up.covers(self.ledgers(t)))
            {
                require(me.store.records[t] != Held, "money stays frozen while a stranger is down")?;
            }
        }
        Ok(())
    }

    /// Holds once nothing is left to do. Only the last two checks are excused by a loss.
    pub fn at_rest(&self, w: &World) -> Verdict {
        if self.scenario.only_finality || self.half_lost(w).is_some() {
            return Ok(());
        }
        if w.ghost.is_down {
            return self.while_down(w);
        }
        require(w.slots[..PARTIES].iter().all(Process::is_recovered), "a party never reopens")?;
        for t in (0..self.scenario.requests.len()).filter(|&t| w.tries[t].epoch != 0) {
            let record = |party: usize| w.slots[party].store.records[t];
            let (outcome, ledgers) = (record(w.tries[t].escrow as usize), self.ledgers(t));
            for ledger in ledgers.iter().filter(|&it| self.scenario.denier != Some(it)) {
                require(record(ledger) != Held, "money stays frozen")?;
                require((record(ledger) == Committed) == (outcome == Committed), "money is made or lost")?;
                let is_paid_too =
                    |u| self.must_exclude(w, t, u, ledger) && w.slots[ledger].store.records[u] == Committed;
                require(outcome != Committed || !(0..TRIES).any(is_paid_too), "an ID stays paid twice")?;
            }
            let stands = outcome == Committed || self.is_excused(w, t);
            require(stands || !w.ghost.said_committed.has(t), "a confirmed payment is undone")?;
            let stands = !matches!(outcome, Nothing | Dropped)
                || self.scenario.excuses && self.is_hit_on_both_sides(w, t);
            require(stands || !w.ghost.said_funded.has(t), "a funded deal is dropped")?;
        }
        Ok(())
    }
}
