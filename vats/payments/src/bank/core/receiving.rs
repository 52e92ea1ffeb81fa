//! The payee's side: offers, the core's verdicts, and the end of those that are not paid.

use vatkeep_sdk::prelude::*;

use super::{
    Clearing, Direction, Ends, Entry, LONGEST, Name, State, Terms, Why,
    details::hash_of,
    direction,
    feed::parse_key,
    letters::{Letter, NO_CORE, Offer, Post, check_why, why},
    pass_deadlines,
};
use crate::messages::{EXPIRED, REFUNDED_BEFORE, TIME_IS_UP};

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
        ensure!(
            direction(&name) == Direction::In && !is_too_far(deadline),
            "`{}` is no offer's key",
            self.key
        );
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
    pub(super) fn take_offers(&mut self, this: Ref<Self>, from: &str, offers: &[Offer]) {
        vatkeep_sdk::declare_items(offers.len());
        let named = Vec::from_iter(offers.iter().map(|&Offer { id, account, amount, deadline, details }| {
            let terms = Terms { account, amount, hash: hash_of(details), deadline };
            (terms.name(id, Direction::In), terms, details)
        }));
        self.entries.prefetch(named.iter().map(|it| &it.0));
        let mut parcel = self.begin_parcel(offers.iter().map(|it| it.deadline).filter(|it| !is_too_far(*it)));
        let (mut rows, mut verdicts, mut first) = (Vec::new(), Vec::new(), Time::NEVER);
        for (name, terms, details) in named {
            let why = match self.entries.get(&name) {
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
                None if self.account.is_none() => {
                    Some(why(NO_CORE, "that bank takes no payments with details"))
                }
                None if terms.deadline <= now().max(self.forgotten) => Some(expired()),
                None if is_too_far(terms.deadline) => Some(why("declined", "its deadline is too far ahead")),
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
        let names = self.keep_parcel(parcel);
        if !rows.is_empty() {
            self.append(&rows);
            self.watch(this, first, names.into());
        }
        if !verdicts.is_empty() {
            _ = self.send(from, &Letter::Verdicts(self.account.unwrap_or_default(), verdicts));
        }
    }

    /// The first verdict on an offer stands. One on an offer that a restore has lost has the bank watch for its end again.
    pub(super) fn take_answers(&mut self, this: Ref<Self>, verdicts: &[Verdict]) -> Result<Vec<State>> {
        ensure!(verdicts.len() <= MOST_VERDICTS, "answer at most {MOST_VERDICTS} offers in one call");
        vatkeep_sdk::declare_items(verdicts.len());
        let verdicts = verdicts.iter().map(Verdict::read).collect::<Result<Vec<_>>>()?;
        self.entries.prefetch(verdicts.iter().map(|it| &it.0));
        let (mut parcel, mut post) = (self.begin_parcel(verdicts.iter().map(|it| it.1)), Post::new());
        let states = Vec::from_iter(verdicts.into_iter().map(|(name, deadline, why)| {
            let mut entry = match self.entries.get(&name) {
                Some(entry) if entry.state != State::Offered => return entry.state,
                Some(entry) => entry,
                None if deadline <= self.forgotten.max(self.unsure) => return State::TooOld,
                None => {
                    parcel.add(&name, &[]);
                    Entry { terms: Terms { deadline, ..Terms::default() }, ..Entry::default() }
                }
            };
            (entry.state, entry.why) = (if why.is_some() { State::Declined } else { State::Accepted }, why);
            self.entries.insert(&name, &entry);
            if !entry.bank.is_empty() {
                post.add(&entry.bank, (name.0, entry.terms, entry.why));
            }
            entry.state
        }));
        let unknown = self.keep_parcel(parcel);
        self.watch(this, now(), unknown.into());
        post.send(self, |verdicts| Letter::Verdicts(self.account.unwrap_or_default(), verdicts));
        Ok(states)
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

pub(super) async fn expire(this: Ref<Clearing>, names: &[Name]) -> Result<()> {
    let (bank, account) = this.read(|it| (it.bank, it.account));
    let (passed, held) = pass_deadlines(bank, account.ok_or("the bank has no core")?).await?;
    this.update(|it| {
        it.revise(names, |_, name, entry, ends| {
            let is_over = entry.terms.deadline <= passed && held.binary_search(&name.0).is_err();
            is_over && ends.release(name, entry, entry.why.clone().or(Some(expired())))
        })
    });
    Ok(())
}
