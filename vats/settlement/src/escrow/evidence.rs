//! All that an escrow can say of one settlement, with where it waited if it was slow.

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Posting, Status,
    attempt::{Stage, Try},
    book::{Found, Kept},
};
use crate::{Side, id::Id};

/// An answer that comes sooner than this after its settlement is not noted.
const SLOW_MS: u64 = 250;
const MOST_DELAYS: usize = 32;
/// In place of a part: the escrow decided the try then. It comes first in the timeline.
const DECISION: usize = u32::MAX as usize;

#[derive(Serialize, Deserialize)]
pub(super) struct Delay {
    part: usize,
    is_end: bool,
    ms: u64,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Evidence {
    pub status: Status,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub submitted: Option<Time>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settled_by: Option<String>,
    pub legs: Vec<Posting>,
    pub timeline: Vec<SlowAnswer>,
    /// When the ends left, if that was late.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decided_ms: Option<u64>,
    /// The ledgers that have yet to answer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaits: Vec<String>,
    /// The vat that is being asked for its `when` again.
    #[serde(default, rename = "when_from", skip_serializing_if = "Option::is_none")]
    pub when_from: Option<String>,
}

/// When the escrow read a ledger's answer, counted from the settlement's submission.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct SlowAnswer {
    pub ledger: String,
    /// `reserve` or `end`.
    pub step: String,
    pub ms: u64,
}

impl Try {
    /// Notes the time, if `change` decides the try.
    pub fn timing<R>(&mut self, now: Moment, change: impl FnOnce(&mut Self) -> R) -> R {
        let (was_open, ms) = (self.end().is_none(), now.0.saturating_sub(self.begun));
        let result = change(self);
        if self.has_when && was_open && self.end().is_some() {
            self.date_deal(vatkeep_sdk::now());
        } else if ms >= SLOW_MS && was_open && self.end().is_some() {
            self.timeline.insert(0, Delay { part: DECISION, is_end: false, ms });
        }
        result
    }

    /// A restore loses count of how long a deal has waited, so that goes by the wall clock. The earliest date stands.
    pub fn date_deal(&mut self, at: Time) {
        if !self.has_when {
            return;
        }
        let ms = at.0.saturating_sub(self.terms.submitted.0);
        match self.timeline.iter_mut().find(|it| it.part == DECISION) {
            Some(decision) => decision.ms = decision.ms.min(ms),
            None => self.timeline.insert(0, Delay { part: DECISION, is_end: false, ms }),
        }
    }

    /// When it ended. That is its submission unless it was slow, or the escrow has lost the note.
    pub fn decided_at(&self) -> Option<Time> {
        let ms = self.timeline.iter().find(|it| it.part == DECISION).map(|it| it.ms);
        ms.or((!self.has_when).then_some(0)).map(|ms| Time(self.terms.submitted.0.saturating_add(ms)))
    }

    pub fn applied_at(&self, part: usize) -> Option<Time> {
        self.applied.get(part).copied().filter(|at| at.0 > 0)
    }

    pub fn note_applied(&mut self, part: usize, at: Time) {
        self.applied.resize(self.parts().len(), Time(0));
        self.applied[part] = at;
    }

    /// When a commit's lines beside the escrow were written. Those that still wait for another kernel are about to be.
    pub fn written_beside(&self, is_beside: impl Fn(&str) -> bool) -> Option<Time> {
        let beside = (0..self.parts().len()).filter(|part| is_beside(&self.terms.parts[*part].ledger));
        beside.filter_map(|part| self.applied_at(part).or_else(|| self.waits_to_end(part).then(now))).min()
    }

    /// The lines that were lost with the escrow were written just after the first other kernel had the end.
    pub fn date_beside(&mut self, at: Time) {
        self.date_deal(at);
        for part in 0..self.parts().len() {
            if (self.witnessed.is_some() || self.parts()[part].duties.ends_last)
                && self.parts()[part].stage != Stage::Done
            {
                self.note_applied(part, self.applied_at(part).map_or(at, |other| other.min(at)));
            }
        }
    }

    /// Comes before the answer is heard.
    pub fn time_answer(&mut self, part: usize, now: Moment) {
        let ms = now.0.saturating_sub(self.begun);
        if ms >= SLOW_MS {
            // The last are the slowest.
            self.timeline.truncate(MOST_DELAYS - 1);
            self.timeline.push(Delay { part, is_end: self.parts()[part].stage != Stage::Asked, ms });
        }
    }
}

impl Evidence {
    /// Any client of a desk may look up any ID.
    pub(super) fn without_terms(self) -> Self {
        Self { legs: Vec::new(), reference: None, ..self }
    }
}

impl Escrow {
    pub(super) fn gather_evidence(&self, id: &str, payer: Option<&Side>) -> Option<Evidence> {
        let Kept { number, status, submitted, reference, settled_by, legs, .. } =
            match self.find_by(id, &Id::of(id), payer)? {
                Found::Kept(kept) => kept,
                Found::Pruned(status) => {
                    let (submitted, reference, settled_by, legs, timeline, decided_ms, awaits) =
                        Default::default();
                    return Some(Evidence {
                        status,
                        submitted,
                        reference,
                        settled_by,
                        legs,
                        timeline,
                        decided_ms,
                        awaits,
                        when_from: None,
                    });
                }
            };
        let (mut timeline, mut decided_ms, mut awaits) = (Vec::new(), None, Vec::new());
        let mut when_from = None;
        if let Some(attempt) = self.attempt(number) {
            when_from = attempt
                .terms
                .when_from
                .clone()
                .filter(|_| attempt.end().is_none() && attempt.when == Some(super::recovery::LOST_WHEN));
            let name = |part: usize| attempt.terms.parts[part].name().clone();
            for &Delay { part, is_end, ms } in &attempt.timeline {
                let step = if is_end { "end" } else { "reserve" }.to_owned();
                match part {
                    DECISION => decided_ms = Some(ms),
                    _ => timeline.push(SlowAnswer { ledger: name(part), step, ms }),
                }
            }
            awaits.extend((0..attempt.parts().len()).filter(|&part| attempt.parts()[part].is_sent).map(name));
        }
        Some(Evidence {
            status,
            submitted,
            reference,
            settled_by,
            legs,
            timeline,
            decided_ms,
            awaits,
            when_from,
        })
    }
}
