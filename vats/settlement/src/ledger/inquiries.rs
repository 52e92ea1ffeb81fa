//! What the bank beside a ledger asks of it, and cannot work out from its lines.

use vatkeep_sdk::{granted, prelude::*};

use super::Ledger;
use crate::{
    Cause, PATIENCE,
    escrow::{EscrowAgent, EscrowAgentCalls},
    id::{Id, check_id},
    party::GRANT,
    wire::Objection,
};

/// What has become of an account's ID.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum IdState {
    Unused,
    Held,
    Paid,
    Refunded,
    /// It can no longer be paid, and may have been.
    TooOld,
}

impl Ledger {
    pub(super) fn state_of_id(&self, account: u64, id: &str) -> Result<IdState> {
        check_id(id)?;
        if !self.is_open() {
            return Err(Cause::LedgerUnavailable.refusal("the ledger has yet to recover"));
        }
        Ok(match self.check_key(&Id::of(id), account, None, false) {
            Ok(()) => IdState::Unused,
            Err(Objection::Declined(_)) => IdState::Refunded,
            Err(Objection::Refused(reason)) if reason.code == Cause::TooOld => IdState::TooOld,
            Err(Objection::Refused(reason)) if reason.code != Cause::IdUsed => IdState::Held,
            Err(_) => IdState::Paid,
        })
    }
}

/// If it is no longer known which escrow made the line, all that have the name must agree.
pub(super) async fn locate(this: Ref<Ledger>, name: &str, escrow: Option<&str>, line: u64) -> Result<String> {
    let answers = this.read(|ledger| {
        let escrow = match escrow {
            Some(escrow) => ledger.connections.escrow_number(escrow),
            None => {
                ledger.lines.reading().lines_from(line, 1).next().map(|it| it.escrow).filter(|it| *it > 0)
            }
        };
        // One that was replaced can no longer say what it meant.
        let is_known = escrow.is_some() || !ledger.connections.has_replaced_one();
        let own = ledger.connections.after(None);
        let own = own.filter(|(_, it)| is_known && escrow.is_none_or(|escrow| it.escrow == escrow));
        Vec::from_iter(own.map(|((address, own_name), it)| {
            granted::<EscrowAgent>(&address, GRANT).with_expiry(PATIENCE).address_of(
                name,
                own_name,
                it.identity,
            )
        }))
    });
    let answers = timeout(PATIENCE, try_join_all(&answers))
        .await
        .ok()
        .and_then(|it| it.ok())
        .ok_or_else(|| silent(name))?;
    let mut addresses = answers.into_iter().flatten();
    let address = addresses.next().filter(|first| addresses.all(|other| other == *first));
    address.ok_or_else(|| format!("it is not known which ledger its escrow called `{name}`").into())
}

fn silent(name: &str) -> Error {
    Cause::LedgerUnavailable.refusal(format!("its escrow has yet to say which ledger `{name}` is"))
}
