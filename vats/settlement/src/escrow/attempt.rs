//! A try, as its escrow keeps it: one row, and the rules by which its ledgers' answers change that. It uses only the kernel's clocks.
//!
//! A try *ends* once. It commits if every ledger holds its share in time. It is refunded if one declines or the time is up,
//! and dropped if one cannot say whether the ID was paid, or the kernel whether the time is up. That frees every hold at once.
//!
//! Its *outcome* is only what ledgers have confirmed, since any ID may have been paid through another escrow, and this one
//! may yet lose its disk. Either needs a ledger at [another kernel](super::beside), and a refund also needs every payer's. A try
//! that comes to no outcome is forgotten, and its client gets an error.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use super::{Label, Outcome, Posting, Status, beside::Duties, evidence::Delay, witnessed::Witnessed};
use crate::{
    Cause, Refusal, Side,
    cause::Reason,
    id::{Id, IdKey},
    packing::Fixed,
    wire::{End, Move, Objection, Owner},
};

/// All that is needed to rebuild a try, but for its number and ID.
#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
pub(super) struct Terms {
    pub submitted: Time,
    pub parts: Vec<Part>,
    pub reference: Option<String>,
    pub timeout_ms: u64,
    pub has_when: bool,
    /// Version 0.6 began it, and may have told its client of a commit that no ledger has.
    pub is_early: bool,
    pub when_from: Option<String>,
    pub id_per_payer: bool,
}

/// The legs at one ledger.
#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
pub(super) struct Part {
    pub ledger: String,
    /// The name that its client gave, if that is of a ledger which is split.
    pub named: Option<String>,
    pub moves: Vec<Move>,
    /// Parts in one currency have the same number.
    pub currency: usize,
    pub keeps_terms: bool,
    /// Its ledger is at the escrow's kernel. Only [`Try::new`] reads this.
    #[serde(skip)]
    pub is_beside: bool,
}

impl Part {
    pub fn name(&self) -> &String {
        self.named.as_ref().unwrap_or(&self.ledger)
    }

    pub fn pays(&self) -> bool {
        self.moves.iter().any(|it| it.amount < 0)
    }
}

/// What a part's ledger has of it.
#[derive(Clone, Copy, PartialEq, Default)]
pub(super) enum Stage {
    /// It has yet to vote.
    #[default]
    Asked,
    Held,
    /// It never ran the reserve.
    Absent,
    /// It has been lost or is failing, and may have anything.
    Unknown,
    /// It has yet to say whether the try that paid the ID had these legs.
    Recalled,
    Done,
    /// It holds a deal, and has yet to confirm its mark.
    Unmarked,
    /// It had agreed to a deal, and was restored. It has yet to say whether its hold still has the money and the key.
    Revived,
}

#[derive(Default)]
pub(super) struct Progress {
    pub stage: Stage,
    /// A message awaits the ledger's answer.
    pub is_sent: bool,
    pub duties: Duties,
    /// Until the reserve has left.
    pub memo: Bytes,
    /// Where the try's `row` has the ledger's name, if it does.
    pub name: Range<usize>,
}

/// Why a try that did not commit cannot be called refunded.
#[derive(Serialize, Deserialize)]
pub(super) enum Bar {
    Refused(Reason),
    /// Another has paid the ID. Once this one's holds are freed, the ledgers are asked whether that had the same legs.
    Paid {
        owner: Owner,
        is_asked: bool,
    },
    /// A ledger wants a firm reserve, and the others have agreed. Once its holds are freed, a firm try takes its place. A
    /// second reserve under its own number would follow later ones, and a restored ledger would not ask for it.
    Deferred,
}

