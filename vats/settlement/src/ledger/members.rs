//! Mandates that members' escrows fetch for themselves, so that no operator passes a reference.
//!
//! The mandate `member:north` is for that member's vat `escrow`, and `member:north/spare` for its vat `spare`. The link proves
//! who asks. A ledger that accepts members makes one for any member's `escrow` that has none, and it may debit nothing.
//! Each is stored under its member's ID, so it neither passes to a later member of that name nor is lost with the name.
//!
//! A mandate that is *shared* with an escrow comes before its member's. So a scheme's hubs have one limit between them.
//! One that is *confined* serves only the escrows that it is shared with, whoever else has its reference.

use vatkeep_sdk::{member, prelude::*};

use super::{Act, Ledger, Mandate, Terms};
use crate::{Accounts, Cause, check_name, ledger::Mandates, party::Role};

const PREFIX: &str = "member:";
const MOST_SHARERS: usize = 100;
const CHANGED_AT_ONCE: usize = 200;

/// On what terms a member with no mandate may pay in.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Acceptance {
    pub limit: u64,
    pub credit: Option<Accounts>,
}

fn mandate_name(name_or_id: &str, vat: &str) -> Result<String> {
    let id = member(name_or_id).ok_or_else(|| format!("no member is named `{name_or_id}`"))?.id;
    Ok(if vat == "escrow" { format!("{PREFIX}{id}") } else { format!("{PREFIX}{id}/{vat}") })
}

/// With its member's name in place of the ID, while that is on the roster.
pub(super) fn shown_name(stored: &str) -> String {
    let named = |rest: &str| {
        let (id, vat) = rest.split_at_checked(16)?;
        member(id)
            .filter(|it| it.id == id && !it.name.contains('/'))
            .map(|it| format!("{PREFIX}{}{vat}", it.name))
    };
    let named = stored.strip_prefix(PREFIX).and_then(named);
    named.filter(|it| it.len() <= crate::MAX_NAME_BYTES).unwrap_or_else(|| stored.to_owned())
}

fn terms_of(acceptance: Option<Acceptance>) -> Terms {
    acceptance.map_or_else(Terms::nothing, |Acceptance { limit, credit }| Terms {
        credit,
        limit,
        ..Terms::nothing()
    })
}

impl Mandates {
    /// The name under which the mandate that an operator calls this is kept.
    pub fn stored_name(&self, name: &str) -> Result<String> {
        check_name(name, "a mandate's")?;
        let Some(rest) = name.strip_prefix(PREFIX).filter(|_| !self.grants.contains(name)) else {
            return Ok(name.to_owned());
        };
        let (member, vat) = rest.split_once('/').unwrap_or((rest, "escrow"));
        mandate_name(member, vat)
    }
}

impl Ledger {
    /// Returns the one before.
    pub(super) fn change_acceptance(&mut self, acceptance: Option<&Acceptance>) -> Option<Acceptance> {
        let before = self.mandates.acceptance.get(&0);
        self.accept(acceptance);
        self.log(&Act::Accept(acceptance.cloned().map(|it| (it.limit, it.credit))));
        before
    }

    /// Returns where to go on from. A mandate of version 0.6 follows the acceptance if it has the terms of the one `before`.
    pub(super) fn spread_slice(
        &mut self,
        after: Option<&String>,
        before: Option<Acceptance>,
    ) -> Result<Option<String>> {
        self.check_has_log()?;
        let (before, terms) =
            (before.map(|it| terms_of(Some(it))), terms_of(self.mandates.acceptance.get(&0)));
        let mut last = after.map_or(PREFIX, String::as_str).to_owned();
        for _ in (0..page_of(CHANGED_AT_ONCE)).sliced() {
            let next = self.mandates.grants.iter_after(Some(&last)).next();
            let Some((name, mut grant)) = next.filter(|it| it.0.starts_with(PREFIX)) else { return Ok(None) };
            if !name.contains('/')
                && self.mandates.accepted.get(&name).unwrap_or(before.as_ref() == Some(&grant.terms))
            {
                self.mark_accepted(&name, true);
                grant.terms = terms.clone();
                self.change_mandate(&name, &grant);
            }
            last = name;
        }
        Ok(Some(last))
    }

    fn mark_accepted(&mut self, name: &str, is_accepted: bool) {
        if name.starts_with(PREFIX) && self.mandates.accepted.get(name) != Some(is_accepted) {
            self.mandates.accepted.insert(name, &is_accepted);
            self.log(&Act::Accepted(name.to_owned(), is_accepted));
        }
    }

