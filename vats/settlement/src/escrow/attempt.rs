//! A try, as this vat keeps it: its [life](vatkeep_settlement_core::escrow), with its ID, its terms, and what it carries
//! for its client. No rule of a try is here.

use std::ops::{Deref, DerefMut, Range};

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::escrow::{self as rules, Answer, Attempt, Bar, Clock, Failure, Site};
pub(super) use vatkeep_settlement_core::escrow::{Event, Owed, Stage};

use super::{
    Label, Outcome, Posting, Status, deadline::Deadline, evidence::Delay, replies::Seat, tries::Home,
};
use crate::{
    Cause, Refusal, Side,
    cause::Reason,
    id::{Id, IdKey},
    packing::{Fixed, append, put_bytes, put_count},
    wire::{Move, Objection, Owner},
};

pub(super) type Head = rules::HeadOf<Fixed<Terms>>;
pub(super) type Life = Attempt<Fixed<Terms>, Vec<rules::Part>>;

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
    #[serde(deserialize_with = "Deadline::read", skip_serializing_if = "Option::is_none")]
    pub deadline: Option<Deadline>,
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

impl Terms {
    pub fn head(&self, begun: Moment) -> Head {
        Head { is_early: self.is_early, ..Head::new(begun.0, self.timeout_ms, self.has_when) }
    }

    /// As `pack` would. Also says where that has each part's ledger.
    fn pack(&self) -> (Bytes, Vec<Parcel>) {
        let Self {
            submitted, parts, reference, timeout_ms, has_when, is_early, when_from, id_per_payer, ..
        } = self;
        let (mut packed, mut parcels) = (Vec::with_capacity(128), Vec::with_capacity(parts.len()));
        append(&mut packed, submitted);
        put_count(&mut packed, parts.len());
        for Part { ledger, named, moves, currency, keeps_terms, is_beside: _ } in parts {
            put_bytes(&mut packed, ledger.as_bytes());
            parcels.push(Parcel { name: packed.len() - ledger.len()..packed.len(), memo: Bytes::new() });
            append(&mut packed, &(named, moves, currency, keeps_terms));
        }
        append(&mut packed, &(reference, timeout_ms, has_when, is_early, when_from, id_per_payer));
        self.deadline.inspect(|_| append(&mut packed, &self.deadline));
        (packed.into(), parcels)
    }
}

impl rules::Terms for Fixed<Terms> {
    /// These two are rare, and a crank moves each try several times.
    type Reason = Box<Reason>;
    type Owner = Box<Owner>;
    /// A ledger's name.
    type Witness = String;

    fn pays(&self, part: usize) -> bool {
        self.parts[part].pays()
    }

    fn timeout_ms(&self) -> u64 {
        self.timeout_ms
    }

    fn submitted_ms(&self) -> u64 {
        self.submitted.0
    }

    fn deadline_ms(&self) -> Option<u64> {
        Deadline::ending(self.packed())
    }

    fn site(&self, part: usize) -> Site {
        let Part { is_beside, keeps_terms, .. } = self.parts[part];
        Site { is_beside, keeps_terms }
    }

    fn is_sound(owner: &Box<Owner>) -> bool {
        owner.is_short()
    }
}

/// The kernel's clocks, in the crank of this moment.
struct At(Moment);

impl Clock for At {
    fn now(&self) -> u64 {
        self.0.0
    }

    fn uncounted_since(&self, moment: u64) -> u64 {
        Moment(moment).uncounted().as_millis() as u64
    }

    fn wall_ms(&self) -> u64 {
        now().0
    }
}

/// What a try has for one of its ledgers.
#[derive(Clone, Default)]
pub(super) struct Parcel {
    /// Until the reserve has left.
    pub memo: Bytes,
    /// Where the source of the try's terms has the ledger's name, if that is known.
    pub name: Range<usize>,
}

pub(super) struct Try {
    pub id: Id,
    pub life: Life,
    /// These two repeat the terms, which few cranks unpack.
    pub leg_count: u32,
    pub id_per_payer: bool,
    /// One for each part.
    pub parcels: Vec<Parcel>,
    /// Until it has finished.
    pub note: Bytes,
    /// Its sealed terms, while its reserves wait for company.
    pub sealed: Bytes,
    /// The answers that were slow to come.
    pub timeline: Vec<Delay>,
    /// When each part's ledger applied its commit, by that one's clock, or else zero.
    pub applied: Vec<Time>,
    /// The fingerprint of its condition.
    pub when: Option<u64>,
    /// Its client [waits](super::replies): in its `seat`, or else on a promise of its own.
    pub has_reply: bool,
    pub seat: Option<Seat>,
    /// These three are as it was read.
    pub home: Home,
    pub stored_bytes: usize,
    pub was_undecided: bool,
}

impl Deref for Try {
    type Target = Life;

    fn deref(&self) -> &Life {
        &self.life
    }
}

