//! Banks' lists of transfers. All that come in one commit group, or in one [gap](crate::spacing), are a *round*, and go to the escrow
//! as one list.
//!
//! The hub does only the usual with a list. It answers any other item as [`End::Alone`], and the bank
//! sends that by itself. So the hub never begins a transfer out of the order in which its bank's calls came.

use std::mem::replace;

use vatkeep_sdk::{declare_items, prelude::*};

use super::{
    Hub, check_seat, members,
    transfers::{self, GRACE_MS, Terms, may_have_another_form},
};
use crate::{
    PATIENCE, answer, for_now,
    messages::{End, Status, Transfer},
    ms_since, no_answer,
    parts::{Break, MOST_LISTED, Outlet, Part, Parts, unpack},
    spacing::PLENTY,
    under_way,
};

const THE_ESCROW: &str = "the escrow";

/// As the escrow takes it.
#[record]
struct Listed(String, (u8, u64), (u8, u64), i64, Option<String>, u64, bool, Option<Time>);

/// As the escrow gives it.
#[record]
enum Fate {
    Paid,
    Answered(Status),
    Failed(Error),
    Later(Promise<Status>),
    Alone,
}

/// It is kept apart from its round, which is written many times.
#[object(name = "TransferList", compact)]
pub struct TransferList {
    packed: Bytes,
}

#[methods]
impl TransferList {
    fn unpack(&self) -> Vec<Transfer> {
        unpack(&self.packed)
    }
}

/// A bank's list.
#[record(compact)]
#[derive(Clone)]
pub(super) struct Caller<List = Ref<TransferList>> {
    bank: String,
    transfers: List,
    /// The places of its tellers in the round: its own, and then each payee's, or [`NONE`].
    tellers: Bytes,
    outlet: Outlet<End>,
}

impl<List> Caller<List> {
    /// For a list that will not leave.
    pub(super) fn put_off(&mut self, why: &str) {
        let ends =
            (0..self.tellers.len() - 1).map(|place| (place as u8, End::Failed(for_now("unavailable", why))));
        self.outlet.give(ends.collect());
    }
}

#[object(name = "ListRound", compact)]
pub struct TransferRound {
    hub: Ref<Hub>,
    callers: Vec<Caller>,
    tellers: Vec<Ref>,
    /// Once it has left.
    paying: Option<Paying>,
    /// The one in which its lists came. A lost one may have sent them, and told a bank that nothing came of that.
    history: u64,
}

#[record(compact)]
#[derive(Clone)]
pub(super) struct Paying<List = Ref<TransferList>> {
    callers: Vec<Caller<List>>,
    /// For each place in the escrow's list, its caller and its place in that one's. The first is [`NONE`] once it is answered.
    places: Bytes,
    parts: Parts,
    left: (Time, Moment),
    /// When the first of those that are open is overdue.
    until: Moment,
}

const NONE: u8 = u8::MAX;
/// Of a round. Each that joins it writes it again.
const MOST_CALLERS: usize = 32;
/// More than any transfer has that an escrow would take.
const MOST_BYTES_EACH: usize = 512;

/// A transfer that its list waits for no longer.
#[record(compact)]
#[derive(Clone)]
struct Straggler {
    bank: String,
    transfer: Transfer,
    is_void: bool,
    /// The escrow's answer, unless it is overdue.
    answer: Option<(Promise<Status>, Moment)>,
}

/// It is begun by a wake-up, which backpressure cannot refuse.
#[object(name = "Relay", compact)]
pub struct Relay {
    hub: Ref<Hub>,
    straggler: Straggler,
    end: Resolver<Status>,
}

#[methods]
impl Relay {
    #[on_group_end]
    async fn relay(this: Ref<Self>) {
        let (hub, straggler, end) = this.read(|it| (it.hub, it.straggler.clone(), it.end));
        match straggler.end(hub).await {
            Ok(status) => end.fulfil(status),
            Err(error) => end.reject(error),
        };
    }
}