pub(super) struct Try {
    pub id: Id,
    pub terms: Fixed<Terms>,
    /// Its client is answered as soon as it has an outcome.
    pub is_early: bool,
    /// These three repeat the terms, which few cranks unpack.
    pub leg_count: u32,
    pub has_when: bool,
    pub id_per_payer: bool,
    /// One for each part.
    pub progress: Vec<Progress>,
    /// Until it has finished.
    pub note: Bytes,
    pub begun: Moment,
    /// Its sealed terms, while its reserves wait for company.
    pub sealed: Bytes,
    /// The answers that were slow to come.
    pub timeline: Vec<Delay>,
    /// When each part's ledger applied its commit, by that one's clock, or else zero.
    pub applied: Vec<Time>,
    /// What it was read from.
    pub row: Bytes,
    /// The fingerprint of its condition.
    pub when: Option<u64>,
    /// The last moment at which it may commit. It has none while it waits for its condition.
    pub due: Option<Moment>,
    pub end: Option<End>,
    pub reason: Option<Box<Reason>>,
    pub bar: Option<Box<Bar>>,
    pub outcome: Outcome,
    /// Its client waits on a promise in `replies`.
    pub has_reply: bool,
    /// Its client has had an error, and its ID may be another try's. So it never has an outcome.
    pub is_refused: bool,
    /// Its ledgers have just agreed to the same legs, or it has only one.
    pub is_firm: bool,
    pub may_wait: bool,
    /// It is a file's, so no client decides whether it is repeated.
    pub is_item: bool,
    pub witnessed: Option<Box<Witnessed>>,
}

/// What a part's ledger must be sent next.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Owed {
    Reserve,
    Mark,
    End(End),
    Recall,
}

fn is_lost(error: &Error) -> bool {
    let is_gone = matches!(
        error.code(),
        Some(Code::PeerRestarted { .. } | Code::PeerRetired | Code::NoSuchObject | Code::VatTerminated)
    );
    is_gone || error.data::<Refusal>().is_some()
}

impl Try {
    pub fn new(id: Id, terms: Terms, begun: Moment) -> Self {
        let (note, when, due, end, reason, bar, outcome, has_reply, is_refused) = Default::default();
        let progress = terms.first_progress();
        Self {
            id,
            is_firm: terms.parts.len() == 1,
            may_wait: false,
            is_item: false,
            witnessed: None,
            leg_count: terms.parts.iter().map(|part| part.moves.len() as u32).sum(),
            is_early: terms.is_early,
            has_when: terms.has_when,
            id_per_payer: terms.id_per_payer,
            begun,
            sealed: Bytes::new(),
            timeline: Vec::new(),
            applied: Vec::new(),
            row: Bytes::new(),
            terms: Fixed::new(terms),
            progress,
            note,
            when,
            due,
            end,
            reason,
            bar,
            outcome,
            has_reply,
            is_refused,
        }
    }

    /// The account whose own ID it has.
    pub fn payer(&self) -> Option<Side> {
        let part = self.id_per_payer.then(|| self.terms.parts.iter().find(|part| part.pays()))??;
        let account = part.moves.iter().find(|it| it.amount < 0)?.account;
        Some(Side { ledger: part.name().clone(), account })
    }

    pub fn key(&self, salt: u64) -> IdKey {
        self.id.key_of(self.payer().as_ref(), salt)
    }

    pub fn owes(&self, part: usize) -> Option<Owed> {
        match (&self.progress[part], self.end) {
            (Progress { is_sent: true, .. } | Progress { stage: Stage::Done, .. }, _) => None,
            (Progress { stage: Stage::Recalled, .. }, _) => self.owner().map(|_| Owed::Recall),
            (Progress { stage: Stage::Asked, .. }, None) => Some(Owed::Reserve),
            (Progress { stage: Stage::Revived, .. }, None | Some(End::Refunded)) => Some(Owed::Reserve),
            (Progress { stage: Stage::Unmarked, .. }, None) => Some(Owed::Mark),
            _ if self.waits_to_end(part) => None,
            (_, end) => end.map(Owed::End),
        }
    }

    pub fn owes_anything(&self) -> bool {
        (0..self.progress.len()).any(|part| self.owes(part).is_some())
    }

    pub fn all(&self, stage: Stage) -> bool {
        self.progress.iter().all(|it| it.stage == stage)
    }

