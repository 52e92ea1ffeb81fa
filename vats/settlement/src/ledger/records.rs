//! What a ledger has of each try. That is in the rows of its [batch](super::batch), or else *apart*, in a row of its own.
//!
//! Nothing outside this file can tell which. The batches that a message changes are *in hand* until its end, and every look-up
//! of a single try sees them.

use std::borrow::Cow;

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::ledger::Record;

use super::{
    ConnectionNo,
    batch::{Batch, Ends, MOST_SHARE_BYTES, SharedBatch, Shares, Tip},
    screening::Unscreened,
    share::{PackedIds, PackedShare},
};
use crate::{
    packing::{append, pack, unpack},
    resync::Dated,
    wire::{DEAL_FACT, End, Grounds, Share},
};

/// Payments wait behind each slice.
const MOST_SLICED: usize = 2000;

pub(super) type TryName = (ConnectionNo, u64);

pub(super) struct Held {
    pub share: PackedShare,
    pub since: Time,
    /// The number of its first leg among the ledger's holds.
    pub first: u64,
    /// The first of the holds with which it shares an alarm.
    pub group: Option<u64>,
    pub mandate: Option<String>,
    /// Which of the batches in hand has it, and where.
    pub place: Option<(usize, usize)>,
}

pub(super) struct Ended {
    pub share: PackedShare,
    pub end: End,
    /// Shows its escrow that the end is its own. A try that the ledger declined has none.
    pub tag: Option<[u8; 8]>,
    pub at: Time,
    /// Its first end, if a book has put it back or the clock had been set back.
    pub dated: Option<Dated>,
}

pub(super) enum Kept {
    Held(Held),
    Ended(Ended),
}

fn row_of(share: &PackedShare, rest: &impl serde::Serialize) -> Bytes {
    let mut row = Vec::with_capacity(share.bytes().len() + 64);
    row.extend_from_slice(share.bytes());
    append(&mut row, rest);
    row.into()
}

impl PackedShare {
    /// A full disk lets an end add only 16 KiB more than it frees. So a hold whose commit may need most of that takes the room now.
    fn room_to_keep(&self) -> usize {
        const FEW_LEGS: usize = 100;
        /// For a line's balance, and for what an account's row and its controls may gain.
        const LEG_BYTES: usize = 64;
        if self.moves.len() <= FEW_LEGS { 0 } else { self.shown_bytes().len() + LEG_BYTES * self.moves.len() }
    }
}

impl Held {
    fn from_row(mut row: &[u8]) -> Self {
        let share = PackedShare::take_stored(&mut row);
        let (since, first, group, mandate) = unpack(row);
        Self { share, since, first, group, mandate, place: None }
    }

    fn to_row(&self) -> Bytes {
        let mut row = row_of(&self.share, &(self.since, self.first, self.group, &self.mandate));
        let bytes = row.len() + self.share.room_to_keep();
        row.resize(bytes, 0);
        row
    }
}

impl Ended {
    /// Of a try whose ID another had paid. Only its escrow is shown it, and the rules have no record of the try.
    pub fn repeat(share: PackedShare) -> Self {
        Self { share, end: End::Dropped, tag: None, at: now(), dated: None }
    }

    pub fn is_repeat(&self) -> bool {
        (self.end, self.tag) == (End::Dropped, None)
    }

    pub fn first_ended(&self) -> Dated {
        self.dated.unwrap_or(self.at.into())
    }

    fn from_row(mut row: &[u8]) -> Self {
        let share = PackedShare::take_stored(&mut row);
        let ((end, tag, at), rest) = postcard::take_from_bytes(row).expect("this vat packed it");
        let dated = (!rest.is_empty()).then(|| {
            // Version 0.7 did not say whether it is exact.
            let (dated, rest) = postcard::take_from_bytes(rest).expect("this vat packed it");
            Dated { is_exact: !rest.is_empty() && unpack(rest), ..dated }
        });
        Self { share, end, tag, at, dated }
    }

    fn to_row(&self) -> Bytes {
        let mut row = row_of(&self.share, &(self.end, self.tag, self.at));
        self.dated.inspect(|dated| append(&mut row, &(dated, dated.is_exact)));
        row
    }
}

