//! A client's call: taking its settlement, and getting the answer to it.

use std::rc::Rc;

use vatkeep_sdk::{Eventual, prelude::*};

use super::{
    Desk, Escrow, Settlement, Status, WaitUntil,
    attempt::{Head, Terms, Try},
    book::Found,
    deadline::Deadline,
    flight::{Aloft, Flight},
    known::{Known, unknown_ledger},
    links::{Flow, Link},
    lone::Lone,
    routes::{Atlas, Routes},
    tellers::UNCONFIRMED,
    when::fingerprint,
};
use crate::{
    Cause, DEFAULT_TIMEOUT_MS, Refusal,
    id::{Id, locked_deal_name},
    wire::Move,
};

/// What a client's call does after a crank's work.
#[record]
pub(super) enum Next {
    Now(Status),
    /// The usual answer, which need not be saved.
    Applied,
    Later(Promise<Status>),
    Alone(Lone, Vec<Promise<()>>),
    Fly(u64, Flight),
    /// The try waits for its `when`, and this is the promise of its answer.
    Watch(u64, Promise<Status>),
    Known(Box<Known>),
}

impl Next {
    /// To throw would take the crank back.
    pub fn answer(answer: Result<Status>) -> Self {
        answer.map_or_else(|error| Self::Later(Promise::rejected(error)), Self::Now)
    }

    /// For a call that cannot wait.
    pub fn into_promise(self) -> Promise<Status> {
        match self {
            Self::Later(answer) => answer,
            Self::Now(status) => {
                let (answer, reply) = Promise::open();
                reply.fulfil(status);
                answer
            }
            _ => unreachable!("the call cannot wait"),
        }
    }
}

#[tails]
impl Next {
    pub async fn take(
        self,
        this: Ref<Escrow>,
        id: String,
        when: Option<Promise>,
    ) -> Result<Eventual<Status>> {
        match self {
            Self::Now(status) => Ok(Eventual::Now(status)),
            Self::Later(answer) => Ok(Eventual::Later(answer)),
            Self::Applied => Ok(Eventual::Now(Status::committed(id, true))),
            Self::Alone(lone, answers) => tail!(Escrow::settling(this, lone, answers, id)),
            Self::Fly(number, flight) => tail!(Escrow::still_settling(this, number, flight, id)),
            Self::Watch(number, answer) => {
                let payer = this.read(|escrow| escrow.attempt(number)?.payer());
                tail!(Escrow::await_when(this, number, answer, when.expect("it has a `when`"), id, payer))
            }
            Self::Known(known) => known.answer(when).await.map(Eventual::Now),
        }
    }
}

#[tails]
pub(super) async fn settle(
    this: Ref<Escrow>,
    settlement: Settlement,
    desk: Option<Ref<Desk>>,
) -> Result<Eventual<Status>> {
    this.update(|escrow| escrow.begin(this, &settlement, desk))?
        .take(this, settlement.id, settlement.when)
        .await
}

