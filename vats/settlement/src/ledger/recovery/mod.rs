//! A ledger is closed from a restore until it has every escrow's [book], since money that a lost leg spent could be spent
//! again, and its ID paid again.

mod acts;
mod agent;
mod book;
mod deals;
mod orphans;
mod report;

pub(crate) use acts::Act;
pub use agent::{LedgerAgent, LedgerAgentCalls};
use vatkeep_sdk::{Entries, prelude::*};

use super::{Connection, ConnectionNo, EscrowNo, Ledger, TryName};
use crate::{
    SLICE_ROWS,
    escrow::{EscrowAgent, EscrowAgentCalls},
    party::{self, Awaited, DIRECTORY, Party, Recovery, Role, SILENT, Tie},
};

const CLOSED: Alarm = Alarm::new(
    "closed_ledger",
    "The ledger started on a backup or a moved store, or may have taken another's place. It takes no new leg until it has \
     recovered.",
);

pub(crate) const IS_CLOSED: &str = "the ledger was restored or replaced, and is still closed";
const STRANGER: &str = "this ledger has forgotten it; give it a mandate, and have it `connect` again";
const EARLIER: &str = "it has not called since version 0.5; upgrade it, and have it `connect` again";

/// How far a connection is from having all its tries.
#[record]
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Lack {
    #[default]
    Nothing,
    /// It takes no batch until it has a book.
    Book,
    /// It has had a book without some ledgers' reports.
    Absentees,
    /// Only the escrow says that it was made.
    Mandate,
    /// The escrow is gone for good.
    Escrow,
}

/// What it still lacks since a restore, and what it watches for its escrows' losses.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Restoration {
    /// The history in which it is closed, but knows which connections lack a book.
    listens_in: u64,
    /// The connections whose book has yet to be asked for, and those that have had it without some ledgers' reports.
    #[map(name = "unasked")]
    unasked: Map<Tie, ()>,
    #[map(name = "partial")]
    partial: Map<Tie, EscrowNo>,
    /// Those whose book must come again, since an entry would have overflowed this account.
    #[map(name = "passed_over")]
    passed_over: Map<Tie, u64>,
    /// The connections whose escrow is gone for good.
    #[map(name = "orphaned")]
    orphaned: Map<ConnectionNo, EscrowNo>,
    /// Their tries, by the number after each one's last hold, and the first of each connection that is not there yet.
    #[map(name = "orphans")]
    orphans: Map<u64, TryName>,
    #[map(name = "unindexed_orphans")]
    unindexed: Map<ConnectionNo, Option<u64>>,
    /// The connections that have had a deal, those whose escrow has yet to be asked for an object to watch, and those objects.
    #[map(name = "watched")]
    watched: Map<ConnectionNo, ()>,
    #[map(name = "unsought")]
    unsought: Map<ConnectionNo, ()>,
    #[map(name = "witnesses")]
    witnesses: Map<(Ref, ConnectionNo), ()>,
    #[map(name = "conflicts")]
    conflicts: Map<String, ()>,
}

impl Restoration {
    pub fn is_idle(&self) -> bool {
        self.listens_in == 0
    }

    /// Whether it is closed, but knows which connections lack a book.
    pub fn is_listening(&self) -> bool {
        self.listens_in == incarnation()
    }

    pub fn is_orphaned(&self, connection: ConnectionNo) -> bool {
        self.orphaned.contains(&connection)
    }

    /// For a connection whose escrow has come back after all.
    pub fn adopt(&mut self, connection: ConnectionNo) {
        self.orphaned.remove(&connection);
        self.unindexed.remove(&connection);
    }

    pub fn conflicts_after(&self, conflict: Option<&String>) -> Entries<'_, String, ()> {
        self.conflicts.iter_after(conflict)
    }
}

impl Role for Ledger {
    type Act = Act;
    const AGE_PATIENCE: Duration = Duration::from_secs(2);

    fn party(&self) -> Ref<Party> {
        self.helpers().0
    }

    fn wake(&self) {
        self.helpers().1.wake_at_group_end();
    }

    fn watch(&self, directory: Ref) {
        directory.watch(self.helpers().1);
    }

    fn progress(&self) -> u64 {
        self.counts.reserved + self.counts.ended
    }

    fn replay(&mut self, act: Act, insists: bool) -> Result<usize> {
        self.redo(act, insists)
    }

    fn life(&self, act: Act) -> crate::party::Life {
        self.life_of(act)
    }

    fn ties(&self, after: Option<&Tie>) -> Vec<(Tie, u64)> {
        let living = self.connections.after(after).filter(|(_, it)| it.lack != Lack::Escrow);
        living.take(SLICE_ROWS).map(|(tie, it)| (tie, it.epoch.max(it.floor))).collect()
    }