struct InHand {
    batch: Batch,
    /// How many of its tries had ended when it was read, unless it is new.
    stored: Option<u8>,
}

/// What a crank has read of one connection's batches.
struct Hand {
    connection: ConnectionNo,
    tip: Tip,
    batches: Vec<InHand>,
    /// The newest of those that are new.
    growing: Option<usize>,
    is_tip_changed: bool,
}

#[section]
#[derive(Default)]
pub(super) struct Tries {
    #[map(name = "held")]
    held: Map<TryName, Bytes>,
    #[map(name = "ended")]
    ended: Map<TryName, Bytes>,
    /// By their last tries.
    #[map(name = "batches")]
    batches: Map<TryName, Shares>,
    /// The key has how many have ended, so that each end removes a row. A full disk takes no other crank.
    #[map(name = "open_batches")]
    open_batches: Map<(TryName, u8), Ends>,
    #[map(name = "closed_batches")]
    closed_batches: Map<TryName, Ends>,
    #[map(name = "tips")]
    tips: Map<ConnectionNo, Tip>,
    #[serde(skip)]
    hand: Option<Box<Hand>>,
    #[serde(skip)]
    is_in_message: bool,
    /// The rows that it had as a deal's witness, without their terms, once those are pruned.
    #[map(name = "deal_facts")]
    deal_facts: Map<TryName, Bytes>,
    /// The latest try of each connection whose end has been deleted.
    #[map(name = "forgotten")]
    forgotten: Map<ConnectionNo, u64>,
    /// One row: whether the present [pass](super::forget) has come to the batches, and to which try of its connection.
    #[map(name = "swept_to")]
    pub swept: Map<u8, (bool, u64)>,
    /// One row: the last hold that there was when `unended` last gave a first page.
    #[map(name = "last_surveyed")]
    pub last_surveyed: Map<u8, u64>,
    #[map(name = "unscreened")]
    pub unscreened: Map<TryName, Unscreened>,
    /// What an offer must leave its payer, and the ID that must have come before it, by account and ID.
    #[map(name = "kept_back")]
    pub kept_back: Map<(u64, String), (i64, Option<String>)>,
    /// One row, if a bank has queues here: the history in which those are whole.
    #[map(name = "offers_resumed_in")]
    pub offers_resumed_in: Map<u8, u64>,
    /// The hold that had a deal's key when a book put the deal back.
    #[map(name = "rivals")]
    pub rivals: Map<TryName, TryName>,
    /// Why tries did not commit, for an escrow that has lost that.
    #[map(name = "grounds")]
    grounds: Map<TryName, Bytes>,
}

fn rows_of<V: vatkeep_sdk::Stored>(rows: &Map<TryName, V>, from: TryName) -> impl Iterator<Item = (u64, V)> {
    rows.iter_from(&from).map_while(move |(name, row)| (name.0 == from.0).then_some((name.1, row)))
}

/// Does a slice of the rows. Returns the key of the first that is left.
pub(super) fn slice_from<K, V>(
    mut rows: impl Iterator<Item = (K, V)>,
    mut each: impl FnMut(K, V),
) -> Option<K> {
    rows.by_ref().take(page_of(MOST_SLICED)).sliced().for_each(|(key, row)| each(key, row));
    rows.next().map(|(key, _)| key)
}

/// Each is in the order of its keys.
fn merge<K: Ord, V>(
    one: impl Iterator<Item = (K, V)>,
    other: impl Iterator<Item = (K, V)>,
) -> impl Iterator<Item = (K, V)> {
    let (mut one, mut other) = (one.peekable(), other.peekable());
    std::iter::from_fn(move || {
        one.next_if(|it| other.peek().is_none_or(|next| it.0 < next.0)).or_else(|| other.next())
    })
}

const WHOLE: &str = "a batch has both its rows";

/// Finding a batch.
impl Tries {
    fn hand_of(&self, connection: ConnectionNo) -> Option<&Hand> {
        self.hand.as_deref().filter(|hand| hand.connection == connection)
    }