pub(super) async fn transfer_all(hub: Ref<Hub>, bank: &str, packed: &Bytes) -> Result<Promise<Part<End>>> {
    ensure!(packed.len() <= MOST_LISTED * MOST_BYTES_EACH, "that list is too long");
    let transfers: Vec<Transfer> =
        postcard::from_bytes(packed).map_err(|_| "that is no list of transfers")?;
    ensure!((1..=MOST_LISTED).contains(&transfers.len()), "a list has 1 to {MOST_LISTED} transfers");
    // It shares its message with other banks' lists.
    ensure!(packed.len() <= transfers.len() * MOST_BYTES_EACH, "that list's texts are too long");
    declare_items(transfers.len());
    let (history, (escrow, seat)) =
        (incarnation(), hub.read(|hub| (hub.place.party, hub.seats.sure_name_of(bank))));
    let was_seated = seat.is_some();
    let own = match seat {
        Some(name) => name,
        None => members::name_of(hub, bank).await?,
    };
    let mut names = Vec::from_iter(transfers.iter().map(|it| &*it.payee.ledger).chain([&*own]));
    names.sort_unstable();
    names.dedup();
    let (known, has_waited) = transfers::home_tellers(hub, escrow, &names).await;
    let teller_of = |name: &str| known[names.binary_search(&name).expect("it is among them")];
    let payer = teller_of(&own).filter(|_| check_seat(hub, bank, &own).is_ok());
    let tellers =
        Vec::from_iter([payer].into_iter().chain(transfers.iter().map(|it| teller_of(&it.payee.ledger))));
    let (answer, outlet) = Outlet::open(transfers.len());
    let transfers = Ref::new(TransferList { packed: packed.clone() });
    let caller = Caller { bank: bank.to_owned(), transfers, tellers: Bytes::new(), outlet };
    let join =
        |round: Ref<TransferRound>| round.update(|it| it.history == history && it.join(&caller, &tellers));
    if !hub.read(|hub| hub.transfer_round).is_some_and(join) {
        flush(hub);
        let round =
            Ref::new(TransferRound { hub, callers: Vec::new(), tellers: Vec::new(), paying: None, history });
        hub.update(|hub| hub.transfer_round = Some(round));
        join(round);
        round.wake_at_group_end();
    }
    // A later call may have looked for it meanwhile, and be about to ask the escrow.
    if has_waited || !was_seated {
        flush(hub);
    }
    Ok(answer)
}

/// Sends the lists that have gathered, so that nothing which came later overtakes them.
pub(super) fn flush(hub: Ref<Hub>) {
    hub.read(|hub| hub.transfer_round).inspect(|round| round.update(TransferRound::send));
}

#[methods]
impl TransferRound {
    #[on_group_end]
    async fn ask_escrow(this: Ref<Self>) {
        let due = this.read(|it| it.hub.read(|hub| hub.transfer_spacing.due()).filter(|_| it.has_few()));
        if let Some(due) = due {
            sleep_until(due).await;
        }
        let paying = this.update(|round| {
            round.send();
            round.paying.take()
        });
        if let Some(paying) = paying {
            tail!(Self::await_escrow(this, paying));
        }
    }

    async fn await_escrow(this: Ref<Self>, paying: Paying) {
        let is_overdue = timeout_at(paying.until, paying.parts.next).await.is_err();
        if let Some(paying) = this.read(|it| paying.clone().pass_on(it.hub, is_overdue)) {
            tail!(Self::await_escrow(this, paying));
        }
    }

    /// Waits for the answers to an [earlier round](super::earlier_rounds).
    pub(super) fn take_over(hub: Ref<Hub>, Paying { callers, places, parts, left, until }: Paying<Bytes>) {
        let apart = |Caller { bank, transfers: packed, tellers, outlet }| Caller {
            bank,
            transfers: Ref::new(TransferList { packed }),
            tellers,
            outlet,
        };
        let paying =
            Some(Paying { callers: callers.into_iter().map(apart).collect(), places, parts, left, until });
        Ref::new(Self { hub, callers: Vec::new(), tellers: Vec::new(), paying, history: incarnation() })
            .wake_at_group_end();
    }

