//! Returning a payment, in numbered parts.
//!
//! A part's settlement ID is made of the first payment and the part's number, so the ledger lets each be paid once. A part is sent
//! only when each earlier one is known to have ended, and only for what those have left. So the parts never exceed the payment,
//! whatever this vat has forgotten.
//!
//! A line names its payer's ledger as its own escrow does. The hub may call that otherwise, so a return goes by its address.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Note, OrderKey, Payment, RELAYED, THE_HUB, THE_LEDGER, funds_if_any, orders,
    sendings::{IdState, prospect},
    switch,
};
use crate::{
    MAX_ID_BYTES, PATIENCE, answer, answer_if_served, check_text,
    companion::{await_note, catch_up, write},
    digest, for_now,
    hub::SwitchCalls,
    is_lasting,
    messages::{Outcome, PAID_BEFORE, REFUNDED_BEFORE, Side, TOO_OLD},
    refusal, under_way,
};

pub(super) const PREFIX: &str = "return~";
const HOLDS_AT_ONCE: usize = 1000;
pub(super) const MOST_PARTS: u32 = 100;
/// Others can give their IDs the root of a return's. With so many, each part is looked up.
const MOST_ALIKE: usize = 32;
/// As much of the first payment's ID as fits in a return's.
const SHOWN_ID_BYTES: usize = 100;

#[record]
#[derive(Clone, Debug, Default)]
#[serde(deny_unknown_fields)]
pub struct Return {
    /// The first payment's ID, and the account that it paid.
    pub payment: String,
    pub account: u64,
    /// By default, all that is left.
    #[serde(default)]
    pub amount: Option<i64>,
    /// From 1, which is the default.
    #[serde(default)]
    pub part: Option<u32>,
    #[serde(default)]
    pub reference: Option<String>,
    /// Needed only if several have paid the account under that ID, or its settlement had four legs or more.
    #[serde(default)]
    pub payer: Option<Side>,
    /// Needed if the first payment had details, since this is then offered to its payer's core.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "deadline")]
    pub deadline: Option<Time>,
    /// By default the first payment's, with its payer and its payee swapped.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "details")]
    pub details: Option<super::Details>,
}

#[record]
struct Begun {
    payment: Payment,
    refunded: Vec<OrderKey>,
    /// Its payer's, unless it has ended.
    addresses: Vec<Promise<String>>,
    /// The payment's line, if that is its only one and has no details. It need not be sought again.
    plain: Option<super::Line>,
}

/// How the ID of each return of a payment begins.
pub(super) fn stem(id: &str) -> String {
    format!("{PREFIX}{}~", &id[..id.floor_char_boundary(SHOWN_ID_BYTES)])
}

/// All but the number of its part, of the ID of each return of the payment that has this credit.
pub(super) fn root_for(id: &str, super::Line { payer, payee, account, .. }: &super::Line) -> Option<String> {
    let (payer, payee) = payer.as_ref().zip(payee.as_ref())?;
    let whose = digest(&format!("{id}\n{}\n{}\n{}\n{account}", payer.ledger, payer.account, payee.ledger));
    Some(format!("{}{whose:016x}~", stem(id)))
}

impl Bank {
    /// The address of a ledger that a line names. An escrow's name for a ledger never changes its meaning.
    pub(super) fn locate(&mut self, name: &str, escrow: Option<&String>, line: u64) -> Promise<String> {
        let key = escrow.map(|escrow| (escrow.clone(), name.to_owned()));
        let known = key.as_ref().and_then(|key| self.addresses.get(key));
        known.filter(|it| !matches!(it.settled(), Some(Err(_)))).unwrap_or_else(|| {
            let address = self.place.party.call("locate", (name, escrow, line));
            key.inspect(|key| self.addresses.insert(key, &address));
            address
        })
    }

    pub(super) fn credits(&self, Return { payment, account, payer, .. }: &Return) -> Vec<super::Line> {
        self.history.read(|history| {
            history.lines_of(payment, *account, super::history::Kind::Credits(payer.as_ref()))
        })
    }

    /// The payer's ledger, according to each of the payment's lines.
    fn locate_payer(&mut self, credits: &[super::Line], name: &str) -> Vec<Promise<String>> {
        Vec::from_iter(credits.iter().map(|line| {
            let (escrow, _) = self.history.read(|history| history.origin_of(line.number));
            self.locate(name, escrow.as_ref(), line.number)
        }))
    }

