//! How a client names a ledger without holding any power over it.
//!
//! The escrow keeps each ledger's mandate, and sends reserves only there. A client holds a [`Teller`], which has no
//! methods, so it can neither reserve by itself nor bring a ledger of its own making into a settlement.

use vatkeep_sdk::{Object, granted, prelude::*};

use super::{
    Desk, Escrow, EscrowReader, Leg, Outcome,
    routes::{Atlas, MOST_KNOWN},
};
use crate::{
    Accounts, Cause, PATIENCE, Side, Sketch,
    id::Id,
    ledger::{IdState, LedgerAgent, LedgerAgentCalls},
    party::{self, Deed, Kind, Rank, Role},
};

pub(super) const UNCONFIRMED: &str = "the escrow was restored, and has yet to hear how this settlement ended";
const NO_TELLER: &str = "its `ledger` is not a teller of this escrow, or has been revoked";
const UNCONNECTED: &str = "its `ledger` is not a teller of this escrow, or has been revoked, and is no mandate or ledger that \
    the escrow has connected; `connect` it first";

/// The right to name one ledger in one escrow's settlements.
#[object(name = "EscrowTeller", compact)]
pub struct Teller {
    pub(super) escrow: Ref<Escrow>,
    pub(super) ledger: String,
    /// Narrows what the mandate allows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    debit: Option<Accounts>,
}

#[methods]
impl Teller {}

/// What a leg's `ledger` allows.
pub(super) struct Scope {
    ledger: String,
    debit: Option<Accounts>,
    is_teller: bool,
}

impl Escrow {
    pub(super) fn new_teller(
        &mut self,
        this: Ref<Self>,
        ledger: String,
        debit: Accounts,
        rank: Rank,
    ) -> Result<Ref<Teller>> {
        debit.check()?;
        self.connections.get(&ledger)?;
        Ok(self.make_teller(this, ledger, Some(debit), rank))
    }

    pub(super) fn make_teller(
        &mut self,
        escrow: Ref<Self>,
        ledger: String,
        debit: Option<Accounts>,
        rank: Rank,
    ) -> Ref<Teller> {
        let deed = party::new_deed(self, Kind::Teller { ledger: ledger.clone(), debit: debit.clone(), rank });
        self.teller_by(&deed, Teller { escrow, ledger, debit }, rank)
    }

    fn teller_by(&mut self, deed: &Deed, teller: Teller, rank: Rank) -> Ref<Teller> {
        let teller = Ref::with_deed(teller, deed);
        if rank == Rank::Home {
            self.home_tellers.insert(&teller.fingerprint(), &());
        }
        teller
    }

    /// Makes another object for a gift that is not revoked.
    pub(super) fn give_again(&mut self, escrow: Ref<Self>, deed: &Deed) -> Result<Ref> {
        self.recovery.note_twin();
        Ok(match deed.kind.clone() {
            Kind::Desk => Ref::with_deed(Desk { escrow }, deed).cast(),
            Kind::EscrowReader => Ref::with_deed(EscrowReader { escrow }, deed).cast(),
            Kind::LedgerReader | Kind::Mandate { .. } => bail!("that is no deed of an escrow's"),
            Kind::Teller { ledger, debit, rank } => {
                ensure!(
                    rank != Rank::Payee || self.payees.gifts.contains(&deed.id),
                    "the escrow cannot tell whether paying by name has stopped since a desk gave this"
                );
                let is_full = debit.is_none();
                let teller = self.teller_by(deed, Teller { escrow, ledger: ledger.clone(), debit }, rank);
                if is_full { self.adopt_teller(&ledger, teller) } else { teller }.cast()
            }
        })
    }

    pub(super) fn kind_of(this: Ref<Self>, sketch: &Sketch) -> Option<Kind> {
        let rank = match () {
            () if sketch.has_row() => Rank::Payee,
            () if sketch.is_home_teller => Rank::Home,
            () => Rank::Plain,
        };
        let teller =
            sketch.object(this).map(|Teller { ledger, debit, .. }| Kind::Teller { ledger, debit, rank });
        teller
            .or_else(|| sketch.object(this).map(|_: Desk| Kind::Desk))
            .or_else(|| sketch.object(this).map(|_: EscrowReader| Kind::EscrowReader))
    }

