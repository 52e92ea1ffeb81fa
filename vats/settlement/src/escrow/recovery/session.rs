//! One call that brings an escrow and a ledger back into agreement. Their link takes no batch until it has ended. Every step
//! may be repeated, so after any failure it begins again, and a later session simply takes its place.

use vatkeep_sdk::{granted, prelude::*};

use super::book::Place;
use crate::{
    escrow::{
        Courier, Escrow, Task,
        links::{Flow, Link},
        when::Unread,
    },
    ledger::{LedgerAgent, LedgerAgentCalls},
    party::{DIRECTORY, GRANT, Party, Role, pause},
    resync::Greeting,
};

const IN_DOUBT: Alarm = Alarm::new(
    "leg_in_doubt",
    "A ledger has lost its state, or fails, and has not confirmed what it was sent. `unfinished` lists that. It is given its \
     legs when it has recovered. If it is gone for good, call `gone`.",
);

#[record]
#[derive(Clone)]
pub(in crate::escrow) struct Session {
    ledger: String,
    mark: u64,
    history: u64,
    failures: u32,
    /// From the ledger's greeting.
    epoch: u64,
    gap: Option<u64>,
    lacks_earlier: bool,
    step: Step,
    #[serde(default, rename = "is_closed")]
    is_closed: bool,
    #[serde(default, rename = "earlier_since")]
    earlier_since: Option<Time>,
    /// The escrow's last try as it began to abandon the ledger.
    #[serde(default, rename = "last_try")]
    last_try: Option<u64>,
}

/// Each number is the last try that has been dealt with.
#[record]
#[derive(Clone)]
enum Step {
    Greet,
    /// The report on tries that are in doubt, and then on the gap.
    Ask(u64),
    Fetch(u64, Vec<Promise<(u64, Bytes)>>),
    Judge(u64),
    /// The book, with the ledgers whose reports it lacks. It begins with the ends of what the ledger holds.
    Holds(u64, Vec<String>),
    Book(Sending, Vec<String>),
    /// For a ledger that is gone for good.
    Abandon(u64),
    /// For one that has come back after all.
    #[serde(rename = "Free")]
    Free(u64),
}

/// A book's pages leave this far apart, which leaves most of the escrow's time to payments. With so many unanswered, that
/// pace holds on a link between continents.
const PAGE_GAP: Duration = Duration::from_millis(1);
const MOST_UNANSWERED: usize = 128;
/// Each page of a report has two more asked for, up to so many. A restored escrow takes some 2 ms over each.
const MOST_ASKED: usize = 32;

/// A book that is on its way.
#[record]
#[derive(Clone)]
struct Sending {
    place: Place,
    sent: u64,
    answers: Vec<Promise<Option<String>>>,
    /// When the next page is due.
    at: Moment,
}

fn taken(answer: Result<Option<String>>) -> Result<()> {
    answer?.map_or(Ok(()), |lack| Err(lack.into()))
}

impl Escrow {
    pub(in crate::escrow) fn begin_session(&mut self, ledger: &str, mut link: Link, failures: u32) {
        let (mark, history) = (random(), incarnation());
        (link.flow, link.standing.session) = (Flow::Failing, mark);
        self.links.keep(ledger, &link);
        if failures > 0 {
            IN_DOUBT.raise(ledger);
        }
        let step = if link.standing.is_gone { Step::Abandon(0) } else { Step::Greet };
        if link.standing.is_gone || !link.standing.is_stranger {
            let session = Session {
                ledger: ledger.to_owned(),
                mark,
                history,
                failures,
                epoch: 0,
                gap: None,
                lacks_earlier: false,
                is_closed: false,
                earlier_since: None,
                last_try: None,
                step,
            };
            Courier::spawn(self.this(), Task::Resync(session));
        }
    }

