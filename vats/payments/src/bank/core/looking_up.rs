//! Questions about payments with details. Each waits until the bank has every line, and none takes what is gone for what never was.

use vatkeep_sdk::prelude::*;

use super::{
    Clearing, ClearingCalls, CorePayment, Details, Direction, Entry, Name, State, Terms, clearing,
    details::parse_reference, direction, feed::CoreReturns, identity::parse_key,
};
use crate::{
    MAX_ID_BYTES, Page, SLICE_ROWS,
    bank::{
        Bank, IdState, OrderKey, Return,
        returns::{MOST_PARTS, root_for, stem},
        sendings::id_state,
        state::Record,
    },
    check_text,
    companion::catch_up,
    messages::Side,
    refusal,
};

impl Clearing {
    /// Also returns how many of the names it has dealt with.
    pub(super) fn show_some(&mut self, names: &[Name]) -> (usize, Vec<CorePayment>) {
        self.enter_history();
        let shown = Vec::from_iter(names.iter().sliced().map(|name| {
            let entry = self.entries.get(name)?;
            let details = self.with_details(entry.details, Details::unpack);
            Some(Entry { state: self.state_to_tell(name, &entry), ..entry }.show(name, details))
        }));
        (shown.len(), shown.into_iter().flatten().collect())
    }

    /// It may lack payments that had their deadlines, or their ends, up to then.
    fn lacks_through(&mut self) -> Option<Time> {
        self.enter_history();
        self.restored.max(self.replaced).max(Some(self.forgotten).filter(|it| it.0 > 0))
    }
}

/// Every payment in or out under an ID.
pub(in crate::bank) async fn look_up(bank: Ref<Bank>, id: &str) -> Result<Vec<CorePayment>> {
    check_text("an ID", id, MAX_ID_BYTES)?;
    catch_up(bank).await?;
    let (this, gone) = (clearing(bank), own_if_gone(bank, id).await?);
    let names =
        this.read(|it| it.entries.beginning_with(id).take_while(|it| it.0 == id).take(SLICE_ROWS).collect());
    list(this, names, Vec::from_iter(gone)).await
}

pub(super) async fn look_up_key(bank: Ref<Bank>, key: &str) -> Result<Option<CorePayment>> {
    let (name, _) = parse_key(key)?;
    catch_up(bank).await?;
    let gone = own_if_gone(bank, &name.0).await?.filter(|it| it.key == key);
    Ok(list(clearing(bank), vec![name], Vec::from_iter(gone)).await?.pop())
}

async fn list(this: Ref<Clearing>, names: Vec<Name>, shown: Vec<CorePayment>) -> Result<Vec<CorePayment>> {
    if names.is_empty() {
        return Ok(shown);
    }
    let used = used_before(this, &names).await?;
    let mut shown: Vec<CorePayment> = crate::heard("the bank", Some(this.list(names, shown).await))?;
    for payment in shown.iter_mut().filter(|it| it.direction == Direction::Out && !it.state.is_end()) {
        if used.contains(&(payment.account, payment.id.clone())) {
            payment.state = State::Unknown;
        }
    }
    Ok(shown)
}

/// The bank's own open orders whose IDs have ended at its ledger. Each may repeat a payment that the bank has lost or pruned.
async fn used_before(this: Ref<Clearing>, names: &[Name]) -> Result<Vec<OrderKey>> {
    let (bank, open) = this.update(|it| {
        let lacks_any = it.lacks_through().is_some();
        let own = names.iter().filter(|name| lacks_any && direction(name) == Direction::Out);
        let open = own.filter(|name| it.open_entry(name).is_some());
        (it.bank, Vec::from_iter(open.map(|name| (name.2, name.0.clone()))))
    });
    let mut used = Vec::new();
    for key in open {
        if !matches!(id_state(bank, &key).await?, IdState::Unused | IdState::Held) {
            used.push(key);
        }
    }
    Ok(used)
}

/// What stands for the settlement account's payment, if the bank has no record of it and its ledger does not call the ID unused.
async fn own_if_gone(bank: Ref<Bank>, id: &str) -> Result<Option<CorePayment>> {
    let this = clearing(bank);
    let Some(account) = this.update(|it| it.account.filter(|_| it.lacks_through().is_some())) else {
        return Ok(None);
    };
    let (name, key) = (&(id.to_owned(), 0, account), &(account, id.to_owned()));
    let is_known = || match bank.read(|it| it.state_of(key)) {
        Record::Details(_) | Record::Plain(_) => true,
        Record::Line(paid) => paid.reference.is_none_or(|it| parse_reference(&it).is_none()),
        Record::None | Record::Arriving | Record::Voided => false,
    };
    if is_known() {
        return Ok(None);
    }
    let is_gone = id_state(bank, key).await? != IdState::Unused && !is_known();
    Ok(is_gone.then(|| stand_in(name, String::new())))
}

/// For one that this bank paid, or may have, and whose terms it lacks.
fn stand_in(name: &Name, bank: String) -> CorePayment {
    let terms = Terms { account: name.2, ..Terms::default() };
    Entry { bank, terms, state: State::TooOld, ..Entry::default() }.show(name, None)
}

pub(super) async fn returns_of(
    bank: Ref<Bank>,
    account: u64,
    id: &str,
    payer: Option<Side>,
) -> Result<CoreReturns> {
    check_text("an ID", id, MAX_ID_BYTES)?;
    let (this, history) = (clearing(bank), incarnation());
    catch_up(bank).await?;
    let mut pruned = Vec::new();
    let names = match payer {
        Some(_) => {
            let terms = Return { payment: id.to_owned(), account, payer, ..Return::default() };
            let root = bank.read(|it| root_for(id, it.credits(&terms).first()?));
            Vec::from_iter(
                root.iter()
                    .flat_map(|root| (1..=MOST_PARTS).map(move |it| (format!("{root}{it}"), 0, account))),
            )
        }
        None => {
            let most = 2 * MOST_PARTS as usize;
            let alike = this.read(|it| Vec::from_iter(it.entries.beginning_with(&stem(id)).take(most + 1)));
            let lines = bank.read(|it| it.history);
            let past = lines.read(|it| Vec::from_iter(it.past_returns(account, &stem(id)).take(most + 1)));
            if alike.len().max(past.len()) > most {
                return Err(refusal(
                    "too_large",
                    "too many returns are of payments under that ID; give the payer",
                ));
            }
            for (id, (payee, _)) in past {
                let name = (id, 0, account);
                pruned.extend((!alike.contains(&name)).then(|| stand_in(&name, payee.ledger)));
            }
            Vec::from_iter(alike.into_iter().filter(|it| (it.1, it.2) == (0, account)))
        }
    };
    let parts = list(this, names, pruned).await?;
    if history != incarnation() {
        return Err(crate::for_now("unavailable", "the bank was restored meanwhile"));
    }
    Ok(CoreReturns { parts, restored: this.update(Clearing::lacks_through) })
}

pub(in crate::bank) async fn without_details(
    bank: Ref<Bank>,
    after: Option<&str>,
    limit: Option<usize>,
) -> Result<Page<CorePayment, String>> {
    catch_up(bank).await?;
    let after = after.map(parse_key).transpose()?.map(|it| it.0);
    Ok(clearing(bank).read(|it| {
        let lost = it.lost.iter_after(after.as_ref()).filter_map(|(name, ())| {
            let payment = it.entries.get(&name)?.show(&name, None);
            Some((payment.key.clone(), payment))
        });
        Page::of(lost, limit)
    }))
}