    fn suspect(&mut self, tie: &Tie) {
        if !self.connections.contains(tie) {
            self.connections.keep(tie, &Connection { lack: Lack::Mandate, ..Connection::default() });
            self.log(&Act::Suspect(tie.clone()));
        }
    }

    /// An escrow of version 0.5 has no address, and gives no book. Its holds are listed until one ends them.
    fn doubt_slice(&mut self, from: u64) -> Option<u64> {
        let holds = Vec::from_iter(self.earlier.holds.iter_after(Some(&from)).take(SLICE_ROWS));
        holds
            .iter()
            .for_each(|(number, _)| _ = self.earlier.holds.update(number, |hold| hold.is_orphan = true));
        if let Some((last, _)) = holds.last() {
            return Some(*last);
        }
        // An alias only stands for what the ledger may lack of version 0.5, or for an escrow that it may have forgotten.
        let (is_complete, is_vouched_for) =
            (self.earlier.since.get(&0) == Some(Time::NEVER), self.party().read(Party::is_vouched_for));
        let is_awaited =
            |escrow| !is_complete || !is_vouched_for && self.escrow_names.address(escrow).is_none();
        for ((escrow, alias), ()) in self.earlier.aliases.iter().filter(|(key, ())| is_awaited(key.0)) {
            let tie = (self.escrow_names.name(escrow).unwrap_or_default(), alias);
            self.party().update(|party| party.wait_for(&tie, EARLIER));
        }
        None
    }

    fn ask_if_pruned(&self, tie: &Tie) -> Option<Promise<bool>> {
        let it = self.connections.get(tie).filter(|it| it.lack != Lack::Mandate)?;
        let gap = it.gap.unwrap_or_else(|| self.tries.last_try(it.number));
        Some(vatkeep_sdk::granted::<EscrowAgent>(&tie.0, party::GRANT).has_pruned(&tie.1, it.identity, gap))
    }

    fn ask_for_tries(&mut self, tie: &Tie, floor: u64) {
        let Some(connection) = self.connections.get(tie).filter(|it| it.lack != Lack::Escrow) else {
            return;
        };
        if connection.lack == Lack::Mandate {
            self.party().update(|party| party.wait_for(tie, STRANGER));
        } else {
            self.ask_for_book(tie, Connection { floor, ..connection });
        }
    }

    fn review(&mut self) {
        self.review_gap();
        let (is_listening, is_held_up, excused) =
            self.party().read(|party| (party.is_listening(), party.is_held_up(), party.excused()));
        let is_held_up = is_held_up || !self.is_open() && self.recovery.is_over_a_limit();
        let is_confirming = !is_held_up && self.party().update(Party::begin_confirming);
        if is_confirming {
            self.wake();
        }
        let is_held_up = is_held_up || is_confirming;
        self.recovery.listens_in = if is_listening && is_held_up { incarnation() } else { 0 };
        self.counts.open_in = if is_held_up { 0 } else { incarnation() };
        if self.is_whole() {
            let (first, past_all) = (String::new(), char::MAX.to_string().repeat(crate::MAX_NAME_BYTES));
            self.mandates.leeway.remove_range(&first, &past_all, usize::MAX);
            self.mandates.former_terms.remove_range(&first, &past_all, usize::MAX);
        }
        let mut partial =
            self.recovery.partial.iter().filter(|(tie, _)| !excused.contains(&tie.0)).map(|(_, it)| it);
        self.only_debtor = partial.next().map(|first| if partial.all(|it| it == first) { first } else { 0 });
        if self.is_open() { CLOSED.raise_on_restore("ledger") } else { CLOSED.raise("ledger") }
    }

    fn opening_acts(&self) -> u64 {
        self.currency.is_some().into()
    }

    fn hear_clock(&mut self, time: Time) {
        self.doubt_times(time);
    }

    fn inherit(&mut self) {
        if !self.predates_keys() {
            self.earlier.since.insert(&0, &Time(0));
        }
    }
}

impl Ledger {
    /// For a ledger that has kept no note of its history: a new one, or one of version 0.3.
    pub(super) fn first_open_in() -> u64 {
        if vatkeep_sdk::kernel_may_have_lost_state() { 0 } else { incarnation() }
    }

    pub(super) fn is_open(&self) -> bool {
        self.counts.open_in == incarnation()
    }

    pub(super) fn check_open(&self) -> Result<()> {
        self.is_open().then_some(()).ok_or_else(|| crate::Cause::LedgerUnavailable.refusal(IS_CLOSED))
    }

    pub(super) fn show_recovery(&self) -> Recovery {
        let mut recovery = self.party().read(|party| party.recovery(self.is_open()));
        if !recovery.open && recovery.waits_for.is_empty() && self.recovery.is_over_a_limit() {
            let why = "a book has passed a mandate's limit; see `conflicts`, and `dismiss` that".to_owned();
            recovery.waits_for.push(Awaited { party: "operator".to_owned(), name: None, why });
        }
        recovery
    }

