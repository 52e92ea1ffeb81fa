//! A restored escrow puts every open try in doubt, and rebuilds those that it has lost from its ledgers' [reports]. Each
//! waits only for its own ledgers, and each ledger is served as soon as it has reported. A restored ledger is given its
//! [book]. Both happen in a [session], which is also what follows any batch that a ledger may have lost.

mod agent;
mod book;
mod deals;
mod gone;
mod joint;
mod logged;
mod reports;
mod session;

pub use agent::{EscrowAgent, EscrowAgentCalls};
pub(super) use book::{BookIndex, Place, page};
pub use deals::CONDITIONS_GRANT;
pub(super) use deals::{LOST_WHEN, Vigil};
pub(super) use reports::end_a_stray;
use serde::{Deserialize, Serialize};
pub(super) use session::Session;
use vatkeep_sdk::prelude::*;

use super::{Escrow, attempt::Event, links::Link};
use crate::{
    Cause, SLICE_ROWS,
    ledger::{LedgerAgent, LedgerAgentCalls},
    party::{self, DIRECTORY, Gift, Note, Party, Role, SILENT, Tie},
};

const CLOSED: Alarm = Alarm::new(
    "closed_escrow",
    "The escrow started on a backup or a moved store, or may have taken another's place. It takes no new settlement until \
     it has recovered.",
);

const UNWITNESSED: &str = "the escrow has settled within its own kernel with no witness, and any such settlement since the backup \
                           is lost; call `open_without` with \"directory\", and have clients repeat those in their first order";
const STRANGER: &str = "this escrow has forgotten it; `connect` it again";

/// For a wait before a change. A backup may hold its call, whose change has since been made and then undone.
pub(super) async fn in_this_history<T>(wait: impl IntoFuture<Output = T>) -> Result<T> {
    let history = incarnation();
    let result = wait.await;
    let refusal = || {
        Cause::LedgerUnavailable
            .refusal("the escrow was restored meanwhile; repeat this if it is still wanted")
    };
    (incarnation() == history).then_some(result).ok_or_else(refusal)
}

/// The last is the escrow's own root.
pub(super) type Helpers = (Ref<Party>, Ref<EscrowAgent>, Ref<Escrow>);

#[record(packed)]
#[derive(Default)]
pub(super) struct Epoch {
    /// The histories in which its open tries have been put in doubt, and in which it takes new ones.
    pub history: u64,
    pub open_in: u64,
    /// No later try is in doubt.
    pub after: u64,
    /// How many cranks have changed a try.
    pub changes: u64,
    /// A desk, a reader or a teller may be live though its gift was revoked.
    pub has_revoked: bool,
}

/// What recovery keeps of a link.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Standing {
    /// The ledger's at its last greeting, and the least that the directory allows.
    pub epoch: u64,
    floor: u64,
    /// Until the ledger has reported, the last try before those that the escrow may lack.
    pub gap: Option<u64>,
    /// Only the ledger, or another's report, says that it was connected.
    pub is_stranger: bool,
    pub is_gone: bool,
    /// The only one that may go on.
    session: u64,
    /// Spans of numbers within which a refund has followed later tries: the refund's, and the newest at that time.
    late_refunds: Vec<(u64, u64)>,
    /// The latest under which the book's index has it.
    span: u64,
}

/// What an escrow's log has.
#[derive(Serialize, Deserialize)]
pub(crate) enum Act {
    /// The escrow's own name, and each ledger's with its address, its currency and whether it predates keys.
    Connect(String, Vec<(Tie, Option<String>, bool)>),
    Disconnect(String),
    Suspect(Tie),
    Gone(String),
    Gift(Gift),
    KeepFor(u64),
    PayByName(bool),
    Note(Note),
    Split(String, Vec<(u64, String)>),
    /// A version before 0.6 has run it, whose acts are in no log.
    Upgraded,
    /// It begins, or ceases, to answer for tries that no other kernel has.
    Unwitnessed,
    /// As `Gone`. The ledger had confirmed every try before the first number, and has none after the second.
    GoneAfter(String, u64, u64),
    File(String, super::files::FileAct),
    /// Deals that ended while none of their ledgers elsewhere answered.
    Ended(Vec<(u64, crate::wire::End)>),
    /// Version 0.6 cannot read this, so a store of that recovers only once it is upgraded.
    Witnessed,
    /// A [deal of version 0.6](super::migrate::unmarked), with its ID and terms.
    Funded(u64, Bytes),
    /// For tries that have no ledger as their [witness](super::witnesses).
    Facts(Time, Vec<(u64, super::witnessed::Fact, Bytes)>),
    /// From version 0.6.
    UpgradedAt(Time),
    /// Version 0.6 may have reached this outcome within the kernel, with no witness.
    LastInside(u64),
    /// The log now has those too, but for any up to this one.
    InsideLogged(u64),
    /// This ledger was lost together with the escrow, or the operator has dismissed that.
    JointLoss(String, bool),
    /// As `UpgradedAt`, but past version 0.7.
    SkippedAt(Time),
    /// The gift ID of a teller that a desk gave.
    Payee(u64),
    /// Tries that were called committed since another had paid their ID. No book has that.
    Repeats(Vec<logged::Repeat>),
}

