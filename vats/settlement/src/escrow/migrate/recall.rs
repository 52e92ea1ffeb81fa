//! Asking the ledgers what they have of an ID, and matching that with a settlement's legs one for one.
//!
//! For a ruling, every connected ledger is asked, since an earlier settlement under the ID may have had legs at others. A leg
//! whose ledger has no name here, or no longer that name, is looked for at all of them.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_sdk::prelude::*;

use crate::{Escrow, Label, Mandate, MandateCalls, Posting, Recalled, Trace, ledger::Earlier};

#[record]
pub(in crate::escrow) struct Inquiry {
    /// One for each ledger that was asked.
    pub answers: Vec<Promise<Recalled>>,
    /// The place among those of each leg's ledger, if that could be asked.
    sources: Vec<Option<usize>>,
}

#[derive(Default)]
pub(in crate::escrow) struct Findings {
    /// For each leg, the place under which its ledger has it.
    pub places: Vec<Option<u32>>,
    /// How many of those are applied.
    pub applied: usize,
    /// Some were matched only by their ledger, since their entries are pruned.
    pub pruned: bool,
    /// A ledger has applied a leg of the ID that is none of these.
    pub has_paid_others: bool,
    /// Some leg's ledger has answered, and does not have it.
    pub lacks_some: bool,
    /// A ledger that may have had a leg is closed after a restore.
    pub may_have_lost: bool,
    /// Why a leg's ledger has not answered.
    pub silence: Option<String>,
    /// Some paying leg is not on hold.
    pub lacks_a_key: bool,
}

impl Findings {
    pub fn is_paid(&self) -> bool {
        self.applied == self.places.len()
    }

    /// The legs' places, if all were found and they leave no gap.
    pub fn all_places(&self) -> Option<Vec<u32>> {
        let places: Vec<u32> = self.places.iter().copied().collect::<Option<_>>()?;
        let distinct: BTreeSet<_> = places.iter().copied().collect();
        distinct.into_iter().eq(0..places.len() as u32).then_some(places)
    }
}

impl Escrow {
    pub(in crate::escrow) fn ask_ledgers(
        &self,
        id: &str,
        legs: &[Posting],
        ledgers: &[Option<Ref<Mandate>>],
    ) -> Inquiry {
        Inquiry::ask(
            id,
            &self.name,
            legs,
            ledgers,
            self.connections.after(None).map(|(_, connected)| connected.mandate),
        )
    }
}

impl Inquiry {
    /// `ledgers` has each leg's.
    pub fn ask(
        id: &str,
        escrow: &str,
        legs: &[Posting],
        ledgers: &[Option<Ref<Mandate>>],
        others: impl IntoIterator<Item = Ref<Mandate>>,
    ) -> Self {
        let (mut asked, mut places) = (Vec::new(), BTreeMap::new());
        let mut place_of = |ledger: Ref<Mandate>| {
            *places.entry(ledger.fingerprint()).or_insert_with(|| {
                asked.push((ledger, Vec::new()));
                asked.len() - 1
            })
        };
        let sources: Vec<_> = ledgers.iter().map(|ledger| ledger.map(&mut place_of)).collect();
        others.into_iter().for_each(|other| _ = place_of(other));
        for (leg, source) in legs.iter().zip(&sources) {
            let candidates = source.map_or(0..asked.len(), |source| source..source + 1);
            asked[candidates].iter_mut().for_each(|(_, terms)| terms.push((leg.account, leg.amount)));
        }
        let answers = asked.iter().map(|(ledger, terms)| ledger.recall(id, escrow, terms)).collect();
        Self { answers, sources }
    }

    /// Those of the legs' own ledgers, which come first.
    pub fn own_answers(&self) -> &[Promise<Recalled>] {
        &self.answers[..self.sources.iter().flatten().max().map_or(0, |last| last + 1)]
    }