    pub fn is_finished(&self) -> bool {
        self.all(Stage::Done) && self.unwitnessed().is_none()
    }

    pub fn is_funded(&self) -> bool {
        self.end.is_none() && self.due.is_none() && self.all(Stage::Held) && self.unwitnessed().is_none()
    }

    /// Whether its client may be answered at any one ledger's confirmation.
    pub fn needs_one_answer(&self) -> bool {
        self.is_early && self.end == Some(End::Committed) && self.outcome == Outcome::Pending
    }

    pub fn is_revived(&self) -> bool {
        self.progress.iter().any(|it| it.stage == Stage::Revived)
    }

    /// Whether it waits for no ledger but those that are lost.
    fn is_over(&self) -> bool {
        self.unwitnessed().is_none()
            && (0..)
                .zip(&self.progress)
                .all(|(part, it)| matches!(it.stage, Stage::Done | Stage::Unknown) || self.waits_to_end(part))
    }

    /// Ends it without a commit. The first end stands.
    pub fn abort(&mut self, end: End, reason: Reason) {
        if self.end.is_none() {
            (self.end, self.reason) = (Some(end), Some(reason.into()));
        } else if self.is_deferred() {
            (self.reason, self.bar) = (Some(reason.into()), None);
        }
    }

    /// Whether it is deferred, and its keys are free for a firm try. A payee's link brings the drop before that one's reserve.
    pub fn makes_way(&self) -> bool {
        self.is_deferred()
            && self
                .terms
                .parts
                .iter()
                .zip(&self.progress)
                .all(|(part, it)| it.stage == Stage::Done || !part.pays())
    }

    pub fn is_deferred(&self) -> bool {
        matches!(self.bar.as_deref(), Some(Bar::Deferred)) && !self.is_refused
    }

    /// Its terms are unpacked only after an outage.
    fn may_be_late(&self, now: Moment, due: Moment) -> bool {
        !self.begun.uncounted().is_zero()
            && now + Moment(due.0.saturating_sub(self.terms.timeout_ms)).uncounted() > due
    }

    /// For a try that every ledger holds, and that may be late. A file would repeat an item that is dropped, with a new timeout,
    /// so one that is late by the wall clock is left to time out. That clock thus picks between two ends that are both safe.
    fn drop_unless_overdue_item(&mut self) {
        let is_overdue = now().0.saturating_sub(self.terms.submitted.0) > self.terms.timeout_ms;
        if !(self.is_item && is_overdue) {
            let text = "the escrow could not measure an outage, so the timeout may have passed";
            self.abort(End::Dropped, Reason::new(Cause::Busy, text));
        }
    }

    /// Does what follows from the answers so far. The clock is read in the crank that decides, since those may have waited
    /// in the vat's queue, through an outage too. With no moment it decides nothing.
    pub fn advance(&mut self, now: Option<Moment>) {
        if let (None, Some(due), Some(now)) = (self.end, self.due, now) {
            if now > due {
                self.abort(End::Refunded, Reason::timed_out());
            } else if self.all(Stage::Held) && self.may_be_late(now, due) {
                self.drop_unless_overdue_item();
            } else if self.all(Stage::Held) {
                self.end = Some(End::Committed);
            }
        }
        let has_voted = |it: &Progress| matches!(it.stage, Stage::Held | Stage::Absent);
        if self.end.is_none()
            && now.is_some()
            && self.progress.iter().all(has_voted)
            && !self.all(Stage::Held)
        {
            self.abort(End::Dropped, Reason::new(Cause::Busy, "a ledger has put it off"));
            self.bar = Some(Bar::Deferred.into());
        }
        if matches!(self.end, None | Some(End::Committed)) {
            return;
        }
        if self.has_when && !self.may_be_revived() {
            self.let_all_end();
        }
        let needs_payers = self.end == Some(End::Refunded) && self.bar.is_none();
        // Once one ledger has failed to confirm a repeat, the others have no try to be asked about.
        let has_owner = self.owner().is_some();
        for (progress, part) in self.progress.iter_mut().zip(&self.terms.parts) {
            if progress.stage == Stage::Recalled && !progress.is_sent && !has_owner {
                progress.stage = Stage::Done;
            }
            if matches!(progress.stage, Stage::Asked | Stage::Absent) && !progress.is_sent {
                let is_needed = needs_payers && (part.pays() || progress.duties.keeps_refund);
                let stage = if is_needed { Stage::Absent } else { Stage::Done };
                *progress = Progress { stage, duties: progress.duties, ..Progress::default() };
            }
        }
        if self.is_over()
            && let Some(Bar::Paid { is_asked: is_asked @ false, .. }) = self.bar.as_deref_mut()
        {
            *is_asked = true;
            if self.is_finished() {
                self.progress.iter_mut().for_each(|it| it.stage = Stage::Recalled);
            } else {
                self.doubt_repeat(Reason::new(Cause::UnderWay, "and another cannot be asked about it"));
            }
        }
    }