    /// As `give_again`, for a deed that was drawn from this.
    pub(super) fn give_sketched(
        &mut self,
        this: Ref<Self>,
        deed: &Deed,
        sketch: &Sketch,
    ) -> Result<Option<Ref>> {
        if let Kind::Teller { rank: Rank::Payee, .. } = deed.kind {
            if sketch.were_payees_stopped {
                return Ok(None);
            }
            self.note_payee(deed.id);
        }
        self.give_again(this, deed).map(Some)
    }

    pub(super) fn draw_deed(&mut self, given: Ref) {
        party::draw_deed::<Desk>(self, given, |_| Some(Kind::Desk));
        party::draw_deed::<EscrowReader>(self, given, |_| Some(Kind::EscrowReader));
        let teller = given.cast::<Teller>();
        if !teller.is_own() || Ref::deed::<Deed>(teller).is_some() {
            return;
        }
        let (ledger, debit) = teller.read(|it| (it.ledger.clone(), it.debit.clone()));
        let rank = if self.payees.of_desks.get(&ledger) == Some(teller) {
            self.note_payee(party::id_of(teller));
            Rank::Payee
        } else if self.home_tellers.contains(&teller.fingerprint()) {
            Rank::Home
        } else {
            Rank::Plain
        };
        party::draw_deed::<Teller>(self, given, |_| Some(Kind::Teller { ledger, debit, rank }));
    }

    pub(super) fn is_live(&self, teller: Ref<Teller>) -> bool {
        teller.is_own()
            && !(self.recovery.has_revoked() && self.party().read(|party| party.has_revoked(teller)))
    }

    /// For a desk or a reader, which a restore may have brought back.
    pub(super) fn check_gift<T: Object>(&self, given: Ref<T>) -> Result<()> {
        if self.recovery.is_open() && !self.recovery.has_revoked() {
            return Ok(());
        }
        self.party().read(|party| party.check_gift(given))
    }

    /// Looks up an ID for a desk or a reader.
    pub(super) fn find_for<T: Object, R>(
        &self,
        given: Ref<T>,
        find: impl FnOnce() -> Option<R>,
    ) -> Result<Option<R>> {
        self.check_gift(given)?;
        match find() {
            None if !self.party().read(party::Party::is_whole) => {
                Err(Cause::LedgerUnavailable.refusal("the escrow was restored, and may yet get this ID back"))
            }
            found => Ok(found),
        }
    }

    /// As `find_for`, for a settlement.
    pub(super) fn settlement_for<T: Object, R>(
        &self,
        given: Ref<T>,
        (id, payer): (&str, Option<&Side>),
        find: impl FnOnce() -> Option<R>,
    ) -> Result<Option<R>> {
        let found = self.find_for(given, find)?;
        if self.may_have_had_outcome(id, payer) {
            return Err(Cause::LedgerUnavailable.refusal(UNCONFIRMED));
        }
        Ok(found)
    }

    /// Whether it is pending only because its outcome, which a client may have been told, has yet to be confirmed again.
    pub(super) fn may_have_had_outcome(&self, id: &str, payer: Option<&Side>) -> bool {
        if self.recovery.last_earlier() == 0 {
            return false;
        }
        let number = self.numbers.get(&Id::of(id).key_of(payer, self.counts.salt));
        let Some(number) = number.filter(|number| *number <= self.recovery.last_earlier()) else {
            return false;
        };
        let Some(attempt) = self.attempt(number).filter(|it| it.outcome() == Outcome::Pending) else {
            return false;
        };
        let has_earlier_end = attempt.end().is_some() && !self.recovery.was_found_undecided(number);
        has_earlier_end || !self.recovery.may_decide(number)
    }

    pub(super) fn end_teller(&mut self, this: Ref<Self>, teller: Ref<Teller>) {
        if let Some(ledger) = Self::name_of(this, teller) {
            self.connections.note_name(teller.fingerprint(), &ledger);
            teller
                .read(|it| it.debit.clone())
                .inspect(|debit| self.former_scopes.insert(&teller.fingerprint(), debit));
        }
        party::take_back(self, teller);
    }

