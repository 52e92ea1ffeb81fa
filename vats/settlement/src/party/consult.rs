//! A party's dealings with its directory. One call at a time has the *turn*, and takes one step in each round trip.

use vatkeep_sdk::{granted, prelude::*};

use super::{
    DIRECTORY, Party, Role, Roll, SILENT, Tie, check_address, is_here,
    log::{Counts, decode},
    next_epoch, pause, recorded,
    strike::ROW_BYTES,
    tentative::Tentative,
    waits,
};
use crate::{
    SLICE_ROWS,
    directory::{self, Begun, Branch, Claim, Registry, RegistryCalls},
};

/// An epoch that no directory gave leaves room for this many that the party may have forgotten.
const BLIND_STEP: u64 = 16;

/// While acts keep coming, as when many escrows connect, each page waits this long for more.
const LINGER: Duration = Duration::from_millis(25);

/// So many counterparties are asked whether the store is too old.
const MOST_ASKED: usize = 16;
const TOO_OLD: &str = "it has pruned settlements that this store lacks; restore a newer backup";
const TOO_OLD_HERE: &str = "this store is too old for that party, which shares it; restore a newer backup";

const STRUCK: &str = "its log has been pruned of what this store lacks; restore a newer backup";

const REPEAT: &str = "`connect` any newer counterparty again, repeat all other changes since the backup in their first order, \
                      such as a revocation, a freeze or a `split`, and call `open_without` with \"directory\"";

const BESIDE: Alarm = Alarm::new(
    "directory_beside",
    "Its directory is on this kernel, so one lost disk takes both. Deploy one on a kernel that has no escrow or ledger, call \
     `gone` with \"directory\", `enrol` there, and take a new backup.",
);

#[record]
#[derive(Clone, Default, PartialEq)]
pub(super) enum Stage {
    /// For an epoch.
    Asking,
    /// The log, from this act up to that one.
    Fetching(u64, u64),
    /// The acts that it fetched, and then the late ones from this one on.
    Replaying(u64),
    /// The ties that others have told the directory of, after this one.
    Meeting(Tie),
    /// What it had open, from this place on.
    Doubting(u64),
    /// Its ties, after this one.
    Resuming(Option<Tie>),
    /// It has all that it can get, and needs its operator's word.
    Unsure,
    #[default]
    Sure,
}

/// Begins to recover, if the kernel has been restored since the party last looked.
pub(crate) fn notice<R: Role>(role: &mut R) {
    if role.party().read(|party| party.history != incarnation()) {
        let progress = role.progress();
        role.party().update(|party| {
            party.claim = Claim {
                branches: party.branches.clone(),
                progress: progress + party.counts.acts,
                is_tentative: true,
            };
            party.history = incarnation();
            party.excused.clear();
            party.ask_again();
        });
        role.review();
        role.wake();
    }
}

/// Has a directory keep the party's log. With a `key`, the party takes the place of the lost one that had it.
pub(crate) async fn enrol<R: Role>(this: Ref<R>, directory: &str, key: Option<&str>) -> Result<()> {
    check_address(directory)?;
    let is_sure = this.update(|role| -> Result<bool> {
        notice(role);
        let acts = role.party().read(|party| party.counts.acts.saturating_sub(party.eras.len() as u64));
        let is_unused = role.ties(None).is_empty() && acts <= role.opening_acts();
        if role.party().update(|party| party.enrol(directory, key, is_unused))? {
            role.inherit();
        }
        if role.is_sure() {
            super::era(role);
        }
        role.review();
        role.wake();
        Ok(role.party().read(Party::is_sure))
    })?;
    if is_sure { recorded(this).await } else { Ok(()) }
}

/// The operator's word that the party is to go on with the acts that it has. `is_gone` also forgets the directory.
pub(crate) fn trust_operator<R: Role>(role: &mut R, is_gone: bool) {
    notice(role);
    if role.party().read(|party| !(party.is_sure() || party.is_listening() && party.is_vouched_for)) {
        super::gifts::end_eras(role);
    }
    role.party().update(|party| {
        if is_gone {
            party.directory = None;
            party.clear_unrecorded();
            party.judge_layout();
        } else if !party.waits_for(&waits::directory()) {
            return;
        }
        (party.is_alone, party.turn, party.counts.recorded) = (true, None, 0);
        party.tentative = Tentative::No;
        if party.is_listening() {
            party.become_sure();
        }
    });
    super::gifts::begin_coming_era(role);
    role.review();
    role.wake();
}