impl From<Note> for Act {
    fn from(note: Note) -> Self {
        Self::Note(note)
    }
}

impl From<Gift> for Act {
    fn from(gift: Gift) -> Self {
        Self::Gift(gift)
    }
}

impl Standing {
    pub fn has_session(&self) -> bool {
        self.session != 0
    }
}

impl Link {
    /// A ledger whose address is unknown goes by its name.
    pub fn tie(&self, name: &str) -> Tie {
        (if self.address.is_empty() { name } else { &self.address }.to_owned(), name.to_owned())
    }
}

/// How far it and its ledgers have come since a restore.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Restoration {
    epoch: Epoch,
    /// The tries that wait for their ledgers' reports, since a restore.
    #[map(name = "unjudged")]
    unjudged: Map<u64, ()>,
    /// The open deals that a recovery has found undecided, and in which history.
    #[map(name = "found_undecided")]
    found_undecided: Map<u64, u64>,
    /// The ends that the log has given back, until their deals are judged.
    #[map(name = "logged_ends")]
    logged_ends: Map<u64, Bytes>,
    /// The ledgers that were [lost together with it](joint), until its operator has seen that.
    #[map(name = "joint_losses")]
    joint_losses: Map<String, ()>,
    /// By how many milliseconds each ledger's wall clock was known to be ahead, at its last greeting.
    #[map(name = "leads")]
    leads: Map<String, i64>,
    /// Each ledger's gap, until all have reported. One that has may yet be given more, which a backup would lack.
    #[map(name = "gaps")]
    gaps: Map<String, u64>,
    /// The ledgers that have asked for a book, until they have had a whole one.
    #[map(name = "owed_books")]
    owed_books: Map<String, ()>,
    /// Those that were connected after `gone`, until the holds that they kept have been ended.
    #[map(name = "returned")]
    returned: Map<String, ()>,
    /// By the log, each of these had confirmed every earlier try when it was gone.
    #[map(name = "confirmed_before")]
    confirmed_before: Map<String, u64>,
    /// The part whose ledger had told a try that its ID was paid, and by which, until the try is judged.
    #[map(name = "reported_owners")]
    owners: Map<u64, Bytes>,
    /// What ledgers have reported of tries whose terms have not come.
    #[map(name = "strays")]
    strays: Map<(u64, String), Bytes>,
}

impl Restoration {
    pub fn is_open(&self) -> bool {
        self.epoch.open_in == incarnation()
    }

    /// A try that was open in a backup may have ended in the history that was lost.
    pub fn may_decide(&self, number: u64) -> bool {
        self.epoch.history == incarnation() && (number > self.epoch.after || !self.unjudged.contains(&number))
    }

    /// Whether this history's recovery has found that the deal had not ended.
    pub fn was_found_undecided(&self, number: u64) -> bool {
        self.found_undecided.get(&number) == Some(incarnation())
    }

    pub fn note_finished(&mut self, number: u64) {
        if number <= self.epoch.after {
            self.found_undecided.remove(&number);
        }
    }

    pub fn is_open_in(&self, history: u64) -> bool {
        self.epoch.open_in == history
    }

    /// Whether its open tries were put in doubt in this history.
    pub fn is_current(&self, history: u64) -> bool {
        self.epoch.history == history
    }

    /// The last try from before its latest restore, or zero.
    pub fn last_earlier(&self) -> u64 {
        self.epoch.after
    }

    pub fn has_revoked(&self) -> bool {
        self.epoch.has_revoked
    }

    pub fn note_twin(&mut self) {
        self.epoch.has_revoked = true;
    }