    fn tip(&self, connection: ConnectionNo) -> Cow<'_, Tip> {
        let stored = || Cow::Owned(self.tips.get(&connection).unwrap_or_default());
        self.hand_of(connection).map_or_else(stored, |hand| Cow::Borrowed(&hand.tip))
    }

    /// The batch in hand whose numbers span this one, and its place there.
    #[inline]
    fn in_hand(&self, (connection, number): TryName) -> Option<(usize, &Batch)> {
        let hand = self.hand_of(connection).filter(|hand| number <= hand.tip.last)?;
        let batches = hand.batches.iter().map(|it| &it.batch).enumerate();
        batches.rev().find(|(_, batch)| (batch.number(0)..=batch.last()).contains(&number))
    }

    /// For a try that no batch in hand spans: the open one that has it.
    fn read_open(&self, name @ (connection, number): TryName) -> Option<SharedBatch> {
        let tip = self.tip(connection);
        let (last, ends) = match tip.find(number) {
            Some((last, ended)) => (last, self.open_batches.get(&((connection, last), ended)).expect(WHOLE)),
            None if number > tip.unlisted => return None,
            None => {
                let next = self.open_batches.iter_from(&(name, 0)).next();
                next.filter(|((its, _), _)| its.0 == connection).map(|((its, _), ends)| (its.1, ends))?
            }
        };
        Some(self.with_shares((connection, last), ends)).filter(|it| it.place_of(number).is_some())
    }

    /// A crank reads a batch's shares once, however many of its tries it looks up.
    fn with_shares(&self, name: TryName, ends: Ends) -> SharedBatch {
        Batch { shares: self.batches.shared(&name).expect(WHOLE), ends }
    }

    fn with_ends(&self, name: TryName, shares: Shares) -> Batch {
        let open = || self.open_batches.iter_from(&(name, 0)).next().filter(|(key, _)| key.0 == name);
        let ends = self.closed_batches.get(&name).or_else(|| open().map(|(_, ends)| ends)).expect(WHOLE);
        Batch { shares, ends }
    }

    fn is_held_in_batch(&self, name: TryName) -> bool {
        match self.in_hand(name) {
            Some((_, batch)) => batch.place_of_hold(name.1).is_some(),
            None => self.read_open(name).is_some_and(|it| it.place_of_hold(name.1).is_some()),
        }
    }

    fn hold_in_batch(&self, name: TryName) -> Option<Held> {
        match self.in_hand(name) {
            Some((_, batch)) => Some(batch.hold(batch.place_of_hold(name.1)?)),
            None => self.read_open(name).and_then(|it| Some(it.hold(it.place_of_hold(name.1)?))),
        }
    }

    fn ended_in_batch(&self, name @ (connection, number): TryName) -> Option<Ended> {
        if let Some((_, batch)) = self.in_hand(name) {
            return batch.ended(batch.place_of(number)?);
        }
        if number > self.tip(connection).last {
            return None;
        }
        let batch = self.read_open(name).or_else(|| {
            let (last, ends) = rows_of(&self.closed_batches, name).next()?;
            Some(self.with_shares((connection, last), ends))
        })?;
        batch.ended(batch.place_of(number)?)
    }
}

/// Looking tries up.
impl Tries {
    #[inline]
    pub fn is_held(&self, name @ (connection, number): TryName) -> bool {
        let tip = self.hand_of(connection).map(|hand| &hand.tip);
        let may_be_apart = tip.and_then(|tip| tip.last_apart).is_none_or(|last| number <= last);
        may_be_apart && self.held.contains(&name)
            || tip.is_none_or(|tip| number <= tip.last) && self.is_held_in_batch(name)
    }

    /// To see whether a try is held takes the whole of its batch, while that is open. A message cannot stop halfway, and each of
    /// its repeats may need another.
    #[cold]
    pub fn is_too_dear_to_look_up(&self, name @ (connection, number): TryName) -> bool {
        let may_be_open = |tip: &Tip| {
            number <= tip.unlisted
                && self
                    .open_batches
                    .iter_from(&(name, 0))
                    .next()
                    .is_some_and(|it| it.0.0.0 == connection && it.0.0.1 <= tip.unlisted)
                || tip.find(number).is_some()
        };
        self.is_in_message && is_spent() && self.in_hand(name).is_none() && may_be_open(&self.tip(connection))
    }

    pub fn hold(&self, name: TryName) -> Option<Held> {
        self.held.get(&name).map(|row| Held::from_row(&row)).or_else(|| self.hold_in_batch(name))
    }