    /// The ledgers that have yet to report. It fails unless all are excused, since a book would lack what only they have.
    pub(super) fn absentees(&self, excused: &[String]) -> Result<Vec<String>> {
        self.party().read(|party| {
            ensure!(party.is_sure(), "it was restored too, and waits for its directory or its operator");
            let awaited = || party.awaited().map(|(party, _)| party).filter(|party| party != DIRECTORY);
            let named = Vec::from_iter(awaited().filter(|it| !excused.contains(it)).take(3));
            ensure!(named.is_empty(), "it was restored too, and waits for {}", named.join(", "));
            Ok(awaited().collect())
        })
    }

    fn after_greeting(&mut self, ledger: &str, greeting: &Greeting, asked: Time) -> Result<Option<Step>> {
        let mut link = self.links.get(ledger);
        ensure!(
            greeting.epoch >= link.standing.floor,
            "a process that a later restore has replaced answers for it"
        );
        link.standing.epoch = greeting.epoch;
        let lead = greeting.now.map_or(0, |its| its.0.wrapping_sub(its.max(asked).min(now()).0) as i64);
        self.recovery.leads.insert(ledger, &lead);
        match greeting.gap {
            Some(_) => self.recovery.owed_books.insert(ledger, &()),
            None => _ = self.recovery.owed_books.remove(ledger),
        }
        self.links.keep(ledger, &link);
        // What only a ledger beside the escrow had, a witness has too.
        if link.is_remote && link.standing.gap.is_some() && greeting.gap.is_some() {
            self.note_joint_loss(ledger);
        }
        if self.party().read(|party| party.waits_for(&link.tie(ledger))) {
            return Ok(Some(if link.standing.gap.is_some() { Step::Ask(0) } else { Step::Judge(0) }));
        }
        if greeting.gap.is_none() {
            return Ok(self.recovery.returned.contains(ledger).then_some(Step::Free(0)));
        }
        let known = link.currency.as_deref();
        ensure!(
            greeting.currency.as_ref().is_none_or(|its| its == known.unwrap_or_default()),
            "it knows this ledger in {}; deploy or upgrade the ledger with that, or else `connect` it again",
            known.unwrap_or("no currency")
        );
        Ok(Some(Step::Holds(0, self.absentees(&greeting.excused)?)))
    }

    fn end_session(&mut self, ledger: &str) {
        IN_DOUBT.clear(ledger);
        crate::escrow::migrate::unconfirmed::UNCONFIRMED.clear(ledger);
        let mut link = self.links.get(ledger);
        if !link.standing.is_gone {
            (link.met_in, link.standing.session, link.standing.floor) = (incarnation(), 0, 0);
            self.links.keep(ledger, &link);
            self.recovery.returned.remove(ledger);
            self.resume(self.this(), ledger);
        }
    }
}

impl Session {
    /// Returns what is left to do.
    pub async fn step(mut self, this: Ref<Escrow>) -> Option<Self> {
        if self.failures > 0 {
            pause(self.failures).await;
        }
        self.act(this, |_| Ok(())).ok()?;
        let ledger =
            granted::<LedgerAgent>(&this.read(|escrow| escrow.links.get(&self.ledger).address), GRANT);
        match self.take(this, ledger).await {
            Ok(Some(step)) => Some(Self { step, failures: 0, ..self }),
            Ok(None) => {
                _ = self.act(this, |escrow| {
                    escrow.end_session(&self.ledger);
                    Ok(())
                });
                None
            }
            Err(error) => {
                let is_gone = self.act(this, |escrow| {
                    let link = escrow.links.get(&self.ledger);
                    escrow.party().update(|party| party.explain(&link.tie(&self.ledger), error.message()));
                    Ok(link.standing.is_gone)
                });
                let step = if is_gone.ok()? { Step::Abandon(0) } else { Step::Greet };
                if matches!(error.code(), None | Some(Code::Trapped | Code::OutOfFuel | Code::OutOfMemory))
                    && self.gap.is_some()
                {
                    _ = ledger.explain(&self.ledger, error.message());
                }
                // One that comes far and then fails, as for a backup that is too old, would otherwise never slow down.
                let failures = if matches!(self.step, Step::Greet) { self.failures + 1 } else { u32::BITS };
                Some(Self { step, failures, ..self })
            }
        }
    }

