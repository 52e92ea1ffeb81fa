//! What a ledger gives a counterparty: the right to reserve, within a scope and a limit, until it is revoked.
//!
//! Whoever holds a mandate is believed that the other legs of its settlements exist. So it goes only to an escrow's
//! operator, and its limit is the most that the ledger can lose by that trust.

use vatkeep_sdk::prelude::*;

use super::{Acceptance, Act, Connection, Ledger, Recalled, migrate::too_old};
use crate::{
    Accounts, Cause, Decision, Drift, Page, Sketch,
    cause::Reason,
    check_name, is_default,
    party::{self, Deed, Kind, Role},
};

/// The mandate that every teller of version 0.3 stands for. It is always revoked.
pub(super) const OLD_TELLERS: &str = "0.3";

/// A page of mandates ends once they have this many ranges of accounts, so that it fits in a message.
const PAGE_RANGES: usize = 20_000;

#[record(compact)]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The accounts that may pay.
    pub debit: Accounts,
    /// The accounts that may receive; by default all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credit: Option<Accounts>,
    /// How far from zero the sum of its legs may go, however its open holds end.
    pub limit: u64,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Position {
    pub name: String,
    pub terms: Terms,
    /// The sum of its committed legs: what the counterparty has paid in, and so owes.
    pub net: i128,
    pub held: i128,
    pub incoming: i128,
    pub revoked: bool,
}

#[record]
pub struct User {
    /// Its address.
    pub escrow: String,
    pub mandate: String,
}

#[record(compact)]
pub(super) struct Grant {
    pub terms: Terms,
    #[serde(default, skip_serializing_if = "is_default")]
    revoked: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    mandate: Option<Ref<Mandate>>,
    /// It is revoked only because a network file dropped it, so a later file may give it again.
    #[serde(default, skip_serializing_if = "is_default")]
    may_return: bool,
    /// How often it has been revoked. A connection that showed an earlier reference stays out after a renewal.
    #[serde(default, skip_serializing_if = "is_default")]
    pub generation: u32,
}

/// A mandate, as the ledger's log has it.
#[derive(serde::Serialize, serde::Deserialize, PartialEq)]
pub(crate) struct State {
    debit: Accounts,
    credit: Option<Accounts>,
    limit: u64,
    revoked: bool,
    may_return: bool,
    generation: u32,
}

/// Every leg changes these twice, so they are apart from the terms. A mandate has none until they first change.
#[record(packed)]
#[derive(Clone, Copy, Default)]
pub(super) struct Sums {
    net: i128,
    held: i128,
    incoming: i128,
}

impl Grant {
    pub fn new(terms: Terms) -> Self {
        Self { terms, revoked: false, mandate: None, may_return: false, generation: 0 }
    }

    fn state(&self) -> State {
        let (Terms { debit, credit, limit }, Self { revoked, may_return, generation, .. }) =
            (self.terms.clone(), self);
        State { debit, credit, limit, revoked: *revoked, may_return: *may_return, generation: *generation }
    }
}

impl Terms {
    /// Those of a member that is refused.
    pub(super) fn nothing() -> Self {
        Self { debit: Accounts(Vec::new()), credit: Some(Accounts(Vec::new())), limit: 0 }
    }

    /// What either allows.
    pub(super) fn union(self, other: Self) -> Self {
        let credit = self.credit.zip(other.credit).map(|(own, other)| own.union(other));
        Self { debit: self.debit.union(other.debit), credit, limit: self.limit.max(other.limit) }
    }

    pub(super) fn ranges(&self) -> usize {
        self.debit.0.len() + self.credit.as_ref().map_or(0, |credit| credit.0.len())
    }

    /// No other mandate may use up that account's IDs.
    pub(super) fn check_debit(&self, name: &str, account: u64) -> Result<(), Reason> {
        if self.debit.contains(account) {
            return Ok(());
        }
        Err(Reason::new(Cause::NotAllowed, format!("the mandate `{name}` may not debit account {account}")))
    }

    pub(super) fn check_credit(&self, name: &str, account: u64) -> Result<(), Reason> {
        if self.credit.as_ref().is_none_or(|credit| credit.contains(account)) {
            return Ok(());
        }
        Err(Reason::new(Cause::NotAllowed, format!("the mandate `{name}` may not credit account {account}")))
    }

    pub(super) fn check_leg(&self, name: &str, account: u64, amount: i64) -> Result<(), Reason> {
        if amount < 0 { self.check_debit(name, account) } else { self.check_credit(name, account) }
    }
}