    /// Every part under this root that may have a [known outcome](Self::known_outcome). No return is in a lot.
    fn parts_to_look_up(&self, credit: &super::Line, root: &str) -> BTreeSet<u32> {
        let mut ids = self.ids_sent(credit.account, root, MOST_ALIKE);
        ids.extend(self.history.read(|history| history.ids_of_returns(root, credit, MOST_ALIKE)));
        if ids.len() >= MOST_ALIKE {
            return (1..=MOST_PARTS).collect();
        }
        let parts = ids.iter().filter_map(|id| id[root.len()..].parse().ok());
        parts.filter(|part| (1..=MOST_PARTS).contains(part)).collect()
    }

    /// `None` if the payment has no line.
    fn begin_return(&mut self, terms: &Return) -> Option<Result<Begun>> {
        let credits = Some(self.credits(terms)).filter(|it| !it.is_empty())?;
        Some(self.draft_return(terms, &credits).map(|(payment, refunded)| {
            let credits = if payment.outcome.is_final() { &[][..] } else { &credits };
            let addresses = self.locate_payer(credits, &payment.payee.ledger);
            let plain = credits.first().filter(|it| credits.len() == 1 && !super::core::may_have_details(it));
            Begun { payment, refunded, addresses, plain: plain.cloned() }
        }))
    }

    /// Also returns the earlier refunds that this part relies on, and that are not yet in the log.
    fn draft_return(&self, terms: &Return, lines: &[super::Line]) -> Result<(Payment, Vec<OrderKey>)> {
        let (Return { payment: id, account, .. }, part) = (terms, terms.part.unwrap_or(1));
        let first = lines.first().ok_or_else(|| self.no_payment(terms))?;
        let has_one_payer = lines.iter().all(|it| it.payer == first.payer);
        if terms.payer.is_none() && !(has_one_payer && self.history.read(super::History::is_whole)) {
            self.check_is_no_others(terms, first, root_for(id, first).filter(|_| has_one_payer))?;
        }
        ensure!(has_one_payer, "several have paid under that ID; give the `payer`");
        let (Some(payer), Some(root)) = (&first.payer, root_for(id, first)) else {
            bail!(
                "`{id}` had several payers, or is from before version 0.6, so its line does not say whom to pay"
            );
        };
        let key = |part: u32| (*account, format!("{root}{part}"));

        let mut left = lines.iter().fold(0_i64, |sum, line| sum.saturating_add(line.amount));
        let earliest = lines.iter().min_by_key(|it| (it.balance.is_some(), it.number)).unwrap_or(first);
        let known = self.parts_to_look_up(earliest, &root).into_iter();
        let known =
            BTreeMap::from_iter(known.filter_map(|part| Some((part, self.known_outcome(&key(part))?))));
        let known = |part: u32| known.get(&part);
        let paid = |part: u32| known(part).filter(|it| it.outcome == Outcome::Committed).map(|it| it.amount);
        left =
            (1..=MOST_PARTS).filter(|other| *other != part).filter_map(paid).fold(left, i64::saturating_sub);
        let amount = terms.amount.unwrap_or(left);
        match known(part) {
            Some(known) if known.amount == amount || known.outcome == Outcome::Refunded => {
                return Ok((known.clone(), Vec::new()));
            }
            Some(Payment { amount, .. }) => {
                return Err(refusal(
                    "id_used",
                    format!("part {part} was for {amount}; to return more, give the next `part`"),
                ));
            }
            None => {}
        }
        ensure!(
            terms.payer.is_some() || !self.history.read(|history| history.origin_of(first.number).1),
            "`{id}` may have been exchanged for another payer; to return it to account {} at {}, give the `payer`",
            payer.account,
            payer.ledger
        );
        let reference = terms.reference.clone().unwrap_or_else(|| format!("Return of {id}"));
        let draft = |amount| Payment::new(key(part), payer.clone(), amount, Some(reference));
        if self.voided.contains(&key(part)) {
            let (outcome, code) = (Outcome::Refunded, Some(REFUNDED_BEFORE.to_owned()));
            return Ok((
                Payment { outcome, code, ..draft(terms.amount.unwrap_or(first.amount))? },
                Vec::new(),
            ));
        }
        let refunded =
            Vec::from_iter((1..part).filter(|it| paid(*it).is_none() && !self.voided.contains(&key(*it))));
        if let Some(earlier) = refunded.iter().find(|it| known(**it).is_none()) {
            return Err(refusal(
                "part_missing",
                format!("part {earlier} has no outcome here; send that first, or again"),
            ));
        }
        if amount > left || left <= 0 {
            return Err(refusal("exceeds_payment", format!("only {left} of `{id}` is left to return")));
        }
        Ok((draft(amount)?, refunded.into_iter().map(key).collect()))
    }

