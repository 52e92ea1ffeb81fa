//! Rebuilding tries from what their ledgers have, and judging each once all of them have reported.
//!
//! A ledger can forge neither terms nor an end, so it can only withhold. A try in doubt is `owed` to each of its ledgers,
//! which is how a session finds those that wait for its own.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::{escrow::Findings, ledger::Record};

use crate::{
    escrow::{
        Courier, Escrow, Outcome, Task,
        attempt::{Event, Part, Stage, Terms, Try},
        gather::Load,
        round::{InHand, Round},
        seal::Secret,
        tries::Near,
        witnessed::Fact,
    },
    id::Id,
    ledger::DoorCalls,
    packing::{pack, unpack},
    party::{Party, Role, next_epoch, pause},
    resync::{PAGE_LEGS, Paged, Reported, Said, read_report},
    wire::{End, Grounds, Item},
};

const INCOMPLETE: Alarm = Alarm::new(
    "lost_terms",
    "A ledger has committed a settlement whose terms were lost, with this escrow and every ledger that kept them. Only its \
     client knows its other legs.",
);

/// In place of a ledger's name, for the tries of which any ledger may be the witness.
const EVERY_LEDGER: &str = "";

impl Try {
    pub(super) fn part_at(&self, ledger: &str) -> Option<usize> {
        self.terms.parts.iter().position(|part| part.ledger == ledger)
    }
}

impl InHand {
    /// An end counts only with this escrow's tag.
    fn hear_report(&mut self, part: usize, said: Said, is_whole: bool, is_remote: bool, secret: &Secret) {
        let record = match said {
            Said::Held => Record::Held,
            Said::Unscreened => Record::Screening,
            Said::Declined => Record::Declined,
            Said::Ended(end, tag) if tag == secret.tag(self.number, end) => Record::Ended(end),
            Said::Ended(..) => Record::Nothing,
        };
        self.attempt.apply(Event::Reported { part, record, is_whole, is_remote });
    }
}

impl Escrow {
    pub(super) fn put_in_doubt(&mut self, InHand { number, attempt }: &InHand) {
        self.recovery.unjudged.insert(number, &());
        if attempt.awaits_every_report() {
            self.links.owe(EVERY_LEDGER, *number);
        }
        for part in &attempt.terms.parts {
            self.links.owe(&part.ledger, *number);
            self.books.add(&part.ledger, *number);
        }
    }

    fn owed_after(&self, ledger: &str, after: u64) -> impl Iterator<Item = u64> {
        let [mut own, mut common] =
            [ledger, EVERY_LEDGER].map(|ledger| self.links.owed_after(ledger, after).fuse().peekable());
        std::iter::from_fn(move || {
            let next = *own.peek().into_iter().chain(common.peek()).min()?;
            own.next_if_eq(&next).or(common.next_if_eq(&next))
        })
    }

    /// A page of the undecided tries before the ledger's gap, with the marks that they need, and the last number that was looked at.
    /// The second list has the deals of which it can only be the witness.
    pub(super) fn undecided_at(&self, ledger: &str, after: u64) -> (Vec<u64>, Vec<u64>, Option<u64>) {
        let (gap, mut load) = (self.links.get(ledger).standing.gap, Load::default());
        let before_gap = self.owed_after(ledger, after).take_while(|number| Some(*number) <= gap);
        let last = before_gap.take(PAGE_LEGS / 2).take_while(|number| load.add(self, *number)).last();
        let numbers = |it: &InHand| {
            it.number..=it.number + u64::from(it.attempt.has_mark() && it.attempt.may_disagree())
        };
        let is_asked = |it: &&InHand| it.attempt.end().is_none() || it.attempt.awaits_every_report();
        let is_deal = |it: &InHand| it.attempt.has_when && it.attempt.part_at(ledger).is_none();
        let list = |of_deals| {
            load.round
                .iter()
                .filter(is_asked)
                .filter(|it| is_deal(it) == of_deals)
                .flat_map(numbers)
                .collect()
        };
        (list(false), list(true), last)
    }