/// Answers a roll call. Any directory but its own learns nothing.
pub(crate) fn roll<R: Role>(this: Ref<R>, after: Option<&Tie>) -> Roll {
    let (party, caller) = (this.read(R::party), vatkeep_sdk::caller());
    if caller.is_none() || party.read(|party| party.directory != caller) {
        return Roll::default();
    }
    record_again(this);
    Roll { epoch: party.read(Party::epoch), ties: this.read(|role| role.ties(after)) }
}

/// For a directory that has lost state.
pub(crate) fn record_again<R: Role>(this: Ref<R>) {
    this.read(R::party).update(Party::note_unrecorded);
    this.read(R::wake);
}

/// Has a new call take the turn, since the one that had it may have been cancelled, or have trapped.
pub(crate) fn consult_anew<R: Role>(role: &R) {
    role.party().update(|party| {
        party.judge_layout();
        if party.turn.take().is_some() && party.is_sure() {
            party.note_unrecorded();
        }
    });
    role.wake();
}

/// Returns a turn if there is something to do, and no call is doing it.
pub(crate) fn take_turn<R: Role>(this: Ref<R>) -> Option<Turn> {
    this.update(notice);
    this.read(R::party).update(|party| {
        let is_due = party.turn.is_none() && party.has_work();
        is_due.then(|| Turn { mark: *party.turn.insert(random()), failures: 0 })
    })
}

impl Party {
    /// Whether it has its operator's acts, or the operator's word.
    pub(crate) fn is_sure(&self) -> bool {
        self.history == incarnation() && self.stage == Stage::Sure
    }

    /// Whether it has its epoch, and knows whom it waits for.
    pub(crate) fn is_listening(&self) -> bool {
        self.history == incarnation() && matches!(self.stage, Stage::Unsure | Stage::Sure)
    }

    pub(crate) fn has_log(&self) -> bool {
        self.directory.is_none() || self.is_listening()
    }

    pub(crate) fn epoch_if_listening(&self) -> Result<u64> {
        ensure!(self.is_listening(), "it was restored, and waits for its directory");
        Ok(self.epoch())
    }

    /// Whether it lacks no try that a counterparty has.
    pub(crate) fn is_whole(&self) -> bool {
        self.is_sure() && self.awaited().all(|(party, _)| party == DIRECTORY)
    }

    fn ask_again(&mut self) {
        (self.stage, self.turn, self.is_vouched_for, self.is_alone) = (Stage::Asking, None, false, false);
        self.tentative = Tentative::No;
        self.set_fetched(0);
        self.forget_pages();
        self.wait(&waits::directory(), SILENT, false);
    }

    /// For the act with which the log of an upgraded party begins. Only a store from before that replays it.
    pub(crate) fn replay_upgrade(&mut self) {
        (self.predates_log, self.is_vouched_for) = (true, false);
    }

    pub(crate) fn is_vouched_for(&self) -> bool {
        self.is_vouched_for
    }

    /// Whether it has had, or is to have, every act that it lost.
    pub(crate) fn has_whole_log(&self) -> bool {
        self.is_vouched_for && !self.is_alone
    }

    /// Returns whether it has taken another's key.
    fn enrol(&mut self, directory: &str, key: Option<&str>, is_unused: bool) -> Result<bool> {
        let is_same = self.directory.as_deref() == Some(directory);
        let is_heir = key.is_some_and(|key| key.trim() != self.recovery_key());
        // One that takes a lost party's place must go where that one's log is.
        ensure!(
            is_same || is_heir || !is_here(directory),
            "that directory is on this vat's own kernel, so one lost disk would take both; give it a kernel that has no escrow or ledger"
        );
        if let Some(own) = self.directory.as_ref().filter(|_| !is_same && self.counts.recorded > 0) {
            bail!(
                "it is enrolled at {own}; if that one is gone for good, call `gone` with \"{DIRECTORY}\" first"
            );
        }
        if let Some(key) = key.filter(|_| is_heir) {
            ensure!(
                is_unused,
                "only a vat that has done nothing yet can take a lost one's place; terminate this one, and deploy it again"
            );
            self.set_recovery_key(key)?;
            self.counts = Counts { late_acts: self.counts.late_acts, ..Counts::default() };
            (self.claim, self.striking, self.rewriting) = Default::default();
            self.eras.clear();
        }
        if is_heir || !is_same {
            (self.directory, self.turn) = (Some(directory.to_owned()), None);
            self.note_unrecorded();
            if is_heir || !self.is_sure() {
                self.ask_again();
            }
        }
        self.judge_layout();
        Ok(is_heir)
    }

