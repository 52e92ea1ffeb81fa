//! Finding a [witness](super::witnessed). A *search* asks the ledger that was last asked or served, and another each second, until one has
//! the facts. No try ends for a witness's failure.
//!
//! Once a ledger has refused or been silent for a second, or if there is none to ask, the facts also go in the log, so that the
//! directory is their witness. The log keeps them longer, so each search tries a ledger first. Only an escrow that has nothing
//! at all elsewhere does without. Its log says when it begins and ceases to, so that it does not open by itself on a backup that
//! may lack such tries.

use vatkeep_sdk::prelude::*;

use super::{
    Act, Courier, Escrow, Task,
    attempt::{Event, Try},
    links::{Flow, Link},
    round::{Round, find},
    witnessed::{Fact, IN_LOG},
};
use crate::{
    Cause, PATIENCE,
    ledger::DoorCalls,
    packing::{append, pack, unpack},
    party::{self, Party, Role},
    wire::{self, End, Item},
};

const TURN: Duration = Duration::from_secs(1);

const NO_WITNESS: Alarm = Alarm::new(
    "no_witness",
    "Settlements within this kernel wait until the directory, or a connected ledger at another kernel, has a sealed copy, and \
     none takes one. They go on once one does. The first after an upgrade from 0.6 need the directory.",
);

#[record(compact)]
#[derive(Default, PartialEq)]
pub(super) struct Witnesses {
    last: String,
    /// The history in which a search has run out of patience, until one succeeds.
    silent_in: u64,
    /// It has done without one, and may go on so.
    pub are_waived: bool,
    /// The directory may lack the act that stops version 0.6, which would recover without the witnesses' facts.
    is_unannounced: bool,
    pub last_of_0_6: u64,
    /// It recovers on a store from before something that version 0.6 ended inside.
    #[serde(default)]
    pub lacks_inside: bool,
}

#[record(compact)]
#[derive(Clone)]
struct Asked {
    ledger: String,
    /// The ledger's. An answer from before its restore says nothing of what it has now.
    epoch: u64,
    answer: Promise<Option<Bytes>>,
}

#[record(compact)]
#[derive(Clone)]
pub(super) struct Search {
    history: u64,
    /// Each with its try's number, packed.
    facts: Bytes,
    begun: Moment,
    asked: Vec<Asked>,
    /// The ledger that it asked last.
    place: Option<String>,
    /// For the announcement, or for the facts if they are in the log.
    receipt: Option<Promise<()>>,
    is_logged: bool,
    /// For the escrow's first [recruitment](super::recruiting), which the search waits for in place of its first turn.
    #[serde(default, rename = "recruited")]
    recruited: Option<Promise<()>>,
}

impl Search {
    /// Returns what is left to do.
    pub async fn step(self, this: Ref<Escrow>) -> Option<Self> {
        let mut answers = Vec::from_iter(self.asked.iter().map(|it| it.answer.cast::<Any>()));
        answers.extend(self.receipt.into_iter().chain(self.recruited).map(|it| it.cast()));
        if answers.is_empty() {
            sleep(TURN / 4).await;
        } else {
            _ = timeout(TURN, first(&answers)).await;
        }
        this.update(|escrow| escrow.go_on_searching(this, self.clone()))
    }
}

/// For repeats, whose witness is the directory, since their other ledgers have another record under their numbers. Returns whether to
/// go on waiting.
pub(super) async fn await_log(this: Ref<Escrow>, history: u64, facts: &[u8]) -> bool {
    let is_logged = party::recorded(this).await.is_ok();
    if history != incarnation() {
        return false;
    }
    match is_logged {
        true => this.update(|escrow| escrow.note_witness(this, unpack(facts), Some(IN_LOG))),
        false => sleep(TURN).await,
    }
    !is_logged
}

/// How it stands with witnesses.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Witnessing {
    pub state: Witnesses,
    /// The row 0, unless version 0.6 was the last to run it, and [another](super::migrate::left_inside::SOUGHT) unless 0.7 was.
    #[map(name = "has_witnesses")]
    pub upgrades: Map<u8, ()>,
    /// One row, once it has [sought a witness](super::recruiting) among the members.
    #[map(name = "recruited_at")]
    pub recruited_at: Map<u8, Moment>,
}

impl Witnessing {
    fn end_silence(&mut self) {
        if std::mem::take(&mut self.state.silent_in) != 0 {
            NO_WITNESS.clear("escrow");
        }
    }

    /// Refuses a try that would only wait, with its money on hold.
    pub fn check(&self, attempt: &Try) -> Result<()> {
        if self.state.silent_in != 0 && attempt.is_inside() {
            let why = "a settlement within one kernel needs another kernel as its witness, and none answers";
            return Err(Cause::LedgerUnavailable.refusal(why));
        }
        Ok(())
    }

    /// For a new escrow.
    pub fn skip_upgrades(&mut self) {
        self.upgrades.insert(&0, &());
        self.upgrades.insert(&super::migrate::left_inside::SOUGHT, &());
    }