    /// Of the transfers that have yet to leave.
    fn count(&self) -> usize {
        self.callers.iter().map(|it| it.tellers.len() - 1).sum()
    }

    fn has_few(&self) -> bool {
        (1..PLENTY).contains(&self.count())
    }

    /// Returns false if it has no room.
    fn join(&mut self, caller: &Caller, tellers: &[Option<Ref>]) -> bool {
        if self.callers.len() == MOST_CALLERS || self.count() + tellers.len() - 1 > MOST_LISTED {
            return false;
        }
        let mut place_of = |teller: Ref| {
            let place = self.tellers.iter().position(|it| *it == teller).unwrap_or(self.tellers.len());
            self.tellers.extend((place == self.tellers.len()).then_some(teller));
            place as u8
        };
        let tellers = Vec::from_iter(tellers.iter().map(|it| it.map_or(NONE, &mut place_of))).into();
        self.callers.push(Caller { tellers, ..caller.clone() });
        true
    }

    fn send(&mut self) {
        let mut callers = std::mem::take(&mut self.callers);
        if callers.is_empty() {
            return;
        }
        let escrow = self.hub.update(|hub| {
            hub.transfer_round = None;
            hub.transfer_spacing.note_leaving();
            hub.place.party
        });
        if self.history != incarnation() {
            return callers.iter_mut().for_each(|it| it.put_off("the hub was restored"));
        }
        let (left, mut soonest_ms, mut list, mut places) =
            ((now(), Moment::now()), u64::MAX, Vec::new(), Vec::new());
        for (nth, Caller { transfers, tellers, outlet, .. }) in (0..).zip(&mut callers) {
            let (own, mut alone) = (tellers[0], Vec::new());
            for (place, transfer) in (0..).zip(transfers.read(TransferList::unpack)) {
                let Terms { is_void, account, amount, reference, timeout_ms, may_wait, deadline } =
                    Terms::of(&transfer, transfer.time_to_pay(left.0));
                let teller = if is_void { own } else { tellers[1 + usize::from(place)] };
                if own == NONE || teller == NONE || transfer.amount <= 0 {
                    alone.push((place, End::Alone));
                    continue;
                }
                let (payer, payee) = ((own, transfer.account), (teller, account));
                list.push(Listed(
                    transfer.id,
                    payer,
                    payee,
                    amount,
                    reference,
                    timeout_ms,
                    may_wait,
                    deadline,
                ));
                places.extend([nth, place]);
                soonest_ms = soonest_ms.min(timeout_ms);
            }
            outlet.give(alone);
        }
        declare_items(list.len());
        self.paying = (!list.is_empty()).then(|| {
            let parts = Parts::of::<Fate>(escrow.call("pay_all", (std::mem::take(&mut self.tellers), list)));
            Paying { callers, places: places.into(), parts, left, until: due(left.1, soonest_ms) }
        });
    }
}

fn due(left: Moment, timeout_ms: u64) -> Moment {
    left + Duration::from_millis(timeout_ms + GRACE_MS)
}

