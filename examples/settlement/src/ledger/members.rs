//! Mandates that members' escrows fetch for themselves, so that no operator passes a reference.
//!
//! The mandate `member:north` is for that member's vat `escrow`, and `member:north/spare` for its vat `spare`. The link proves
//! who asks. A ledger that accepts members makes one for any member's `escrow` that has none, and it may debit nothing.
//! Each is stored under its member's ID, so it neither passes to a later member of that name nor is lost with the name.

use vatkeep_sdk::{member, prelude::*};

use super::{Ledger, Mandate, Terms};
use crate::{Accounts, Cause, check_name};

const PREFIX: &str = "member:";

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

fn nothing() -> Terms {
    Terms { debit: Accounts(Vec::new()), credit: Some(Accounts(Vec::new())), limit: 0 }
}

impl Ledger {
    /// The name under which the mandate that an operator calls this is kept.
    pub(super) fn stored_name(&self, name: &str) -> Result<String> {
        check_name(name, "a mandate's")?;
        let Some(rest) = name.strip_prefix(PREFIX).filter(|_| !self.mandates.contains(name)) else {
            return Ok(name.to_owned());
        };
        let (member, vat) = rest.split_once('/').unwrap_or((rest, "escrow"));
        mandate_name(member, vat)
    }

    pub(super) fn accept(&mut self, acceptance: Option<&Acceptance>) {
        match acceptance {
            Some(acceptance) => self.acceptance.insert(&0, acceptance),
            None => _ = self.acceptance.remove(&0),
        }
    }

    /// Unlike a revocation, this can be taken back without the member's doing anything.
    pub(super) fn refuse_member(&mut self, this: Ref<Self>, name: &str) -> Result<()> {
        check_name(name, "a member's")?;
        let main = mandate_name(name, "escrow")?;
        if !self.mandates.contains(&main) {
            self.give_mandate(this, main.clone(), nothing())?;
        }
        let all = self.mandates.iter_from(&main).map(|(name, _)| name).take_while(|it| it.starts_with(&main));
        let in_force = Vec::from_iter(all.filter(|name| self.terms_in_force(name, None).is_ok()));
        in_force.into_iter().try_for_each(|name| self.give_mandate(this, name, nothing()).map(drop))
    }

    /// The mandate of the vat at this address.
    pub(super) fn mandate_for(&mut self, this: Ref<Self>, address: &str) -> Result<Ref<Mandate>> {
        self.check_has_log().map_err(|error| Cause::LedgerUnavailable.refusal(error.message()))?;
        let (id, vat) = address.split_once('/').ok_or("that is no address")?;
        let name = mandate_name(id, vat)?;
        let terms = match self.mandates.contains(&name) {
            true => self.terms_in_force(&name, None).ok(),
            false => (self.acceptance.get(&0).filter(|_| vat == "escrow"))
                .map(|Acceptance { limit, credit }| Terms { credit, limit, ..nothing() }),
        };
        match terms.filter(|terms| *terms != nothing()) {
            Some(terms) => self.give_mandate(this, name, terms),
            None => {
                Err(Cause::NotAllowed.refusal(format!("the ledger gives no mandate `{}`", shown_name(&name))))
            }
        }
    }
}
