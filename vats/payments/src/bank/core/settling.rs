//! The payer's side, once a payment has a verdict or its time is up: it is settled, or its ID is voided.

use vatkeep_sdk::prelude::*;

use super::{
    Clearing, ClearingCalls, Direction, Ends, Entry, Name, State, Terms, Why, barring,
    details::reference,
    letters::{Letter, Post, is_banks_own, no_core, why},
    paying::{paid_otherwise, why_of},
    receiving::expired,
    sweep::FIRST_PAUSE,
    unpack_extended,
};
use crate::{
    PATIENCE, answer_if_served,
    bank::{IdState, THE_HUB, clerk::take_ends, orders::SETTLING, returns, sendings::id_state},
    has_code,
    hub::SwitchCalls,
    is_lasting,
    messages::{ALONE, End, Mode, Outcome, REFUNDED_BEFORE, Side, Status, Transfer, VOIDED},
    parts::{Parts, pack},
    refusal,
};

/// A list of transfers that a call still waits for. None is sent to that hub again meanwhile.
#[record(compact)]
pub(super) struct Flight {
    hub: Option<String>,
    /// In case that call has failed.
    until: Moment,
    /// Those that have no answer yet, by their places, and then a bit for each place that is its payment's first transfer.
    open: Bytes,
}

impl Entry {
    fn transfer(&self, name: &Name, may_pay: bool) -> Transfer {
        let (Terms { account, amount, hash, deadline }, mode) =
            (self.terms, if may_pay { Mode::Pay } else { Mode::Void });
        let (id, payee) = (name.0.clone(), Side { ledger: self.bank.clone(), account: self.payee });
        let (reference, deadline) = (Some(reference(hash, deadline)), Some(deadline));
        Transfer { id, account, payee, amount, reference, deadline, mode }
    }
}

impl Clearing {
    pub(super) fn take_verdicts(
        &mut self,
        this: Ref<Self>,
        from: &str,
        payee: u64,
        verdicts: &[(String, Terms, Option<Why>)],
    ) {
        let names = Vec::from_iter(verdicts.iter().map(|(id, terms, _)| terms.name(id, Direction::Out)));
        let no_core = Some(no_core());
        let sent = self.dispatch(this, &names, |place, entry| {
            let (id, terms, why) = &verdicts[place];
            if (&entry.bank[..], entry.terms, entry.state) != (from, *terms, State::Offered) {
                return false;
            }
            let mut why = why.clone();
            if id.starts_with(returns::PREFIX) {
                // A return goes to the account that paid. Unless that is a core's, it is a plain credit.
                why.take_if(|_| entry.payee != payee || payee == 0 && verdicts[place].2 == no_core);
            } else {
                entry.payee = payee;
            }
            entry.is_by_core = why.as_ref().is_some_and(|it| !is_banks_own(it));
            entry.decide(why)
        });
        if sent < verdicts.len() {
            self.take_stray_verdicts(this, from, payee, names.iter().zip(verdicts));
        }
    }