impl Paying {
    /// Gives each caller what has come for it. Returns what is left.
    fn pass_on(mut self, hub: Ref<Hub>, is_overdue: bool) -> Option<Self> {
        let (fates, end) = self.parts.take::<Fate>();
        declare_items(fates.len());
        if fates.iter().any(|it| matches!(it.1, Fate::Paid)) {
            hub.update(|hub| hub.transfer_spacing.note_answer(ms_since(self.left.1)));
        }
        let mut ends = Vec::from_iter(self.callers.iter().map(|_| Vec::new()));
        let mut lists = vec![None; self.callers.len()];
        let mut straggler = |[nth, place]: [u8; 2], answer: Option<Promise<Status>>| {
            let Caller { bank, transfers, .. } = &self.callers[usize::from(nth)];
            let list = lists[usize::from(nth)].get_or_insert_with(|| transfers.read(TransferList::unpack));
            let transfer = list[usize::from(place)].clone();
            let Terms { is_void, timeout_ms, .. } = Terms::of(&transfer, transfer.time_to_pay(self.left.0));
            let due = due(self.left.1, timeout_ms);
            (Straggler { bank: bank.clone(), transfer, is_void, answer: answer.zip(Some(due)) }, due)
        };
        let later = |straggler| {
            let (promise, end) = Promise::open_until(Time::NEVER);
            Ref::new(Relay { hub, straggler, end }).wake_at_group_end();
            End::Later(promise)
        };
        let mut give =
            |[nth, place]: &mut [u8; 2], end| ends[usize::from(replace(nth, NONE))].push((*place, end));
        let places = self.places.as_chunks_mut::<2>().0;
        for (place, fate) in fates {
            let Some(place) = places.get_mut(usize::from(place)).filter(|it| it[0] != NONE) else { continue };
            let end = match fate {
                Fate::Paid => End::Paid,
                Fate::Alone => End::Alone,
                Fate::Answered(status) => straggler(*place, None).0.read(Ok(status)),
                Fate::Failed(error) => straggler(*place, None).0.read(Err(error)),
                Fate::Later(answer) => later(straggler(*place, Some(answer)).0),
            };
            give(place, end);
        }
        let (now, mut until) = (Moment::now(), None);
        for place in places.iter_mut().filter(|it| it[0] != NONE && (is_overdue || end.is_some())) {
            let end = match &end {
                // One bank's item may have done that to all, and alone each has its own answer.
                Some(Break::Call(error))
                    if error.effect() == Some(Effect::DidNotRun) && !error.is_backpressure() =>
                {
                    End::Alone
                }
                Some(Break::Call(error) | Break::Later(error)) => End::Failed(no_answer(THE_ESCROW, error)),
                None => match straggler(*place, None) {
                    (straggler, due) if due <= now => later(straggler),
                    (_, due) => {
                        until = Some(until.map_or(due, |until: Moment| until.min(due)));
                        continue;
                    }
                },
            };
            give(place, end);
        }
        let has_more = places.iter().any(|it| it[0] != NONE);
        self.callers.iter_mut().zip(ends).for_each(|(caller, ends)| caller.outlet.give(ends));
        self.until = until.unwrap_or(self.until);
        has_more.then_some(self)
    }
}

impl Straggler {
    fn read(&self, answer: Result<Status>) -> End {
        match transfers::read(&self.transfer, self.is_void, answer) {
            Ok(status) => End::Ended(status),
            // That moved nothing, and alone it is tried in its other forms.
            Err(error) if may_have_another_form(&error) || error.is_backpressure() => End::Alone,
            Err(error) => End::Failed(error),
        }
    }

    async fn end(self, hub: Ref<Hub>) -> Result<Status> {
        if let Some((settling, until)) = self.answer
            && timeout_at(until, settling).await.is_ok()
        {
            return match self.read(answer(THE_ESCROW, PATIENCE, settling).await) {
                End::Ended(status) => Ok(status),
                End::Failed(error) => Err(error),
                _ => Err(End::alone()),
            };
        }
        let unknown = |_| under_way(&self.transfer.id);
        let (escrow, own) = transfers::escrow_and_name(hub, &self.bank).await.map_err(unknown)?;
        transfers::check_has_ended(escrow, &own, &self.transfer).await?;
        // No refusal of the repeat says that the first did nothing.
        let answer = transfers::make(hub, &self.bank, &self.transfer).await;
        answer
            .map_err(|error| if may_have_another_form(&error) { error } else { under_way(&self.transfer.id) })
    }
}