impl Sums {
    /// How far it could yet move in this amount's direction, and how much of that is on hold.
    pub fn room(&self, limit: u64, amount: i64) -> (i128, i128) {
        let limit = i128::from(limit);
        if amount < 0 { (limit + self.net, self.held) } else { (limit - self.net, self.incoming) }
    }

    /// How far from zero its open holds could take it.
    pub fn reach(self) -> i128 {
        (self.held - self.net).max(self.net + self.incoming)
    }

    pub fn add(&mut self, amount: i64) {
        *(if amount < 0 { &mut self.held } else { &mut self.incoming }) += i128::from(amount).abs();
    }

    pub fn end(&mut self, amount: i64, decision: Decision) {
        let amount = i128::from(amount);
        *(if amount < 0 { &mut self.held } else { &mut self.incoming }) -= amount.abs();
        if decision == Decision::Commit {
            self.net += amount;
        }
    }
}

/// What each escrow may do, and how far it has gone.
#[section]
#[derive(Default)]
pub(super) struct Mandates {
    #[map(name = "mandates")]
    pub grants: Map<String, Grant>,
    pub positions: Map<String, Sums>,
    #[map(name = "former_terms")]
    pub former_terms: Map<String, Vec<Terms>>,
    /// How far below and above each limit a book may go, since the shifts that followed its tries are replayed before them.
    #[map(name = "leeway")]
    pub leeway: Map<String, (u64, u64)>,
    /// The mandate and the amount of each shift, by ID.
    #[map(name = "shifts")]
    pub shifts: Map<String, (String, i64)>,
    /// Each reference that it has revoked, with its name if it was a mandate.
    #[map(name = "revoked")]
    pub revoked: Map<Ref, Option<String>>,
    /// One row, if it accepts members.
    #[map(name = "acceptance")]
    pub acceptance: Map<u8, Acceptance>,
    /// Whether each member's mandate follows that, or was set by hand. Version 0.6 did not say.
    #[map(name = "accepted")]
    pub accepted: Map<String, bool>,
    /// The mandate that each escrow may fetch in place of its member's, and its generation.
    #[map(name = "shared")]
    pub shared: Map<String, (String, u32)>,
    /// By name and generation, the only escrows that may use each mandate that is confined.
    #[map(name = "confined")]
    pub confined: Map<(String, u32), Vec<String>>,
}

impl Mandates {
    pub fn grant(&self, name: &str) -> Result<Grant> {
        self.grants.get(name).ok_or_else(|| format!("there is no mandate `{name}`").into())
    }

    pub fn sums(&self, name: &str) -> Sums {
        self.positions.get(name).unwrap_or_default()
    }

    pub fn show(&self, name: &str, Grant { terms, revoked, .. }: Grant) -> Position {
        let Sums { net, held, incoming } = self.sums(name);
        Position { name: super::members::shown_name(name), terms, net, held, incoming, revoked }
    }

    pub fn list(&self, after: Option<&String>, limit: Option<usize>) -> Page<Position, String> {
        let mut ranges = 0;
        let has_room = |Grant { terms, .. }: &Grant| {
            ranges += terms.ranges();
            ranges < PAGE_RANGES
        };
        Page::within(self.grants.iter_after(after), limit, has_room, |name, grant| {
            Some(self.show(name, grant))
        })
    }

    fn in_force(&self, name: &str, generation: Option<u32>) -> Result<Terms, Reason> {
        let is_in_force =
            |grant: &Grant| !grant.revoked && generation.is_none_or(|it| it == grant.generation);
        let terms = self.grants.get(name).filter(is_in_force).map(|grant| grant.terms);
        terms.ok_or_else(|| Reason::new(Cause::NotAllowed, format!("the mandate `{name}` has been revoked")))
    }

    pub fn terms_in_force(&self, name: &str) -> Result<Terms, Reason> {
        self.in_force(name, None)
    }

    /// What the escrow at an address may do under a mandate of this name and generation. Every use by an escrow asks here.
    pub fn terms_for(
        &self,
        mandate @ (name, generation): &(String, u32),
        escrow: impl FnOnce() -> String,
    ) -> Result<Terms, Reason> {
        let terms = self.in_force(name, Some(*generation))?;
        if self.confined.get(mandate).is_some_and(|users| !users.contains(&escrow())) {
            return Err(Reason::new(
                Cause::NotAllowed,
                format!("the mandate `{name}` is for other escrows only"),
            ));
        }
        Ok(terms)
    }

