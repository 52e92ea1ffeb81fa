//! A paid row stands for a payroll's payee only while its ledger's name means the ledger that it paid.
//!
//! A bank cannot always tell that its hub is another, so it asks each time that it answers from its own records.

use std::collections::BTreeSet;

use vatkeep_sdk::{granted, prelude::*};

use super::{Bank, NO_HUB, Payment, RELAYED, THE_HUB, payrolls::may_be_paid};
use crate::{
    PATIENCE, answer,
    companion::catch_up,
    for_now,
    hub::{self, Switch, SwitchCalls},
    is_lasting,
    messages::{Outcome, Side},
    refusal, under_way,
};

/// A name for a ledger, and that ledger's address.
type Meaning = (String, String);

pub(super) const MOVED: &str = "the hub does not know that name, or has given it to another ledger";

/// Passes on a row's answer, unless that is a payment which may have gone to another ledger of that name.
pub(super) async fn vouch_for(bank: Ref<Bank>, row: Payment) -> Result<Payment> {
    if row.outcome == Outcome::Committed {
        catch_up(bank).await?;
        if !bank.read(|bank| bank.paid_by_line(&row.key()).is_some()) {
            return Err(under_way(&row.id));
        }
        check_paid(bank, &[&row]).await?.remove(0)?;
    }
    Ok(row)
}

/// Says of each paid row whether its payee is the one that its ledger's name means now.
pub(super) async fn check_paid(bank: Ref<Bank>, rows: &[&Payment]) -> Result<Vec<Result<()>>> {
    let located = bank.update(|bank| Vec::from_iter(rows.iter().map(|row| bank.locate_paid(row))));
    let addresses = located.concat();
    join_all(&addresses).await;
    let meanings_of = |(row, located): (&&Payment, &Vec<Promise<String>>)| {
        let meaning = |address: String| (row.payee.ledger.clone(), address);
        addresses_of(&row.payee, located).map(|all| Vec::from_iter(all.into_iter().map(meaning)))
    };
    let meanings = Vec::from_iter(rows.iter().zip(&located).map(meanings_of));
    let moved = find_moved(bank, meanings.iter().flatten().flatten().collect()).await?;
    let judge = |(row, meanings): (&&Payment, Result<Vec<Meaning>>)| {
        let has_moved = meanings?.iter().any(|it| moved.contains(it));
        if has_moved { Err(refusal("no_bank", may_be_paid(&row.payee, MOVED))) } else { Ok(()) }
    };
    Ok(rows.iter().zip(meanings).map(judge).collect())
}

/// Each address that a paid row's ledger may have. The promises must have settled.
pub(super) fn addresses_of(payee: &Side, located: &[Promise<String>]) -> Result<Vec<String>> {
    let explain = |error: Error| match is_lasting(&error) {
        true => refusal("no_bank", may_be_paid(payee, error.message())),
        false => for_now("unavailable", may_be_paid(payee, error.message())),
    };
    located.iter().map(|it| it.settled().expect("it has been awaited").map_err(explain)).collect()
}

/// Those whose name the hub has given to another ledger. A name that it lacks means no other.
async fn find_moved(bank: Ref<Bank>, meanings: BTreeSet<&Meaning>) -> Result<Vec<Meaning>> {
    let hub = bank.read(|bank| bank.hub.clone());
    let ask = |(name, address): &&Meaning| {
        let side = Side { ledger: name.clone(), account: 0 };
        let switch = granted::<Switch>(hub.as_ref().ok_or(NO_HUB)?, hub::GRANT).with_expiry(PATIENCE);
        Ok(switch.names_of(side, vec![(name.clone(), Some(address.clone()))]))
    };
    let questions = meanings.iter().map(ask).collect::<Result<Vec<_>>>()?;
    let mut moved = Vec::new();
    for (meaning, question) in meanings.into_iter().zip(questions) {
        let [_, others] = answer(THE_HUB, RELAYED, question).await?;
        moved.extend((!others.is_empty()).then(|| meaning.clone()));
    }
    Ok(moved)
}
