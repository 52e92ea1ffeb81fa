//! Paying a member by its name. The roster says which kernel that is, and that member's ledger says on what terms.
//!
//! The mandate's reference is dropped once it has been shown, so neither kernel keeps a row or a link for the pair.

use vatkeep_sdk::{granted, member, prelude::*};

use super::{
    Act, Desk, Escrow, Teller,
    connections::{self, Asker},
    recovery::in_this_history,
};
use crate::{
    Accounts, Cause, PATIENCE, check_name,
    ledger::{Door, DoorCalls},
    party::{self, Party, Rank, Role},
    wire,
};

/// `south` is that member's vat `ledger`, and `south/eur` its vat `eur`.
fn address_of(name: &str) -> Result<String> {
    check_name(name, "a member's")?;
    // A ledger has only one such name, or another would get round `disconnect`.
    let (name_only, vat) =
        name.split_once('/').filter(|(_, vat)| *vat != "ledger").unwrap_or((name, "ledger"));
    match member(name_only).filter(|it| it.name == name_only).zip(Some(vat)) {
        Some((member, vat)) => Ok(format!("{}/{vat}", member.id)),
        None => Err(Cause::NotAllowed.refusal(format!("no member is named `{name}`"))),
    }
}

/// The tellers with which members are paid by name.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Payees {
    pub are_allowed: bool,
    /// What desks' `payee` has given, by name, and then the root's. Version 0.6 gave both the first.
    #[map(name = "payees")]
    pub of_desks: Map<String, Ref<Teller>>,
    #[map(name = "own_payees")]
    of_root: Map<String, Ref<Teller>>,
    /// The gift IDs of what desks have given, in any history, since paying by name last stopped.
    #[map(name = "payee_gifts")]
    pub gifts: Map<u64, ()>,
}

impl Payees {
    fn given_by(&mut self, desk: Option<Ref<Desk>>) -> &mut Map<String, Ref<Teller>> {
        if desk.is_some() { &mut self.of_desks } else { &mut self.of_root }
    }

    pub fn is_off(&self) -> bool {
        !self.are_allowed
    }
}

/// Asks the member's ledger for this escrow's mandate, and connects that under the member's name.
pub(super) async fn connect(this: Ref<Escrow>, name: &str, asker: Asker) -> Result<()> {
    connect_at(this, name, &this.read(|_| address_of(name))?, asker).await
}

pub(super) async fn enlist(this: Ref<Escrow>, name: &str, address: &str, anew: bool) -> Result<()> {
    check_name(name, "a ledger's")?;
    party::check_address(address)?;
    if !this.read(|escrow| escrow.check_has_log().and_then(|()| escrow.is_connected_at(name, address)))?
        || anew
    {
        connect_at(this, name, address, Asker::Member).await?;
    }
    if this.read(|escrow| escrow.links.get(name).awaits_directory()) {
        connections::open_links(this, &[name.to_owned()]).await?;
    }
    Ok(())
}

pub(super) async fn connect_at(this: Ref<Escrow>, name: &str, address: &str, asker: Asker) -> Result<()> {
    let claim = this.read(|_| granted::<Door>(address, wire::GRANT).claim());
    in_this_history(timeout(3 * PATIENCE, claim)).await?.ok();
    let unavailable =
        |why: &str| Cause::LedgerUnavailable.refusal(format!("`{name}` cannot be connected: {why}"));
    let mandate = match claim.settled() {
        None => return Err(unavailable("it has not answered")),
        Some(Err(error)) if error.code() != Some(Code::Threw) => return Err(unavailable(error.message())),
        Some(claimed) => claimed?,
    };
    let failures =
        connections::connect(this, &[(name.to_owned(), mandate)], Some(3 * PATIENCE), asker).await?;
    failures.first().map_or(Ok(()), |failure| Err(unavailable(&failure.error)))?;
    this.update(|escrow| escrow.connections.drop_reference(name, mandate, escrow.witness.cast()));
    Ok(())
}

