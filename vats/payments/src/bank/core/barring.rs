//! Making sure that a payment whose deadline has passed here can never be paid, whatever any clock says later.
//!
//! The ledger *bars* just that payment. An earlier ledger can only refuse every deadline up to its clock's time, and a later one
//! goes on refusing those, but for each that the bank *exempts* as it first learns of it.

use vatkeep_sdk::prelude::*;

use super::{Clearing, ClearingCalls, Direction, clearing, identity::Terms};
use crate::{
    PATIENCE, Page, answer, answer_if_served,
    bank::{Bank, THE_LEDGER, funds},
    companion::catch_up,
};

/// The ledger's limit.
pub(super) const MOST_BARRED: usize = 1000;

/// An ID, a deadline, and the last number of the payee's key. Or else that is a paying account, for all its orders.
pub(super) type Bar = (String, Time, u64);

fn bar_of(id: &str, terms: Terms) -> Bar {
    (id.to_owned(), terms.deadline, terms.name(id, Direction::In).2)
}

/// Says of each whether the ledger has no hold for it. `None` from an earlier ledger.
async fn ask_to_bar(bank: Ref<Bank>, payments: &[Bar]) -> Result<Option<Vec<bool>>> {
    let barring = bank.read(|it| it.place.party).call::<Vec<bool>>("bar_payments", (payments,));
    let are_held = answer_if_served(THE_LEDGER, PATIENCE, barring).await?;
    Ok(are_held.map(|all| all.into_iter().map(|it| !it).collect()))
}

fn exempt_at_ledger(bank: Ref<Bank>, payments: &[Bar]) -> Promise<Time> {
    bank.read(|it| it.place.party).call("exempt_payments", (payments,))
}

/// `None` from a ledger that knows no deadlines.
async fn pass_deadlines(bank: Ref<Bank>, account: u64) -> Result<Option<Time>> {
    let passing = bank.read(|it| it.place.party).call::<Time>("pass_deadlines", (account,));
    answer_if_served(THE_LEDGER, PATIENCE, passing).await
}

/// The first exemption, even of nothing, tells the ledger that its bank has a core.
pub(super) async fn check_ledger(bank: Ref<Bank>, account: u64) -> Result<()> {
    funds(bank, account).await?;
    if ask_to_bar(bank, &[]).await?.is_none() {
        pass_deadlines(bank, account).await?.ok_or("upgrade the ledger first")?;
        return Ok(());
    }
    answer(THE_LEDGER, PATIENCE, exempt_at_ledger(bank, &[])).await.map(drop)
}

/// Says of each payment whether it can no longer be paid, unless the bank has its line by now.
pub(super) async fn bar(bank: Ref<Bank>, account: u64, payments: &[Bar]) -> Result<Vec<bool>> {
    let history = incarnation();
    catch_up(bank).await?;
    let (are_over, is_barred) = match ask_to_bar(bank, payments).await? {
        Some(are_over) => (are_over, true),
        None => (ask_earlier_ledger(bank, account, payments).await?, false),
    };
    catch_up(bank).await?;
    ensure!(history == incarnation(), "the bank was restored meanwhile");
    if !is_barred {
        clearing(bank).update(|it| it.shut_until = None);
    }
    Ok(are_over)
}

async fn ask_earlier_ledger(bank: Ref<Bank>, account: u64, payments: &[Bar]) -> Result<Vec<bool>> {
    #[record]
    struct Hold {
        id: String,
    }
    let passed = pass_deadlines(bank, account).await?.ok_or("upgrade the ledger first")?;
    let (ledger, mut held, mut after) = (bank.read(|it| it.place.party), Vec::new(), None);
    loop {
        let page =
            answer(THE_LEDGER, PATIENCE, ledger.call::<Page<Hold, String>>("holds", (after, 1000))).await?;
        held.extend(page.rows.into_iter().map(|it| it.id));
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    held.sort();
    Ok(payments
        .iter()
        .map(|(id, deadline, _)| *deadline <= passed && held.binary_search(id).is_err())
        .collect())
}

impl Clearing {
    /// For payments that have just been given their entries. The ledger has this before any of their transfers.
    pub(super) fn exempt<'a>(&self, this: Ref<Self>, new: impl IntoIterator<Item = (&'a str, Terms)>) {
        let shut = new.into_iter().filter(|(_, terms)| self.shut_until.is_none_or(|it| terms.deadline <= it));
        let shut = Vec::from_iter(shut.map(|(id, terms)| bar_of(id, terms)));
        shut.chunks(MOST_BARRED).for_each(|some| self.ask_to_exempt(this, some));
    }

    /// An offer that the bank may have lost may have been released on the ledger's word.
    pub(super) fn exempt_offers<'a>(&self, this: Ref<Self>, new: impl IntoIterator<Item = (&'a str, Terms)>) {
        let mut new = new.into_iter().peekable();
        if self.shut_until.is_none() && new.peek().is_some_and(|it| self.is_within_loss(it.1.deadline)) {
            self.ask_to_exempt(this, &[]);
        }
        self.exempt(this, new.filter(|it| !self.is_within_loss(it.1.deadline)));
    }

    pub(super) fn ask_to_exempt(&self, this: Ref<Self>, payments: &[Bar]) {
        let until = exempt_at_ledger(self.bank, payments);
        if self.shut_until.is_none() {
            _ = this.hear_floor(until);
        }
    }
}