    pub fn is_unused(&self) -> bool {
        self.state == Witnesses::default()
    }

    /// The last try that version 0.6 began.
    pub fn last_of_0_6(&self) -> u64 {
        self.state.last_of_0_6
    }
}

impl Escrow {
    /// Each ledger that could be a witness, from this name on and round again.
    fn candidates(&self, from: &String) -> impl Iterator<Item = (String, Link)> {
        self.links.round_from(from).filter(|(_, link)| {
            link.is_remote && link.is_connected && !link.address.is_empty() && !link.awaits_directory()
        })
    }

    fn can_be_witnessed(&self) -> bool {
        self.party().read(Party::is_directory_here) == Some(false) || self.has_candidate()
    }

    pub(super) fn has_candidate(&self) -> bool {
        self.candidates(&self.witnesses.state.last).next().is_some()
    }

    fn can_ask(&self, link: &Link) -> bool {
        link.flow == Flow::Open && self.is_ready(link)
    }

    fn waive_witnesses(&mut self, are_waived: bool) {
        if std::mem::replace(&mut self.witnesses.state.are_waived, are_waived) != are_waived {
            self.log(&Act::Unwitnessed);
        }
    }

    /// For when it may have got a directory or a ledger, or been restored.
    pub(super) fn review_witnesses(&mut self) {
        self.witnesses.state.lacks_inside &= !self.is_sure();
        let is_enrolled = self.party().read(Party::is_enrolled);
        if self.witnesses.state.are_waived && self.is_sure() && is_enrolled && self.can_be_witnessed() {
            self.waive_witnesses(false);
        }
        if self.witnesses.state.silent_in != incarnation() {
            self.witnesses.end_silence();
        }
    }

    /// After an upgrade.
    pub(super) fn announce_witnesses(&mut self) {
        if !self.witnesses.upgrades.contains(&0) {
            self.witnesses.upgrades.insert(&0, &());
            (self.witnesses.state.is_unannounced, self.witnesses.state.last_of_0_6) =
                (true, self.counts.admitted);
            self.log(&Act::Witnessed);
            let at = self.outcomes.feed.horizon();
            self.party().update(|party| party.note_skipped(at));
            self.log(&Act::SkippedAt(at));
            Courier::spawn(self.this(), Task::LogFunded(0));
        }
        self.begin_seeking_inside();
    }

    /// For a try that is inside.
    pub(super) fn require_witness(&mut self, attempt: &mut Try, has_mark: bool) {
        if !self.can_be_witnessed() {
            return self.waive_witnesses(true);
        }
        attempt.apply(Event::NeedsWitness { has_mark });
    }

    /// Whether it is an open deal inside, which began with no witness.
    pub(super) fn lacks_witness(&self, attempt: &Try) -> bool {
        attempt.has_when
            && attempt.end().is_none()
            && attempt.witnessed.is_none()
            && (0..attempt.parts().len()).all(|part| !self.links.get(attempt.ledger(part)).is_remote)
    }

    /// Only for tries that have come through the queue. Returns the facts for [`Self::begin_search`].
    pub(super) fn take_facts(&mut self, this: Ref<Self>, round: &mut Round) -> Vec<(u64, Fact)> {
        let (mut facts, mut repeats) = (Vec::new(), Vec::new());
        for it in
            round.iter_mut().filter(|it| it.attempt.needs_search() && self.recovery.may_decide(it.number))
        {
            it.attempt.apply(Event::Sought);
            match it.attempt.is_confirmed_repeat() {
                true => repeats.push(&*it),
                false => facts.push((it.number, it.attempt.end())),
            }
        }
        if !repeats.is_empty() {
            self.log_repeats(&repeats);
            let facts = Vec::from_iter(repeats.iter().map(|it| (it.number, it.attempt.end())));
            Courier::spawn(this, Task::AwaitLog(incarnation(), pack(&facts)));
        }
        facts
    }

    /// Once their round has been sent. A restored ledger asks for no try before its last, so a fact must overtake no reserve.
    pub(super) fn begin_search(&mut self, this: Ref<Self>, facts: Vec<(u64, Fact)>) {
        if !facts.is_empty() {
            let (history, begun) = (incarnation(), Moment::now());
            let mut search = Search {
                history,
                facts: pack(&facts),
                begun,
                asked: Vec::new(),
                place: None,
                receipt: None,
                is_logged: false,
                recruited: None,
            };
            if !self.witnesses.state.is_unannounced {
                search.recruited = self.begin_recruiting(this);
            }
            if search.recruited.is_none()
                && self.can_be_witnessed()
                && !self.ask_directory(&mut search, false)
            {
                self.ask_another(&mut search);
            }
            Courier::spawn(this, Task::Search(search));
        }
    }