    pub fn findings(&self, legs: &[Posting]) -> Findings {
        let answers: Vec<_> = self.answers.iter().map(|answer| answer.settled()).collect();
        // One ledger may answer through several mandates, each with the terms that it was asked about.
        let mut traces = BTreeMap::<_, Trace>::new();
        for Recalled { ledger, legs, .. } in answers.iter().flatten().flatten() {
            for trace in legs {
                let known = traces.entry((*ledger, trace.leg)).or_insert(*trace);
                known.terms = known.terms.or(trace.terms);
            }
        }
        let mut unmatched = Unmatched::new();
        for ((ledger, _), trace) in traces.into_iter().rev() {
            let is_pruned = matches!(trace.earlier, Earlier::Pruned(_));
            let terms = trace.terms.filter(|_| trace.legs.is_none_or(|count| count as usize == legs.len()));
            unmatched.entry((ledger, terms, is_pruned)).or_default().push(trace);
        }
        let (mut found, mut matches) = (Findings::default(), Vec::new());
        for (leg, source) in legs.iter().zip(&self.sources) {
            let trace = match source.map(|source| &answers[source]) {
                Some(Some(Ok(Recalled { ledger, .. }))) => {
                    let mut take = |terms, is_pruned| unmatched.get_mut(&(*ledger, terms, is_pruned))?.pop();
                    let trace = take(Some((leg.account, leg.amount)), false).or_else(|| take(None, true));
                    found.lacks_some |= trace.is_none();
                    trace
                }
                Some(answer) => {
                    found.note_silence(leg.leg, answer.as_ref().and_then(|answer| answer.as_ref().err()));
                    None
                }
                None => None,
            };
            matches.push(trace);
        }
        // Legs may have the same terms, so each looks at its own place before any looks elsewhere.
        for is_in_place in [true, false] {
            for ((leg, source), trace) in legs.iter().zip(&self.sources).zip(&mut matches) {
                if source.is_none() && trace.is_none() {
                    *trace = take_anywhere(&mut unmatched, leg, is_in_place);
                }
            }
        }
        for ((leg, source), trace) in legs.iter().zip(&self.sources).zip(matches) {
            if source.is_none() && trace.is_none() {
                found.note_absence(leg, &answers);
            }
            let candidates = source.map_or(&answers[..], |source| &answers[source..=source]);
            found.may_have_lost |= candidates.iter().flatten().flatten().any(|answer| answer.is_closed);
            found.lacks_a_key |=
                leg.amount < 0 && !trace.is_some_and(|it| matches!(it.earlier, Earlier::Held(_)));
            found.note(trace);
        }
        for other in unmatched.into_values().flatten() {
            found.has_paid_others |= !matches!(other.earlier, Earlier::Held(_));
        }
        found
    }
}

/// By ledger, account and amount, and whether they are pruned.
type Unmatched = BTreeMap<(u64, Option<(u64, i64)>, bool), Vec<Trace>>;

/// A hold comes first, since the like of it that was applied elsewhere is then another try's.
fn take_anywhere(unmatched: &mut Unmatched, leg: &Posting, is_in_place: bool) -> Option<Trace> {
    let fits = unmatched.iter_mut().filter_map(|((_, terms, is_pruned), traces)| {
        let has_terms = *is_pruned || *terms == Some((leg.account, leg.amount));
        let at = has_terms.then(|| traces.iter().rposition(|it| !is_in_place || it.leg == leg.leg))??;
        Some(((*is_pruned, !matches!(traces[at].earlier, Earlier::Held(_))), traces, at))
    });
    fits.min_by_key(|(rank, ..)| *rank).map(|(_, traces, at)| traces.remove(at))
}

impl Findings {
    /// For a leg that was looked for at every connected ledger.
    fn note_absence(&mut self, leg: &Posting, answers: &[Option<Result<Recalled>>]) {
        for answer in answers.iter().filter(|answer| !matches!(answer, Some(Ok(_)))) {
            self.note_silence(leg.leg, answer.as_ref().and_then(|answer| answer.as_ref().err()));
        }
        if let Label::Direct(number) = leg.ledger {
            self.silence.get_or_insert(format!(
                "no connected ledger has leg {}; `identify` its own, which is number {number}",
                leg.leg
            ));
        }
    }

    fn note(&mut self, trace: Option<Trace>) {
        self.places.push(trace.map(|trace| trace.leg));
        match trace.map(|trace| trace.earlier) {
            None | Some(Earlier::Held(_)) => {}
            Some(earlier) => {
                self.applied += 1;
                self.pruned |= matches!(earlier, Earlier::Pruned(_));
            }
        }
    }

    fn note_silence(&mut self, leg: u32, error: Option<&Error>) {
        match error {
            Some(error) => self.silence = Some(format!("leg {leg}: {error}")),
            None => self.silence = Some(format!("leg {leg}: no answer")),
        }
    }
}