/// A teller that may debit nothing. The first for a name connects its ledger.
pub(super) async fn payee(this: Ref<Escrow>, name: &str, desk: Option<Ref<Desk>>) -> Result<Ref<Teller>> {
    let is_connected = || this.read(|escrow| escrow.can_pay(name, desk));
    if !is_connected()? {
        let connected = connect(this, name, Asker::Payee).await;
        if !is_connected()? {
            connected?;
        }
    }
    if this.read(|escrow| escrow.links.get(name).awaits_directory()) {
        connections::open_links(this, &[name.to_owned()]).await?;
        is_connected()?;
    }
    this.update(|escrow| {
        let known = escrow.payees.given_by(desk).get(name).filter(|teller| escrow.is_live(*teller));
        known.map(Ok).unwrap_or_else(|| {
            let rank = if desk.is_some() { Rank::Payee } else { Rank::Plain };
            let teller = escrow.new_teller(this, name.to_owned(), Accounts(Vec::new()), rank)?;
            if desk.is_some() {
                escrow.note_payee(party::id_of(teller));
            }
            escrow.payees.given_by(desk).insert(name, &teller);
            Ok(teller)
        })
    })
}

impl Escrow {
    pub(super) fn note_payee(&mut self, id: u64) {
        self.payees.gifts.insert(&id, &());
        self.log(&Act::Payee(id));
    }

    /// Revokes the tellers that desks gave.
    pub(super) fn end_payees(&mut self, this: Ref<Self>) {
        for (_, teller) in Vec::from_iter(self.payees.of_desks.iter()) {
            self.end_teller(this, teller);
        }
        for (id, ()) in Vec::from_iter(self.payees.gifts.iter()) {
            self.payees.gifts.remove(&id);
            if self.party().read(|party| party.revocations_of(id)) == 0 {
                party::revoke_id(self, id);
            }
        }
    }

    pub(super) fn check_has_log(&self) -> Result<()> {
        let refusal = || Cause::LedgerUnavailable.refusal("the escrow has yet to recover");
        self.party().read(Party::has_log).then_some(()).ok_or_else(refusal)
    }

    /// Whether the member is connected already.
    pub(super) fn can_pay(&self, name: &str, desk: Option<Ref<Desk>>) -> Result<bool> {
        self.check_has_log()?;
        let refuse = |why: String| Err(Cause::NotAllowed.refusal(why));
        if let Some(desk) = desk {
            ensure!(desk.is_own(), "this reference has been revoked");
            self.check_gift(desk)?;
        }
        if desk.is_some() && !self.payees.are_allowed {
            return refuse("this escrow's operator has not called `pay_by_name`".into());
        }
        self.is_connected_at(name, &address_of(name)?)
    }

    pub(super) fn is_disconnected(&self, name: &str) -> bool {
        // Version 0.6 left only the link.
        self.connections.is_barred(name) || self.links.contains(name) && !self.connections.contains(name)
    }

    /// Fails if it may not be.
    fn is_connected_at(&self, name: &str, address: &str) -> Result<bool> {
        let refuse = |why: String| Err(Cause::NotAllowed.refusal(why));
        let member = name.split('/').next().unwrap_or(name);
        if let Some(barred) = [member, name].into_iter().find(|it| self.is_disconnected(it)) {
            return refuse(format!("`{barred}` has been disconnected"));
        }
        match self.links.find(name) {
            Some(link) if link.address != address => {
                refuse(format!("another ledger is connected as `{name}`"))
            }
            link => Ok(link.is_some()),
        }
    }

    /// A member's name stands for all its ledgers that were connected by name.
    pub(super) fn check_member_of(&self, ledger: &str) -> Result<()> {
        if let Some((member, _)) = ledger.split_once('/')
            && self.connections.is_barred(member)
            && self.connections.find(ledger).is_some_and(|it| {
                it.mandate == self.witness.cast()
                    || self.payees.of_desks.contains(ledger)
                    || self.payees.of_root.contains(ledger)
            })
            && self.links.find(ledger).is_some_and(|link| address_of(ledger) == Ok(link.address))
        {
            return Err(Cause::NotAllowed.refusal(format!("`{member}` has been disconnected")));
        }
        Ok(())
    }
}
