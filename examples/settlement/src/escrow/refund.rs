//! How a try ends if it cannot commit.
//!
//! Any ID may have been paid through another escrow, or by this one in a history that was lost. Only the paying accounts'
//! ledgers know. So a settlement is *refunded* only once each of them has given this try its key, by a hold, or has said
//! that the key is used up. Every hold is freed meanwhile, so waiting for that freezes nothing.
//!
//! Otherwise the try is *dropped*: its holds are withdrawn with their keys, the escrow forgets it, and its client gets an
//! error, or the outcome of the try that it [repeats](super::repeat). A ledger that is closed is no reason to use up an ID,
//! so that drops a try too. So does a payer's that has no room, since a refund would need some.

use vatkeep_sdk::prelude::*;

use super::{
    Attempt, Escrow, Reason, Run, Status,
    book::Verdict,
    room::{is_room, pause_if_refused},
    run::Sent,
};
use crate::{
    HoldCalls, MandateCalls,
    ledger::{Earlier, is_closed},
};

/// For each leg, the latest call that frees its hold or uses up its key, or the wait for room to make that.
pub(super) type Endings = Vec<Option<Promise<()>>>;

#[record]
enum Step {
    Refund,
    /// With what a ledger has said, if that is why.
    Drop(Option<Reason>),
    /// As that, but these legs may still be on hold.
    List(Vec<(u32, String)>),
    Repeat,
    Wait {
        endings: Endings,
        open: Vec<Attempt>,
        rooms: Vec<Promise<()>>,
    },
}

/// A leg, and all that its ledger has answered.
struct Heard {
    sent: Sent,
    payer: Option<u64>,
    /// Its ledger may have been restored and reopened since it answered the reserve.
    is_stale: bool,
    reserve: Option<Result<()>>,
    ending: Option<Promise<()>>,
    end: Option<Result<()>>,
}

fn has_met_it(refusal: &Error) -> bool {
    refusal.data().is_some_and(|earlier: Earlier| !earlier.is_decline())
}

impl Sent {
    /// The ledger's word that it has had this ID before.
    pub fn met_before(&self) -> Option<Error> {
        self.refusal().filter(has_met_it)
    }
}

impl Heard {
    fn refusal(&self) -> Option<&Error> {
        self.reserve.as_ref()?.as_ref().err()
    }

    fn is_held(&self) -> bool {
        self.reserve == Some(Ok(()))
    }

    /// A ledger of version 0.5 has no keys, and so no `withdraw`.
    fn needs_release(&self) -> bool {
        self.is_held()
            && matches!(&self.end, Some(Err(error)) if error.message().contains("withdraw") && error.code() == Some(Code::NoSuchMethod))
    }

    /// Why its ending has failed for good.
    fn failure(&self) -> Option<&Error> {
        let error = self.end.as_ref()?.as_ref().err()?;
        (!error.is_backpressure() && !is_room(error) && !self.needs_release()).then_some(error)
    }

    fn is_repeat(&self) -> bool {
        self.refusal().into_iter().chain(self.failure()).any(has_met_it)
    }

    fn is_used_up(&self) -> bool {
        let says_so = |refusal: &Error| {
            !self.is_stale && refusal.data().is_some_and(Earlier::is_decline) || self.end == Some(Ok(()))
        };
        self.payer.is_some() && self.refusal().is_some_and(says_so)
    }

    /// The try's holds are then withdrawn with their keys, so no later answer can make a refund of it.
    fn is_put_off(&self) -> bool {
        self.refusal().is_some_and(|it| is_closed(it) || self.payer.is_some() && it.is_backpressure())
    }

    fn allows_refund(&self) -> bool {
        let has_key = self.is_held() && (!self.is_stale || self.end == Some(Ok(())));
        !self.is_repeat() && !self.is_put_off() && (self.payer.is_none() || has_key || self.is_used_up())
    }

    /// A ledger that has lost its state, or its link for good, lists its own holds.
    fn doubt(&self) -> Option<String> {
        let error = self.refusal().or(self.failure()).filter(|_| !self.sent.declined())?;
        (!matches!(error.code(), Some(Code::PeerRestarted { .. } | Code::PeerRetired)))
            .then(|| error.to_string())
    }
}

fn first_reason<'a>(legs: &'a [Heard], said: impl Fn(&'a Heard) -> Option<&'a Error>) -> Option<Reason> {
    legs.iter().enumerate().find_map(|(place, leg)| Some(Reason::of_leg(place, said(leg)?)))
}

impl Escrow {
    fn hear(&self, run: &Run, endings: &Endings) -> Vec<Heard> {
        let legs = run.legs.iter().zip(self.kept(run.number, &run.id).postings());
        legs.map(|(&sent, leg)| {
            let ending = endings.get(leg.leg as usize).copied().flatten();
            let reserve = sent.hold.settled().map(|answer| answer.map(drop));
            let payer = (leg.amount < 0).then_some(leg.account);
            let is_stale = payer.is_some() && self.is_former(run.number, &leg.ledger);
            Heard { sent, payer, is_stale, reserve, ending, end: ending.and_then(Promise::settled) }
        })
        .collect()
    }