    /// The name and generation of a mandate that an escrow shows.
    pub fn recognise(&self, this: Ref<Ledger>, mandate: Ref<Mandate>) -> Result<(String, u32)> {
        let name = mandate.is_own().then(|| mandate.read(|it| it.name.clone().filter(|_| it.ledger == this)));
        let name = name.flatten().ok_or("that is no mandate of this ledger")?;
        self.grant(&name).map(|grant| (name, grant.generation))
    }

    pub fn drift(&self, name: &str, terms: &Terms) -> Result<Option<Drift>> {
        let present = self.grant(name)?.terms;
        let Terms { debit, credit, limit } = &present;
        let credit = credit.as_ref().map(|credit| format!(" and credit {:?}", credit.0)).unwrap_or_default();
        let how = format!("the mandate `{name}` may debit {:?}{credit}, with a limit of {limit}", debit.0);
        Ok((present != *terms).then_some(Drift::Changed(how)))
    }

    /// Terms that a mandate has had since the backup, within which a book may have tries.
    pub fn former_terms(&self, mandate: &str) -> Vec<Terms> {
        self.former_terms.get(mandate).unwrap_or_default()
    }
}

impl Ledger {
    /// `None` if it has shown the ledger's root.
    pub(super) fn terms_of(&self, connection: &Connection) -> Option<Result<Terms, Reason>> {
        let escrow = || self.connections.tie_of(connection.number).0;
        connection.mandate.as_ref().map(|mandate| self.mandates.terms_for(mandate, escrow))
    }

    pub(super) fn give_mandate(
        &mut self,
        this: Ref<Self>,
        name: String,
        terms: Terms,
    ) -> Result<Ref<Mandate>> {
        self.check_has_log()?;
        check_name(&name, "a mandate's")?;
        terms.credit.iter().chain([&terms.debit]).try_for_each(Accounts::check)?;
        let mut grant = self.mandates.grants.get(&name).unwrap_or_else(|| Grant::new(terms.clone()));
        ensure!(
            !grant.revoked || grant.may_return,
            "the mandate `{name}` has been revoked; only `renew_mandate` takes that back"
        );
        (grant.terms, grant.revoked, grant.may_return) = (terms, false, false);
        let mandate = *grant.mandate.get_or_insert_with(|| {
            let mandate = Mandate { ledger: this, name: Some(name.clone()) };
            let kind = Kind::Mandate { name: name.clone(), generation: grant.generation };
            party::give(self, mandate, kind)
        });
        self.change_mandate(&name, &grant);
        Ok(mandate)
    }

    pub(super) fn sketched_mandate(this: Ref<Self>, sketch: &Sketch) -> Option<Kind> {
        let (Mandate { name, .. }, Grant { generation, .. }) = (sketch.object(this)?, sketch.row(this)?);
        Some(Kind::Mandate { name: name?, generation })
    }

    /// The one object of a mandate, unless it was revoked since the deed. Its terms are the log's, so the deed has none.
    pub(super) fn give_mandate_again(
        &mut self,
        this: Ref<Self>,
        deed: &Deed,
        name: &str,
        generation: u32,
    ) -> Result<Option<Ref>> {
        let mut grant = self.mandates.grant(name)?;
        ensure!(grant.generation >= generation, "the log lacks the renewal of the mandate `{name}`");
        if grant.revoked || grant.generation > generation {
            return Ok(None);
        }
        let new = || Ref::with_deed(Mandate { ledger: this, name: Some(name.to_owned()) }, deed);
        let mandate = *grant.mandate.get_or_insert_with(new);
        self.mandates.grants.insert(name, &grant);
        Ok(Some(mandate.cast()))
    }

    pub(super) fn change_mandate(&mut self, name: &str, grant: &Grant) {
        if self.mandates.grants.get(name).is_none_or(|before| before.state() != grant.state()) {
            self.log(&Act::Mandate(name.to_owned(), grant.state()));
        }
        self.keep_mandate(name, grant);
    }

    fn keep_mandate(&mut self, name: &str, grant: &Grant) {
        self.keep_former_terms(name, Vec::from_iter(self.mandates.terms_in_force(name)));
        if let Some(earlier) =
            self.mandates.grants.get(name).and_then(|it| it.mandate).filter(|it| Some(*it) != grant.mandate)
        {
            self.mandates.revoked.insert(&earlier.cast::<Any>(), &Some(name.to_owned()));
            // A revocation that comes back from the log may end this reference and leave its generation.
            party::revoke_if_late(self, earlier);
            earlier.revoke();
        }
        self.mandates.grants.insert(name, grant);
    }