    /// Fails if another session has taken this one's place.
    fn act<R: vatkeep_sdk::Data>(
        &self,
        this: Ref<Escrow>,
        act: impl Fn(&mut Escrow) -> Result<R> + Sync,
    ) -> Result<R> {
        this.update(|escrow| {
            let is_current =
                self.history == incarnation() && escrow.links.get(&self.ledger).standing.session == self.mark;
            ensure!(is_current, "another session has begun");
            act(escrow)
        })
    }

    async fn take(&mut self, this: Ref<Escrow>, ledger: Ref<LedgerAgent>) -> Result<Option<Step>> {
        let (name, epoch, is_whole) =
            (&self.ledger.clone(), self.epoch, self.gap.is_none() && !self.is_closed);
        let own_epoch = this.read(|escrow| escrow.party().read(Party::epoch_if_listening))?;
        match self.step {
            Step::Judge(0) => {
                crate::party::confirm_for(this, &this.read(|escrow| escrow.links.get(name).address)).await?
            }
            Step::Holds(0, _) | Step::Abandon(0) => crate::party::confirm(this).await?,
            _ => {}
        }
        Ok(Some(match self.step.clone() {
            Step::Greet => {
                let asked = now();
                let greeting = ledger.greet(name, own_epoch).await?;
                (self.epoch, self.gap, self.lacks_earlier, self.is_closed) =
                    (greeting.epoch, greeting.gap, greeting.lacks_earlier, greeting.is_closed);
                self.earlier_since = greeting.earlier_since;
                return self.act(this, |escrow| escrow.after_greeting(name, &greeting, asked));
            }
            Step::Ask(after) => {
                let (numbers, deals, last) = this.read(|escrow| escrow.undecided_at(name, after));
                let Some(last) = last else {
                    let gap = this.read(|escrow| escrow.links.get(name).standing.gap.unwrap_or(0));
                    return Ok(Some(Step::Fetch(gap, vec![ledger.report_after(name, epoch, Some(gap))])));
                };
                let page = ledger.report(name, epoch, numbers).await?;
                self.take_page(this, &page, is_whole).await?;
                if !deals.is_empty() {
                    let page = match self.earlier_since {
                        Some(_) => ledger.facts(name, epoch, deals),
                        // Version 0.6 prunes them.
                        None => ledger.report(name, epoch, deals),
                    }
                    .await?;
                    self.take_page(this, &page, is_whole).await?;
                }
                Step::Ask(last)
            }
            Step::Fetch(after, mut asked) => {
                let next = asked.remove(0);
                if next.cast::<Unread>().settled().is_some() {
                    sleep(Duration::ZERO).await;
                }
                let (follows, page) = next.await?;
                ensure!(follows == after, "its report has left out a page");
                let last = self.take_page(this, &page, is_whole).await?;
                if last <= after {
                    return Ok(Some(Step::Judge(0)));
                }
                let more = (asked.len()..MOST_ASKED).take(2);
                asked.extend(more.map(|_| ledger.report_after(name, epoch, None)));
                Step::Fetch(last, asked)
            }
            Step::Judge(after) => {
                sleep(Duration::ZERO).await;
                match self.act(this, |escrow| Ok(escrow.judge_slice(name, after)))? {
                    Some(last) => Step::Judge(last),
                    // So the link opens in the crank that ends the wait. A ledger that is restored meanwhile asks for its book.
                    None if self.gap.is_none()
                        && !this.read(|escrow| escrow.recovery.returned.contains(name)) =>
                    {
                        return Ok(None);
                    }
                    None => Step::Greet,
                }
            }
            Step::Holds(after, absentees) => {
                let holds = ledger.holds(name, epoch, after).await?;
                if holds.is_empty() {
                    let start = this.read(|escrow| {
                        let gap = self.gap.unwrap_or(0);
                        let lacks_refunds =
                            self.earlier_since.is_some() && escrow.earlier.has_records_after(gap);
                        escrow.start_of_book(name, gap, self.lacks_earlier || lacks_refunds)
                    });
                    return Ok(Some(Step::Book(
                        Sending { place: start, sent: 0, answers: Vec::new(), at: Moment::now() },
                        absentees,
                    )));
                }
                let (page, last) =
                    self.act(this, |escrow| escrow.page_of_ends(name, &holds, absentees.is_empty()))?;
                if let Some(page) = page {
                    taken(ledger.put_back(name, epoch, page, 0).await)?;
                }
                Step::Holds(last, absentees)
            }
            Step::Book(sending, absentees) => {
                if let Some(sending) = self.send_page(this, ledger, sending).await? {
                    return Ok(Some(Step::Book(sending, absentees)));
                }
                self.act(this, |_| Ok(()))?;
                ledger.close_book(name, epoch, &absentees).await?;
                if absentees.is_empty() {
                    self.act(this, |escrow| Ok(escrow.recovery.owed_books.remove(name).is_some()))?;
                }
                return Ok(None);
            }
            Step::Free(after) => {
                let holds = ledger.holds(name, epoch, after).await?;
                if holds.is_empty() {
                    return Ok(None);
                }
                let (freed, last) = self.act(this, |escrow| escrow.free_holds(name, &holds))?;
                let is_done = crate::wire::read_answer(freed.await, holds.len())?.undone.is_empty();
                Step::Free(if is_done { last } else { after })
            }
            Step::Abandon(after) => {
                sleep(Duration::ZERO).await;
                let through =
                    self.last_try.filter(|_| after > 0).or(Some(this.read(|it| it.counts.admitted)));
                self.last_try = through;
                return self
                    .act(this, |escrow| Ok(escrow.abandon_slice(name, after, through).map(Step::Abandon)));
            }
        }))
    }