    /// With no `payer`, a return may repeat one to another payer than that of this root: the only one then, or one that is pruned now.
    fn check_is_no_others(
        &self,
        Return { payment, account, part, .. }: &Return,
        credit: &super::Line,
        root: Option<String>,
    ) -> Result<()> {
        let (stem, ending, most) =
            (stem(payment), format!("~{}", part.unwrap_or(1)), 2 * MOST_PARTS as usize);
        let is_others = |id: &String| {
            id[stem.len()..].strip_suffix(&ending).is_some_and(|whose| whose.len() == 16)
                && root.as_ref().is_none_or(|root| !id.starts_with(root))
        };
        let sent = self.ids_sent(*account, &stem, most);
        let (paid, past) = self.history.read(|it| {
            let past = Vec::from_iter(it.past_returns(*account, &stem).take(most));
            (it.ids_of_part(&stem, part.unwrap_or(1), *account, most), past)
        });
        let is_cut_short = [sent.len(), paid.len(), past.len()].iter().any(|it| *it >= most);
        let mut all = BTreeMap::from_iter(sent.into_iter().chain(paid).map(|id| (id, None)));
        all.extend(past.into_iter().map(|(id, end)| (id, Some(end))));
        all.retain(|id, _| is_others(id));
        let mut unchecked = all.len();
        for (id, end) in all.into_iter().sliced() {
            unchecked -= 1;
            let present = || Some(self.state_of(&(*account, id.clone())).payment()?.clone());
            let Some((payee, outcome)) = end.or_else(|| present().map(|it| (it.payee, it.outcome))) else {
                continue;
            };
            let why = format!("`{id}` returns one of several payments under that ID; give the `payer`");
            // Long IDs may share a stem.
            let root = || root_for(payment, &super::Line { payer: Some(payee), ..credit.clone() });
            let is_of_this_id =
                payment.len() + 4 <= SHOWN_ID_BYTES || root().is_some_and(|root| id.starts_with(&root));
            match is_of_this_id.then_some(outcome) {
                Some(Outcome::Committed) => return Err(refusal(PAID_BEFORE, why)),
                Some(Outcome::Pending) => return Err(for_now("under_way", why)),
                Some(Outcome::Refunded) => bail!("{why}"),
                _ => {}
            }
        }
        // The repeat of a part that has been sent pays nothing more, and must be told how that stands.
        let is_sent = |root: &String| {
            self.state_of(&(*account, format!("{root}{}", part.unwrap_or(1)))).payment().is_some()
        };
        ensure!(
            !is_cut_short && unchecked == 0 || root.as_ref().is_some_and(is_sent),
            "too many returns have IDs like this one's; give the `payer`"
        );
        Ok(())
    }

    /// The account's orders that begin so, and perhaps other accounts'.
    fn ids_sent(&self, account: u64, start: &str, most: usize) -> Vec<String> {
        let orders = self.orders.iter_from(&(account, start.to_owned()));
        let orders =
            orders.map_while(|((its, id), _)| (its == account && id.starts_with(start)).then_some(id));
        orders.take(most).chain(self.ids_with_details(start, most)).collect()
    }

    /// One whose line has been pruned may have been returned, or be on its way back.
    fn no_payment(&self, Return { payment, account, .. }: &Return) -> Error {
        let why = format!("account {account} has no line of a payment `{payment}` to it");
        match self.history.read(super::History::is_whole) {
            true => refusal("no_payment", why),
            false => refusal(TOO_OLD, why + ", but earlier lines have been pruned"),
        }
    }
}

/// A payer may be told of a commit before the payee's ledger is. Until then, that has the credit on hold.
async fn check_not_on_hold(bank: Ref<Bank>, Return { payment, account, .. }: &Return) -> Result<()> {
    #[record]
    struct Hold {
        id: String,
        account: u64,
        amount: i64,
    }
    #[record]
    #[serde(untagged)]
    enum Cursor {
        Number(u64),
        Text(String),
    }
    #[record]
    struct Holds {
        rows: Vec<Hold>,
        next: Option<Cursor>,
    }
    if funds_if_any(bank, *account).await?.is_none_or(|funds| funds.incoming == 0) {
        return Ok(());
    }
    let ledger = bank.read(|bank| bank.place.party);
    let asked = ledger.call::<Option<bool>>("is_incoming", (account, payment));
    let mut is_held = answer_if_served(THE_LEDGER, PATIENCE, asked).await?.flatten();
    // A ledger of an earlier version can only list its holds.
    if is_held.is_none() {
        let holds: Holds = answer(THE_LEDGER, PATIENCE, ledger.call("holds", ((), HOLDS_AT_ONCE))).await?;
        let is_its = |hold: &Hold| (&hold.id, hold.account) == (payment, *account) && hold.amount > 0;
        is_held = Some(holds.rows.iter().any(is_its)).filter(|it| *it || holds.next.is_none());
    }
    match is_held {
        Some(false) => Ok(()),
        Some(true) => Err(under_way(payment)),
        None => Err(for_now(
            "unavailable",
            format_args!("the ledger cannot tell yet whether `{payment}` is on hold"),
        )),
    }
}