    /// Takes a slice of the page's rows after this number. Returns the last of those, and whether the page has more.
    pub(super) fn take_report(
        &mut self,
        ledger: &str,
        page: &[u8],
        after: u64,
        is_whole: bool,
    ) -> Result<(u64, bool)> {
        let Paged { entries: rows, dates, reasons } = read_report(page)?;
        let lead = self.recovery.leads.get(ledger).unwrap_or(0);
        let date = |number| dates.get(&number).map(|it| Time(it.at.0.saturating_sub_signed(lead)).min(now()));
        let is_sound = rows.len() <= PAGE_LEGS && rows.is_sorted_by(|one, other| one.number < other.number);
        ensure!(is_sound, "its report is too long, or out of order");
        let (link, secret, end) = (self.links.get(ledger), self.secret(), rows.last().map(|it| it.number));
        if let Some(refund) = rows.iter().find(|it| matches!(it.said, Said::Ended(End::Refunded, _))) {
            // It may be a mark, which is booked with the try before it.
            self.note_late_refund(ledger, refund.number.max(2) - 1);
        }
        let (mut round, mut fetched, mut near) = (Round::new(), 0, Near::default());
        let mut last = after;
        for row in rows.into_iter().filter(|it| it.number > after).sliced() {
            let (number, said, grounds) = (row.number, row.said, reasons.get(&row.number));
            last = number;
            if let Said::Ended(End::Refunded, tag) = said
                && let Some(fact) = secret.fact_of(number, tag)
            {
                let (at, number) = (fact.and(date(number)), number - u64::from(fact.is_none()));
                let is_new = self.take_fact(ledger, number, (fact, grounds), at, &row.sealed, &secret);
                fetched += u64::from(is_new == Some(true));
                near = Near::default();
                continue;
            }
            let found = match self.tries.get(number, &mut near) {
                Some(attempt) => {
                    self.recovery.unjudged.contains(&number).then_some(InHand { number, attempt })
                }
                None => self.rebuild(ledger, row, is_whole, &secret).inspect(|_| fetched += 1),
            };
            let Some((part, mut it)) = found.and_then(|it| Some((it.attempt.part_at(ledger)?, it))) else {
                continue;
            };
            it.hear_report(part, said, is_whole, link.is_remote, &secret);
            match grounds {
                Some(Grounds::Paid(owner)) => self.recovery.owners.insert(&number, &pack(&(part, owner))),
                Some(grounds) => it.hear_grounds(Some(part), grounds, &secret),
                None => {}
            }
            if let (Stage::Done, Some(at)) = (it.attempt.parts()[part].stage, date(number)) {
                if dates[&number].is_exact || !link.is_remote {
                    it.attempt.note_applied(part, dates[&number].at);
                }
                it.attempt.date_deal(at);
                it.attempt.date_beside(dates[&number].beside.map_or(at, |at| at.min(now())));
            }
            if it.attempt.outcome() == Outcome::Pending {
                self.claim_id_after(&it, &round);
            }
            self.read_ahead(number, &it.attempt, false);
            if it.attempt.is_finished() {
                self.judge(&mut it);
                it.attempt.terms.parts.iter().for_each(|part| self.links.clear_owed(&part.ledger, number));
            }
            round.push(it);
        }
        self.put_down(&mut round);
        self.party().update(|party| {
            party.count_fetched(fetched);
            party.explain(&link.tie(ledger), "its report is coming");
        });
        Ok((last, end > Some(last)))
    }