    /// An earlier bank takes an offer bare. A restored one may have lost its refund, and is told again.
    fn take_stray_verdicts<'a>(
        &mut self,
        this: Ref<Self>,
        from: &str,
        payee: u64,
        verdicts: impl Iterator<Item = (&'a Name, &'a (String, Terms, Option<Why>))>,
    ) {
        let (mut bare, mut post) = (Vec::new(), Post::new());
        for (name, verdict @ (id, terms, _)) in verdicts {
            let Some(mut entry) = self.entries.get(name).filter(|it| it.bank == from) else { continue };
            let is_bare = self.make_bare(&mut entry, terms.hash);
            match (entry.state, entry.why.clone()) {
                _ if entry.terms != *terms => {}
                (State::Released, Some(why)) => post.add(from, (id.clone(), *terms, why)),
                (State::Offered, _) if is_bare => {
                    self.entries.insert(name, &entry);
                    bare.push(verdict.clone());
                }
                _ => {}
            }
        }
        post.send(self, Letter::Refunds);
        if !bare.is_empty() {
            self.exempt(this, bare.iter().map(|(id, terms, _)| (&id[..], *terms)));
            self.take_verdicts(this, from, payee, &bare);
        }
    }

    pub(super) fn is_in_flight(&self, entry: &Entry) -> bool {
        let flight = self.flights.get(&entry.flight);
        flight.is_some_and(|it| Moment::now() < it.until && self.bank.read(|bank| bank.hub == it.hub))
    }

    /// Sends a transfer for each that is open, and that `is_due` once that has seen it. They must fit in one list.
    /// Returns how many it has sent.
    pub(super) fn dispatch(
        &mut self,
        this: Ref<Self>,
        names: &[Name],
        is_due: impl Fn(usize, &mut Entry) -> bool,
    ) -> usize {
        let Ok(switch) = self.switch() else { return 0 };
        let (flight, mut sent, mut transfers) = (self.next_serial(), Vec::new(), Vec::new());
        let mut firsts = 0_u128;
        self.revise(names, |place, name, entry, _| {
            let is_sent = !entry.state.is_end() && is_due(place, entry);
            if is_sent {
                entry.decide(Some(expired()));
                let may_pay = entry.state == State::Accepted && now() <= entry.terms.deadline;
                firsts |= u128::from(entry.flight == 0) << sent.len();
                sent.push((sent.len() as u8, (name.clone(), entry.terms, may_pay)));
                (entry.flight, entry.sendings) = (flight, entry.sendings + u32::from(may_pay));
                transfers.push(entry.transfer(name, may_pay));
            }
            is_sent
        });
        if !sent.is_empty() {
            let (hub, until) = (self.bank.read(|it| it.hub.clone()), Moment::now() + SETTLING);
            self.flights.insert(&flight, &Flight { hub, until, open: pack(&(sent, firsts)) });
            _ = this.hear(flight, Parts::of(switch.with_expiry(PATIENCE).transfer_list(pack(&transfers))));
        }
        transfers.len()
    }

    /// Acts on the answers that have come. Returns what is still to come, and until when it is waited for.
    pub(super) fn take_part(
        &mut self,
        this: Ref<Self>,
        number: u64,
        mut parts: Parts,
    ) -> Option<(Parts, Moment)> {
        let mut flight = self.flights.get(&number)?;
        let (all, firsts): (Vec<(u8, Sent)>, u128) = unpack_extended(&flight.open);
        let mut open = Vec::from_iter(all.iter().map(|it| (it.0, it)));
        let (mut paid, mut refunds) = (Vec::new(), Vec::new());
        for ((place, sent), end) in take_ends(&mut parts, &mut open) {
            match end {
                End::Paid => paid.push(sent),
                End::Ended(Status { outcome: Outcome::Refunded, code, reason }) => {
                    refunds.push((sent.0.clone(), why_refunded(code, reason)))
                }
                end => _ = this.inquire(sent, end, Some(firsts >> place & 1 == 1)),
            }
        }
        self.revise(&Vec::from_iter(paid.iter().map(|it| it.0.clone())), |place, name, entry, ends| {
            let is_news = !entry.state.is_end() && entry.terms == paid[place].1;
            is_news.then(|| ends.add(name, entry, State::Committed, None)).is_some()
        });
        self.refund(&refunds);
        let goes_on = !open.is_empty() && Moment::now() < flight.until;
        flight.open = pack(&(Vec::from_iter(open.iter().map(|it| it.1)), firsts));
        self.flights.set_many([(number, goes_on.then_some(&flight))]);
        goes_on.then_some((parts, flight.until))
    }

    /// For IDs that the paying account's ledger keeps as refunded.
    fn refund(&mut self, refunds: &[(Name, Why)]) {
        let (names, mut post) = (Vec::from_iter(refunds.iter().map(|it| it.0.clone())), Post::new());
        self.revise(&names, |place, name, entry, ends| {
            let is_late = |code: &str| {
                ["timed_out", "declined"].contains(&code) && entry.terms.deadline <= now() + FIRST_PAUSE
            };
            let why = refunds[place].1.clone();
            let why = match &why.0[..] {
                VOIDED if entry.why.is_some() => entry.why.clone(),
                VOIDED if now() <= entry.terms.deadline => Some(refunded_before()),
                code if code == VOIDED || is_late(code) => Some(expired()),
                REFUNDED_BEFORE => Some(why),
                _ => entry.why.clone().or(Some(why)),
            };
            let was_open = ends.release(name, entry, why);
            if let Some(why) = entry.why.clone().filter(|_| was_open) {
                post.add(&entry.bank, (name.0.clone(), entry.terms, why));
            }
            was_open
        });
        post.send(self, Letter::Refunds);
    }

    /// For one that has paid nothing, and never can.
    fn forget(&mut self, name: &Name, error: &Error) {
        let Some(mut entry) = self.open_entry(name) else { return };
        let mut ends = Ends::default();
        ends.answer(name, &mut entry, |_| Err(error.clone()));
        self.entries.remove(name);
        self.publish(ends);
    }
}

/// A transfer's payment, and whether it may pay that.
pub(super) type Sent = (Name, Terms, bool);

fn refunded_before() -> Why {
    why(REFUNDED_BEFORE, "its ID has been refunded")
}

fn why_refunded(code: Option<String>, reason: Option<String>) -> Why {
    let code = code.as_deref().unwrap_or(REFUNDED_BEFORE);
    why(code, reason.as_deref().unwrap_or(code))
}

