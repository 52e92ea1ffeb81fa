//! Passing banks' lists of aliases to the banks that have them. All that come in one commit group, or in one [gap](crate::spacing),
//! are a *round*, which sends each of those banks one message. So the busier the hub is, the less each alias costs it.

use vatkeep_sdk::{declare_items, prelude::*, serde::de::IgnoredAny};

use super::{
    Hub, check_seat,
    members::{self, seated},
};
use crate::{
    PATIENCE,
    bank::CounterCalls,
    companion::has_trapped,
    for_now, heard, is_lasting,
    messages::Resolved,
    ms_since,
    parts::{MOST_LISTED, Outlet, Part, pack, unpack},
};

/// The other banks' answers gather for as long as the first took, and no longer than this and a gap, so that the transfers share a list.
const GATHERING: Duration = Duration::from_millis(20);
/// Of a round, unless it has one caller. A bank compares that many names in a few milliseconds.
const MOST_BYTES: usize = 16 << 10;
const MOST_CALLERS: usize = 32;
const MOST_CALLERS_BYTES: usize = 64 << 10;
/// Of a bank's answer to one list. Any longer is not passed on, since others' lists share its crank.
const MOST_FOUND_BYTES: usize = 6 << 10;

#[record(compact)]
#[derive(Clone)]
struct Caller {
    address: String,
    name: String,
    /// Its lists, packed, until they have left.
    lists: Bytes,
    outlet: Outlet<Resolved>,
}

/// A message to a bank, and for each of its lists the caller and the place among that one's.
#[record(compact)]
#[derive(Clone)]
struct Asked {
    bank: String,
    answer: Promise<Vec<Bytes>>,
    lists: Bytes,
}

#[object(name = "AliasRound", compact)]
pub struct AliasRound {
    hub: Ref<Hub>,
    callers: Vec<Caller>,
}

pub(super) async fn find_all(
    hub: Ref<Hub>,
    address: &str,
    named: &[(String, Bytes)],
) -> Result<Promise<Part<Resolved>>> {
    let (open, lists) = (named.len(), pack(named));
    ensure!(
        (1..=MOST_LISTED).contains(&open) && lists.len() <= MOST_CALLERS_BYTES,
        "that is no list of aliases"
    );
    let name = &members::seat_of(hub, address).await?;
    members::seat_all(hub, named).await;
    declare_items(open);
    hub.update(|it| {
        let (answer, outlet) = Outlet::open(open);
        let caller =
            Caller { address: address.to_owned(), name: name.to_owned(), lists: lists.clone(), outlet };
        let join = |AliasRound { callers, .. }: &mut AliasRound| {
            let bytes: usize = callers.iter().map(|it| it.lists.len()).sum();
            let has_room = callers.len() < MOST_CALLERS && bytes + lists.len() <= MOST_BYTES;
            callers.extend(has_room.then(|| caller.clone()));
            has_room
        };
        if !it.alias_round.is_some_and(|round| round.update(join)) {
            it.alias_round.insert(Ref::new(AliasRound { hub, callers: vec![caller] })).wake_at_group_end();
        }
        Ok(answer)
    })
}

#[methods]
impl AliasRound {
    #[on_group_end]
    async fn ask_banks(this: Ref<Self>) {
        let due = |hub: &Hub| hub.alias_spacing.due().filter(|_| hub.alias_round == Some(this));
        if let Some(due) = this.read(|it| it.hub.read(due)) {
            sleep_until(due).await;
        }
        let (callers, asked) = this.update(|round| round.send(this));
        tail!(Self::await_banks(this, callers, asked, Moment::now(), true))
    }