    fn judge_layout(&self) {
        match self.directory.as_deref().is_some_and(is_here) {
            true => BESIDE.raise(DIRECTORY),
            false => BESIDE.clear(DIRECTORY),
        }
    }

    fn become_sure(&mut self) {
        (self.stage, self.predates_log, self.striking.lacks_some) = (Stage::Sure, false, false);
        self.end_wait(&waits::directory());
        self.note_unrecorded();
        self.append_late_acts();
        self.sureness.take().inspect(|(_, waiting)| _ = waiting.fulfil(()));
    }

    fn has_work(&self) -> bool {
        !self.is_listening()
            || self.is_sure()
                && (self.has_late_acts()
                    || self.has_unrecorded()
                    || self.tentative == Tentative::Ending
                    || self.has_stale_page())
    }

    fn is_turn(&self, turn: Turn) -> bool {
        self.history == incarnation() && self.turn == Some(turn.mark)
    }

    /// The stage, and the directory if it is to be asked.
    fn next_step(&mut self, turn: Turn) -> Option<(Stage, Option<String>)> {
        if self.is_turn(turn) && !self.has_work() {
            self.turn = None;
            self.clear_unrecorded();
        } else if self.is_turn(turn) && self.is_sure() && !self.has_unrecorded() {
            self.clear_unrecorded();
        }
        let directory = self.directory.clone().filter(|_| !self.is_alone || self.is_sure());
        self.is_turn(turn).then(|| (self.stage.clone(), directory))
    }

    fn begin(&mut self, begun: Option<&Begun>) {
        let Some(Begun { branches, acts, is_whole, is_tentative, .. }) = begun else {
            let epoch = next_epoch(self.epoch(), BLIND_STEP);
            self.branches.push(Branch { epoch, from: self.claim.progress });
            return self.stage = Stage::Fetching(0, 0);
        };
        (self.branches, self.is_vouched_for) = (branches.clone(), *is_whole && !self.predates_log);
        self.tentative = if *is_tentative { Tentative::Yes } else { Tentative::No };
        let first = if *acts > self.counts.acts { self.counts.recorded } else { *acts };
        (self.stage, self.counts.recorded) = (Stage::Fetching(first, *acts), first);
    }

    fn end_resuming(&mut self, unrecoverable: Option<&str>) {
        if let Some(why) = unrecoverable.filter(|_| self.has_whole_log()) {
            self.stage = Stage::Unsure;
            return self.wait(&waits::directory(), why, false);
        }
        if self.is_vouched_for || self.is_alone {
            return self.become_sure();
        }
        let lack = match self.directory {
            None => "there is none",
            Some(_) if self.predates_log => "it has nothing of what version 0.5 did since this store",
            Some(_) => "it cannot vouch for this vat",
        };
        self.stage = Stage::Unsure;
        self.wait(&waits::directory(), &format!("{lack}; {REPEAT}"), false);
    }
}

#[record]
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    mark: u64,
    failures: u32,
}

impl Turn {
    /// Returns the turn, unless it is over.
    pub async fn step<R: Role>(self, this: Ref<R>) -> Option<Self> {
        let party = this.read(R::party);
        let (stage, directory) = party.update(|party| party.next_step(self))?;
        let registry = directory.map(|address| granted::<Registry>(&address, directory::GRANT));
        let Err(error) = self.take(this, party, stage, registry).await else {
            return Some(Self { failures: 0, ..self });
        };
        self.check(party).ok()?;
        party.update(|party| party.wait(&waits::directory(), error.message(), false));
        pause(self.failures).await;
        Some(Self { failures: self.failures + 1, ..self })
    }

    fn check(self, party: Ref<Party>) -> Result<()> {
        ensure!(party.read(|party| party.is_turn(self)), "another call has the turn");
        Ok(())
    }

