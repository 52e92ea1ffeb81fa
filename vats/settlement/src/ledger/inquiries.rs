//! What the bank beside a ledger asks of it, and cannot work out from its lines.
//!
//! A ledger uses up a key as it declines a try, but no book has that if the escrow had dropped the try, or never hears of it. The
//! ledger cannot tell. So it calls an ID refunded only once its directory has that.

use vatkeep_sdk::{granted, prelude::*};

use super::{Act, Connection, Ledger};
use crate::{
    Cause, PATIENCE,
    escrow::{EscrowAgent, EscrowAgentCalls},
    id::{Id, check_id},
    party::{self, GRANT, Party, Role, Tie},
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
    /// The connections that may have made a line, which an escrow of this name did if that is known.
    fn makers_of(&self, escrow: Option<&str>, line: u64) -> Vec<(Tie, Connection)> {
        let escrow = match escrow {
            Some(name) => self.escrow_names.number(name),
            None => self.lines.reading().lines_from(line, 1).next().map(|it| it.escrow).filter(|it| *it > 0),
        };
        match escrow {
            Some(escrow) => {
                let all = self.escrow_names.address(escrow).map(|it| self.connections.of(&it));
                all.into_iter().flatten().filter(|(_, it)| it.escrow == escrow).collect()
            }
            // One that was replaced can no longer say what it meant.
            None if self.connections.has_replaced_one() => Vec::new(),
            None => {
                let may_have_line = |it: &Connection| {
                    !self.is_strangers(it.mandate.as_ref()) || self.tries.last_try(it.number) > 0
                };
                self.connections.after(None).filter(|(_, it)| may_have_line(it)).collect()
            }
        }
    }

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

impl Ledger {
    pub(super) fn keep_usable(&mut self, account: u64, id: &str) -> Result<IdState> {
        let (state, id) = (self.state_of_id(account, id)?, Id::of(id));
        let key = (account, id.to_string());
        if matches!(state, IdState::Unused | IdState::Held)
            && id.date().is_some()
            && !self.keys.awaited_ids.contains(&key)
        {
            self.keys.awaited_ids.insert(&key, &());
            self.log(&Act::Await(account, key.1));
        }
        Ok(state)
    }

    /// For an ID that it has as refunded. Returns what to wait for before it says so.
    fn log_refund(&mut self, account: u64, id: &Id) -> Option<Promise<()>> {
        let name = self.key_name(id, account);
        match self.keys.logged.get(&name) {
            Some(true) => return None,
            Some(false) => {}
            None if !self.party().read(Party::is_enrolled) => return None,
            None => {
                self.keys.logged.insert(&name, &false);
                self.log(&Act::Refunded(account, id.to_string()));
            }
        }
        Role::receipt(self)
    }

    pub(super) fn replay_refund(&mut self, id: &Id, account: u64) {
        self.refund_once_free(id, account);
        self.keys.logged.insert(&self.key_name(id, account), &true);
    }
}

/// Gives the state of an ID once no restore can take it back.
pub(super) async fn lasting(this: Ref<Ledger>, account: u64, id: &str, state: IdState) -> Result<IdState> {
    let (key, history) = (Id::of(id), incarnation());
    let receipt =
        (state == IdState::Refunded).then(|| this.update(|ledger| ledger.log_refund(account, &key)));
    let Some(receipt) = receipt.flatten() else { return Ok(state) };
    if !matches!(timeout(PATIENCE / 2, receipt).await, Ok(Ok(()))) {
        return Err(
            Cause::LedgerUnavailable.refusal(format!("the ledger's directory has yet to hear of `{id}`"))
        );
    }
    party::check_history(history)?;
    this.update(|ledger| _ = ledger.keys.logged.update(&ledger.key_name(&key, account), |it| *it = true));
    Ok(state)
}

/// If it is no longer known which escrow made the line, all that have made any must agree.
pub(super) async fn locate(this: Ref<Ledger>, name: &str, escrow: Option<&str>, line: u64) -> Result<String> {
    let answers = this.read(|ledger| {
        let own = ledger.makers_of(escrow, line).into_iter();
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