    pub fn ended(&self, name: TryName) -> Option<Ended> {
        self.ended.get(&name).map(|row| Ended::from_row(&row)).or_else(|| self.ended_in_batch(name))
    }

    pub fn find(&self, name: TryName) -> Option<Kept> {
        self.hold(name).map(Kept::Held).or_else(|| self.ended(name).map(Kept::Ended))
    }

    /// With whether the try is still kept. It outlasts a prune if the ledger was a deal's witness.
    pub fn fact(&self, name: TryName) -> Option<(Ended, bool)> {
        let pruned = || self.deal_facts.get(&name).map(|row| (Ended::from_row(&row), false));
        self.ended(name).map(|it| (it, true)).or_else(pruned)
    }

    /// For a try that it does not hold.
    pub fn ended_record(&self, name: TryName) -> Record {
        match self.ended(name).filter(|it| !it.is_repeat()) {
            Some(Ended { tag: Some(_), end, .. }) => Record::Ended(end),
            Some(Ended { tag: None, .. }) => Record::Declined,
            None => Record::Nothing,
        }
    }

    pub fn grounds(&self, name: TryName) -> Option<Grounds> {
        self.grounds.get(&name).map(|row| unpack(&row))
    }

    pub fn last_forgotten(&self, connection: ConnectionNo) -> u64 {
        self.forgotten.get(&connection).unwrap_or(0)
    }

    /// Whether it is no later than one that has been pruned.
    pub fn is_forgotten(&self, (connection, number): TryName) -> bool {
        self.forgotten.get(&connection) >= Some(number)
    }

    /// Of this connection and all later ones.
    pub fn holds_from(&self, from: TryName) -> impl Iterator<Item = (TryName, Held)> {
        assert!(self.hand.is_none(), "a listing sees no batch in hand");
        let batched = self.open_batches.iter_from(&(from, 0)).flat_map(move |((name, _), ends)| {
            let batch = self.with_shares(name, ends);
            (0..batch.len()).filter_map(move |nth| {
                let its = (name.0, batch.number(nth));
                (its >= from && batch.is_held(nth)).then(|| (its, batch.hold(nth)))
            })
        });
        merge(self.held.iter_from(&from).map(|(name, row)| (name, Held::from_row(&row))), batched)
    }

    /// Shows `look` each hold under one of these IDs, in a slice of the rows from this one on. Returns where to go on from.
    pub fn search_batches(
        &self,
        from: TryName,
        ids: &PackedIds,
        mut look: impl FnMut(PackedShare),
    ) -> Option<TryName> {
        slice_from(
            self.open_batches.iter_from(&(from, 0)).map(|((name, _), ends)| (name, ends)),
            |name, ends| {
                // Run on another thread, a search would stop a busy ledger for far longer than it takes.
                vatkeep_sdk::declare_items(1);
                let batch = self.with_shares(name, ends);
                let found =
                    (0..batch.len()).filter(|nth| batch.is_held(*nth) && ids.begin(batch.entry(*nth)));
                found.for_each(|nth| look(batch.share(nth)));
            },
        )
    }

    /// The same for those that are apart.
    pub fn search_apart(
        &self,
        from: TryName,
        ids: &PackedIds,
        mut look: impl FnMut(PackedShare),
    ) -> Option<TryName> {
        slice_from(self.held.iter_from(&from), |_, row| {
            if ids.begin(&row) {
                look(Held::from_row(&row).share);
            }
        })
    }

    pub fn holds_of(&self, connection: ConnectionNo, from: u64) -> impl Iterator<Item = (TryName, Held)> {
        self.holds_from((connection, from)).take_while(move |(name, _)| name.0 == connection)
    }

    /// One connection's, in order.
    pub fn all_from(&self, from: TryName) -> impl Iterator<Item = (u64, Kept)> {
        assert!(self.hand.is_none(), "a listing sees no batch in hand");
        let holds = rows_of(&self.held, from).map(|(number, row)| (number, Kept::Held(Held::from_row(&row))));
        let ends =
            rows_of(&self.ended, from).map(|(number, row)| (number, Kept::Ended(Ended::from_row(&row))));
        let batched = rows_of(&self.batches, from)
            .flat_map(move |(last, shares)| self.with_ends((from.0, last), shares).into_tries(from.1));
        merge(merge(holds, ends), batched)
    }