    async fn take<R: Role>(
        self,
        this: Ref<R>,
        party: Ref<Party>,
        stage: Stage,
        registry: Option<Ref<Registry>>,
    ) -> Result<()> {
        match (stage, registry) {
            (Stage::Asking, None) => party.update(|party| party.begin(None)),
            (Stage::Asking, Some(registry)) => {
                self.check_age(this, party).await?;
                let (identity, claim, latest) =
                    party.read(|party| (party.identity, party.claim.clone(), party.epoch()));
                let begun = registry.begin(identity, claim, latest).await?;
                self.check(party)?;
                party.update(|party| party.begin(Some(&begun)));
                begun.now.inspect(|time| this.update(|role| role.hear_clock(*time)));
            }
            (Stage::Fetching(first, end), Some(registry)) if first < end => {
                let page = registry.log(first).await;
                self.check(party)?;
                party.update(|party| {
                    let next = page.clone().and_then(|page| party.download(&page).map(|()| page.end()));
                    // The directory may have been restored meanwhile.
                    party.stage = next.as_ref().map_or(Stage::Asking, |&next| Stage::Fetching(next, end));
                    next.map(|next| party.counts.recorded = next)
                })?;
            }
            (Stage::Fetching(..), _) => party.update(|party| party.stage = Stage::Replaying(0)),
            (Stage::Replaying(late), _) => {
                this.update(|role| replay_slice(role, late))?;
                sleep(Duration::ZERO).await;
            }
            (Stage::Meeting(after), Some(registry)) if !party.read(|party| party.is_vouched_for) => {
                let mut ties = registry.ties(after).await?;
                self.check(party)?;
                this.update(|role| ties.iter().for_each(|tie| role.suspect(tie)));
                let next = ties.pop().map_or(Stage::Doubting(0), Stage::Meeting);
                party.update(|party| party.stage = next.clone());
            }
            (Stage::Meeting(_), _) => party.update(|party| party.stage = Stage::Doubting(0)),
            (Stage::Doubting(from), _) => {
                let next = this.update(|role| role.doubt_slice(from));
                party.update(|party| party.stage = next.map_or(Stage::Resuming(None), Stage::Doubting));
                sleep(Duration::ZERO).await;
            }
            (Stage::Resuming(after), registry) => self.resume(this, party, after, registry).await?,
            (Stage::Sure, Some(_)) if party.read(|it| it.tentative == Tentative::Ending) => {
                super::confirm(this).await?
            }
            (Stage::Sure, _) if party.read(Party::has_late_acts) => {
                party.update(Party::append_late_acts);
                sleep(Duration::ZERO).await;
            }
            (Stage::Sure, Some(registry)) => self.record(this, party, registry).await?,
            (Stage::Sure | Stage::Unsure, _) => unreachable!("it has no work then"),
        }
        Ok(())
    }

    /// An epoch may come to give up every newer backup, so a store that is known to be too old asks for none.
    async fn check_age<R: Role>(self, this: Ref<R>, party: Ref<Party>) -> Result<()> {
        let objector = objector(this, party).await;
        self.check(party)?;
        let Some(tie) = objector else { return Ok(()) };
        party.update(|party| party.wait(&tie, if is_here(&tie.0) { TOO_OLD_HERE } else { TOO_OLD }, false));
        bail!(
            "it is not asked for an epoch while this store is too old for {}; `open_without` that gives up every newer backup",
            tie.0
        )
    }

    async fn resume<R: Role>(
        self,
        this: Ref<R>,
        party: Ref<Party>,
        after: Option<Tie>,
        registry: Option<Ref<Registry>>,
    ) -> Result<()> {
        let ties: Vec<Tie> = this.read(|role| role.ties(after.as_ref()).into_iter().map(|it| it.0).collect());
        if ties.is_empty() {
            this.read(|role| {
                let lack = role.unrecoverable();
                party.update(|party| party.end_resuming(lack));
                super::gifts::begin_coming_era(role);
            });
            this.update(R::review);
            return Ok(());
        }
        let epochs = match registry {
            Some(registry) => registry.epochs(Vec::from_iter(ties.iter().map(|tie| tie.0.clone()))).await?,
            None => {
                sleep(Duration::ZERO).await;
                vec![0; ties.len()]
            }
        };
        self.check(party)?;
        ensure!(epochs.len() == ties.len(), "its answer is too short");
        this.update(|role| ties.iter().zip(&epochs).for_each(|(tie, epoch)| role.ask_for_tries(tie, *epoch)));
        party.update(|party| party.stage = Stage::Resuming(ties.last().cloned()));
        Ok(())
    }

