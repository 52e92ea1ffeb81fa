//! Where escrows call. It is a named grant, so it outlasts every restore, and tells the ledger who calls.
//!
//! A *connection* is an escrow's address and the name that it gives this ledger. The escrow shows a mandate once, to `join`.

use vatkeep_sdk::{Eventual, caller, prelude::*};

use super::{EscrowNo, Ledger, Mandate, closure::IS_CLOSED};
use crate::{Cause, check_name, wire};

/// Connections are numbered from 1 as they come, and never forgotten.
pub(super) type ConnectionNo = u32;

#[record(compact)]
pub(super) struct Connection {
    pub number: ConnectionNo,
    pub escrow: EscrowNo,
    /// Its mandate's name and generation, unless it has shown the ledger's root.
    pub mandate: Option<(String, u32)>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Welcome {
    pub currency: Option<String>,
    /// Whether a version before 0.6 has run the ledger.
    pub predates_keys: bool,
}

#[object(name = "Door", compact)]
pub struct Door {
    ledger: Ref<Ledger>,
}

#[methods]
impl Door {
    pub(super) fn grant(ledger: Ref<Ledger>) {
        Ref::new(Self { ledger }).grant_as(wire::GRANT);
    }

    /// Lets the caller use `mandate` under `name`, in place of any that it had there. Statements call it `escrow`.
    pub fn join(&self, mandate: Ref<Mandate>, name: String, escrow: String) -> Result<Welcome> {
        check_name(&name, "a ledger's")?;
        let key = (caller().ok_or(BY_GRANT)?, name);
        self.ledger.update(|ledger| ledger.join(self.ledger, &key, mandate, &escrow))
    }

    /// Does a [batch](wire), and answers with its objections.
    pub fn exchange(&self, name: String, batch: Bytes) -> Result<Eventual<Option<Bytes>>> {
        let key = (caller().ok_or(BY_GRANT)?, name);
        self.ledger.update(|ledger| ledger.exchange(&key, &batch)).map(wire::answer)
    }
}

const BY_GRANT: &str = "call this by its grant";

impl Ledger {
    fn join(
        &mut self,
        this: Ref<Self>,
        key: &(String, String),
        mandate: Ref<Mandate>,
        escrow: &str,
    ) -> Result<Welcome> {
        let mandate = (mandate != this.cast()).then(|| self.recognise(this, mandate)).transpose()?;
        let number = self.connections.get(key).map(|known| known.number).unwrap_or_else(|| {
            self.connected += 1;
            self.connection_names.insert(&self.connected, key);
            self.connected
        });
        let escrow = self.meet_escrow(escrow)?;
        self.connections.insert(key, &Connection { number, escrow, mandate });
        Ok(Welcome { currency: self.currency.clone(), predates_keys: self.predates_keys() })
    }

    fn serves(&self, _connection: &Connection) -> bool {
        self.is_open()
    }

    /// Returns the packed objections, if there are any.
    fn exchange(&mut self, key: &(String, String), batch: &[u8]) -> Result<Option<Bytes>> {
        let Some(connection) = self.connections.get(key) else {
            return Err(
                Cause::LedgerUnavailable.refusal("the ledger does not know this escrow; `connect` it again")
            );
        };
        if !self.serves(&connection) {
            return Err(Cause::LedgerUnavailable.refusal(IS_CLOSED));
        }
        let objections = self.do_batch(connection, batch)?;
        Ok((!objections.is_empty()).then(|| wire::pack(&objections)))
    }

    /// Its escrow's address, and that one's name for this ledger.
    pub(super) fn connection_name(&self, number: ConnectionNo) -> (String, String) {
        self.connection_names.get(&number).expect("a connection is never forgotten")
    }

    pub(super) fn meet_escrow(&mut self, name: &str) -> Result<EscrowNo> {
        if let Some(number) = self.escrow_numbers.get(name) {
            return Ok(number);
        }
        check_name(name, "an escrow's")?;
        self.counts.named_escrows += 1;
        let number = self.counts.named_escrows;
        self.escrow_numbers.insert(name, &number);
        self.escrow_names.insert(&number, &name.to_owned());
        Ok(number)
    }

    pub(super) fn escrow_name(&self, escrow: EscrowNo) -> Option<String> {
        self.escrow_names.get(&escrow)
    }
}
