//! Where escrows call. It is a named grant, so it outlasts every restore, and tells the ledger who calls.
//!
//! A *connection* is an escrow's address and the name that it gives this ledger. The escrow shows a mandate once, to `join`.

use vatkeep_sdk::{Eventual, caller, prelude::*};

use super::{
    Act, EscrowNo, Ledger, Mandate, Terms,
    recovery::{IS_CLOSED, Lack},
};
use crate::{
    Cause, check_name, is_default,
    party::{Role, Tie},
    wire,
};

/// Connections are numbered from 1 as they come, and never forgotten.
pub(super) type ConnectionNo = u32;

#[record(compact)]
#[derive(Default)]
pub(super) struct Connection {
    pub number: ConnectionNo,
    pub escrow: EscrowNo,
    /// Its mandate's name and generation, unless it has shown the ledger's root.
    pub mandate: Option<(String, u32)>,
    /// Tells the escrow from another that takes its address.
    pub identity: u64,
    /// The escrow's at its last greeting, and the least that the directory allows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub epoch: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub floor: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub lack: Lack,
    /// From the first greeting after a restore until the book is whole: the last try before those that it may lack.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gap: Option<u64>,
    /// How many pages of the latest book it has taken whole.
    #[serde(default, skip_serializing_if = "is_default")]
    pub pages: u64,
    /// The last try that its latest report has come to.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reported: u64,
}

/// An escrow's name in statements, its identity, and the mandate that it has shown.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Joiner(String, u64, Option<(String, u32)>);

#[record]
#[derive(Clone)]
pub struct Welcome {
    pub currency: Option<String>,
    /// Whether a version before 0.6 has run the ledger.
    pub predates_keys: bool,
    pub has_tries: bool,
    /// The escrow must send no try until the ledger's directory knows of it.
    pub receipt: Option<Promise<()>>,
    /// The ledger holds nothing new for the escrow until that calls `knows_currency`.
    #[serde(default, rename = "has_late_currency", skip_serializing_if = "is_default")]
    pub has_late_currency: bool,
    /// It takes no try until it has this escrow's book, which it has asked for.
    #[serde(default, rename = "awaits_book", skip_serializing_if = "is_default")]
    pub awaits_book: bool,
}

impl Welcome {
    /// A ledger chooses the text, and every settlement there reads it.
    pub(crate) fn checked(self) -> Result<Self, String> {
        self.currency
            .iter()
            .try_for_each(|it| check_name(it, "a currency's"))
            .map_err(|it| it.to_string())?;
        Ok(self)
    }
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
    /// It `has_met` the ledger if it has been connected to this address under this name.
    pub fn join(
        &self,
        mandate: Ref<Mandate>,
        name: String,
        escrow: String,
        identity: u64,
        has_met: bool,
    ) -> Result<Welcome> {
        check_name(&name, "a ledger's")?;
        let tie = (caller().ok_or(BY_GRANT)?, name);
        self.ledger.update(|ledger| {
            let mandate = (mandate != self.ledger.cast())
                .then(|| ledger.mandates.recognise(self.ledger, mandate))
                .transpose()?;
            ledger.join(&tie, Joiner(escrow.clone(), identity, mandate), has_met)
        })
    }

    /// The caller's word that its tries `after` this one balance in the currency of its last welcome.
    pub fn knows_currency(&self, name: String, after: u64) -> Result<()> {
        let tie = (caller().ok_or(BY_GRANT)?, name);
        self.ledger.update(|ledger| {
            ledger.check_has_log()?;
            if ledger.connections.note_currency_known(&tie, after) {
                ledger.log(&Act::KnowsCurrency(tie.clone(), after));
            }
            Ok(())
        })
    }

    /// The mandate that the ledger has for the caller, by its member's name.
    pub fn claim(&self) -> Result<Ref<Mandate>> {
        let address = caller().ok_or(BY_GRANT)?;
        self.ledger.update(|ledger| ledger.mandate_for(self.ledger, &address))
    }

    /// Does a [batch](wire), and answers with its objections.
    pub fn exchange(&self, name: String, batch: Bytes) -> Result<Eventual<Option<Bytes>>> {
        let key = (caller().ok_or(BY_GRANT)?, name);
        self.ledger.update(|ledger| ledger.exchange(&key, &batch)).map(wire::answer)
    }

    /// For the ledger's hook, which gets `text` back with each proposal of `id`, at least until that time and through any restore.
    pub async fn keep_memo(this: Ref<Self>, id: String, text: String, until: Time) -> Result<bool> {
        let key = (caller().ok_or(BY_GRANT)?, id);
        super::screening::keep_memo(this.read(|door| door.ledger), &key, &text, until, false).await
    }

    /// Answers as `keep_memo` would, and keeps nothing.
    pub async fn check_memo(this: Ref<Self>, id: String, text: String, until: Time) -> Result<bool> {
        super::screening::keep_memo(
            this.read(|door| door.ledger),
            &(caller().ok_or(BY_GRANT)?, id),
            &text,
            until,
            true,
        )
        .await
    }

    /// For a try that is being screened. It answers as `exchange` would for that reserve alone.
    pub async fn vote(this: Ref<Self>, name: String, number: u64) -> Result<Option<Bytes>> {
        let tie = (caller().ok_or(BY_GRANT)?, name);
        let objection = super::screening::vote(this.read(|door| door.ledger), &tie, number).await?;
        Ok(objection.map(|it| wire::pack(&wire::Objections::from([(0, it)]))))
    }
}

const MOST_STRANGERS_NAMES: usize = 16;
const GIVEN_UP: &str = "the ledger has called this escrow `gone`; `connect` it again";
const BY_GRANT: &str = "call this by its grant";