    /// From the log. What was given before a revocation had come back does not undo that.
    pub(super) fn restore_mandate(&mut self, name: &str, state: State) {
        let State { debit, credit, limit, revoked, may_return, generation } = state;
        let (present, mandate) =
            self.mandates.grants.get(name).map_or((0, None), |it| (it.generation, it.mandate));
        if revoked || generation >= present {
            let (terms, mandate) =
                (Terms { debit, credit, limit }, mandate.filter(|_| !revoked && generation == present));
            self.keep_mandate(
                name,
                &Grant { terms, revoked, mandate, may_return, generation: generation.max(present) },
            );
        }
    }

    pub(super) fn renew_grant(&mut self, this: Ref<Self>, name: String) -> Result<Ref<Mandate>> {
        ensure!(name != OLD_TELLERS, "the tellers of version 0.3 stay revoked");
        let grant = Grant { may_return: true, ..self.mandates.grant(&name)? };
        self.mandates.grants.insert(&name, &grant);
        self.give_mandate(this, name, grant.terms)
    }

    pub(super) fn take_mandate(&mut self, name: &str, may_return: bool) -> Result<Position> {
        self.check_has_log()?;
        let grant = self.mandates.grant(name)?;
        let generation = grant.generation + u32::from(!grant.revoked);
        let grant = Grant { revoked: true, mandate: None, may_return, generation, ..grant };
        self.change_mandate(name, &grant);
        Ok(self.mandates.show(name, grant))
    }

    pub(super) fn drop_mandate(&mut self, mandate: Ref<Mandate>) -> Result<()> {
        let name = mandate.is_own().then(|| mandate.read(|mandate| mandate.name.clone())).flatten();
        name.map_or(Ok(()), |name| self.take_mandate(&name, true).map(drop))
    }

    pub(super) fn shift_net(&mut self, id: &str, name: &str, amount: i64) {
        let mut sums = self.mandates.sums(name);
        sums.net += i128::from(amount);
        self.mandates.positions.insert(name, &sums);
        self.mandates.shifts.insert(id, &(name.to_owned(), amount));
        if !self.is_whole() {
            let (down, up) = self.mandates.leeway.get(name).unwrap_or_default();
            self.mandates
                .leeway
                .insert(name, &(down.saturating_sub_signed(amount), up.saturating_add_signed(amount)));
        }
    }
}

/// The part of a ledger that an escrow needs. It is never for the escrow's clients.
#[object(name = "Teller")]
pub struct Mandate {
    ledger: Ref<Ledger>,
    name: Option<String>,
}

#[methods]
impl Mandate {
    /// As [`Ledger::address`].
    pub fn address(&self) -> Result<String> {
        self.check_current().map(|()| vatkeep_sdk::address())
    }

    /// This and the next are as the [ledger's](Ledger::reserve).
    #[expect(clippy::too_many_arguments, reason = "that version sends these")]
    pub fn reserve(
        &self,
        _id: Option<Any>,
        _leg: Option<Any>,
        _account: Option<Any>,
        _amount: Option<Any>,
        _witness: Option<Any>,
        _memo: Option<Any>,
        _escrow: Option<Any>,
        _currency: Option<Any>,
        _timeout_ms: Option<Any>,
        _legs: Option<Any>,
    ) -> Result<()> {
        Err(too_old())
    }

    pub fn greet(
        &self,
        _escrow: Option<Any>,
        _is_ready: Option<Any>,
        _has_met: Option<Any>,
        _is_vouched_for: Option<Any>,
        _witness: Option<Any>,
        _knows_as: Option<Any>,
    ) -> Result<()> {
        Err(too_old())
    }

    /// As [`Ledger::receipt`].
    pub fn receipt(&self, _id: String, _leg: u32, _note: Option<Bytes>) {
        self.ledger.update(|ledger| ledger.counts.receipts += 1);
    }

    /// As [`Ledger::recall`], which shows no account or amount outside the mandate.
    pub fn recall(&self, id: String, escrow: String, terms: Vec<(u64, i64)>) -> Result<Recalled> {
        self.check_current()?;
        self.ledger.read(|ledger| {
            ledger.check_has_log()?;
            let name = self.name.as_deref().unwrap_or(OLD_TELLERS);
            let scope = ledger.mandates.terms_in_force(name)?;
            let within = terms
                .iter()
                .copied()
                .filter(|&(account, amount)| scope.check_leg(name, account, amount).is_ok());
            ledger.recall(self.ledger, id.clone(), escrow.clone(), within.collect())
        })
    }

    fn check_current(&self) -> Result<()> {
        ensure!(
            self.name.is_some(),
            "this is a teller of version 0.3; ask the ledger's operator for a mandate"
        );
        Ok(())
    }
}