    /// A map is read only forwards, and to store this would cost every batch a write. So it is found in steps that double, and
    /// then halve. Each reads a row, which may be the next connection's, so their count must follow this one's tries.
    pub fn last_try(&self, connection: ConnectionNo) -> u64 {
        let mut last = self.last_forgotten(connection).max(self.tip(connection).last);
        for rows in [&self.ended, &self.held] {
            let (mut step, mut most) = (1_u64, u64::MAX);
            while last < most {
                let from = last + step.min((most - last).div_ceil(2));
                match rows_of(rows, (connection, from)).next() {
                    Some((number, _)) => (last, step) = (number, step.saturating_mul(2)),
                    None => most = from - 1,
                }
            }
        }
        last
    }
}

/// Changing them. Outside a message each change is written at once.
impl Tries {
    pub fn begin_message(&mut self) {
        self.is_in_message = true;
    }

    pub fn end_message(&mut self) {
        self.is_in_message = false;
        let Some(mut hand) = self.hand.take() else { return };
        for InHand { batch, stored } in
            hand.batches.iter().filter(|it| it.stored != Some(it.batch.ended_count()))
        {
            let (name, ended) = ((hand.connection, batch.last()), batch.ended_count());
            match stored {
                Some(stored) => self.open_batches.set_many([((name, *stored), None::<Ends>)]),
                None => self.batches.insert(&name, &batch.shares),
            }
            if usize::from(ended) < batch.len() {
                self.open_batches.insert(&(name, ended), &batch.ends);
            } else {
                self.closed_batches.insert(&name, &batch.ends);
            }
            hand.tip.note(batch, stored.is_none());
            hand.is_tip_changed = true;
        }
        if hand.is_tip_changed {
            self.tips.insert(&hand.connection, &hand.tip);
        }
    }

    /// For a message that will need it.
    pub fn take_tip(&mut self, connection: ConnectionNo) {
        if self.hand.is_none() {
            let tip = self.tips.get(&connection).unwrap_or_default();
            self.hand = Some(Box::new(Hand {
                connection,
                tip,
                batches: Vec::new(),
                growing: None,
                is_tip_changed: false,
            }));
        }
    }

    /// One search spares each of many reserves, from this one on, a look-up.
    pub fn expect_many(&mut self, first @ (connection, number): TryName) {
        if self.hand(connection).tip.last_apart.is_none() && rows_of(&self.held, first).next().is_none() {
            self.hand(connection).tip.last_apart = Some(number);
        }
    }

    #[inline]
    fn hand(&mut self, connection: ConnectionNo) -> &mut Hand {
        self.take_tip(connection);
        let hand = self.hand.as_mut().expect("it has just been taken");
        assert!(hand.connection == connection, "a message is about one connection");
        hand
    }

    pub fn has_in_hand(&self, name: TryName) -> bool {
        self.in_hand(name).is_some()
    }

    /// Takes its batch in hand, if it is held in one.
    pub fn batched_hold(&mut self, name: TryName) -> Option<Held> {
        let (place, batch) = match self.in_hand(name) {
            Some(found) => found,
            None => {
                let batch =
                    Batch::from(self.read_open(name).filter(|it| it.place_of_hold(name.1).is_some())?);
                let batches = &mut self.hand(name.0).batches;
                (batches.len(), &batches.push_mut(InHand { stored: Some(batch.ended_count()), batch }).batch)
            }
        };
        let nth = batch.place_of_hold(name.1)?;
        Some(Held { place: Some((place, nth)), ..batch.hold(nth) })
    }

    /// For a hold that is to be given its end at once. It may have been `found` in a batch earlier in the message.
    pub fn take_hold(&mut self, name: TryName, found: Option<Held>) -> Option<Held> {
        let stands = |held: &Held| {
            held.place
                .zip(self.hand.as_ref())
                .is_some_and(|((place, nth), hand)| hand.batches[place].batch.is_held(nth))
        };
        found
            .filter(stands)
            .or_else(|| self.held.remove(&name).map(|row| Held::from_row(&row)))
            .or_else(|| self.batched_hold(name))
    }