    pub(super) fn give_by_hand(
        &mut self,
        this: Ref<Self>,
        name: String,
        terms: Terms,
    ) -> Result<Ref<Mandate>> {
        self.give_mandate(this, name.clone(), terms).inspect(|_| self.mark_accepted(&name, false))
    }

    pub(super) fn accept(&mut self, acceptance: Option<&Acceptance>) {
        match acceptance {
            Some(acceptance) => self.mandates.acceptance.insert(&0, acceptance),
            None => _ = self.mandates.acceptance.remove(&0),
        }
    }

    /// Unlike a revocation, this can be taken back without the member's doing anything.
    pub(super) fn refuse_member(&mut self, this: Ref<Self>, name: &str) -> Result<()> {
        check_name(name, "a member's")?;
        let main = mandate_name(name, "escrow")?;
        if !self.mandates.grants.contains(&main) {
            self.give_mandate(this, main.clone(), Terms::nothing())?;
        }
        self.mark_accepted(&main, false);
        let all = self
            .mandates
            .grants
            .iter_from(&main)
            .map(|(name, _)| name)
            .take_while(|it| it.starts_with(&main));
        let in_force = Vec::from_iter(all.filter(|name| self.mandates.terms_in_force(name).is_ok()));
        in_force.into_iter().try_for_each(|name| self.give_mandate(this, name, Terms::nothing()).map(drop))
    }

    /// If it `confines` the mandate, no other escrow may use that from now on.
    pub(super) fn share(&mut self, name: &str, escrows: &[String], confines: bool) -> Result<()> {
        self.check_has_log()?;
        ensure!(escrows.len() <= MOST_SHARERS, "give at most {MOST_SHARERS} escrows in one call");
        let name = self.mandates.stored_name(name)?;
        let mandate = (name.clone(), self.mandates.grant(&name)?.generation);
        self.mandates.terms_in_force(&name)?;
        for escrow in escrows {
            crate::party::check_address(escrow)?;
            if self.mandates.shared.get(escrow).as_ref() != Some(&mandate) {
                self.mandates.shared.insert(escrow, &mandate);
                self.log(&Act::Share(escrow.clone(), mandate.clone()));
            }
        }
        let before = self.mandates.confined.get(&mandate);
        let Some(mut users) = confines.then(Vec::new).or_else(|| before.clone()) else { return Ok(()) };
        users.extend_from_slice(escrows);
        users.sort_unstable();
        users.dedup();
        ensure!(users.len() <= MOST_SHARERS, "a mandate is confined to at most {MOST_SHARERS} escrows");
        if before.as_ref() != Some(&users) {
            self.log(&Act::Confine(mandate.clone(), users.clone()));
            self.confine(&mandate, &users);
        }
        Ok(())
    }

    /// As after a revocation, a book may have what an escrow did before it was shut out.
    pub(super) fn confine(&mut self, mandate: &(String, u32), users: &Vec<String>) {
        self.keep_former_terms(&mandate.0, Vec::from_iter(self.mandates.terms_in_force(&mandate.0)));
        self.mandates.confined.insert(mandate, users);
    }

    /// Whether it is a member's that may only pay in. The operator may never have heard of its escrow.
    pub(super) fn is_strangers(&self, mandate: Option<&(String, u32)>) -> bool {
        let grant =
            mandate.filter(|it| it.0.starts_with(PREFIX)).and_then(|it| self.mandates.grants.get(&it.0));
        grant.is_some_and(|it| it.terms.debit.0.is_empty())
    }

    /// The mandate of the vat at this address.
    pub(super) fn mandate_for(&mut self, this: Ref<Self>, address: &str) -> Result<Ref<Mandate>> {
        self.check_has_log().map_err(|error| Cause::LedgerUnavailable.refusal(error.message()))?;
        if let Some(mandate) = self.mandates.shared.get(address)
            && let Ok(terms) = self.mandates.terms_for(&mandate, || address.to_owned())
        {
            return self.give_mandate(this, mandate.0, terms);
        }
        let (id, vat) = address.split_once('/').ok_or("that is no address")?;
        let name = mandate_name(id, vat)?;
        let is_new = !self.mandates.grants.contains(&name);
        let terms = match is_new {
            false => self.mandates.terms_in_force(&name).ok(),
            true => (vat == "escrow").then(|| terms_of(self.mandates.acceptance.get(&0))),
        };
        match terms.filter(|terms| *terms != Terms::nothing()) {
            Some(terms) => {
                if is_new {
                    self.mark_accepted(&name, true);
                }
                self.give_mandate(this, name, terms)
            }
            None => {
                Err(Cause::NotAllowed.refusal(format!("the ledger gives no mandate `{}`", shown_name(&name))))
            }
        }
    }
}
