//! The payee's side: offers, the core's verdicts, and the end of those that are not paid.

use vatkeep_sdk::prelude::*;

use super::{
    Clearing, Direction, Ends, Entry, LONGEST, Name, State, Terms, Why, barring,
    details::hash_of,
    direction,
    identity::parse_key,
    letters::{Letter, Offer, Post, check_why, key_taken, no_core, too_far, why},
};
use crate::{
    bank::returns,
    companion::catch_up,
    messages::{EXPIRED, REFUNDED_BEFORE, TIME_IS_UP},
};

const MOST_VERDICTS: usize = 1000;
/// How far the payer's clock may be ahead.
pub(super) const SKEW: Duration = Duration::from_secs(300);

/// A core's answer to an offer.
#[record]
#[derive(Clone, PartialEq, Eq, Debug, Default)]
#[serde(deny_unknown_fields)]
pub struct Verdict {
    pub key: String,
    /// With none, it is accepted.
    #[serde(default)]
    pub code: Option<String>,
    #[serde(default)]
    pub reason: Option<String>,
}

impl Verdict {
    fn read(&self) -> Result<(Name, Time, Option<Why>)> {
        let (name, deadline) = parse_key(&self.key)?;
        ensure!(direction(&name) == Direction::In, "`{}` is no offer's key", self.key);
        ensure!(self.code.is_some() || self.reason.is_none(), "a `reason` needs a `code`");
        let why = self.code.clone().map(|code| (code, self.reason.clone()));
        why.as_ref().map(check_why).transpose()?;
        Ok((name, deadline, why))
    }
}

fn is_too_far(deadline: Time) -> bool {
    deadline > now() + LONGEST + SKEW
}

pub(super) fn expired() -> Why {
    why(EXPIRED, TIME_IS_UP)
}

impl Clearing {
    /// With its origin, unless the code that ran before this has taken it bare.
    fn name_offer(&self, from: &str, offer: &Offer) -> (Name, Terms, Vec<u8>) {
        let &Offer { id, account, amount, deadline, details, origin, .. } = offer;
        let name_with = |origin: &[u8]| {
            let details = [details, origin].concat();
            let terms = Terms { account, amount, hash: hash_of(&details), deadline };
            (terms.name(id, Direction::In), terms, details)
        };
        let bare = (deadline <= self.latest_bare).then(|| name_with(&[]));
        let known = bare.filter(|(name, ..)| self.entries.get(name).is_some_and(|it| it.bank == from));
        known.unwrap_or_else(|| name_with(origin.as_ref().map_or(&[], |it| it)))
    }

    pub(super) fn take_offers(&mut self, this: Ref<Self>, from: &str, offers: &[Offer]) {
        vatkeep_sdk::declare_items(offers.len());
        let named = Vec::from_iter(offers.iter().map(|offer| self.name_offer(from, offer)));
        self.enter_history();
        self.entries.prefetch(named.iter().map(|it| &it.0));
        let mut parcel = self.begin_parcel(offers.iter().map(|it| it.deadline).filter(|it| !is_too_far(*it)));
        let (mut rows, mut verdicts, mut first) = (Vec::new(), Vec::new(), Time::NEVER);
        for ((name, terms, details), &Offer { payee, .. }) in named.into_iter().zip(offers) {
            let details = &details[..];
            let why = match self.entries.get(&name) {
                Some(entry) if !entry.bank.is_empty() && entry.bank != from => Some(key_taken()),
                Some(mut entry) => {
                    if entry.details.is_none() {
                        (entry.bank, entry.terms) = (from.to_owned(), terms);
                        self.supply(&mut parcel, &name, &mut entry, details);
                        self.entries.insert(&name, &entry);
                    }
                    if entry.state == State::Offered {
                        continue;
                    }
                    entry.why
                }
                None if self.account.is_none() || payee.is_some() && payee != self.account => {
                    if name.0.starts_with(returns::PREFIX) && !is_too_far(terms.deadline) {
                        self.keep_copy(&mut parcel, &name, from, terms, details);
                        self.exempt_offers(this, [(&*name.0, terms)]);
                    }
                    Some(no_core())
                }
                None if terms.deadline <= now().max(self.forgotten) => Some(expired()),
                None if is_too_far(terms.deadline) => Some(too_far()),
                None => {
                    let details = parcel.add(&name, details);
                    let entry = Entry { bank: from.to_owned(), terms, details, ..Entry::default() };
                    self.entries.insert(&name, &entry);
                    rows.push((name, entry, None));
                    first = first.min(terms.deadline);
                    continue;
                }
            };
            verdicts.push((name.0, terms, why));
        }
        self.exempt_offers(this, rows.iter().map(|(name, entry, _)| (&*name.0, entry.terms)));
        let names = self.keep_parcel(parcel);
        if !rows.is_empty() {
            self.append(&rows, &[]);
            self.watch(this, first, names.into());
        }
        if !verdicts.is_empty() {
            _ = self.send(from, &Letter::Verdicts(self.account.unwrap_or_default(), verdicts));
        }
    }

