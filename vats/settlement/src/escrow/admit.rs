//! Taking many clients' settlements in one crank. Each new ID gets a try, as it would [alone](super::settle), and they share their
//! rows, their messages and their flights. A repeat or a deal may need a call of its own, so it is left to the ordinary method.

use std::{borrow::Borrow, cell::Cell};

use vatkeep_sdk::{Batch, Replies, prelude::*};

use super::{
    Courier, Desk, Escrow, Settlement, Status, Task,
    gather::Weight,
    replies::Seat,
    round::{InHand, Round},
    routes::Atlas,
};
use crate::id::{Id, IdKey};

type Calls<To> = Batch<(Settlement,), Status, To>;

/// One crank takes no more, unless one settlement has them.
const MOST_LEGS: usize = 1024;

/// A settlement that can have no try, though its ID may have one already.
struct Failed {
    place: u8,
    key: IdKey,
    /// The last try before it.
    after: u64,
    error: Error,
}

impl Escrow {
    pub(super) fn begin_for_desks(&mut self, this: Ref<Self>, calls: &Calls<Ref<Desk>>) {
        let last = Cell::new(None);
        self.begin_many(this, calls, false, |escrow, &desk| {
            let is_sound = last.get() == Some(desk)
                || desk.read(|it| it.escrow) == this && escrow.check_gift(desk).is_ok();
            last.set(is_sound.then_some(desk));
            is_sound
        });
    }

    /// A call whose target `is_sound` may come with the others.
    pub(super) fn begin_many<To>(
        &mut self,
        this: Ref<Self>,
        calls: &Calls<To>,
        is_operator: bool,
        is_sound: impl Fn(&Self, &To) -> bool,
    ) {
        let (first, mut replies) = (self.counts.admitted + 1, Replies::new());
        let items = calls.items.iter().map(|it| (it.place, &it.args.0, &it.target));
        let turn_down = |place, error: Option<Error>| match error {
            Some(error) => replies.refuse(place, error),
            None => replies.alone(place),
        };
        let round = self.admit(this, items, is_operator, is_sound, turn_down);
        calls.answers.send(replies);
        if !round.is_empty() {
            self.replies.seated.insert(&first, &(calls.answers, round.len() as u8));
            self.send_new(this, round);
        }
    }

    /// Returns the new tries, whose seats count from the next number. Each other place is turned down, with no error if it
    /// must come alone.
    pub(super) fn admit<To>(
        &mut self,
        this: Ref<Self>,
        items: impl Iterator<Item = (u8, impl Borrow<Settlement>, To)>,
        is_operator: bool,
        is_sound: impl Fn(&Self, To) -> bool,
        mut turn_down: impl FnMut(u8, Option<Error>),
    ) -> Round {
        let count = items.size_hint().0;
        let (mut round, mut keys) = (Round::with_capacity(count), Vec::with_capacity(count));
        let (mut atlas, mut failed, mut legs) = (Atlas::default(), Vec::new(), 0);
        // No reserve may overtake that of an earlier call, so once one that may make some is left alone, all the rest are.
        let mut is_open = true;
        for (place, settlement, target) in items {
            let settlement = settlement.borrow();
            // Version 0.3 kept its records by ID, and none for a payer.
            is_open &= self.earlier.is_unused() || settlement.id_per_payer;
            legs += settlement.legs.len();
            is_open = is_open && legs <= MOST_LEGS && settlement.when.is_none() && is_sound(self, target);
            if !is_open {
                turn_down(place, None);
                continue;
            }
            let payer =
                match settlement.id_per_payer.then(|| self.only_payer(this, &settlement.legs)).transpose() {
                    Ok(payer) => payer,
                    Err(error) => {
                        turn_down(place, Some(error));
                        continue;
                    }
                };
            let id = Id::of(&settlement.id);
            let key = id.key_of(payer.as_ref(), self.counts.salt);
            match self.draft(this, &mut atlas, id, settlement, is_operator) {
                Ok((attempt, links)) if let Err(error) = atlas.check_links(&attempt, &links) => {
                    failed.push(Failed { place, key, after: self.counts.admitted, error })
                }
                Ok((mut attempt, _)) => {
                    self.counts.admitted += 1;
                    (attempt.has_reply, attempt.seat) = (true, Some(Seat { back: round.len() as u8, place }));
                    keys.push((key, self.counts.admitted));
                    round.push(InHand { number: self.counts.admitted, attempt });
                }
                Err(error) => failed.push(Failed { place, key, after: self.counts.admitted, error }),
            }
        }
        let mut holders = self.numbers.claim_many(keys).into_iter();
        round.retain_mut(|InHand { number, attempt }| {
            let is_new = holders.next().flatten().is_none();
            match attempt.seat {
                Some(seat) if !is_new => turn_down(seat.place, None),
                _ => self.open_claimed(*number, attempt),
            }
            is_new
        });
        for Failed { place, key, after, error } in failed {
            match self.numbers.get(&key) {
                Some(number) if number <= after => turn_down(place, None),
                _ => turn_down(place, Some(error)),
            }
        }
        round
    }

    pub(super) fn send_new(&mut self, this: Ref<Self>, mut round: Round) {
        let mut weight = Weight::of_flight();
        if self.queue.needs_no_company(&round) && round.iter().all(|it| weight.add(Some(&it.attempt))) {
            self.launch(this, round, None).into_iter().for_each(|it| Courier::spawn(this, Task::Carry(it)));
        } else {
            self.gather(this, &round);
            self.put_down(&mut round);
        }
    }
}