    fn go_on_searching(&mut self, this: Ref<Self>, mut search: Search) -> Option<Search> {
        if search.history != incarnation() {
            return None;
        }
        let facts: Vec<(u64, Fact)> = unpack(&search.facts);
        search.recruited = None;
        let answered = Vec::from_iter(search.asked.extract_if(.., |it| it.answer.settled().is_some()));
        let witness = answered.iter().find(|it| {
            let objections = it.answer.settled().and_then(|it| wire::read_answer(it, facts.len()).ok());
            let standing = self.links.get(&it.ledger).standing;
            objections.is_some_and(|it| it.objections.is_empty())
                && standing.epoch == it.epoch
                && !standing.is_gone
        });
        let witness = witness.map(|it| it.ledger.as_str());
        let has_waited = !answered.is_empty() || search.begun.elapsed() >= TURN;
        let is_waived = witness.is_none() && !self.can_be_witnessed();
        if let (None, Some(refused)) = (witness, answered.last()) {
            self.witnesses.state.last = format!("{}\0", refused.ledger);
        }
        let is_late = has_waited && answered.len() + search.asked.len() > 0;
        let witness =
            witness.or_else(|| (!is_waived && self.ask_directory(&mut search, is_late)).then_some(IN_LOG));
        if witness.is_some() || is_waived {
            self.end_search(this, facts, witness);
            return None;
        }
        if search.begun.elapsed() >= PATIENCE {
            self.witnesses.state.silent_in = incarnation();
            NO_WITNESS.raise("escrow");
        }
        if answered.is_empty() {
            self.ask_another(&mut search);
        }
        Some(search)
    }

    /// Gives it the announcement, and the facts if the search `is_late` or has no ledger to ask. Returns whether it has the facts.
    fn ask_directory(&mut self, search: &mut Search, is_late: bool) -> bool {
        let has_ledger = || self.candidates(&self.witnesses.state.last).any(|(_, link)| self.can_ask(&link));
        let is_elsewhere = || self.party().read(Party::is_directory_here) == Some(false);
        if !search.is_logged && (is_late || !has_ledger()) && self.is_sure() && is_elsewhere() {
            let facts = unpack::<Vec<(u64, Fact)>>(&search.facts).into_iter();
            let facts =
                facts.filter_map(|(number, fact)| Some((number, fact, self.attempt(number)?.for_log())));
            self.log(&Act::Facts(now(), facts.collect()));
            (search.is_logged, search.receipt) = (true, None);
        }
        if !search.is_logged && !self.witnesses.state.is_unannounced {
            return false;
        }
        search.receipt =
            search.receipt.filter(|it| !matches!(it.settled(), Some(Err(_)))).or_else(|| self.receipt());
        search.receipt.take_if(|it| it.settled().is_some());
        self.witnesses.state.is_unannounced &= search.receipt.is_some();
        search.is_logged && search.receipt.is_none()
    }

    fn ask_another(&mut self, search: &mut Search) {
        if self.witnesses.state.is_unannounced {
            return;
        }
        let from =
            search.place.as_ref().map_or(self.witnesses.state.last.clone(), |last| format!("{last}\0"));
        let Some((ledger, link)) = self
            .candidates(&from)
            .find(|(name, link)| self.can_ask(link) && search.asked.iter().all(|it| it.ledger != *name))
        else {
            return;
        };
        let (secret, facts, mut batch) =
            (self.secret(), unpack::<Vec<(u64, Fact)>>(&search.facts), Vec::new());
        for &(number, fact) in &facts {
            let Some(attempt) = self.attempt(number) else { continue };
            let seal = attempt.seal_of_reason(number, None, &secret);
            let (number, tag, share) = attempt.testimony(number, fact, &secret);
            let note = seal.as_ref().map_or(&[][..], |it| it);
            append(&mut batch, &Item::End { number, end: End::Refunded, tag, share: Some(share), note });
        }
        let answer = link.door().with_expiry(3 * PATIENCE).exchange(&ledger, Bytes::from(batch));
        self.index_sent(&ledger, &link, facts.iter().map(|(number, _)| *number));
        self.note_late_refund(&ledger, facts[0].0);
        self.witnesses.state.last.clone_from(&ledger);
        search.place = Some(ledger.clone());
        search.asked.push(Asked { ledger, epoch: link.standing.epoch, answer });
    }

    fn end_search(&mut self, this: Ref<Self>, facts: Vec<(u64, Fact)>, witness: Option<&str>) {
        self.witnesses.end_silence();
        match witness {
            Some(IN_LOG) => {}
            Some(ledger) => ledger.clone_into(&mut self.witnesses.state.last),
            None => self.waive_witnesses(true),
        }
        self.note_witness(this, facts, witness);
    }

    fn note_witness(&mut self, this: Ref<Self>, facts: Vec<(u64, Fact)>, witness: Option<&str>) {
        let mut round = self.take_up(facts.iter().map(|(number, _)| *number).collect());
        for (number, fact) in facts {
            let Some(it) = find(&mut round, number) else { continue };
            it.attempt.apply(Event::Found(fact, witness.map(str::to_owned)));
        }
        self.gather(this, &round);
        self.put_down(&mut round);
    }
}
