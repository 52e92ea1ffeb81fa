//! What an escrow and a ledger have in common as they recover.
//!
//! A *party* is either. Each restore begins a higher *epoch*, closed. The party first [consults](consult) its directory,
//! for that epoch and for the [acts](log) of its operator that it has lost. It then knows its *ties*, which are the
//! connections between it and parties of the other kind, and [waits](waits) for each to give back the tries that it lacks.
//! If no directory can vouch for its acts, it also waits for its operator's word.

mod consult;
mod gifts;
mod log;
mod notes;
mod rewrite;
mod strike;
mod tentative;
mod waits;

pub(crate) use consult::{
    Turn, consult_anew, enrol, is_too_old, notice, record_again, roll, take_turn, trust_operator,
};
pub use gifts::Deed;
pub(crate) use gifts::{
    Gift, Kind, LACKS_LOG, Rank, draw_deed, era, give, id_of, new_deed, revive, revive_sketch, revoke_id,
    revoke_if_late, take_back,
};
pub(crate) use log::{await_log, check_history, recorded};
pub use notes::Notes;
pub(crate) use notes::{Note, drop_notes, note, notes};
pub(crate) use strike::{Life, Needs, strike_slice};
pub(crate) use tentative::{confirm, confirm_for};
use vatkeep_sdk::{
    Object,
    prelude::*,
    serde::{Serialize, de::DeserializeOwned},
};
pub use waits::{Awaited, Recovery};
pub(crate) use waits::{DIRECTORY, SILENT, shortened};

use crate::{
    MAX_NAME_BYTES, SLICE_ROWS,
    directory::{Branch, Claim},
};

/// The grant by which the directory and counterparties call a party about recovery.
pub(crate) const GRANT: &str = "party";
const MAX_ADDRESS_BYTES: usize = 128;

/// The counterparty's address, and the name that the escrow has for the ledger.
pub(crate) type Tie = (String, String);

/// The root of an escrow or a ledger.
pub(crate) trait Role: Object {
    type Act: Serialize + DeserializeOwned + From<Gift> + From<Note>;
    /// How long it waits to hear that its store is too old. An escrow's ledgers may have to ask others.
    const AGE_PATIENCE: Duration;

    fn party(&self) -> Ref<Party>;
    /// Has [`take_turn`] called in a crank of its own.
    fn wake(&self);
    /// Has [`record_again`] called if the directory's object breaks.
    fn watch(&self, directory: Ref);
    /// Rises with every change to a try.
    fn progress(&self) -> u64;
    /// Does an act again, which must do no harm if it has been done. Returns about how many rows that took. It fails if the
    /// act shows that something is lost for good, unless the operator `insists`.
    fn replay(&mut self, act: Self::Act, insists: bool) -> Result<usize>;
    fn life(&self, act: Self::Act) -> Life;
    /// A slice of them, each with the counterparty's last known epoch.
    fn ties(&self, after: Option<&Tie>) -> Vec<(Tie, u64)>;
    /// Another party says that it has this tie, which may have been forgotten here.
    fn suspect(&mut self, tie: &Tie);
    /// Distrusts what it had open, from this place on. Returns where to go on from.
    fn doubt_slice(&mut self, from: u64) -> Option<u64>;
    /// Begins to fetch what it lacks from a counterparty, which must be in this epoch or a later one.
    fn ask_for_tries(&mut self, tie: &Tie, epoch: u64);
    /// Asks a counterparty whether it has pruned tries that this store lacks.
    fn ask_if_pruned(&self, tie: &Tie) -> Option<Promise<bool>>;
    /// Asks up to so many counterparties at this kernel whether the store [is too old](is_too_old) for them.
    fn ask_neighbours(&self, _most: usize) -> Vec<(Tie, Promise<bool>)> {
        Vec::new()
    }

    /// The party's stage has changed.
    fn review(&mut self);
    /// How many acts it has logged by merely being deployed.
    fn opening_acts(&self) -> u64 {
        0
    }
    /// What its directory's clock shows as it gives an epoch.
    fn hear_clock(&mut self, _time: Time) {}
    /// It has taken a lost party's key.
    fn inherit(&mut self) {}