pub(super) async fn make(bank: Ref<Bank>, terms: &Return) -> Result<Payment> {
    check_text("an ID", &terms.payment, MAX_ID_BYTES)?;
    let is_part = terms.part.is_none_or(|part| (1..=MOST_PARTS).contains(&part));
    ensure!(is_part, "a return's parts are numbered from 1 to {MOST_PARTS}");
    let history = incarnation();
    catch_up(bank).await?;
    let mut begun = bank.update(|bank| bank.begin_return(terms));
    if begun.is_none() {
        check_not_on_hold(bank, terms).await?;
        catch_up(bank).await?;
        begun = bank.update(|bank| bank.begin_return(terms));
    }
    let begun = begun.ok_or_else(|| bank.read(|bank| bank.no_payment(terms)))??;
    if begun.payment.outcome.is_final() {
        return super::core::check_return(bank, terms, begun.payment);
    }
    let key = &begun.payment.key();
    let (payment, is_plain) = match prepare(bank, terms, begun, history).await {
        Err(error) if is_lasting(&error) => return Err(unless_sent(bank, key, error).await?),
        prepared => prepared?,
    };
    match (!is_plain || terms.details.is_some()) && super::core::is_offered(bank, terms) {
        _ if payment.outcome.is_final() => super::core::check_return(bank, terms, payment),
        true => super::core::pay_return(bank, terms, &payment).await,
        false if let Some(conflict) = bank.read(|bank| bank.conflict_with_details(key)) => Err(conflict),
        false => orders::send_listed(bank, &Payment { deadline: terms.deadline, ..payment }.into()).await,
    }
}

/// What keeps a part from being sent now says nothing of an earlier call, which may have sent it.
async fn unless_sent(bank: Ref<Bank>, key: &OrderKey, error: Error) -> Result<Error> {
    let state = prospect(bank, key).await?;
    Ok(match (state, bank.read(|bank| bank.state_of(key).payment().map(|it| it.outcome))) {
        (IdState::Paid, None) => orders::paid_and_pruned(&key.1),
        (IdState::Held | IdState::Paid, _) | (IdState::Unused, Some(Outcome::Pending)) => under_way(&key.1),
        _ => error,
    })
}

/// Returns the part with the hub's name for its payee, unless it has ended meanwhile, and whether its payment is known to be plain.
async fn prepare(bank: Ref<Bank>, terms: &Return, begun: Begun, history: u64) -> Result<(Payment, bool)> {
    let Begun { payment, refunded, addresses, plain } = begun;
    let address = answer(THE_LEDGER, PATIENCE, addresses[0]).await?;
    for other in join_all(&addresses).await {
        ensure!(
            other? == address,
            "payers at two ledgers of one name have paid under that ID; pay each back by `pay`"
        );
    }
    let party = bank.read(|bank| bank.place.party);
    let notes =
        Vec::from_iter(refunded.into_iter().map(|earlier| write(party, random(), &Note::Void(earlier))));
    if let Some(&last) = notes.last() {
        await_note(bank, last).await?;
        try_join_all(&notes).await.map_err(|(_, error)| for_now("unavailable", error.message()))?;
    }
    let naming = switch(bank).await?.with_expiry(PATIENCE).name_at(address, &payment.payee.ledger);
    let hub = bank.read(|bank| bank.hub.clone());
    let ledger = answer(THE_HUB, RELAYED, naming).await?;
    let credits = |bank: &Bank| plain.clone().map_or_else(|| bank.credits(terms), |line| vec![line]);
    let (present, _) = bank.read(|bank| bank.draft_return(terms, &credits(bank)))?;
    if present.outcome.is_final() {
        return Ok((present, true));
    }
    if (history, hub, &present) != (incarnation(), bank.read(|bank| bank.hub.clone()), &payment) {
        return Err(for_now(
            "unavailable",
            "the payment, the hub or the kernel's history has changed meanwhile",
        ));
    }
    let payee = Side { ledger, account: payment.payee.account };
    Ok((Payment { payee, ..payment }, plain.is_some()))
}