    /// Takes a page of a report, in as many cranks as that needs. Those are at most its rows. Returns its last number, or zero.
    async fn take_page(&self, this: Ref<Escrow>, page: &[u8], is_whole: bool) -> Result<u64> {
        let mut after = 0;
        loop {
            let (last, has_more) =
                self.act(this, |escrow| escrow.take_report(&self.ledger, page, after, is_whole))?;
            if !has_more {
                return Ok(last);
            }
            after = last;
            sleep(Duration::ZERO).await;
        }
    }

    /// Returns `None` once the ledger has taken the whole book.
    async fn send_page(
        &self,
        this: Ref<Escrow>,
        ledger: Ref<LedgerAgent>,
        sending: Sending,
    ) -> Result<Option<Sending>> {
        if sending.answers.len() >= MOST_UNANSWERED {
            taken(sending.answers[0].await)?;
        }
        sleep_until(sending.at).await;
        let (sending, is_whole) = self.act(this, |escrow| {
            let Sending { place, mut sent, mut answers, at } = sending.clone();
            let answered =
                answers.iter().map_while(|it| it.settled()).map(taken).collect::<Result<Vec<()>>>()?;
            answers.drain(..answered.len());
            let (page, next) = escrow.page_of_book(&self.ledger, place, self.earlier_since)?;
            // A stretch of other ledgers' tries is passed over with no pause.
            let mut at = at.max(Moment(Moment::now().0.saturating_sub(1)));
            if let Some(page) = page {
                answers.push(ledger.put_back(&self.ledger, self.epoch, page, sent));
                (sent, at) = (sent + 1, at + PAGE_GAP);
            }
            Ok((Sending { place: next.unwrap_or(place), sent, answers, at }, next.is_none()))
        })?;
        if !is_whole {
            return Ok(Some(sending));
        }
        join_all(&sending.answers).await.into_iter().try_for_each(taken).map(|()| None)
    }
}
