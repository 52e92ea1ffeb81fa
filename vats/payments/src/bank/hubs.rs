//! A bank sends through one hub, which keeps its batches full, and answers every hub of its scheme.

use vatkeep_sdk::{Data, granted, prelude::*};

use super::{Bank, Note, RELAYED, THE_HUB, THE_LEDGER};
use crate::{
    Bell, PATIENCE, answer, answer_if_served, check_address,
    companion::{be_informed, note_in},
    heard,
    hub::{self, CONNECTING, MOST_HUBS, Switch, SwitchCalls},
};

/// A hub that the bank has left still has this long to answer a call. Most do, so a move under load fails none.
const GRACE: Duration = Duration::from_secs(1);

#[record]
#[derive(Default)]
pub(super) struct Moves {
    last: Option<Moment>,
    bell: Bell,
    /// Open orders up to this serial number are from a lost history or an earlier vat, whose sendings are not known.
    #[serde(default, rename = "inherited")]
    pub inherited: u64,
    /// Those up to this one may be at a hub that the bank has left.
    #[serde(default, rename = "left_behind")]
    left_behind: u64,
    #[serde(default, rename = "count")]
    pub count: u64,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Hubs {
    /// The one that it sends through.
    pub hub: Option<String>,
    /// All that it answers, in order.
    pub hubs: Vec<String>,
}

impl Bank {
    pub(super) fn set_hubs(&mut self, hub: String, others: &[String]) {
        Vec::from_iter(self.other_hubs.iter()).iter().for_each(|(it, ())| _ = self.other_hubs.remove(it));
        others.iter().filter(|it| **it != hub).for_each(|it| self.other_hubs.insert(it, &()));
        if self.hub.replace(hub.clone()).is_some_and(|before| before != hub) {
            self.moves.last = Some(Moment::now());
            self.moves.count += 1;
            self.moves.bell.ring();
            self.moves.left_behind = if self.review.has_ended() { self.moves.inherited } else { self.serial };
        }
    }

    /// Whether it is open, and no word of the present hub's can say that it will not be paid.
    pub(super) fn may_be_left_behind(&self, key: &super::OrderKey) -> bool {
        self.orders.get(key).is_some_and(|it| it.payment.is_open() && it.serial <= self.moves.left_behind)
    }

    /// Whether it has stopped waiting for a call that it made then, to a hub that it has left.
    pub(super) fn has_given_up(&self, since: Moment) -> bool {
        self.moves.last > Some(since) && Moment::now() >= since + GRACE
    }

    pub(super) fn answers(&self, hub: &String) -> bool {
        self.hub.as_ref() == Some(hub) || self.other_hubs.contains(hub)
    }

    pub(super) fn show_hubs(&self) -> Hubs {
        let mut hubs = Vec::from_iter(self.other_hubs.iter().map(|it| it.0).chain(self.hub.clone()));
        hubs.sort_unstable();
        Hubs { hub: self.hub.clone(), hubs }
    }
}

/// Waits for the first answer to calls that the hub has had `since` then, unless the bank [gives up](Bank::has_given_up).
pub(super) async fn await_hub(bank: Ref<Bank>, answers: &[Promise], since: Moment, until: Moment) {
    if timeout_at(until.min(since + GRACE), first(answers)).await.is_ok() {
        return;
    }
    while Moment::now() < until && !bank.read(|bank| bank.has_given_up(since)) {
        let all = [answers, &[bank.update(|bank| bank.moves.bell.listen()).cast()]].concat();
        if timeout_at(until, first(&all)).await.is_ok_and(|(place, _)| place < answers.len()) {
            return;
        }
    }
}

/// As [`answer`], for a call that the hub passes on.
pub(super) async fn relayed<T: Data>(bank: Ref<Bank>, call: Promise<T>) -> Result<T> {
    let since = Moment::now();
    await_hub(bank, &[call.cast()], since, since + RELAYED).await;
    heard(THE_HUB, call.settled())
}

pub(super) async fn join(bank: Ref<Bank>, hub: &str, hubs: &[String]) -> Result<()> {
    check_address(hub)?;
    ensure!(hubs.len() <= MOST_HUBS, "a scheme has at most {MOST_HUBS} hubs");
    hubs.iter().try_for_each(|it| check_address(it))?;
    let history = incarnation();
    be_informed(bank).await?;
    let from = bank.read(|bank| bank.hub.clone());
    let arrival = granted::<Switch>(hub, hub::GRANT).with_expiry(PATIENCE).arrive(hubs.to_vec(), from);
    answer_if_served(THE_HUB, RELAYED, arrival).await?;
    note_in(bank, history, &Note::JoinScheme(hub.to_owned(), hubs.to_vec())).await
}

pub(super) async fn enlist(bank: Ref<Bank>, hub: &str, anew: bool, name: Option<&str>) -> Result<()> {
    check_address(hub)?;
    let ledger = bank.read(|bank| bank.place.party).call::<String>("address", ());
    let ledger = answer(THE_LEDGER, PATIENCE, ledger).await?;
    let switch = granted::<Switch>(hub, hub::GRANT).with_expiry(PATIENCE);
    let enlisted = switch.enlist(&ledger, anew, name.map(str::to_owned));
    let answered = answer(THE_HUB, CONNECTING + PATIENCE, enlisted).await;
    match enlisted.settled() {
        // A hub that has yet to be upgraded takes no name.
        Some(Err(error)) if error.code() == Some(Code::BadArguments) => {
            answer(THE_HUB, CONNECTING + PATIENCE, switch.call("enlist", (ledger, anew))).await
        }
        _ => answered,
    }
}