/// For a transfer that its list has neither paid nor refunded.
pub(super) async fn inquire(
    this: Ref<Clearing>,
    sent @ (name, terms, may_pay): &Sent,
    end: End,
    is_first: bool,
) -> Result<()> {
    let mut answer = match end {
        End::Ended(status) => Ok(status),
        End::Failed(error) => Err(error),
        // An earlier hub takes no such list.
        End::Later(status) => {
            answer_if_served(THE_HUB, SETTLING, status).await.and_then(|it| it.ok_or_else(End::alone))
        }
        End::Paid | End::Alone => Err(End::alone()),
    };
    if answer.as_ref().is_err_and(|error| has_code(error, &[ALONE])) {
        if (is_first || this.update(|it| it.may_have_lost(terms.deadline)))
            && end_if_refunded(this, name, is_first).await?
        {
            return Ok(());
        }
        let alone = this.read(|it| {
            let entry = it.open_entry(name).filter(|it| it.terms == *terms).ok_or("it has ended")?;
            it.switch().map(|hub| hub.with_expiry(PATIENCE).transfer(entry.transfer(name, *may_pay)))
        });
        answer = crate::answer(THE_HUB, SETTLING, alone?).await;
    }
    match answer {
        Ok(Status { outcome: Outcome::Refunded, code, reason }) => {
            this.update(|it| it.refund(&[(name.clone(), why_refunded(code.clone(), reason.clone()))]));
            Ok(())
        }
        Ok(_) => ask_ledger(this, sent, None).await,
        Err(error) if is_lasting(&error) => ask_ledger(this, sent, Some(why_of(&error))).await,
        Err(error) => Err(error),
    }
}

/// For a transfer that did nothing. A refund of its ID may be that of an earlier payment, which was pruned or lost.
pub(super) async fn end_if_refunded(this: Ref<Clearing>, name: &Name, is_first: bool) -> Result<bool> {
    let state = id_state(this.read(|it| it.bank), &(name.2, name.0.clone())).await;
    if state == Ok(IdState::Refunded) {
        this.update(|it| it.refund(&[(name.clone(), refunded_before())]));
    } else if state.is_err() && is_first {
        // Its next transfer is as good as a first.
        this.update(|it| {
            it.revise(std::slice::from_ref(name), |_, _, entry, _| std::mem::take(&mut entry.flight) > 0)
        });
        // An error takes back its own crank.
        sleep(Duration::ZERO).await;
    }
    state.map(|it| it == IdState::Refunded)
}

/// For one whose ID the hub has called paid, perhaps on other terms, or has turned down for good.
async fn ask_ledger(
    this: Ref<Clearing>,
    &(ref name, terms, may_pay): &Sent,
    error: Option<Why>,
) -> Result<()> {
    let (bank, key) = (this.read(|it| it.bank), &(name.2, name.0.clone()));
    let sendings = this.update(|it| {
        it.revise(std::slice::from_ref(name), |_, _, entry, _| {
            let was_sent =
                may_pay && error.is_some() && (entry.state, entry.terms) == (State::Accepted, terms);
            if was_sent {
                (entry.sendings, entry.state, entry.why) =
                    (entry.sendings - 1, State::Declined, error.clone());
            }
            was_sent
        });
        it.open_entry(name).map(|it| it.sendings)
    });
    let Some(sendings) = sendings else { return Ok(()) };
    // An earlier transfer may be on its way, from this history, from one that was lost, or from the vat that this one has replaced.
    let may_have_lost = this.update(|it| it.may_have_lost(terms.deadline.min(now())));
    let mut is_sure = sendings == 0 && !may_have_lost && !vatkeep_sdk::kernel_may_have_lost_state();
    if !is_sure && terms.deadline < now() {
        // A lost history may have sent it with other details.
        let bar = (name.0.clone(), terms.deadline, terms.account);
        is_sure = match barring::bar(bank, terms.account, &[bar]).await {
            Ok(are_over) => are_over == [true],
            Err(_) => crate::bank::funds_if_any(bank, terms.account).await?.is_none(),
        };
    }
    let state = id_state(bank, key).await?;
    this.update(|it| match (state, &error) {
        _ if it.open_entry(name).is_none_or(|it| it.terms != terms) => {}
        (IdState::Paid, _) | (IdState::TooOld, None) => it.forget(name, &paid_otherwise(name)),
        (IdState::Refunded, _) => it.refund(&[(name.clone(), refunded_before())]),
        (IdState::Unused, Some(_)) if may_pay => {
            _ = it.dispatch(this, std::slice::from_ref(name), |_, _| true)
        }
        (IdState::Unused | IdState::TooOld, Some((code, reason))) if is_sure || state == IdState::TooOld => {
            it.forget(name, &refusal(code, reason.clone().unwrap_or_default()))
        }
        _ => {}
    });
    Ok(())
}