    /// Takes a ledger's answer to what its part was sent.
    pub fn hear(&mut self, part: usize, objection: Option<Objection>) {
        let progress = &mut self.progress[part];
        let stage = progress.stage;
        progress.is_sent = false;
        progress.stage = match (stage, &objection) {
            (Stage::Asked | Stage::Revived | Stage::Unmarked, None) => Stage::Held,
            _ => Stage::Done,
        };
        if let Some(objection) = objection {
            self.hear_objection(part, stage, objection);
        } else if matches!(stage, Stage::Asked | Stage::Revived) {
            self.note_agreement(part, stage == Stage::Asked);
        }
    }

    #[cold]
    fn hear_objection(&mut self, part: usize, stage: Stage, objection: Objection) {
        let trimmed = |reason: Reason| Reason::new(reason.code, reason.text);
        match (stage, objection) {
            (Stage::Recalled, Objection::Refused(reason)) => self.doubt_repeat(reason),
            (Stage::Recalled, _) => {
                self.doubt_repeat(Reason::new(Cause::UnderWay, "and has not said how it ended"))
            }
            // Only the escrow knows when the time is up. A ledger gives its hook a minute for a deal, whatever that has left.
            (Stage::Asked | Stage::Revived, Objection::Declined(Reason { code: Cause::TimedOut, .. })) => {
                self.abort(End::Refunded, Reason::new(Cause::Screened, "a ledger's hook has not answered"))
            }
            (Stage::Asked | Stage::Revived, Objection::Declined(reason)) => {
                // A revoked mandate stores nothing.
                if reason.code == Cause::NotAllowed && self.progress[part].duties.keeps_refund {
                    self.progress[part].stage = Stage::Absent;
                }
                self.abort(End::Refunded, trimmed(reason))
            }
            // It is closed, and is asked again.
            (Stage::Unmarked, Objection::Lost)
            | (Stage::Revived, Objection::Refused(Reason { code: Cause::LedgerUnavailable, .. })) => {
                self.progress[part].stage = stage
            }
            (Stage::Unmarked | Stage::Revived, Objection::Refused(reason)) => {
                self.progress[part].stage = Stage::Held;
                self.refuse(part, trimmed(reason));
            }
            (Stage::Asked, Objection::Deferred) if !self.is_firm => self.progress[part].stage = Stage::Absent,
            _ if self.end == Some(End::Committed) => self.progress[part].stage = Stage::Unknown,
            (_, Objection::Refused(reason)) => self.refuse(part, trimmed(reason)),
            (_, Objection::Deferred) => {
                self.refuse(part, Reason::new(Cause::Busy, "a ledger has put it off"))
            }
            (_, Objection::Paid(owner))
                if self.is_refused || !self.terms.parts[part].pays() || !owner.is_short() =>
            {
                self.refuse(part, Reason::new(Cause::IdUsed, "a ledger says that it has been paid"));
            }
            (_, Objection::Paid(owner)) => {
                self.abort(End::Dropped, Reason::new(Cause::IdUsed, "it has been paid"));
                self.bar = Some(Bar::Paid { owner, is_asked: false }.into());
            }
            (_, Objection::Declined(_) | Objection::Lost | Objection::Screening) => {
                self.progress[part].stage = Stage::Unknown
            }
        }
    }