    /// What a restore may have lost that no one can give back, so that it needs its operator's word.
    fn unrecoverable(&self) -> Option<&'static str> {
        None
    }

    fn has_log(&self) -> bool {
        self.party().read(Party::has_log)
    }

    fn is_sure(&self) -> bool {
        self.party().read(Party::is_sure)
    }

    /// What to wait for until the directory has the log as it is now.
    fn receipt(&self) -> Option<Promise<()>> {
        self.party().update(Party::receipt).inspect(|_| self.wake())
    }

    /// Adds to the log what its operator has just done.
    fn log(&self, act: &Self::Act) {
        let act = crate::packing::pack(act);
        if self.party().update(|party| party.append(&act)) {
            self.wake();
        }
    }
}

#[object(name = "SettlementParty")]
#[derive(Default)]
pub struct Party {
    /// The log, from 0.
    acts: Map<u64, Bytes>,
    /// The acts that may be [struck](strike), by subject, and the subjects by when to look at them.
    #[map(name = "subjects")]
    subjects: Map<(String, u64), ()>,
    #[map(name = "ripening")]
    ripening: Map<(Time, u64), strike::Ripening>,
    /// One row, from when a pass has put off an act until its end: its horizon then. So no pass looks at an act twice.
    #[map(name = "pass_horizon")]
    pass_horizon: Map<u8, Time>,
    /// The start of each [rewritten](rewrite) page by its end, and the starts of those that have struck acts.
    #[map(name = "pages")]
    pages: Map<u64, u64>,
    #[map(name = "stale_pages")]
    stale_pages: Map<u64, ()>,
    /// Acts since a restore, which must come after those that are yet to be fetched.
    late_acts: Map<u64, Bytes>,
    waits: Map<Tie, waits::Wait>,
    /// The IDs of the [gifts] that were revoked.
    revoked: Map<u64, ()>,
    /// How often one with each ID has been revoked, in any history.
    #[map(name = "revocations")]
    revocations: Map<u64, u32>,
    /// Those of its companion, from 0, and their IDs.
    notes: Map<u64, Bytes>,
    note_ids: Map<u64, ()>,
    /// In place of `note_ids`, from version 0.8 on.
    #[map(name = "note_places")]
    note_places: Map<u64, u64>,
    noted: u64,
    companion: Option<notes::Companion>,
    directory: Option<String>,
    /// An object of the directory's, which is watched for as long as it is held.
    witness: Option<Ref>,
    identity: u64,
    key: Bytes,
    branches: Vec<Branch>,
    counts: log::Counts,
    /// The history that all the rest is about.
    history: u64,
    stage: consult::Stage,
    claim: Claim,
    /// The directory has vouched for the log, and the operator has said to go on without that.
    is_vouched_for: bool,
    is_alone: bool,
    /// The call that consults the directory.
    turn: Option<u64>,
    /// The directory may lack something, whatever the counts say.
    must_record: bool,
    /// For those who wait until the log as it is now has been recorded.
    receipt: Option<(Promise<()>, Resolver<()>)>,
    /// Whom the operator has said not to wait for, since the last restore.
    excused: Vec<String>,
    fetched: u64,
    /// The store is from before the log began, so the log may lack some of what it lost.
    #[serde(default, rename = "predates_log")]
    predates_log: bool,
    #[serde(default, rename = "tentative", skip_serializing_if = "crate::is_default")]
    tentative: tentative::Tentative,
    /// From version 0.6, in the first history that did so.
    #[serde(default, rename = "upgraded", skip_serializing_if = "Option::is_none")]
    upgraded: Option<Time>,
    /// The same, of the histories that skipped version 0.7.
    #[serde(default, rename = "skipped", skip_serializing_if = "Option::is_none")]
    skipped: Option<Time>,
    /// The last row that version 0.6 wrote, if it began to recover on a store from before that.
    #[serde(default, rename = "last_row_of_0_6", skip_serializing_if = "Option::is_none")]
    last_row_of_0_6: Option<u64>,
    /// Those whose deeds it honours. New deeds name the last.
    #[serde(default, rename = "eras", skip_serializing_if = "Vec::is_empty")]
    eras: Vec<u64>,
    /// That of what it gives until it is sure, with the history in which it does.
    #[serde(default, rename = "coming_era", skip_serializing_if = "Option::is_none")]
    coming_era: Option<(u64, u64)>,
    /// For those who wait until it is sure.
    #[serde(default, rename = "sureness", skip_serializing_if = "Option::is_none")]
    sureness: Option<(Promise<()>, Resolver<()>)>,
    #[serde(default, rename = "striking", skip_serializing_if = "crate::is_default")]
    striking: strike::Striking,
    #[serde(default, rename = "rewriting", skip_serializing_if = "crate::is_default")]
    rewriting: rewrite::Rewriting,
}