    /// Takes what a witness has of a try. Returns whether that is new, unless it is not in doubt.
    fn take_fact(
        &mut self,
        ledger: &str,
        number: u64,
        (fact, grounds): (Fact, Option<&Grounds>),
        at: Option<Time>,
        sealed: &[u8],
        secret: &Secret,
    ) -> Option<bool> {
        let is_new = !self.tries.contains(number);
        let mut it = if is_new {
            let (id, terms) = secret.unseal_with_id(number, sealed)?;
            let is_pruned = terms.parts.iter().any(|it| self.books.forgotten.get(&it.ledger) >= Some(number));
            (!is_pruned).then(|| self.lost_try(number, id, terms))?
        } else {
            self.in_hand(number)?
        };
        at.into_iter().for_each(|at| it.attempt.date_beside(at));
        if !is_new && !self.recovery.unjudged.contains(&number) {
            // The witness on whose word it was judged may have had the fact later.
            self.tries.keep(number, &it.attempt);
            return None;
        }
        it.attempt.apply(Event::Testified(fact, ledger.to_owned()));
        grounds.inspect(|grounds| it.hear_grounds(None, grounds, secret));
        self.books.add(ledger, number);
        if is_new {
            it.attempt.terms.parts.iter().for_each(|part| self.suspect_if_unknown(&part.ledger));
            self.open.add(number);
            self.put_in_doubt(&it);
        }
        // Its own ledgers may have reported already, so this one's session judges it too.
        self.links.owe(ledger, number);
        if it.attempt.outcome() == Outcome::Pending {
            self.claim_id(&it);
        }
        self.put_down(&mut vec![it]);
        Some(is_new)
    }

    fn lost_try(&mut self, number: u64, id: Id, terms: Terms) -> InHand {
        if number > self.recovery.epoch.after {
            self.skip_to(next_epoch(number.max(self.counts.admitted), 1));
        }
        self.unknown_try(number, id, terms)
    }

    pub(in crate::escrow) fn unknown_try(&self, number: u64, id: Id, terms: Terms) -> InHand {
        let head = terms.head(Moment::now());
        let mut attempt = Try::new(id, self.located(terms), head);
        attempt.apply(Event::Rebuilt);
        attempt.when = attempt.has_when.then_some(super::deals::LOST_WHEN);
        InHand { number, attempt }
    }

    fn suspect_if_unknown(&mut self, ledger: &str) {
        if self.links.find(ledger).is_none_or(|it| it.address.is_empty() && !it.standing.is_stranger) {
            self.suspect(&(String::new(), ledger.to_owned()));
            self.await_report(ledger, self.links.get(ledger));
        }
    }

    /// A ledger that has no terms is noted, until one that has them reports.
    fn rebuild(&mut self, ledger: &str, row: Reported, is_whole: bool, secret: &Secret) -> Option<InHand> {
        let Reported { number, said, id, sealed } = row;
        let Some(terms) = secret.unseal(number, &id, &sealed) else {
            let whole_in = is_whole.then(incarnation);
            self.recovery.strays.insert(&(number, ledger.to_owned()), &pack(&(said, whole_in)));
            return None;
        };
        if self.books.forgotten.get(ledger) >= Some(number)
            || terms.parts.iter().all(|it| it.ledger != ledger)
        {
            return None;
        }
        let mut it = self.lost_try(number, id, terms);
        for part in 0..it.attempt.parts().len() {
            let other = it.attempt.terms.parts[part].ledger.clone();
            self.suspect_if_unknown(&other);
            if !it.attempt.terms.parts[part].keeps_terms
                && let Some(stray) = self.recovery.strays.remove(&(number, other))
            {
                let (said, whole_in): Stray = unpack(&stray);
                it.hear_report(part, said, whole_in == Some(incarnation()), false, secret);
            }
        }
        self.open.add(number);
        self.put_in_doubt(&it);
        Some(it)
    }

    /// An ID leads to its committed try, or else to its latest.
    pub(in crate::escrow) fn claim_id(&mut self, it: &InHand) {
        self.claim_id_after(it, &[]);
    }

    /// The same, after others that this crank has yet to store.
    fn claim_id_after(&mut self, InHand { number, attempt }: &InHand, earlier: &[InHand]) {
        let key = attempt.key(self.counts.salt);
        let gives_way = |other: u64| {
            let is_undecided =
                |it: &Try| it.outcome() == Outcome::Pending && it.end() != Some(End::Committed);
            attempt.end() == Some(End::Committed)
                || other < *number
                    && match earlier.iter().find(|it| it.number == other) {
                        Some(it) => is_undecided(&it.attempt),
                        None => self.attempt(other).as_ref().is_some_and(is_undecided),
                    }
        };
        if (attempt.end() != Some(End::Dropped) || attempt.owner().is_some())
            && self.numbers.get(&key).is_none_or(|it| it != *number && gives_way(it))
        {
            self.numbers.insert(&key, number);
        }
    }