impl Escrow {
    fn begin(&mut self, this: Ref<Self>, settlement: &Settlement, desk: Option<Ref<Desk>>) -> Result<Next> {
        desk.map_or(Ok(()), |desk| self.check_gift(desk))?;
        let (id, is_operator) = (Id::of(&settlement.id), desk.is_none());
        let payer = settlement.id_per_payer.then(|| self.only_payer(this, &settlement.legs)).transpose()?;
        if let Some(found) = self.find_by(&settlement.id, &id, payer.as_ref()) {
            // A restored arbiter has lost the secret, but shows the very promise that the deal waits for.
            if !matches!(&found, Found::Kept(kept) if kept.when.is_some() && kept.when == settlement.when.map(fingerprint))
            {
                settlement.check_secret()?;
            }
            let scope = self.check_repeater(&settlement.legs);
            if scope.is_ok()
                && let Some(next) = self.take_when(this, &found, settlement, is_operator)?
            {
                return Ok(next);
            }
            if self.may_have_had_outcome(&settlement.id, payer.as_ref()) {
                return Err(Cause::UnderWay.refusal(UNCONFIRMED));
            }
            if let Err(why) = scope {
                return Err(unknown_ledger(&found.status(), &why));
            }
            return self
                .recognise(this, settlement, found, is_operator)
                .map(|known| Next::Known(known.into()));
        }
        let mut atlas = Atlas::default();
        let (attempt, links) = self.draft(this, &mut atlas, id, settlement, is_operator)?;
        let has_company = self.queue.has_company(&attempt);
        self.counts.admitted += 1;
        let number = self.counts.admitted;
        let mut round = vec![self.enter(number, attempt)];
        let aloft = if has_company {
            // The crank that sends many is the one that others wait behind.
            let attempt = &mut round[0].attempt;
            atlas.check_links(attempt, &links)?;
            attempt.sealed = self.secret().seal(number, &attempt.id, &attempt.terms);
            self.gather(this, &round);
            Aloft::default()
        } else {
            // Nothing has left yet, so to throw takes back the other reserves, and tells the client to try again.
            let (sent, refusal) = self.post_by(this, &mut round, None, links);
            refusal.map_or(Ok(()), Err)?;
            Aloft::of(&round, sent)
        };
        let has_when = settlement.when.is_some();
        let next = self.go_on_alone(this, number, round, aloft, !has_when);
        Ok(if has_when { Next::Watch(number, next.into_promise()) } else { next })
    }

    /// For a settlement whose ID is new.
    #[inline(always)]
    pub(super) fn draft(
        &mut self,
        this: Ref<Self>,
        atlas: &mut Atlas,
        id: Id,
        settlement: &Settlement,
        is_operator: bool,
    ) -> Result<(Try, Vec<Rc<Link>>)> {
        settlement.check()?;
        // An ID that is its payer's own is judged by that ledger, which may know that it is unused.
        if !settlement.id_per_payer {
            self.retention.check(&id)?;
        }
        let Settlement { legs, timeout_ms, when, note, wait_until, reference, .. } = settlement;
        let (timeout_ms, has_when) = (timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS), when.is_some());
        let timeout_ms =
            settlement.deadline.map_or(timeout_ms, |it| it.0.saturating_sub(now().0).min(timeout_ms));
        let (mut routes, mut memos) = (Routes::default(), Vec::new());
        for (place, leg) in (0..).zip(legs) {
            let (it, currency) =
                (Move { leg: place, account: leg.account, amount: leg.amount }, leg.currency.as_deref());
            let part = self
                .ledger_in(this, atlas, leg, is_operator)
                .and_then(|ledger| self.route(this, (atlas, &mut routes), ledger, it, currency));
            let part = part.map_err(|error| match error.data::<Refusal>() {
                Some(refusal) => refusal.code.refusal(format!("leg {place}: {error}")),
                None => format!("leg {place}: {error}").into(),
            })?;
            memos.extend(leg.memo.as_ref().map(|memo| (part, memo)));
        }
        for (ledger, link) in routes.links().filter(|(_, link)| link.flow == Flow::Stalled) {
            Self::probe(link, ledger, (!has_when).then_some(timeout_ms)).settled().transpose()?;
        }
        let ((parts, links), reference, is_early) =
            (routes.into_parts()?, reference.clone(), *wait_until == WaitUntil::Decided);
        let mut attempt = Try::new(
            id,
            Terms {
                submitted: now(),
                parts,
                reference,
                timeout_ms,
                has_when,
                is_early: false,
                when_from: settlement.when_from.clone(),
                id_per_payer: settlement.id_per_payer,
                deadline: settlement.deadline.map(Deadline::at),
            },
            Head {
                is_early,
                may_wait: settlement.may_wait,
                ..Head::new(Moment::now().0, timeout_ms, has_when)
            },
        );
        memos.into_iter().for_each(|(part, memo)| attempt.parcels[part].memo.extend_from_slice(memo));
        attempt.note =
            note.clone().filter(|_| locked_deal_name(&settlement.id).is_none()).unwrap_or_default();
        attempt.when = when.map(fingerprint);
        self.witnesses.check(&attempt)?;
        Ok((attempt, links))
    }
}