    /// For a try that it does not hold, or that has just been taken from this `place`.
    pub fn keep_end(&mut self, name: TryName, ended: &Ended, place: Option<(usize, usize)>) {
        let Some((place, nth)) = place else { return self.ended.insert(&name, &ended.to_row()) };
        self.hand(name.0).batches[place].batch.end(nth, ended);
        if !self.is_in_message {
            self.end_message();
        }
    }

    /// For a try that it has as refunded, or as a repeat.
    pub fn keep_grounds(&mut self, name: TryName, grounds: &Grounds) {
        self.grounds.insert(&name, &pack(grounds));
    }

    pub fn keep_hold(&mut self, name: TryName, held: &Held) {
        self.held.insert(&name, &held.to_row());
        let hand = self.hand(name.0);
        if hand.tip.last_apart.is_some_and(|last| name.1 > last) {
            (hand.tip.last_apart, hand.is_tip_changed) = (hand.growing.map(|_| name.1), true);
        }
        if !self.is_in_message {
            self.end_message();
        }
    }

    /// Adds a try that has just come to its message's batch, if it can be in one, and returns its place. It has this `first` hold,
    /// or else the next try will.
    pub fn add_to_batch(
        &mut self,
        (connection, number): TryName,
        share: &PackedShare,
        (first, group): (u64, Option<u64>),
        mandate: Option<&str>,
    ) -> Option<(usize, usize)> {
        let hand = self.hand(connection);
        if number <= hand.tip.last || share.bytes().len() > MOST_SHARE_BYTES || share.room_to_keep() > 0 {
            return None;
        }
        let place =
            hand.growing.filter(|place| hand.batches[*place].batch.has_room(number)).unwrap_or_else(|| {
                hand.batches.push(InHand {
                    batch: Batch::new(number, first, mandate.map(str::to_owned)),
                    stored: None,
                });
                hand.batches.len() - 1
            });
        (hand.growing, hand.tip.last) = (Some(place), number);
        Some((place, hand.batches[place].batch.add(number, share, first, group)))
    }

    /// Looks at the next row of ended tries, of this connection or a later one. Returns its name, and the tries that it has deleted:
    /// all of them if they had ended by the `horizon`, and otherwise none.
    pub fn forget_next(
        &mut self,
        from: TryName,
        is_batch: bool,
        horizon: Time,
    ) -> Option<(TryName, Vec<(u64, PackedShare)>)> {
        let (name, shares) = if is_batch {
            let (name, ends) = self.closed_batches.iter_from(&from).next()?;
            (name, (ends.latest <= horizon).then(|| self.forget_batch(name, ends)))
        } else {
            let (name, ended) =
                self.ended.iter_from(&from).next().map(|(name, row)| (name, Ended::from_row(&row)))?;
            (name, (ended.at <= horizon).then(|| vec![(name.1, self.forget_apart(name, ended))]))
        };
        if shares.is_some() {
            self.forgotten.insert(&name.0, &self.last_forgotten(name.0).max(name.1));
        }
        Some((name, shares.unwrap_or_default()))
    }

    fn forget_batch(&mut self, name: TryName, ends: Ends) -> Vec<(u64, PackedShare)> {
        let batch = Batch { shares: self.batches.remove(&name).expect(WHOLE), ends };
        self.closed_batches.set_many([(name, None::<Ends>)]);
        self.grounds.set_many(batch.refunded().map(|number| ((name.0, number), None::<Bytes>)));
        (0..batch.len()).map(|nth| (batch.number(nth), batch.share(nth))).collect()
    }

    /// A witness is told of a deal by an end alone, so that is never in a batch.
    fn forget_apart(&mut self, name: TryName, ended: Ended) -> PackedShare {
        if ended.share.id.as_bytes() == DEAL_FACT.as_bytes()
            && let whole @ Share { leg_count: 0, .. } = ended.share.whole()
            && let Ok(share) = PackedShare::of(&Share { sealed: Bytes::new(), ..whole })
        {
            let fact = Ended { share, at: ended.first_ended().at, dated: None, ..ended };
            self.deal_facts.insert(&name, &fact.to_row());
        }
        self.ended.set_many([(name, None::<Bytes>)]);
        self.grounds.set_many((ended.end != End::Committed).then_some((name, None::<Bytes>)));
        ended.share
    }
}