    /// After a loss, one ID may have several open tries. Of those that paid nothing, only the first that is proven gives an
    /// outcome. Returns whether that is this one. `listed` has those that this crank has yet to store.
    pub(in crate::escrow) fn claim_outcome(&mut self, number: u64, attempt: &Try, listed: &[u64]) -> bool {
        let key = attempt.key(self.counts.salt);
        let is_listed = |other: u64| match self.attempt(other) {
            _ if listed.contains(&other) => true,
            Some(it) => it.outcome() != Outcome::Pending || it.end() == Some(End::Committed),
            None => !self.recovery.unjudged.contains(&other),
        };
        let holder = self.numbers.get(&key);
        if holder.is_some_and(|other| other != number && is_listed(other)) {
            return false;
        }
        if holder != Some(number) {
            self.numbers.insert(&key, &number);
        }
        true
    }

    /// The part whose ledger has reported a deal's mark.
    fn take_mark(&mut self, InHand { number, attempt }: &InHand) -> Option<usize> {
        let mark = self.secret().mark(*number);
        let has_mark = |part: &Part| {
            let stray = self.recovery.strays.remove(&(*number + 1, part.ledger.clone()));
            stray.is_some_and(|row| matches!(unpack::<Stray>(&row).0, Said::Ended(_, tag) if tag == mark))
        };
        attempt.terms.parts.iter().position(has_mark)
    }

    /// For a try of which every ledger has reported.
    fn judge(&mut self, it: &mut InHand) {
        self.recovery.unjudged.remove(&it.number);
        if it.attempt.witnessed.is_some() {
            self.links.clear_owed(EVERY_LEDGER, it.number);
        }
        let is_remote =
            Vec::from_iter(it.attempt.terms.parts.iter().map(|part| self.links.get(&part.ledger).is_remote));
        let mut findings =
            Findings { is_remote: &is_remote, may_be_said: it.attempt.terms.is_early, ..Findings::default() };
        if it.attempt.has_when {
            findings.marked = self.take_mark(it);
            findings.logged_end = self.recovery.logged_ends.remove(&it.number).map(|end| unpack(&end));
            findings.is_logged_funded = self.earlier.unmarked.get(&it.number) == Some(true);
        }
        it.attempt.apply(Event::Judged(findings));
        if let Some((part, owner)) = self.recovery.owners.remove(&it.number).map(|row| unpack(&row)) {
            it.attempt.apply(Event::FoundPaid(part, owner));
        }
        if it.attempt.end().is_none() {
            self.recovery.found_undecided.insert(&it.number, &incarnation());
        }
        if it.attempt.outcome() == Outcome::Pending {
            self.claim_id(it);
            if self.numbers.get(&it.attempt.key(self.counts.salt)) != Some(it.number) {
                it.attempt.apply(Event::Disowned);
            }
        }
    }

    fn judge_all(&mut self, mut round: Round) {
        let this = self.this();
        let (has_reported, unjudged) =
            (|ledger: &str| self.links.get(ledger).standing.gap.is_none(), &self.recovery.unjudged);
        let have_all =
            std::cell::LazyCell::new(|| self.recovery.gaps.iter().all(|(ledger, _)| has_reported(&ledger)));
        round.retain(move |it| {
            unjudged.contains(&it.number)
                && (!it.attempt.awaits_every_report() || *have_all)
                && it.attempt.terms.parts.iter().all(|part| has_reported(&part.ledger))
        });
        for it in &mut round {
            self.judge(it);
            for part in 0..it.attempt.parts().len() {
                let ledger = &it.attempt.terms.parts[part].ledger;
                if self.links.get(ledger).standing.is_gone {
                    let had_confirmed = Some(it.number) < self.recovery.confirmed_before.get(ledger);
                    it.attempt.apply(Event::Gone { part, had_confirmed });
                }
            }
        }
        self.advance(&mut round);
        self.gather(this, &round);
        self.put_down(&mut round);
        round.iter().filter(|it| it.attempt.end().is_none()).for_each(|it| self.go_on_funded(it.number));
    }