impl DerefMut for Try {
    fn deref_mut(&mut self) -> &mut Life {
        &mut self.life
    }
}

impl From<rules::Outcome> for Outcome {
    fn from(outcome: rules::Outcome) -> Self {
        match outcome {
            rules::Outcome::Pending => Self::Pending,
            rules::Outcome::Committed => Self::Committed,
            rules::Outcome::Refunded => Self::Refunded,
        }
    }
}

/// Only the escrow knows when the time is up. A ledger gives its hook a minute for a deal, whatever that has left.
pub(super) fn vetted_code(declined_for: Cause) -> Cause {
    if declined_for == Cause::TimedOut { Cause::Screened } else { declined_for }
}

/// A ledger's objection, with a reason that the escrow can store and pass on.
#[cold]
pub(super) fn vetted(objection: Objection) -> rules::ObjectionTo<Fixed<Terms>> {
    use vatkeep_settlement_core::Objection::*;
    match objection {
        Declined(Reason { code: code @ Cause::TimedOut, .. }) => {
            Declined(Reason::new(vetted_code(code), "a ledger's hook has not answered").into())
        }
        Declined(Reason { code, text }) => Declined(Reason::new(code, text).into()),
        Refused(Reason { code, text }) => Refused(Reason::new(code, text).into()),
        Paid(owner) => Paid(owner.into()),
        Lost => Lost,
        Deferred => Deferred,
        Screening => Screening,
    }
}

fn is_lost(error: &Error) -> bool {
    let is_gone = matches!(
        error.code(),
        Some(Code::PeerRestarted { .. } | Code::PeerRetired | Code::NoSuchObject | Code::VatTerminated)
    );
    is_gone || error.data::<Refusal>().is_some()
}

impl Try {
    pub fn new(id: Id, terms: Terms, head: Head) -> Self {
        let (count, (packed, parcels)) = (terms.parts.len(), terms.pack());
        Self {
            id,
            leg_count: terms.parts.iter().map(|part| part.moves.len() as u32).sum(),
            id_per_payer: terms.id_per_payer,
            life: Attempt::begin(Fixed::new(terms, packed), head, vec![rules::Part::default(); count]),
            parcels,
            note: Bytes::new(),
            sealed: Bytes::new(),
            timeline: Vec::new(),
            applied: Vec::new(),
            when: None,
            has_reply: false,
            seat: None,
            home: Home::Apart,
            stored_bytes: 0,
            was_undecided: false,
        }
    }

    pub fn begun(&self) -> Moment {
        Moment(self.life.begun)
    }

    /// When it times out, unless it has ended or waits for its condition.
    pub fn deadline(&self) -> Option<Moment> {
        self.due.filter(|_| self.end().is_none()).map(Moment)
    }

    pub fn outcome(&self) -> Outcome {
        self.life.outcome().into()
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

    /// With no moment it decides nothing.
    pub fn advance(&mut self, now: Option<Moment>) {
        self.life.advance(now.map(At).as_ref());
        if self.reason().is_some() {
            for (parcel, part) in self.parcels.iter_mut().zip(self.life.parts()) {
                if matches!(part.stage, Stage::Absent | Stage::Done) {
                    parcel.memo.clear();
                }
            }
        }
    }

    /// How the rules are told that a part's message has failed. That `is_vote` if it asked only for a vote.
    #[cold]
    pub fn failure(&self, part: usize, error: &Error, is_vote: bool) -> Failure<Box<Reason>> {
        let (is_busy, is_lost) = (error.is_backpressure(), is_lost(error));
        let may_have_run = error.effect().is_some_and(|effect| effect != Effect::DidNotRun)
            || error.code().is_none() && !is_lost;
        let code = match (is_busy, is_lost || is_vote) {
            (true, _) => Cause::Busy,
            (_, true) => Cause::LedgerUnavailable,
            _ => Cause::Declined,
        };
        let reason = Reason::new(code, error.to_string());
        let reason = if is_vote { reason } else { reason.at(self.terms.parts[part].moves[0].leg) };
        Failure { is_busy, is_lost, may_have_run, is_shared: false, reason: reason.into() }
    }

    /// What its client is told, once no more is to be waited for.
    pub fn answer(&self) -> Option<Result<Status>> {
        Some(match self.life.answer(self.has_reply)? {
            Answer::Status => Ok(self.status()),
            Answer::Refusal => Err(self.refusal()),
        })
    }

    #[cold]
    fn refusal(&self) -> Error {
        let first = self.reason().expect("only a try that has aborted is refused");
        let (code, text) = match self.bar() {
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
        let (outcome, mut in_doubt) = (self.outcome(), Vec::new());
        for part in (0..self.parts().len()).filter(|&part| self.parts()[part].stage == Stage::Unknown) {
            in_doubt.extend(self.terms.parts[part].moves.iter().map(|it| it.leg));
        }
        in_doubt.sort_unstable();
        let reason = self.reason().filter(|_| outcome == Outcome::Refunded);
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
}