impl Ledger {
    fn join(&mut self, tie: &Tie, joiner: Joiner, has_met: bool) -> Result<Welcome> {
        let (epoch, excused) = self.party().read(|party| (party.epoch_if_listening(), party.excused()));
        let (is_restored, address) = (epoch? > 0, &tie.0);
        let known = self.connections.get(tie);
        let is_same = known.as_ref().is_some_and(|it| it.identity == joiner.1);
        self.check_joiner(tie, &joiner, known.is_none())?;
        // An escrow before version 0.6 is known only by its name.
        let earlier = self.escrow_names.number(&joiner.0).filter(|_| !self.is_strangers(joiner.2.as_ref()));
        let is_awaited_as = |alias: &str| {
            earlier.is_some_and(|escrow| self.earlier.aliases.contains(&(escrow, alias.to_owned())))
                && self.party().read(|party| party.waits_for(&(joiner.0.clone(), alias.to_owned())))
        };
        // A book can overdraw an account, so no escrow may bring one about at an open ledger.
        let lacks_book = match known.as_ref().map(|it| it.lack) {
            Some(Lack::Mandate) => true,
            None if [&tie.1[..], ""].into_iter().any(is_awaited_as) => true,
            Some(Lack::Escrow) | None if has_met || is_same => {
                ensure!(
                    is_restored || is_same,
                    "the escrow knew another ledger at this address; to take its place, `enrol` with its recovery key"
                );
                ensure!(
                    excused.contains(address) || !self.is_open() && !is_same,
                    "the ledger has forgotten or given up this escrow; to take its book, call `open_without` with {address}"
                );
                is_restored
            }
            Some(Lack::Escrow) | None => false,
            Some(_) => {
                ensure!(
                    is_same,
                    "another escrow had this address; `enrol` with its recovery key, or have the ledger call it `gone`"
                );
                false
            }
        };
        let last_try = known.as_ref().filter(|_| is_same).map_or(0, |it| self.tries.last_try(it.number));
        if known.is_none_or(|it| matches!(it.lack, Lack::Mandate | Lack::Escrow) || it.mandate != joiner.2) {
            self.log(&Act::Join(tie.clone(), joiner.clone(), last_try));
            self.admit(tie, joiner, last_try)?;
        }
        let connection = self.connections.get(tie).expect("it has been admitted");
        let (has_tries, awaits_book) =
            (last_try > 0, self.is_sure() && (lacks_book || connection.lack == Lack::Book));
        self.read_clocks();
        if lacks_book {
            self.ask_for_book(tie, connection);
            self.review();
        }
        self.note_if_complete();
        Ok(Welcome {
            currency: self.currency.clone(),
            predates_keys: self.predates_keys(),
            has_tries,
            receipt: Role::receipt(self),
            has_late_currency: self.has_late_currency(),
            awaits_book,
        })
    }

    /// Each connection is kept for ever, and awaited after a restore.
    fn check_joiner(&self, (address, _): &Tie, Joiner(.., mandate): &Joiner, is_new: bool) -> Result<()> {
        let terms = mandate.as_ref().map(|it| self.mandates.terms_for(it, || address.clone())).transpose()?;
        if is_new && self.is_strangers(mandate.as_ref()) {
            ensure!(terms != Some(Terms::nothing()), "the ledger refuses this member");
            ensure!(
                self.connections.of(address).len() < MOST_STRANGERS_NAMES,
                "a member that may only pay in connects under at most {MOST_STRANGERS_NAMES} names"
            );
        }
        Ok(())
    }

    pub(super) fn admit(
        &mut self,
        tie: &Tie,
        Joiner(escrow, identity, mandate): Joiner,
        last_try: u64,
    ) -> Result<()> {
        let known = self.connections.renew(tie, identity, &mandate, last_try);
        let named_before = self.counts.named_escrows;
        let (escrow, lack) = (
            self.meet_escrow(&escrow, &tie.0, mandate.as_ref())?,
            if known.lack == Lack::Escrow { Lack::Nothing } else { known.lack },
        );
        if known.lack == Lack::Escrow {
            self.recovery.adopt(known.number);
            self.note_orphans(known.number);
        }
        // A new name has none, and a walk is dear even through an empty map.
        if escrow <= named_before {
            self.forget_aliases(escrow, |alias| alias == tie.1 || alias.is_empty());
        }
        self.connections.keep(tie, &Connection { escrow, mandate, identity, lack, ..known });
        Ok(())
    }

    pub(super) fn has_late_currency(&self) -> bool {
        self.has_rare_rows && self.connections.has_late_currency()
    }

    pub(super) fn note_late_currency(&mut self) {
        self.has_rare_rows = true;
        self.connections.note_late_currency();
    }

    fn serves(&self, connection: &Connection) -> bool {
        matches!(connection.lack, Lack::Nothing | Lack::Absentees)
            && (self.is_open() || self.recovery.is_listening())
    }

    /// Returns the packed objections, if there are any.
    fn exchange(&mut self, key: &(String, String), batch: &[u8]) -> Result<Option<Bytes>> {
        let Some(connection) = self.connections.get(key) else {
            return Err(
                Cause::LedgerUnavailable.refusal("the ledger does not know this escrow; `connect` it again")
            );
        };
        if connection.lack == Lack::Escrow {
            return Err(Cause::LedgerUnavailable.refusal(GIVEN_UP));
        }
        if !self.serves(&connection) {
            return Err(Cause::LedgerUnavailable.refusal(IS_CLOSED));
        }
        self.do_batch(connection, batch).map(wire::Answer::pack)
    }
}