    async fn record<R: Role>(self, this: Ref<R>, party: Ref<Party>, registry: Ref<Registry>) -> Result<()> {
        let rewrite = party.update(Party::next_rewrite);
        let (upload, waiting) = party.update(Party::upload);
        let (end, is_last) = (upload.page.end(), upload.is_last);
        let rewritten = rewrite.as_ref().map(|it| registry.rewrite(upload.identity, &upload.branches, &it.0));
        let answer = registry.record(upload).await;
        if let Some(((page, is_full), rewritten)) = rewrite.zip(rewritten) {
            let rewritten = rewritten.await;
            if self.check(party).is_ok() {
                party.update(|party| party.end_rewrite(&page, is_full, &rewritten));
            }
        }
        let (acts, witness) = match self.check(party).and(answer) {
            Ok(answer) => answer,
            Err(error) => {
                waiting.inspect(|waiting| _ = waiting.reject(error.message()));
                party.update(|party| party.must_record = party.directory.is_some());
                return Err(error);
            }
        };
        let witness = witness.cast();
        if party.update(|party| party.witness.replace(witness)) != Some(witness) {
            this.read(|role| role.watch(witness));
            party.update(Party::forget_pages);
        }
        party.update(|party| {
            party.counts.recorded = acts.min(end);
            party.is_alone &= !is_last || acts != end;
            party.end_wait(&waits::directory());
            if let Some(waiting) = waiting {
                match (acts != end).then(|| party.receipt()).flatten() {
                    Some(later) => waiting.follow(later),
                    None => waiting.fulfil(()),
                };
            }
        });
        if is_last && party.read(|party| party.counts.acts > end) {
            sleep(LINGER).await;
        }
        Ok(())
    }
}

/// A counterparty for which the store is too old.
async fn objector<R: Role>(this: Ref<R>, party: Ref<Party>) -> Option<Tie> {
    let (mut ties, answers): (Vec<Tie>, Vec<Promise<bool>>) = this.read(|role| {
        let excused = party.read(Party::excused);
        let is_heeded = |tie: &Tie| !excused.contains(&tie.0);
        let ties = role.ties(None).into_iter().filter(|(tie, _)| is_heeded(tie));
        let asked = ties.filter_map(|(tie, _)| role.ask_if_pruned(&tie).map(|it| (tie, it))).take(MOST_ASKED);
        asked.chain(role.ask_neighbours(MOST_ASKED).into_iter().filter(|(tie, _)| is_heeded(tie))).unzip()
    });
    _ = timeout(R::AGE_PATIENCE, join_all(&answers)).await;
    answers.iter().position(|it| it.settled() == Some(Ok(true))).map(|nth| ties.swap_remove(nth))
}

/// For a party at this kernel. A backup has them both, so that one's epoch would give up the store that this one needs.
pub(crate) async fn is_too_old<R: Role>(this: Ref<R>) -> Result<bool> {
    ensure!(vatkeep_sdk::caller().is_some_and(|it| is_here(&it)), "only a vat of its own kernel may ask");
    this.update(notice);
    let party = this.read(R::party);
    Ok(!party.read(Party::is_listening) && objector(this, party).await.is_some())
}

/// Late acts have been done, but a fetched one may have undone them.
fn replay_slice<R: Role>(role: &mut R, mut late: u64) -> Result<()> {
    let (party, mut rows) = (role.party(), 0);
    ensure!(party.read(|party| party.is_alone || !party.striking.lacks_some), "{STRUCK}");
    late = late.max(party.read(|party| party.late_acts.iter().next().map_or(0, |(first, _)| first)));
    while rows < SLICE_ROWS && (rows == 0 || !is_spent()) {
        let (number, act) = party.read(|party| {
            let Counts { done, acts, .. } = party.counts;
            match party.acts.iter_from(&done).next().filter(|(number, _)| *number < acts) {
                Some((number, act)) => (Some(number), Some(act)),
                None => (None, party.late_acts.get(&late)),
            }
        });
        let Some(act) = act else {
            party.update(|party| {
                (party.counts.done, party.stage) = (party.counts.acts, Stage::Meeting(Tie::default()))
            });
            return Ok(());
        };
        rows += role.replay(decode(&act)?, party.read(|party| party.is_alone))? + act.len() / ROW_BYTES;
        late += u64::from(number.is_none());
        party.update(|party| {
            party.counts.done = number.map_or(party.counts.acts, |it| it + 1);
            party.stage = Stage::Replaying(late);
        });
    }
    Ok(())
}