    /// Its ledger holds it, whatever became of the call that asked for the vote.
    #[cold]
    pub fn lose_vote(&mut self, part: usize, error: &Error) {
        if error.is_backpressure() {
            (self.progress[part].stage, self.progress[part].is_sent) = (Stage::Held, false);
            return self.abort(End::Dropped, Reason::new(Cause::Busy, error.to_string()));
        }
        (self.progress[part].stage, self.progress[part].is_sent) = (Stage::Unknown, false);
        self.refuse(part, Reason::new(Cause::LedgerUnavailable, error.to_string()));
    }

    /// The refusal of a ledger that need not keep a refund takes nothing from that.
    fn refuse(&mut self, part: usize, reason: Reason) {
        self.abort(End::Dropped, reason.clone());
        if self.end == Some(End::Dropped) || self.keeps_refund(part) {
            self.bar.get_or_insert_with(|| Bar::Refused(reason).into());
        }
    }

    /// One ledger's word that the legs differ counts for more than another's that it cannot tell yet.
    fn doubt_repeat(&mut self, Reason { code, text }: Reason) {
        if !matches!(self.bar.as_deref(), Some(Bar::Refused(Reason { code: Cause::IdUsed, .. }))) {
            let text = format!("a ledger has met an earlier try of this ID, {text}");
            self.bar = Some(Bar::Refused(Reason::new(code, text)).into());
        }
    }

    /// Takes the failure of the whole message that a part was in. A reserve is never sent again.
    #[cold]
    pub fn fail(&mut self, part: usize, error: &Error) {
        let (is_busy, is_lost) = (error.is_backpressure(), is_lost(error));
        let may_have_run = error.effect().is_some_and(|effect| effect != Effect::DidNotRun)
            || error.code().is_none() && !is_lost;
        let code = match (is_busy, is_lost) {
            (true, _) => Cause::Busy,
            (_, true) => Cause::LedgerUnavailable,
            _ => Cause::Declined,
        };
        let reason = Reason::new(code, error.to_string()).at(self.terms.parts[part].moves[0].leg);
        let pays = self.terms.parts[part].pays();
        self.progress[part].is_sent = false;
        self.progress[part].stage = match self.progress[part].stage {
            Stage::Asked => {
                // Neither is a reason to use up an ID, and a refund would need room at the payer's ledger.
                if is_lost || is_busy && pays {
                    self.refuse(part, reason);
                } else {
                    self.abort(End::Refunded, reason);
                }
                if may_have_run { Stage::Unknown } else { Stage::Absent }
            }
            stage @ (Stage::Unmarked | Stage::Revived) => stage,
            stage if is_busy => stage,
            Stage::Recalled => {
                self.doubt_repeat(Reason::new(
                    Cause::UnderWay,
                    format!("and one has not said how it ended ({})", reason.text),
                ));
                Stage::Done
            }
            Stage::Absent if !may_have_run => {
                self.refuse(part, reason);
                Stage::Done
            }
            _ => Stage::Unknown,
        };
    }

    /// What may be said of it. A commit `is_confirmed` once a ledger at another kernel has it.
    pub fn proven_outcome(&self, is_confirmed: bool) -> Outcome {
        match (self.end, self.bar.as_deref()) {
            _ if self.unwitnessed().is_some() => Outcome::Pending,
            (Some(End::Committed), _) if is_confirmed || self.is_witnessed() || self.is_finished() => {
                Outcome::Committed
            }
            (Some(End::Refunded), None) if self.has_kept_refund() => Outcome::Refunded,
            (_, Some(Bar::Paid { .. })) if self.is_finished() && !self.has_when => Outcome::Committed,
            _ => Outcome::Pending,
        }
    }

