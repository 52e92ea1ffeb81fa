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
    /// Comes before the answer is heard.
    pub fn time_answer(&mut self, part: usize, now: Moment) {
        let ms = now.0.saturating_sub(self.begun.0);
        if ms >= SLOW_MS {
            // The last are the slowest.
            self.timeline.truncate(MOST_DELAYS - 1);
            self.timeline.push(Delay { part, is_end: self.progress[part].stage != Stage::Asked, ms });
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
                    let (submitted, reference, settled_by, legs, timeline) = Default::default();
                    return Some(Evidence { status, submitted, reference, settled_by, legs, timeline });
                }
            };
        let timeline = self.attempt(number).map_or(Vec::new(), |attempt| {
            let show = |&Delay { part, is_end, ms }: &Delay| SlowAnswer {
                ledger: attempt.terms.parts[part].name().clone(),
                step: if is_end { "end" } else { "reserve" }.to_owned(),
                ms,
            };
            attempt.timeline.iter().map(show).collect()
        });
        Some(Evidence { status, submitted, reference, settled_by, legs, timeline })
    }
}