    /// Whether the answers to its reserves are enough for that.
    pub(super) fn may_refund(&self, run: &Run) -> bool {
        self.hear(run, &Endings::new()).iter().all(Heard::allows_refund)
    }

    fn step_to_refund(&mut self, this: Ref<Self>, run: &Run, endings: &Endings) -> Step {
        let legs = self.hear(run, endings);
        let is_repeat = legs.iter().any(Heard::is_repeat);
        let put_off = first_reason(&legs, |leg| leg.refusal().filter(|_| leg.is_put_off()));
        let is_restored = run.incarnation != incarnation();
        if is_restored && !is_repeat || legs.iter().all(Heard::allows_refund) {
            return Step::Refund;
        }
        let withheld = put_off.or_else(|| {
            let Reason { code, text } =
                first_reason(&legs, |leg| leg.failure().filter(|_| !leg.allows_refund()))?;
            Some(Reason::new(code, format!("the payer's ledger has not confirmed a refund ({text})")))
        });
        let is_dropped = is_repeat || withheld.is_some();
        let (mut endings, mut open, mut rooms) = (Endings::new(), Vec::new(), Vec::new());
        for (place, leg) in (0..).zip(&legs) {
            let Sent { ledger, hold, .. } = leg.sent;
            let is_due = leg.ending.is_none() || matches!(leg.end, Some(Err(_))) && leg.failure().is_none();
            let sent = match (&leg.end, leg.payer) {
                _ if leg.reserve.is_none() || !is_due => None,
                (Some(Err(error)), _) if error.is_backpressure() => {
                    let target = if leg.is_held() { hold.pipeline().cast() } else { ledger.cast() };
                    rooms.push(self.room(this, ledger, target));
                    rooms.last().copied()
                }
                _ if leg.is_held() && is_dropped && !leg.needs_release() => Some(hold.withdraw()),
                _ if leg.is_held() => Some(hold.release(&run.note)),
                (_, Some(account)) if !is_dropped && !leg.is_used_up() => {
                    Some(ledger.refund(&run.id, account))
                }
                _ => None,
            };
            let unanswered = leg.reserve.is_none().then(|| hold.cast());
            open.extend(
                sent.or(unanswered).or(leg.ending.filter(|_| leg.end.is_none())).map(|it| (place, it)),
            );
            endings.push(sent.or(leg.ending));
        }
        if !open.is_empty() {
            return Step::Wait { endings, open, rooms };
        }
        let doubts: Vec<_> =
            (0..).zip(&legs).filter_map(|(place, leg)| Some((place, leg.doubt()?))).collect();
        match (doubts.is_empty(), is_repeat) {
            (false, _) => Step::List(doubts),
            (true, true) => Step::Repeat,
            (true, false) => Step::Drop(withheld),
        }
    }
}

#[tails]
impl Run {
    /// Ends a settlement that cannot commit, as soon as the ledgers' answers allow.
    pub async fn refund(self, this: Ref<Escrow>, reason: Reason) -> Result<Status> {
        self.give_up(this, reason, Endings::new()).await
    }

    pub async fn give_up(self, this: Ref<Escrow>, reason: Reason, endings: Endings) -> Result<Status> {
        match this.update(|escrow| escrow.step_to_refund(this, &self, &endings)) {
            Step::Refund => self.conclude(this, Verdict::Refund(reason), &endings).await,
            Step::Repeat => tail!(Escrow::repeat(this, self, None::<String>)),
            Step::Drop(withheld) => {
                let Reason { code, text: said } = withheld.unwrap_or_else(|| reason.clone());
                let text = if said.contains(&reason.text) {
                    reason.text
                } else {
                    format!("{}, and {said}", reason.text)
                };
                self.refuse(
                    this,
                    code.refusal(format!("{text}; this try moved nothing, and may be repeated")),
                )
                .await
            }
            Step::List(doubts) => Ok(this.update(|escrow| {
                let decision = escrow.record(&self, &Verdict::Drop);
                escrow.doubt(&self, decision, &doubts);
                escrow.close(&self)
            })),
            Step::Wait { endings, open, rooms } => {
                pause_if_refused(&rooms).await;
                _ = first(&self.last_to_each_ledger(&open)).await;
                tail!(Escrow::give_up(this, self, reason, endings))
            }
        }
    }

    pub async fn refuse(self, this: Ref<Escrow>, error: Error) -> Result<Status> {
        this.update(|escrow| escrow.forget(self.number, &self.id));
        tail!(Escrow::refuse(this, error))
    }
}