    /// The first verdict on an offer stands. One on an offer that a restore has lost has the bank watch for its end again.
    fn take_answers(&mut self, this: Ref<Self>, verdicts: &[Verdict]) -> Result<Vec<State>> {
        ensure!(verdicts.len() <= MOST_VERDICTS, "answer at most {MOST_VERDICTS} offers in one call");
        vatkeep_sdk::declare_items(verdicts.len());
        let verdicts = verdicts.iter().map(Verdict::read).collect::<Result<Vec<_>>>()?;
        self.enter_history();
        self.entries.prefetch(verdicts.iter().map(|it| &it.0));
        // One that is known may seem too far, if the clock has gone back.
        if let Some((name, deadline, _)) =
            verdicts.iter().find(|it| is_too_far(it.1) && self.entries.get(&it.0).is_none())
        {
            bail!("`{}` is no offer's key", super::identity::key(name, *deadline));
        }
        let (mut parcel, mut post) = (self.begin_parcel(verdicts.iter().map(|it| it.1)), Post::new());
        let states = Vec::from_iter(verdicts.into_iter().map(|(name, deadline, why)| {
            let mut entry = match self.entries.get(&name) {
                Some(entry) if entry.state != State::Offered => return self.state_to_tell(&name, &entry),
                Some(entry) => entry,
                None if deadline <= self.forgotten.max(self.unsure) => return State::TooOld,
                None => {
                    parcel.add(&name, &[]);
                    Entry { terms: Terms { deadline, ..Terms::default() }, ..Entry::default() }
                }
            };
            (entry.state, entry.why) = (if why.is_some() { State::Declined } else { State::Accepted }, why);
            entry.is_by_core = entry.why.is_some();
            self.entries.insert(&name, &entry);
            let state = self.state_to_tell(&name, &entry);
            if !entry.bank.is_empty() {
                post.add(&entry.bank, (name.0, entry.terms, entry.why));
            }
            state
        }));
        let unknown = self.keep_parcel(parcel);
        self.watch(this, now(), unknown.into());
        post.send(self, |verdicts| Letter::Verdicts(self.account.unwrap_or_default(), verdicts));
        Ok(states)
    }

    /// A release leaves no line, so an offer that a lost history may have ended is not called open again. That history must have been left.
    pub(super) fn state_to_tell(&self, name: &Name, entry: &Entry) -> State {
        let may_have_ended = !entry.state.is_end()
            && direction(name) == Direction::In
            && self.is_within_loss(entry.terms.deadline)
            && entry.details.is_none_or(|spot| spot.1 <= self.inherited);
        if may_have_ended { State::Unknown } else { entry.state }
    }

    pub(super) fn take_refunds(&mut self, from: &str, refunds: &[(String, Terms, Why)]) {
        let names = Vec::from_iter(refunds.iter().map(|(id, terms, _)| terms.name(id, Direction::In)));
        self.revise(&names, |place, name, entry, ends| {
            // The payer's bank knows what came first, unless it has lost that.
            let theirs = &refunds[place].2;
            let why = entry.why.clone().filter(|_| theirs.0 == REFUNDED_BEFORE).or(Some(theirs.clone()));
            entry.bank == from && ends.release(name, entry, why)
        });
    }
}

impl Ends {
    /// Returns whether it was open.
    pub(super) fn release(&mut self, name: &Name, entry: &mut Entry, why: Option<Why>) -> bool {
        let is_open = !entry.state.is_end();
        if is_open {
            self.add(name, entry, State::Released, why);
        }
        is_open
    }
}

/// The verdicts are taken at once, since a ledger may pay while it still recovers. Only the answer may wait.
pub(super) async fn answer(this: Ref<Clearing>, verdicts: &[Verdict]) -> Result<Vec<State>> {
    let (states, is_sure) = this.update(|it| {
        let states = it.take_answers(this, verdicts)?;
        let is_sure = it.whole_in == incarnation() || !states.contains(&State::Unknown);
        Ok::<_, Error>((states, is_sure))
    })?;
    if is_sure {
        return Ok(states);
    }
    let history = incarnation();
    catch_up(this.read(|it| it.bank)).await?;
    this.update(|it| {
        it.whole_in = history;
        it.take_answers(this, verdicts)
    })
}

pub(super) async fn expire(this: Ref<Clearing>, names: &[Name]) -> Result<()> {
    let (bank, account, open) = this.read(|it| {
        let entries = names.iter().zip(it.entries.get_many(names));
        let open =
            entries.filter_map(|(name, it)| Some((name.clone(), it.filter(|it| !it.state.is_end())?.terms)));
        (it.bank, it.account, Vec::from_iter(open))
    });
    let payments = Vec::from_iter(open.iter().map(|(name, terms)| (name.0.clone(), terms.deadline, name.2)));
    let are_over = barring::bar(bank, account.ok_or("the bank has no core")?, &payments).await?;
    let over = Vec::from_iter(open.into_iter().zip(are_over).filter(|it| it.1).map(|((name, _), _)| name));
    this.update(|it| {
        it.revise(&over, |_, name, entry, ends| {
            ends.release(name, entry, entry.why.clone().or(Some(expired())))
        })
    });
    Ok(())
}