    /// What its client is told, once no more is to be waited for.
    pub fn answer(&self) -> Option<Result<Status>> {
        let has_outcome = self.outcome != Outcome::Pending;
        let is_due = self.is_over() && self.end.is_some() || has_outcome && self.is_early;
        if !is_due || self.makes_way() && self.has_reply {
            return None;
        }
        let may_yet_have_one = self.end != Some(End::Dropped) && self.bar.is_none();
        Some(if has_outcome || may_yet_have_one { Ok(self.status()) } else { Err(self.refusal()) })
    }

    #[cold]
    fn refusal(&self) -> Error {
        let unexplained = Reason::new(Cause::UnderWay, "it was dropped");
        let first = self.reason.as_deref().unwrap_or(&unexplained);
        let (code, text) = match self.bar.as_deref() {
            Some(Bar::Paid { .. }) => {
                let text = format!("`{}` was committed without this `when`; this try moved nothing", self.id);
                return Error::new(text).with_data(&Status::committed(self.id.to_string(), true));
            }
            Some(Bar::Refused(last)) if last != first && first.code != Cause::IdUsed => {
                (last.code, format!("{}, and it cannot be called refunded ({})", first.text, last.text))
            }
            Some(Bar::Refused(last)) => (last.code, last.text.clone()),
            None | Some(Bar::Deferred) => (first.code, first.text.clone()),
        };
        let advice = if code.is_passing() { ", and may be repeated" } else { "" };
        code.refusal(format!("{text}; this try moved nothing{advice}"))
    }

    pub fn status(&self) -> Status {
        let (outcome, mut in_doubt) = (self.outcome, Vec::new());
        for part in (0..self.progress.len()).filter(|&part| self.progress[part].stage == Stage::Unknown) {
            in_doubt.extend(self.terms.parts[part].moves.iter().map(|it| it.leg));
        }
        in_doubt.sort_unstable();
        let reason = self.reason.as_ref().filter(|_| outcome == Outcome::Refunded);
        let (code, reason) = reason.map(|it| (it.code, it.text.clone())).unzip();
        let applied = outcome != Outcome::Pending && self.is_finished();
        let funded = self.is_funded();
        let (id, payer) = (self.id.clone().into(), self.payer());
        Status { id, outcome, applied, funded, code, reason, in_doubt, pruned: false, payer }
    }

    pub fn postings(&self) -> Vec<Posting> {
        let mut legs = Vec::new();
        for part in &self.terms.parts {
            let ledger = || Label::Connected(part.name().clone());
            legs.extend(part.moves.iter().map(|&Move { leg, account, amount }| Posting {
                leg,
                ledger: ledger(),
                account,
                amount,
            }));
        }
        legs.sort_unstable_by_key(|it| it.leg);
        legs
    }

    /// The try that had paid its ID.
    pub fn owner(&self) -> Option<&Owner> {
        if let Bar::Paid { owner, .. } = self.bar.as_deref()? { Some(owner) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_ledger_is_asked_about_a_repeat_once_another_cannot_say() {
        let part = |amount| {
            let moves = vec![Move { leg: 0, account: 1, amount }];
            Part {
                ledger: "bank".into(),
                named: None,
                moves,
                currency: 0,
                keeps_terms: true,
                is_beside: false,
            }
        };
        let (submitted, reference, timeout_ms, has_when, is_early, when_from) = Default::default();
        let terms = Terms {
            submitted,
            parts: vec![part(-5), part(5)],
            reference,
            timeout_ms,
            has_when,
            is_early,
            when_from,
            id_per_payer: false,
        };
        let mut repeat = Try::new(Id::of("x"), terms, Moment(0));
        repeat.hear(0, Some(Objection::Paid(Owner::default())));
        repeat.advance(None);
        assert!(repeat.owes(1) == Some(Owed::Recall));
        repeat.hear(0, Some(Objection::Refused(Reason::new(Cause::UnderWay, "held"))));
        repeat.advance(None);
        assert!(!repeat.owes_anything() && repeat.is_finished());
    }
}