    /// For a crank that has changed a try.
    pub fn note_change(&mut self) {
        self.epoch.changes += u64::from(self.epoch.history == incarnation());
    }

    /// For a ledger that is connected after it was gone.
    pub fn note_returned(&mut self, ledger: &str) {
        self.returned.insert(ledger, &());
        self.confirmed_before.remove(ledger);
    }
}

impl Role for Escrow {
    type Act = Act;
    const AGE_PATIENCE: Duration = Duration::from_millis(2500);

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
        self.recovery.epoch.changes
    }

    fn replay(&mut self, act: Act, insists: bool) -> Result<usize> {
        match act {
            Act::Connect(name, ledgers) => {
                self.name = name;
                ledgers
                    .iter()
                    .for_each(|(tie, currency, is_old)| self.reconnect(tie, currency.as_ref(), *is_old));
                return Ok(ledgers.len());
            }
            Act::Note(note) => _ = self.party().update(|party| party.keep_note(&note)),
            Act::Unwitnessed => self.witnesses.state.are_waived = true,
            Act::Ended(ends) => {
                ends.iter().for_each(|(number, end)| {
                    self.recovery.logged_ends.insert(number, &crate::packing::pack(end))
                });
                return Ok(ends.len());
            }
            Act::Witnessed => {}
            Act::LastInside(outcome) => {
                self.witnesses.state.lacks_inside |= self.outcomes.feed.last() < outcome
            }
            Act::InsideLogged(left_out) => self.replay_inside_logged(left_out),
            Act::JointLoss(ledger, stands) => self.recovery.set_joint_loss(&ledger, stands),
            Act::Facts(at, facts) => return Ok(self.replay_facts(at, &facts)),
            Act::Repeats(repeats) => return Ok(self.replay_repeats(repeats)),
            Act::SkippedAt(at) => self.party().update(|party| party.note_skipped(at)),
            Act::UpgradedAt(at) => self.party().update(|party| party.note_upgraded(at)),
            Act::Funded(number, deal) => return Ok(self.replay_funded(number, &deal)),
            Act::Disconnect(ledger) => self.remove_ledger(&ledger),
            Act::Suspect(tie) => self.suspect(&tie),
            Act::Gone(ledger) => self.part_with(&ledger),
            Act::GoneAfter(ledger, first_open, last) => {
                self.replay_gone(&ledger, first_open, last, insists)?
            }
            Act::File(id, act) => return Ok(self.replay_file(&id, act)),
            Act::Gift(gift) => {
                self.party().update(|party| party.replay_gift(&gift));
                self.recovery.epoch.has_revoked |= matches!(gift, Gift::Revoked(_));
            }
            Act::Split(ledger, split) => {
                self.splits.set(&ledger, &split);
            }
            Act::Upgraded => self.party().update(Party::replay_upgrade),
            Act::PayByName(allowed) => self.payees.are_allowed = allowed,
            Act::Payee(id) => self.payees.gifts.insert(&id, &()),
            Act::KeepFor(ms) => self.retention.keep_ms = Some(ms),
        }
        Ok(1)
    }

    fn life(&self, act: Act) -> crate::party::Life {
        self.life_of(act)
    }

    fn ties(&self, after: Option<&Tie>) -> Vec<(Tie, u64)> {
        let links = self.links.after(after.map(|tie| &tie.1));
        let met = links.filter(|(_, link)| !link.address.is_empty() || link.standing.is_stranger);
        let show = |(name, link): (String, Link)| match link.standing {
            // No roll call waits for a name.
            Standing { is_gone: true, .. } => ((name.clone(), name), 0),
            Standing { epoch, floor, .. } => (link.tie(&name), epoch.max(floor)),
        };
        met.take(SLICE_ROWS).map(show).collect()
    }

    fn suspect(&mut self, (address, name): &Tie) {
        if self.links.find(name).is_none_or(|link| link.address.is_empty()) {
            self.party().update(|party| party.end_wait(&(name.clone(), name.clone())));
            let standing = Standing { gap: Some(0), is_stranger: true, ..Standing::default() };
            self.links.keep(name, &Link { standing, ..Link::closed(address, None) });
            self.log(&Act::Suspect((address.clone(), name.clone())));
        }
    }

    fn doubt_slice(&mut self, from: u64) -> Option<u64> {
        let mut load = super::gather::Load::default();
        let rest = self.open.from(from).find(|number| !load.add(self, *number));
        for it in &mut load.round {
            let needs_witness = self.lacks_witness(&it.attempt);
            it.attempt.apply(Event::Doubted { needs_witness });
            self.put_in_doubt(it);
        }
        self.tries.keep_all(&mut load.round, |_| false);
        rest
    }

    fn ask_if_pruned(&self, (address, name): &Tie) -> Option<Promise<bool>> {
        let standing = Some(self.links.get(name).standing).filter(|it| !it.is_gone && !it.is_stranger)?;
        let gap = standing.gap.or(self.recovery.gaps.get(name)).unwrap_or(self.counts.admitted);
        Some(vatkeep_sdk::granted::<LedgerAgent>(address, party::GRANT).has_pruned(name, gap))
    }

    fn ask_neighbours(&self, most: usize) -> Vec<(Tie, Promise<bool>)> {
        let links = self.links.after(None).sliced();
        let beside = links.filter(|(_, it)| party::is_here(&it.address) && !it.standing.is_gone);
        let ask = |(name, link): (String, Link)| {
            (link.tie(&name), vatkeep_sdk::granted::<LedgerAgent>(&link.address, party::GRANT).is_too_old())
        };
        beside.take(most).map(ask).collect()
    }

    fn ask_for_tries(&mut self, (_, name): &Tie, floor: u64) {
        let mut link = self.links.get(name);
        link.standing.floor = floor;
        if !link.standing.is_gone {
            link.standing.gap.get_or_insert(self.recovery.gaps.get(name).unwrap_or(self.counts.admitted));
        }
        self.await_report(name, link);
    }

    /// One that has connected nothing yet has that flag only from its own past. Version 0.6 logged no upgrade.
    fn inherit(&mut self) {
        if self.has_old_ledger {
            self.party().update(Party::replay_upgrade);
        }
    }

    fn review(&mut self) {
        let (epoch, is_sure, key) =
            self.party().read(|party| (party.epoch_if_listening().ok(), party.is_sure(), party.key()));
        self.secrets.insert(&0, &key);
        if let Some(epoch) = epoch.filter(|_| self.recovery.epoch.history != incarnation()) {
            // It has passed its epoch only if it has had a report from a history that no directory knew.
            let is_past = epoch > 0 && epoch < self.counts.admitted;
            self.skip_to(if is_past { party::next_epoch(self.counts.admitted, 1) } else { epoch });
        }
        self.recovery.epoch.history = epoch.map_or(0, |_| incarnation());
        self.recovery.epoch.open_in = if is_sure { incarnation() } else { 0 };
        self.tidy_if_whole();
        self.review_witnesses();
        if is_sure { CLOSED.raise_on_restore("escrow") } else { CLOSED.raise("escrow") }
    }

    fn unrecoverable(&self) -> Option<&'static str> {
        (self.witnesses.state.are_waived || self.witnesses.state.lacks_inside).then_some(UNWITNESSED)
    }
}

