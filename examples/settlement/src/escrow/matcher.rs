//! The escrow's side of matched instructions: each ledger offers a leg that it has on hold, and the last offer commits.
//!
//! All who offered before wait on one promise with a deadline. Fulfilling it is the decision, and the kernel says when
//! it is too late for that, so no timer of the escrow's runs. An offer that throws was not counted.

use vatkeep_sdk::prelude::*;

use super::{Escrow, Label, book::Found, tellers::check_balance};
use crate::ledger::Instruction;

/// One ledger's right to offer its legs. It is for that ledger's operator, never for a client.
#[object(compact)]
pub struct Matcher {
    pub(super) escrow: Ref<Escrow>,
    pub(super) ledger: String,
}

/// A settlement of which some legs have been offered.
#[record(compact)]
pub(super) struct Match {
    decision: Promise<()>,
    resolver: Resolver<()>,
    missing: Vec<u32>,
    timeout_ms: u64,
    incarnation: u64,
}

#[methods]
impl Matcher {
    /// The escrow's name.
    pub fn name(&self) -> String {
        self.escrow.read(Escrow::name)
    }

    /// Fulfilled if the settlement commits. Rejected as `Threw` or `Overdue` if this leg is to be released.
    pub fn offer(&self, instruction: Instruction, currency: Option<String>) -> Result<Option<Promise<()>>> {
        let (named, own) = (&instruction.own_leg()?.ledger, &self.ledger);
        ensure!(named == own, "leg {} is for `{named}`, and this ledger is `{own}`", instruction.leg);
        self.escrow.update(|escrow| {
            let connected = escrow.connected(own)?.currency;
            ensure!(connected == currency, "`{own}` has another currency now, and must be connected again");
            escrow.take_offer(&instruction)
        })
    }

    /// An offer has timed out. If the settlement has too, this records it.
    pub fn lapse(&self, id: String) {
        self.escrow.update(|escrow| escrow.lapse(&id));
    }
}

impl Escrow {
    fn take_offer(&mut self, instruction: &Instruction) -> Result<Option<Promise<()>>> {
        let Instruction { id, legs, leg, .. } = instruction;
        let labels: Vec<_> = legs.iter().map(|leg| Label::Connected(leg.ledger.clone())).collect();
        let terms: Vec<_> =
            labels.iter().zip(legs).map(|(label, leg)| (label, leg.account, leg.amount)).collect();
        let (number, status) = match self.admit(id, &terms, None, true)? {
            Ok(number) => return self.open_match(number, instruction).map(Some),
            Err(known) => known,
        };
        let Some(mut open) = self.matches.get(&number) else {
            bail!("{}", status.reason.unwrap_or_else(|| format!("the ID `{id}` has been used")))
        };
        // The legs that it had then are in doubt at their ledgers.
        ensure!(open.incarnation == incarnation(), "the escrow was restored from before its decision");
        ensure!(open.timeout_ms == instruction.timeout_ms(), "the ID `{id}` was used with another timeout");
        ensure!(open.missing.contains(leg), "leg {leg} of `{id}` has been offered");
        open.missing.retain(|other| other != leg);
        if !open.missing.is_empty() {
            self.matches.insert(&number, &open);
            return Ok(Some(open.decision));
        }
        ensure!(open.resolver.fulfil(()), "timed out");
        self.matches.remove(&number);
        self.commit(number);
        Ok(None)
    }

    fn open_match(&mut self, number: u64, instruction: &Instruction) -> Result<Promise<()>> {
        let Instruction { legs, leg, .. } = instruction;
        let currencies = legs.iter().map(|leg| Ok(self.connected(&leg.ledger)?.currency));
        let currencies = currencies.collect::<Result<Vec<_>>>()?;
        check_balance(currencies.iter().zip(legs.iter().map(|leg| leg.amount)))?;
        let timeout_ms = instruction.timeout_ms();
        let (decision, resolver) = Promise::open_for(Duration::from_millis(timeout_ms));
        let missing = (0..legs.len() as u32).filter(|other| other != leg).collect();
        self.matches
            .insert(&number, &Match { decision, resolver, missing, timeout_ms, incarnation: incarnation() });
        Ok(decision)
    }

    fn lapse(&mut self, id: &str) {
        if let Some(Found::Kept(number, _)) = self.find(id)
            && let Some(open) = self.matches.get(&number)
            && open.incarnation == incarnation()
            && open.decision.settled().is_some()
        {
            self.matches.remove(&number);
            self.change(number, id, |record| record.decide(Some("timed out")));
        }
    }
}