#[methods]
impl Party {
    /// One that may be taking another's place begins as if it had been restored.
    pub(crate) fn create(lacks_nothing: bool) -> Ref<Self> {
        let key = [(); 6].map(|()| random().to_le_bytes()).concat().into();
        let history = if lacks_nothing { incarnation() } else { 0 };
        Ref::new(Self { identity: random(), key, history, ..Self::default() })
    }

    pub(crate) fn epoch(&self) -> u64 {
        Branch::last_epoch(&self.branches)
    }

    pub(crate) fn restores(&self) -> usize {
        self.branches.len()
    }

    pub(crate) fn is_enrolled(&self) -> bool {
        self.directory.is_some()
    }

    pub(crate) fn directory(&self) -> Option<String> {
        self.directory.clone()
    }

    pub(crate) fn note_upgraded(&mut self, at: Time) {
        self.upgraded = Some(self.upgraded.map_or(at, |other| other.min(at)));
    }

    pub(crate) fn note_skipped(&mut self, at: Time) {
        self.note_upgraded(at);
        self.skipped = Some(self.skipped.map_or(at, |other| other.min(at)));
    }

    pub(crate) fn upgraded(&self) -> Option<Time> {
        self.upgraded
    }

    pub(crate) fn replay_upgraded(&mut self, at: Time, last_row: u64) {
        self.note_upgraded(at);
        self.last_row_of_0_6.get_or_insert(last_row);
    }

    pub(crate) fn note_row_of_0_6(&mut self, row: u64) {
        self.last_row_of_0_6 = Some(row);
    }

    /// A row that version 0.6 gave back has the time of that recovery, though it is from before the upgrade.
    pub(crate) fn latest_date_of(&self, row: u64) -> Option<Time> {
        self.upgraded.filter(|_| Some(row) <= self.last_row_of_0_6)
    }

    pub(crate) fn source(&self, latest: Time) -> crate::Source {
        crate::Source::here(self.upgraded, self.skipped == self.upgraded, latest)
    }

    pub(crate) fn is_directory_here(&self) -> Option<bool> {
        self.directory.as_deref().map(is_here)
    }

    pub(crate) fn identity(&self) -> u64 {
        self.identity
    }

    /// One for seals, and then one for tags.
    pub(crate) fn key(&self) -> Bytes {
        self.key.clone()
    }
}

/// An epoch is also the number of its escrow's last try before it. Its random bits keep apart two that were chosen with no
/// knowledge of each other.
pub(crate) fn next_epoch(after: u64, step: u64) -> u64 {
    const TRY_BITS: u32 = 48;
    ((after >> TRY_BITS) + step).min(u64::MAX >> TRY_BITS) << TRY_BITS
        | random() >> (u64::BITS - TRY_BITS + 1)
}

/// Waits before something that has failed this often is tried again.
pub(crate) async fn pause(failures: u32) {
    sleep(Duration::from_millis(50 << failures.min(6))).await;
}

/// A page of a party's answer to a restored directory. The last is empty.
#[record]
#[derive(Default)]
pub struct Roll {
    pub epoch: u64,
    pub ties: Vec<((String, String), u64)>,
}

impl Roll {
    pub(crate) fn checked(self) -> Result<Self> {
        ensure!(self.ties.len() <= SLICE_ROWS, "its answer is too long");
        for ((address, name), _) in &self.ties {
            ensure!(
                name.len() <= MAX_NAME_BYTES && address.len() <= MAX_ADDRESS_BYTES,
                "its answer has a name that is too long"
            );
        }
        Ok(self)
    }
}

/// Whether an address is on this vat's kernel.
pub(crate) fn is_here(address: &str) -> bool {
    address.split('/').next() == vatkeep_sdk::address().split('/').next()
}

pub(crate) fn check_address(address: &str) -> Result<()> {
    let is_kernel = |id: &str| id.len() == 16 && id.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
    let has_form = address.split_once('/').is_some_and(|(id, vat)| is_kernel(id) && !vat.is_empty());
    ensure!(
        has_form && address.len() <= MAX_ADDRESS_BYTES,
        "an address is a kernel's ID and a vat's name, such as 3f9c2a7d41b0e865/directory"
    );
    Ok(())
}