impl Escrow {
    pub(super) fn helpers(&self) -> Helpers {
        self.helpers.get(&0).expect("they are made at the start, or by the upgrade")
    }

    pub(super) fn this(&self) -> Ref<Self> {
        self.helpers().2
    }

    pub(super) fn become_party(&mut self, this: Ref<Self>, lacks_nothing: bool) {
        self.helpers.insert(&0, &(Party::create(lacks_nothing), EscrowAgent::create(this), this));
        party::notice(self);
        self.review();
    }

    fn skip_to(&mut self, number: u64) {
        self.counts.admitted = self.counts.admitted.max(number);
        self.recovery.epoch.after = self.counts.admitted;
    }

    pub(super) fn await_report(&mut self, name: &str, link: Link) {
        if let Some(gap) = link.standing.gap {
            self.recovery.gaps.insert(name, &gap);
            let why = if link.standing.is_stranger { STRANGER } else { SILENT };
            self.party().update(|party| party.wait(&link.tie(name), why, false));
        }
        self.begin_session(name, link, 0);
    }

    pub(super) fn excuse(&mut self, party: &str) -> Result<()> {
        if party != DIRECTORY
            && self.party().read(|it| !it.is_listening() && it.awaited().any(|tie| tie.0 == party))
        {
            return self.party().update(|it| it.excuse(party));
        }
        ensure!(
            party == DIRECTORY,
            "an escrow serves the other ledgers while one is absent, so it can open only without \"{DIRECTORY}\""
        );
        party::trust_operator(self, false);
        Ok(())
    }
}