    /// Whether it may lack nothing.
    pub(super) fn is_whole(&self) -> bool {
        self.party().read(Party::is_whole)
    }

    /// An account or a shift that the log has yet to give back could otherwise be made twice, or in another way.
    pub(super) fn check_has_log(&self) -> Result<()> {
        let why = "the ledger was restored, and is waiting for its directory; see `recovery`";
        self.has_log().then_some(()).ok_or_else(|| crate::Cause::LedgerUnavailable.refusal(why))
    }

    pub(super) fn helpers(&self) -> (Ref<Party>, Ref<LedgerAgent>) {
        self.helpers.get(&0).expect("they are made at the start, or by the upgrade")
    }

    pub(super) fn become_party(&mut self, this: Ref<Self>) {
        self.helpers.insert(&0, &(Party::create(self.is_open()), LedgerAgent::create(this)));
        party::notice(self);
        self.review();
        if self.predates_keys() {
            self.log(&Act::Upgraded(self.counts.opened));
        }
    }

    /// At the start, or at the first upgrade from a version that logged only a currency that came late.
    pub(super) fn open_log(&mut self, earlier_since: Time) {
        self.currency.as_ref().inspect(|it| self.log(&Act::Currency((*it).clone())));
        self.earlier.since.insert(&0, &earlier_since);
        self.note_if_complete();
    }

    /// No escrow before version 0.6 can make a hold any more, so no later backup lacks one.
    pub(super) fn note_if_complete(&mut self) {
        if self.earlier.since.get(&0) != Some(Time::NEVER) && self.is_whole() {
            self.earlier.since.insert(&0, &Time::NEVER);
        }
    }

    /// A book goes by the accounts, mandates and shifts, which a later `enrol` or the operator may yet give back.
    fn check_takes_books(&self) -> Result<()> {
        ensure!(
            self.party().read(Party::is_sure),
            "its book is taken after the word of the directory or the operator"
        );
        Ok(())
    }

    fn trust_operator(&mut self, is_gone: bool) {
        let is_recovering = !self.is_sure();
        party::trust_operator(self, is_gone);
        if is_recovering {
            self.doubt_times(now());
        }
        self.ask_again();
    }

    pub(super) fn ask_for_book(&mut self, tie: &Tie, connection: Connection) {
        self.connections.keep(tie, &Connection { lack: Lack::Book, ..connection });
        self.recovery.partial.remove(tie);
        self.party().update(|party| party.wait_for(tie, SILENT));
        self.recovery.unasked.insert(tie, &());
        self.wake();
    }

    pub(super) fn excuse(&mut self, party: &str) -> Result<()> {
        party::notice(self);
        if party == DIRECTORY {
            self.trust_operator(false);
            return Ok(());
        }
        self.party().update(|own| own.excuse(party)).map(|()| self.review())
    }

    pub(super) fn give_up(&mut self, party: &str) -> Result<()> {
        party::notice(self);
        if party == DIRECTORY {
            self.trust_operator(true);
            return Ok(());
        }
        let last = self.last_try_of(party);
        ensure!(
            self.part_with(party),
            "the ledger knows no escrow `{party}`; `recovery` lists those that it waits for"
        );
        self.log(&Act::Gone(party.to_owned(), last));
        self.review();
        Ok(())
    }

    fn last_try_of(&self, address: &str) -> u64 {
        self.connections.of(address).iter().map(|(_, it)| self.tries.last_try(it.number)).max().unwrap_or(0)
    }

    /// `party` is an address, or the name of an escrow of version 0.5. Returns whether the ledger knows it.
    fn part_with(&mut self, party: &str) -> bool {
        let (connections, earlier) = (self.connections.of(party), self.escrow_names.number(party));
        let is_known = !connections.is_empty() || earlier.is_some();
        for (tie, connection) in connections {
            self.recovery.orphaned.insert(&connection.number, &connection.escrow);
            self.note_orphans(connection.number);
            self.connections.keep(&tie, &Connection { lack: Lack::Escrow, ..connection });
            self.recovery.partial.remove(&tie);
            self.party().update(|party| party.end_wait(&tie));
        }
        earlier.inspect(|&escrow| self.forget_aliases(escrow, |_| true));
        is_known
    }

    pub(super) fn forget_aliases(&mut self, escrow: EscrowNo, is_over: impl Fn(&str) -> bool) {
        let aliases = self.earlier.aliases.iter_from(&(escrow, String::new())).map(|(key, ())| key);
        for key in Vec::from_iter(aliases.take_while(|key| key.0 == escrow).filter(|key| is_over(&key.1))) {
            self.earlier.aliases.remove(&key);
            let tie = (self.escrow_names.name(escrow).unwrap_or_default(), key.1);
            self.party().update(|party| party.end_wait(&tie));
        }
    }
}
