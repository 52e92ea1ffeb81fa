//! A hub's list of payments. They are [admitted](super::admit) together, as a batch of clients' calls is, and answered in parts.

use vatkeep_sdk::{Eventual, declare_items, prelude::*};

use super::{Escrow, Leg, Settlement, Status, Teller};

/// A try's seat has one byte for its place.
const MOST_LISTED: usize = 128;

/// An ID that is its payer's own; that payer and the payee, each as the place of a teller and an account; the amount and the
/// reference; `timeout_ms`, `may_wait` and `deadline`.
#[record]
pub struct Listed(String, (u8, u64), (u8, u64), i64, Option<String>, u64, bool, Option<Time>);

/// What has become of some of a list's payments, by their places, and the promise of more.
#[record]
pub struct Fates {
    pub(super) ends: Vec<(u8, Fate)>,
    pub(super) rest: Option<Promise<Fates>>,
}

#[record]
pub(super) enum Fate {
    /// By this try, and not by an earlier one that it repeats.
    Paid,
    Answered(Status),
    Failed(Error),
    Later(Promise<Status>),
    /// Nothing was done, since its ID has a try already.
    Alone,
}

impl Escrow {
    pub(super) fn begin_list(
        &mut self,
        this: Ref<Self>,
        tellers: &[Ref<Teller>],
        list: Vec<Listed>,
    ) -> Result<Eventual<Fates>> {
        ensure!(list.len() <= MOST_LISTED, "a list has at most {MOST_LISTED} payments");
        let is_sound = |it: &Listed| usize::from(it.1.0.max(it.2.0)) < tellers.len() && it.3 > 0;
        ensure!(list.iter().all(is_sound), "each payment needs its tellers, and an amount above zero");
        declare_items(list.len());
        let settlements = (0..).zip(list).map(|(place, listed)| {
            let Listed(id, payer, payee, amount, reference, timeout_ms, may_wait, deadline) = listed;
            let leg = |(teller, account): (u8, u64), amount| {
                Leg::new(tellers[usize::from(teller)], account, amount)
            };
            let legs = vec![leg(payer, -amount), leg(payee, amount)];
            let (timeout_ms, plain) = (Some(timeout_ms), Settlement::new(id, legs));
            (place, Settlement { timeout_ms, reference, may_wait, deadline, id_per_payer: true, ..plain }, ())
        });
        let (first, mut ends) = (self.counts.admitted + 1, Vec::new());
        let turn_down =
            |place, error: Option<Error>| ends.push((place, error.map_or(Fate::Alone, Fate::Failed)));
        let round = self.admit(this, settlements, true, |_, ()| true, turn_down);
        if round.is_empty() {
            return Ok(Eventual::Now(Fates { ends, rest: None }));
        }
        let (rest, resolver) = Promise::open_until(Time::NEVER);
        self.replies.listed.insert(&first, &(resolver, round.len() as u8));
        self.send_new(this, round);
        Ok(if ends.is_empty() {
            Eventual::Later(rest)
        } else {
            Eventual::Now(Fates { ends, rest: Some(rest) })
        })
    }
}