    /// A desk shows no legs. So a repeat is compared only for one who could have paid it, and no one else can confirm a guess.
    /// Its teller may have been revoked since.
    pub(super) fn check_repeater(&self, legs: &[Leg]) -> Result<(), String> {
        for (place, &Leg { ledger: teller, account, .. }) in
            legs.iter().enumerate().filter(|(_, leg)| leg.amount < 0)
        {
            let debit = match teller.is_own() {
                true => teller.read(|it| it.debit.clone()),
                false => self.former_scopes.get(&teller.fingerprint()),
            };
            if debit.is_some_and(|it| !it.contains(account)) {
                return Err(format!("leg {place}: this teller may not debit account {account}"));
            }
        }
        Ok(())
    }

    /// The escrow's operator may name a ledger by the reference that was connected, in place of a teller.
    fn scope_of(&self, this: Ref<Self>, given: Ref<Teller>, is_operator: bool) -> Result<Scope> {
        if self.is_live(given) {
            let (escrow, ledger, debit) = given.read(|it| (it.escrow, it.ledger.clone(), it.debit.clone()));
            ensure!(escrow == this, "{NO_TELLER}");
            return Ok(Scope { ledger, debit, is_teller: true });
        }
        ensure!(is_operator, "{NO_TELLER}");
        let ledger = self.connections.name_of_mandate(given.cast()).ok_or(UNCONNECTED)?;
        Ok(Scope { ledger, debit: None, is_teller: false })
    }

    pub(super) fn ledger_of(&self, this: Ref<Self>, leg: &Leg, is_operator: bool) -> Result<String> {
        let scope = self.scope_of(this, leg.ledger, is_operator)?;
        self.check_debit(&scope, leg).map(|()| scope.ledger)
    }

    /// The same, for one of many legs of the same caller.
    pub(super) fn ledger_in(
        &self,
        this: Ref<Self>,
        atlas: &mut Atlas,
        leg: &Leg,
        is_operator: bool,
    ) -> Result<String> {
        if let Some((_, scope)) = atlas.tellers.iter().find(|(teller, _)| *teller == leg.ledger) {
            return self.check_debit(scope, leg).map(|()| scope.ledger.clone());
        }
        let scope = self.scope_of(this, leg.ledger, is_operator)?;
        let ledger = self.check_debit(&scope, leg).map(|()| scope.ledger.clone());
        if atlas.tellers.len() < MOST_KNOWN {
            atlas.tellers.push((leg.ledger, scope));
        }
        ledger
    }

    fn check_debit(&self, Scope { ledger, debit, is_teller }: &Scope, leg: &Leg) -> Result<()> {
        let account = leg.account;
        if leg.amount >= 0 || !is_teller {
            return Ok(());
        }
        if debit.as_ref().is_some_and(|it| !it.contains(account)) {
            return Err(Cause::NotAllowed.refusal(format!("this teller may not debit account {account}")));
        }
        if let Some(keeper) = self.splits.keeper_of(ledger, account)
            && self.home_tellers.contains(&leg.ledger.fingerprint())
        {
            let why =
                format!("account {account} was split off to `{keeper}`, and only a bank there can debit it");
            return Err(Cause::NotAllowed.refusal(why));
        }
        Ok(())
    }
}

pub(super) async fn split_off_id_state(this: Ref<Escrow>, id: &str, payer: &Side) -> Result<Option<IdState>> {
    let Some(keeper) = this.read(|escrow| escrow.splits.keeper_of(&payer.ledger, payer.account)) else {
        return Ok(None);
    };
    let silent =
        || Cause::LedgerUnavailable.refusal(format!("`{keeper}` has yet to say whether it has paid `{id}`"));
    let address = this.read(|escrow| escrow.links.find(&keeper).map(|it| it.address)).ok_or_else(silent)?;
    let agent = granted::<LedgerAgent>(&address, party::GRANT).with_expiry(PATIENCE);
    let answer = timeout(PATIENCE, agent.id_state(&keeper, payer.account, id)).await;
    let state = answer.ok().and_then(Result::ok).ok_or_else(silent)?;
    let why = || {
        format!("`{keeper}` says whether it has paid `{id}` only to an escrow that may debit that account")
    };
    state.map(Some).ok_or_else(|| Cause::LedgerUnavailable.refusal(why()))
}