    /// For a ledger that has reported. Returns where to go on from.
    pub(super) fn judge_slice(&mut self, ledger: &str, after: u64) -> Option<u64> {
        let (mut link, mut load) = (self.links.get(ledger), Load::default());
        link.standing.gap = None;
        self.links.keep(ledger, &link);
        let last = self.owed_after(ledger, after).take_while(|number| load.add(self, *number)).last();
        self.judge_all(load.round);
        last.or_else(|| self.end_wait(ledger))
    }

    /// The same for one that is gone for good. What it had yet to vote on or to free is dropped, and its commits stay listed.
    pub(super) fn abandon_slice(&mut self, ledger: &str, after: u64, through: Option<u64>) -> Option<u64> {
        let mut load = Load::default();
        let last =
            self.open.between(Some(after), through).take_while(|number| load.add(self, *number)).last();
        let own = load.round.iter().filter(|it| it.attempt.part_at(ledger).is_some());
        let mut own = Vec::from_iter(own.map(|it| it.number));
        self.judge_all(load.round);
        own.retain(|number| self.recovery.may_decide(*number));
        self.revise_all(self.this(), self.take_up(own), |attempt| {
            let part = attempt.part_at(ledger).expect("only such are left");
            attempt.apply(Event::Gone { part, had_confirmed: false });
        });
        last.or_else(|| self.end_wait(ledger))
    }

    fn end_wait(&mut self, ledger: &str) -> Option<u64> {
        let tie = self.links.get(ledger).tie(ledger);
        self.party().update(|party| party.end_wait(&tie));
        self.tidy_if_whole();
        None
    }

    pub(super) fn tidy_if_whole(&mut self) {
        if self.party().read(Party::is_whole) {
            Vec::from_iter(self.recovery.gaps.iter())
                .iter()
                .for_each(|(ledger, _)| _ = self.recovery.gaps.remove(ledger));
            if self.recovery.strays.iter().next().is_some() {
                Courier::spawn(self.this(), Task::EndStrays);
            }
        }
    }
}

/// What a ledger said, and the history in which it did if it was whole.
type Stray = (Said, Option<u64>);

/// Ends the holds of a try whose terms no ledger has, as when the escrow was lost between its reserves. They end as any other
/// ledger has ended it, and are otherwise freed. Returns whether to go on.
pub(in crate::escrow) async fn end_a_stray(this: Ref<Escrow>) -> bool {
    let next = this.read(|escrow| {
        let ((number, _), _) =
            escrow.recovery.strays.iter().next().filter(|_| escrow.party().read(Party::is_whole))?;
        let rows = escrow.recovery.strays.iter().take_while(|(key, _)| key.0 == number);
        let rows = Vec::from_iter(rows.map(|((_, ledger), row)| (ledger, unpack::<Stray>(&row).0)));
        let (secret, is_lost) = (escrow.secret(), escrow.attempt(number).is_none());
        let tagged = |(_, said): &(String, Said)| match *said {
            Said::Ended(end, tag) if tag == secret.tag(number, end) => Some(end),
            _ => None,
        };
        let end = rows.iter().find_map(tagged).unwrap_or(End::Dropped);
        let batch = pack(&Item::End { number, end, tag: secret.tag(number, end), share: None, note: &[] });
        let mut sent = Vec::new();
        for (ledger, said) in rows.iter().filter(|_| is_lost) {
            let link = escrow.links.get(ledger);
            if matches!(said, Said::Held | Said::Unscreened) && !link.standing.is_gone {
                sent.push(link.door().exchange(ledger, &batch));
            }
            if end == End::Committed {
                INCOMPLETE.raise(ledger);
            }
        }
        Some((Vec::from_iter(rows.into_iter().map(|(ledger, _)| (number, ledger))), sent))
    });
    let Some((keys, sent)) = next else { return false };
    let history = incarnation();
    if join_all(&sent).await.iter().any(Result::is_err) {
        pause(u32::BITS).await;
    } else if history == incarnation() {
        this.update(|escrow| keys.iter().for_each(|key| _ = escrow.recovery.strays.remove(key)));
        sleep(Duration::ZERO).await;
    }
    true
}