    async fn await_banks(
        this: Ref<Self>,
        callers: Vec<Caller>,
        asked: Vec<Asked>,
        since: Moment,
        is_new: bool,
    ) {
        let answers = Vec::from_iter(asked.iter().map(|it| it.answer.cast::<IgnoredAny>()));
        let is_overdue = asked.is_empty() || timeout_at(since + PATIENCE, first(&answers)).await.is_err();
        let gap = this.read(|it| it.hub).update(|hub| {
            if is_new && answers.iter().any(|it| it.settled().is_some_and(|it| it.is_ok())) {
                hub.alias_spacing.note_answer(ms_since(since));
            }
            hub.alias_spacing.gap()
        });
        let span = since.elapsed().min(GATHERING + gap);
        if asked.len() > 1 && !is_overdue && span >= Duration::from_millis(1) {
            _ = timeout(span, join_all(&answers)).await;
        }
        let (callers, asked) =
            this.read(|it| pass_on(it.hub, callers.clone(), asked.clone(), since, is_overdue));
        if !asked.is_empty() {
            tail!(Self::await_banks(this, callers, asked, since, false));
        }
    }

    fn send(&mut self, this: Ref<Self>) -> (Vec<Caller>, Vec<Asked>) {
        self.hub.update(|hub| {
            hub.alias_round.take_if(|it| *it == this);
            hub.alias_spacing.note_leaving();
        });
        let (mut callers, mut all) = (std::mem::take(&mut self.callers), Vec::new());
        for (nth, caller) in (0..).zip(&mut callers) {
            let lists = unpack::<Vec<(String, Bytes)>>(&std::mem::take(&mut caller.lists));
            all.extend((0..).zip(lists).map(|(place, (bank, list))| (bank, [nth, place], list)));
        }
        declare_items(all.len());
        all.sort_by(|one, other| one.0.cmp(&other.0));
        let ask = |lists: &[(String, [u8; 2], Bytes)]| {
            let (bank, aliases) = (lists[0].0.clone(), Vec::from_iter(lists.iter().map(|it| it.2.clone())));
            let answer = seated(self.hub, &bank).map(|it| it.with_expiry(PATIENCE).find_all(aliases));
            let lists = Vec::from_iter(lists.iter().flat_map(|it| it.1)).into();
            Asked { bank, answer: answer.unwrap_or_else(Promise::rejected), lists }
        };
        (callers, all.chunk_by(|one, other| one.0 == other.0).map(ask).collect())
    }
}

/// Gives each caller what has come for it. Returns what is left.
fn pass_on(
    hub: Ref<Hub>,
    mut callers: Vec<Caller>,
    mut asked: Vec<Asked>,
    since: Moment,
    is_overdue: bool,
) -> (Vec<Caller>, Vec<Asked>) {
    let (mut parts, waited_ms) = (Vec::from_iter(callers.iter().map(|_| Vec::new())), ms_since(since));
    asked.retain(|Asked { bank, answer, lists }| {
        let mut accounts = match answer.settled() {
            None if !is_overdue => return true,
            // One caller's list may have done that to all.
            Some(Err(error)) if has_trapped(&error) || error.code() == Some(Code::NoSuchMethod) => {
                Ok(Vec::new())
            }
            answer => heard(bank, answer)
                .or_else(|error| if is_lasting(&error) { Ok(Vec::new()) } else { Err(error) }),
        }
        .map(Vec::into_iter);
        declare_items(lists.len() / 2);
        for list in lists.chunks(2) {
            let end = match &mut accounts {
                Ok(accounts) => {
                    let found = accounts.next().filter(|it| it.len() <= MOST_FOUND_BYTES);
                    found.map_or(Resolved::Alone, |it| Resolved::Accounts(it, waited_ms))
                }
                Err(error) => Resolved::Failed(error.clone()),
            };
            parts[usize::from(list[0])].push((list[1], end));
        }
        false
    });
    for (caller, mut ends) in callers.iter_mut().zip(parts).filter(|it| !it.1.is_empty()) {
        if let Err(error) = check_seat(hub, &caller.address, &caller.name) {
            ends.iter_mut().for_each(|it| it.1 = Resolved::Failed(for_now("unavailable", error.message())));
        }
        caller.outlet.give(ends);
    }
    (callers, asked)
}
