//! The escrow vat.
//!
//! Each settlement that it takes is a [try](attempt). Those that [come together](admit) share their [rows](tries). Messages to ledgers are [posted](post) for many tries
//! at once, and a [flight] waits for their answers. The [rules](vatkeep_settlement_core::escrow) of a try are not here.
//!
//! The root is divided into sections, each with its own maps. A method of [`Escrow`] is for what needs several.

mod admit;
mod attempt;
mod batch;
mod book;
mod calls;
mod commits;
mod connections;
mod courier;
mod crowds;
mod deadline;
mod evidence;
mod files;
mod flight;
mod forget;
mod gather;
mod known;
mod links;
mod listing;
mod lists;
mod lone;
mod manifest;
mod migrate;
mod names;
mod open;
mod outcomes;
mod payees;
mod post;
mod reasons;
mod recovery;
mod recruiting;
mod release;
mod replies;
mod round;
mod routes;
mod row;
mod seal;
mod settle;
mod spared;
mod suspects;
mod tellers;
mod terms;
mod tries;
mod unbacked;
mod when;
mod witnessed;
mod witnesses;

use connections::{Asker, Connected, Connections};
pub use connections::{Connection, Unconnected};
pub use courier::Courier;
use courier::Task;
use crowds::Conditions;
pub use crowds::Gate;
pub use evidence::{Evidence, SlowAnswer};
use files::Files;
pub use files::{File, FileStatus, ItemOutcome, Payer, Payment, PaymentFile};
use flight::Flight;
use gather::Queue;
use links::Links;
use listing::Outcomes;
pub use lists::{Fates, Listed};
use lone::Lone;
pub use migrate::{Closer, Lookout};
use migrate::{Earlier, LegId, Restores, Run};
use open::OpenTries;
pub use outcomes::{Decided, EscrowReader, EscrowReaderCalls, Filter, Posting};
use payees::Payees;
use recovery::{Act, BookIndex, Restoration, in_this_history};
pub use recovery::{CONDITIONS_GRANT, EscrowAgent, EscrowAgentCalls};
use replies::Clients;
use routes::Splits;
use spared::Spared;
use suspects::Suspects;
pub use tellers::Teller;
pub use terms::{Doubt, Label, Leg, LegResolution, Outcome, Settlement, Status, WaitUntil};
use tries::Tries;
use vatkeep_sdk::{Batch, Eventual, prelude::*};
use witnesses::Witnessing;

use crate::{
    Accounts, Cursor, Decision, Drift, Hold, Mandate, PATIENCE, Page, Pruned, Side, check_note,
    id::{Id, IdKey},
    is_default,
    party::{self, Kind, Notes, Party, Rank, Recovery, Role, recorded},
    retention::Retention,
};

vat!(Escrow, Desk, Witness, Teller, EscrowReader, Closer, Lookout, Courier, Gate, File, Party, EscrowAgent);

/// How often to look again at records that calls of version 0.3 still use.
const UPKEEP_PAUSE: Duration = Duration::from_secs(2);

/// The root, for the escrow's operator. Clients need only a [`Desk`] and [`Teller`]s.
///
/// Calls that earlier versions began still read it, so its version must not rise while any may be open.
#[object]
pub struct Escrow {
    witness: Ref<Witness>,
    /// Each ID's number.
    numbers: Map<IdKey, u64>,
    #[section]
    #[serde(skip)]
    tries: Tries,
    #[section]
    #[serde(skip)]
    replies: Clients,
    #[section]
    #[serde(skip)]
    conditions: Conditions,
    #[section]
    #[serde(skip)]
    files: Files,
    /// The fingerprints of the tellers that debit no split-off account.
    #[map(name = "home_tellers")]
    home_tellers: Map<u64, ()>,
    /// What each revoked teller could debit, by its fingerprint, unless that was any account.
    #[map(name = "former_scopes")]
    former_scopes: Map<u64, Accounts>,
    #[section]
    #[serde(skip)]
    links: Links,
    #[map(name = "clocks")]
    clocks: Map<u8, crate::retention::Lead>,
    #[map(name = "secrets")]
    secrets: Map<u8, Bytes>,
    /// One row. Every crank reads the root, and few need these.
    #[map(name = "helpers")]
    helpers: Map<u8, recovery::Helpers>,
    #[section]
    #[serde(skip)]
    books: BookIndex,
    #[section]
    #[serde(skip)]
    connections: Connections,
    /// What ledgers' statements call it.
    #[serde(default)]
    name: String,
    #[serde(default)]
    counts: Counts,
    #[section]
    #[serde(default, rename = "feed")]
    outcomes: Outcomes,
    #[section]
    #[serde(default, skip_serializing_if = "Earlier::is_unused", rename = "has_earlier")]
    earlier: Earlier,
    #[serde(default, skip_serializing_if = "is_default")]
    restores: Restores,
    #[section]
    #[serde(default, rename = "epoch")]
    recovery: Restoration,
    #[section]
    #[serde(default, rename = "newest")]
    open: OpenTries,
    #[section]
    #[serde(default, rename = "gathering")]
    queue: Queue,
    #[serde(default, rename = "retention", skip_serializing_if = "is_default")]
    retention: Retention,
    /// A version before 0.6 has run it, or a ledger that it has connected.
    #[serde(default, rename = "has_old_ledger", skip_serializing_if = "is_default")]
    has_old_ledger: bool,
    #[section]
    #[serde(default, rename = "pays_by_name", skip_serializing_if = "Payees::is_off")]
    payees: Payees,
    #[section]
    #[serde(default, rename = "has_splits", skip_serializing_if = "Splits::is_unused")]
    splits: Splits,
    #[section]
    #[serde(default, rename = "witnesses", skip_serializing_if = "Witnessing::is_unused")]
    witnesses: Witnessing,
    #[section]
    #[serde(default, rename = "suspects", skip_serializing_if = "Suspects::is_empty")]
    suspects: Suspects,
    #[section]
    #[serde(default, rename = "last_spared", skip_serializing_if = "Spared::is_unused")]
    spared: Spared,
}

/// Every crank reads and writes the root, so its numbers are packed.
#[record(packed)]
#[derive(Default)]
struct Counts {
    salt: u64,
    /// The history in which it was deployed, or zero if it may have taken a lost one's place.
    born: u64,
    admitted: u64,
}

fn new_name() -> String {
    format!("{:016x}", random())
}

#[methods]
impl Escrow {
    /// For a vat that has an escrow inside it, which takes no other's place.
    pub fn create() -> Ref<Self> {
        Self::new(true)
    }

    fn new(lacks_nothing: bool) -> Ref<Self> {
        let this = Ref::new(Self {
            witness: Ref::new(Witness {}),
            numbers: Map::new(),
            tries: Tries::default(),
            replies: Clients::default(),
            conditions: Conditions::default(),
            files: Files::default(),
            home_tellers: Map::new(),
            former_scopes: Map::new(),
            links: Links::default(),
            clocks: Map::new(),
            secrets: Map::new(),
            helpers: Map::new(),
            books: BookIndex::default(),
            connections: Connections::default(),
            name: new_name(),
            counts: Counts { salt: random() | 1, born: incarnation(), admitted: 0 },
            outcomes: Outcomes::default(),
            earlier: Earlier::default(),
            restores: Restores::default(),
            recovery: Restoration::default(),
            open: OpenTries::default(),
            queue: Queue::default(),
            retention: Retention::default(),
            has_old_ledger: false,
            payees: Payees::default(),
            splits: Splits::default(),
            witnesses: Witnessing::default(),
            suspects: Suspects::default(),
            spared: Spared::default(),
        });
        this.update(|escrow| {
            escrow.witnesses.skip_upgrades();
            escrow.become_party(this, lacks_nothing);
        });
        this
    }

    /// Answers once every ledger has applied the outcome or been lost, or at the decision if the settlement asks for that.
    /// A known ID is answered at once.
    pub async fn settle(this: Ref<Self>, settlement: Settlement) -> Result<Eventual<Status>> {
        settle::settle(this, settlement, None).await
    }

    #[batch(settle)]
    fn settle_many(&mut self, this: Ref<Self>, batch: Batch<(Settlement,), Status>) {
        self.begin_many(this, &batch, true, |_, ()| true);
    }

    /// For a hub: up to 128 payments, each as `settle` would make it, and in this order.
    pub fn pay_all(
        &mut self,
        this: Ref<Self>,
        tellers: Vec<Ref<Teller>>,
        list: Vec<Listed>,
    ) -> Result<Eventual<Fates>> {
        self.begin_list(this, &tellers, list)
    }

    /// A lone settlement's call, while it waits for its ledgers.
    async fn settling(
        this: Ref<Self>,
        lone: Lone,
        answers: Vec<Promise<()>>,
        id: String,
    ) -> Result<Eventual<Status>> {
        let packed = Vec::from_iter(answers.iter().map(|it| it.cast::<Option<Bytes>>()));
        let all = timeout_at(lone.until, try_join_all(&packed)).await.ok().and_then(Result::ok);
        let agreed = all.filter(|all| !all.iter().flatten().any(|it| crate::wire::has_objections(it)));
        this.update(|escrow| escrow.land_lone(this, lone, &answers, agreed.as_deref()))
            .take(this, id, None)
            .await
    }

    /// The same, once a ledger has objected or been slow.
    async fn still_settling(
        this: Ref<Self>,
        number: u64,
        flight: Flight,
        id: String,
    ) -> Result<Eventual<Status>> {
        flight.wait().await;
        this.update(|escrow| escrow.land_alone(this, number, &flight)).take(this, id, None).await
    }

    /// Waits for ledgers on behalf of any number of tries.
    async fn carry(this: Ref<Self>, flight: Flight) {
        flight.wait().await;
        if let Some(flight) = this.update(|escrow| escrow.land(this, &flight)) {
            tail!(Self::carry(this, flight));
        }
    }

    #[on_group_end]
    async fn send_gathered(this: Ref<Self>) {
        Task::Flush.run(this).await
    }

    async fn run_errand(this: Ref<Self>, task: Task) {
        task.run(this).await
    }

    /// It has the ID so that `vatkeep why` finds it, and so that a cancel finds a firm try that has taken its own try's place.
    async fn await_when(
        this: Ref<Self>,
        number: u64,
        answer: Promise<Status>,
        when: Promise,
        _id: String,
        _payer: Option<Side>,
    ) -> Result<Eventual<Status>> {
        when::watch(this, number, answer, when).await;
        Ok(Eventual::Later(answer))
    }

    /// This and the next finish a settlement from before version 0.6.
    async fn await_condition(
        this: Ref<Self>,
        run: Run,
        when: Option<Promise>,
        timeout_ms: u64,
    ) -> Result<Status> {
        run.finish(this, when, timeout_ms).await
    }

    async fn insist(this: Ref<Self>, run: Run, decision: Decision, legs: Vec<u32>) -> Result<Status> {
        run.insist(this, decision, legs).await
    }

    pub fn status(&self, id: String) -> Option<Status> {
        self.find(&id).map(book::Found::status)
    }

    /// As `status`, for an ID that is its payer's own.
    pub fn status_of(&self, id: String, payer: Side) -> Option<Status> {
        self.find_by(&id, &Id::of(&id), Some(&payer)).map(book::Found::status)
    }

    /// Has an undecided settlement refunded. Its `status` shows that once its ledgers have confirmed it.
    pub fn cancel(&mut self, this: Ref<Self>, id: String, payer: Option<Side>) -> Result<()> {
        self.cancel_by_id(this, &id, payer.as_ref())
    }

    /// Its status, its terms, and the ledgers' answers that were slow.
    pub fn evidence(&self, id: String, payer: Option<Side>) -> Option<Evidence> {
        self.gather_evidence(&id, payer.as_ref())
    }

    /// Takes a file of payments, or a part of one, and answers once its directory has that. It may be repeated.
    pub async fn submit_file(this: Ref<Self>, file: PaymentFile) -> Result<FileStatus> {
        let status = this.update(|escrow| escrow.take_file(this, &file, true))?;
        files::answer(this, status, file.items.len()).await
    }

    async fn answer_after(this: Ref<Self>, ms: u64, status: FileStatus) -> Result<FileStatus> {
        if ms > 0 {
            sleep(Duration::from_millis(ms)).await;
        }
        recorded(this).await?;
        Ok(status)
    }

    pub async fn file(this: Ref<Self>, id: String) -> Result<Option<FileStatus>> {
        files::show(this, this.read(|escrow| escrow.files.status(&id))).await
    }

    /// Its items' outcomes, in order. If the next has yet to end, it waits a while for that.
    pub async fn file_outcomes(
        this: Ref<Self>,
        id: String,
        after: Option<u32>,
        limit: Option<usize>,
    ) -> Result<Page<ItemOutcome, u32>> {
        files::outcomes(this, &id, after, limit).await
    }

    /// From now on, a leg at `ledger` goes to the last of these connected ledgers whose first account is not above its own.
    pub async fn split(this: Ref<Self>, ledger: String, ranges: Vec<(u64, String)>) -> Result<()> {
        this.update(|escrow| escrow.split_ledger(&ledger, &ranges))?;
        this.read(|escrow| escrow.log(&Act::Split(ledger.clone(), ranges.clone())));
        recorded(this).await
    }

    /// For the vat beside it. The name under which the ledger at an address is connected: if it has several, `preferred`.
    pub fn name_at(&self, address: String, preferred: String) -> Result<Option<String>> {
        let is_there =
            |name: &String| self.links.find(name).is_some_and(|it| it.is_connected && it.address == address);
        self.check_has_log()?;
        Ok(std::iter::once(preferred)
            .chain(self.connections.after(None).map(|(name, _)| name))
            .find(is_there))
    }

    /// For that vat. Every name that leads to this account, and those of `others` that it lacks.
    pub fn names_of(&self, side: crate::Side, others: Vec<crate::wire::Meaning>) -> Result<[Vec<String>; 2]> {
        self.check_has_log().map(|()| self.spellings(&side, &others))
    }

    /// For that vat. Each name's address, and then those of the ledgers that keep its accounts. None unless it has them all.
    pub fn homes_of(&self, names: Vec<String>) -> Result<Vec<Vec<String>>> {
        ensure!(names.len() <= 1000, "name at most 1000 ledgers in one call");
        self.check_has_log().map(|()| names.iter().map(|it| self.homes(it).unwrap_or_default()).collect())
    }

    /// For that vat. Whether each name has been disconnected, even if it had never been connected.
    pub fn disconnected(&self, names: Vec<String>) -> Result<Vec<bool>> {
        ensure!(names.len() <= 1000, "name at most 1000 ledgers in one call");
        names.iter().try_for_each(|name| crate::check_name(name, "a ledger's"))?;
        self.check_has_log().map(|()| names.iter().map(|name| self.is_disconnected(name)).collect())
    }

    /// For that vat. Whether a settlement that it does not know may be one that it has pruned.
    pub fn may_have_forgotten(&self, id: String) -> bool {
        let id = Id::of(&id);
        self.retention.may_have_forgotten(id.date().or_else(|| id.date_as_request()))
    }

    /// What ledgers' statements call this escrow.
    pub fn name(&self) -> String {
        self.name.clone()
    }

    pub fn desk(&self, this: Ref<Self>) -> Ref<Desk> {
        party::give(self, Desk { escrow: this }, Kind::Desk)
    }

    pub fn reader(&self, this: Ref<Self>) -> Ref<EscrowReader> {
        party::give(self, EscrowReader { escrow: this }, Kind::EscrowReader)
    }

    /// Keeps a ledger's mandate under a name, and returns the teller that may do all that it allows. Connecting a
    /// name again makes all its tellers lead to the new mandate.
    pub async fn connect(this: Ref<Self>, ledger: String, mandate: Ref<Mandate>) -> Result<Ref<Teller>> {
        if let Some(failure) =
            connections::connect(this, &[(ledger.clone(), mandate)], None, Asker::Operator).await?.pop()
        {
            bail!("{}", failure.error);
        }
        this.update(|escrow| escrow.full_teller(this, &ledger))
    }

    /// As `connect`, for up to 1,000 names and mandates, and with no tellers. Returns those that refused, or did not
    /// answer in time. The rest are connected.
    pub async fn connect_all(
        this: Ref<Self>,
        ledgers: Vec<(String, Ref<Mandate>)>,
    ) -> Result<Vec<Unconnected>> {
        connections::connect(this, &ledgers, Some(3 * PATIENCE), Asker::Operator).await
    }

    /// As `connect`, with the mandate that a member's ledger has for this escrow.
    pub async fn connect_member(this: Ref<Self>, member: String) -> Result<Ref<Teller>> {
        payees::connect(this, &member, Asker::Operator).await?;
        this.update(|escrow| escrow.full_teller(this, &member))
    }

    /// As `connect`, with the mandate that the ledger at an address has for this escrow, and with no teller.
    pub async fn connect_at(this: Ref<Self>, ledger: String, address: String) -> Result<()> {
        party::check_address(&address)?;
        payees::connect_at(this, &ledger, &address, Asker::Operator).await
    }

    /// For a hub: the same, unless that name is connected or has been disconnected.
    /// With `anew`, even if it is connected.
    pub async fn enlist(this: Ref<Self>, ledger: String, address: String, anew: bool) -> Result<()> {
        payees::enlist(this, &ledger, &address, anew).await
    }

    /// A teller with which a leg can only pay into a member's ledger.
    pub async fn payee(this: Ref<Self>, member: String) -> Result<Ref<Teller>> {
        payees::payee(this, &member, None).await
    }

    /// Says whether desks give payees. To stop that revokes those that they gave.
    pub async fn pay_by_name(this: Ref<Self>, allowed: bool) -> Result<()> {
        this.read(Self::check_has_log)?;
        this.update(|escrow| {
            if std::mem::replace(&mut escrow.payees.are_allowed, allowed) && !allowed {
                escrow.end_payees(this);
            }
            escrow.log(&Act::PayByName(allowed));
        });
        recorded(this).await
    }

    pub fn pays_by_name(&self) -> bool {
        self.payees.are_allowed
    }

    /// Forgets a ledger's mandate. Settlements that have begun go on.
    pub async fn disconnect(this: Ref<Self>, ledger: String) -> Result<()> {
        this.update(|escrow| escrow.end_connection(&ledger));
        recorded(this).await
    }

    /// As [`Ledger::enrol`](crate::Ledger::enrol).
    pub async fn enrol(this: Ref<Self>, directory: String, key: Option<String>) -> Result<()> {
        party::enrol(this, &directory, key.as_deref()).await
    }

    /// Says that a ledger, by its name or its address, or the directory is gone for good.
    pub async fn gone(this: Ref<Self>, party: String) -> Result<()> {
        this.update(|it| it.give_up(&party))?;
        if this.read(Self::is_sure) { recorded(this).await } else { Ok(()) }
    }

    /// Ends the alarm that this ledger and the escrow were lost together.
    pub async fn dismiss(this: Ref<Self>, ledger: String) -> Result<()> {
        this.update(|escrow| escrow.dismiss_joint_loss(&ledger))?;
        recorded(this).await
    }

    /// This and the next two are as the [ledger's](crate::Ledger::note).
    pub async fn note(this: Ref<Self>, id: u64, body: Bytes) -> Result<()> {
        party::note(this, id, &body).await
    }

    pub fn notes(&self, address: String, first: u64, read: u64) -> Result<Notes> {
        let state = (self.party().read(Party::is_whole), self.outcomes.feed.pruned());
        party::notes(self, &address, first, read, state)
    }

    pub fn unfollow(&self) {
        self.party().update(Party::unfollow);
    }

    /// For the vat beside it. The [commits] among the next outcomes, of which it looks at the `most`.
    pub fn packed_commits(&self, after: Option<Cursor>, most: Option<usize>) -> Result<crate::Packed> {
        self.pack_commits(after.as_ref(), most)
    }

    /// For that vat, if it runs version 0.7. As `outcomes`, each with its `attempt`, and each leg at the ledger that has its account.
    pub fn tried_outcomes(&self, after: Option<Cursor>, limit: usize) -> Result<Page<Decided, Cursor>> {
        let mut page = self.list_tried(after.as_ref(), limit)?;
        for row in &mut page.rows {
            self.name_keepers(row);
        }
        Ok(page)
    }

    /// For that vat. What each settlement that named a split ledger moved: by that name, and the ledger that had the accounts.
    /// One that is forgotten has `None`, and so has the whole if no ledger was ever split.
    pub fn split_shares(
        &self,
        names: Vec<(String, Option<Side>)>,
    ) -> Option<Vec<Option<Vec<routes::Share>>>> {
        self.list_shares(&names)
    }

    /// For that vat. The payments from a ledger's accounts, under IDs of their own, that have yet to end.
    pub fn unended(
        &self,
        ledger: String,
        after: Option<u64>,
        through: Option<u64>,
    ) -> Page<crate::wire::Unended, u64> {
        self.list_unended(&ledger, after, through)
    }

    /// Every later try has a higher number, in any history.
    pub fn last_try(&self) -> u64 {
        self.counts.admitted
    }

    /// For that vat. The currency of each ledger, though it may have been disconnected.
    pub fn currencies(&self, ledgers: Vec<String>) -> Vec<Option<String>> {
        let of = |name: &String| {
            self.connections.find(name).and_then(|it| it.currency).or_else(|| self.links.find(name)?.currency)
        };
        ledgers.iter().map(of).collect()
    }

    pub fn recovery(&self) -> Recovery {
        self.party().read(|party| party.recovery(self.recovery.is_open()))
    }

    /// Stops waiting for the directory.
    pub fn open_without(&mut self, party: String) -> Result<()> {
        self.excuse(&party)
    }

    /// The secret with which it can be rebuilt if it has no backup. It opens the terms that ledgers keep.
    pub fn recovery_key(&self) -> String {
        self.party().read(Party::recovery_key)
    }

    /// For legs that code before version 0.6 recorded under a number. Says which connected ledger they are at, or with
    /// `None` that theirs is gone for good.
    pub fn identify(&mut self, number: u64, ledger: Option<String>) -> Result<()> {
        let unknown = ledger.as_deref().filter(|name| !self.earlier.former_names.contains(*name));
        unknown.map(|name| self.connections.get(name)).transpose()?;
        self.connections.note_name(number, &ledger.unwrap_or(names::GONE.to_owned()));
        self.survey_again();
        Ok(())
    }

    pub fn ledgers(&self, after: Option<String>, limit: Option<usize>) -> Page<Connection, String> {
        Page::of(self.connections.after(after.as_ref()), limit, |name, Connected { currency, .. }| {
            Some(Connection { ledger: name.clone(), currency })
        })
    }

    /// A new teller for one client, which may debit only these accounts.
    pub fn teller(&mut self, this: Ref<Self>, ledger: String, debit: Accounts) -> Result<Ref<Teller>> {
        self.new_teller(this, ledger, debit, Rank::Plain)
    }

    /// For a hub: a new teller that may debit every account but those that are split off, now or later.
    pub fn home_teller(&mut self, this: Ref<Self>, ledger: String) -> Result<Ref<Teller>> {
        self.new_teller(this, ledger, Accounts::all(), Rank::Home)
    }

    /// For a hub: the ranges that were last given to `split`.
    pub fn split_of(&self, ledger: String) -> Result<Vec<(u64, String)>> {
        crate::check_name(&ledger, "a ledger's")?;
        self.check_has_log().map(|()| self.splits.of(&ledger))
    }

    /// For a hub: what has become of a split-off account's ID, by the ledger that keeps it. It changes nothing.
    pub async fn split_off_id_state(
        this: Ref<Self>,
        id: String,
        payer: Side,
    ) -> Result<Option<crate::ledger::IdState>> {
        tellers::split_off_id_state(this, &id, &payer).await
    }

    /// Breaks a teller, wherever its reference is. It may be repeated.
    pub async fn revoke_teller(this: Ref<Self>, teller: Ref<Teller>) -> Result<()> {
        if !teller.is_own() {
            in_this_history(crate::check_is_broken(teller.cast(), "teller of this escrow")).await??;
        }
        this.update(|escrow| escrow.end_teller(this, teller));
        recorded(this).await
    }

    /// For `vatkeep apply`: whether the ledger is connected otherwise, or not at all.
    pub fn drift_of_connect(&self, _given: Ref, ledger: String, mandate: Ref<Mandate>) -> Option<Drift> {
        self.connection_drift(&ledger, Some(mandate))
    }

    /// For `vatkeep apply`: whether the teller works, though its mandate's reference has broken.
    pub fn outlasts_connect(
        &self,
        this: Ref<Self>,
        given: Ref,
        ledger: String,
        _mandate: Option<Ref>,
    ) -> bool {
        self.connected_for(this, given.cast()) == Some(ledger)
    }

    /// For `vatkeep apply`: whether the member has been disconnected.
    pub fn drift_of_connect_member(&self, _given: Ref, member: String) -> Option<Drift> {
        self.connection_drift(&member, None)
    }

    /// For `vatkeep apply`: whether the teller leads nowhere.
    pub fn drift_of_teller(&self, _given: Ref, ledger: String, _debit: Accounts) -> Option<Drift> {
        let (Drift::Changed(how) | Drift::Lapsed(how) | Drift::Blocked(how)) =
            self.connection_drift(&ledger, None)?;
        Some(Drift::Blocked(how))
    }

    /// For `vatkeep apply`: revokes a desk, a reader or a teller. One that `connect` gave takes its connection with it.
    pub async fn revoke_given(this: Ref<Self>, given: Ref) -> Result<()> {
        if !(given.cast::<Teller>().is_own()
            || given.cast::<Desk>().is_own()
            || given.cast::<EscrowReader>().is_own())
        {
            in_this_history(crate::check_is_broken(given, "teller, desk or reader of this escrow")).await??;
        }
        this.update(|escrow| {
            escrow.connected_for(this, given.cast()).inspect(|ledger| escrow.end_connection(ledger));
            escrow.end_teller(this, given.cast());
            party::take_back(escrow, given.cast::<Desk>());
            party::take_back(escrow, given.cast::<EscrowReader>());
        });
        recorded(this).await
    }

    /// In the order in which they came, after any of version 0.3 that have not been taken over yet.
    pub fn settlements(&self, after: Option<Cursor>, limit: Option<usize>) -> Page<Status, Cursor> {
        self.list_settlements(after, limit)
    }

    /// Those that are undecided, or whose end some ledger has yet to confirm. It ends at `through`, which is a `last_try`.
    pub fn unfinished(
        &self,
        after: Option<u64>,
        limit: Option<usize>,
        through: Option<u64>,
    ) -> Page<Status, u64> {
        self.list_unfinished(after, limit, through)
    }

    /// Each outcome once, with its legs, in the order in which they were decided.
    pub fn outcomes(
        &self,
        after: Option<Cursor>,
        limit: Option<usize>,
        filter: Option<Filter>,
    ) -> Result<Page<Decided, Cursor>> {
        self.list_outcomes(after.as_ref(), limit, &filter.unwrap_or_default(), outcomes::PAGE_LEGS)
    }

    /// Deletes the oldest outcomes, up to the one that the `next` of a page names, and the settlements that are old enough.
    pub fn prune(&mut self, through: Cursor) -> Result<Pruned> {
        self.prune_outcomes(&through)
    }

    /// Sets how long after its outcome `prune` keeps a settlement, and its ID if that is dated.
    pub async fn keep_for(this: Ref<Self>, ms: u64) -> Result<()> {
        this.update(|escrow| escrow.retention.keep_ms = Some(ms));
        this.read(|escrow| escrow.log(&Act::KeepFor(ms)));
        recorded(this).await
    }

    /// The escrow calls this itself, after an upgrade from version 0.3. Calling it again does no harm.
    pub async fn upkeep(this: Ref<Self>, after: Option<String>) -> Result<()> {
        let after = this.update(|escrow| escrow.adopt_slice(after.as_ref()));
        if !this.read(|escrow| escrow.earlier.has_records_by_id) {
            return Ok(());
        }
        sleep(if after.is_some() { Duration::ZERO } else { UPKEEP_PAUSE }).await;
        tail!(Self::upkeep(this, after))
    }

    /// The legs from before version 0.6 that their ledgers never confirmed.
    pub fn in_doubt(&self, after: Option<LegId>, limit: Option<usize>) -> Page<Doubt, LegId> {
        Page::of(self.earlier.doubts.iter_after(after.as_ref()), limit, |_, (doubt, _)| Some(doubt))
    }

    /// Closes an in-doubt leg by hand, and passes the decision to its hold if that can still be reached.
    pub async fn resolve(
        this: Ref<Self>,
        id: String,
        leg: u32,
        decision: Decision,
        note: String,
    ) -> Result<LegResolution> {
        check_note(&note)?;
        migrate::resolve(this, (id, leg), decision, note).await
    }

    async fn deliver_ruling(
        this: Ref<Self>,
        key: LegId,
        hold: Promise<Ref<Hold>>,
        attempt: Promise<()>,
    ) -> Result<LegResolution> {
        migrate::deliver(this, key, hold, attempt).await
    }

    pub fn resolutions(&self, after: Option<LegId>, limit: Option<usize>) -> Page<LegResolution, LegId> {
        Page::of(self.earlier.resolutions.iter_after(after.as_ref()), limit, |_, resolution| Some(resolution))
    }

    /// Version 0.5 watched its mandates.
    #[on_broken]
    fn mandate_lost(&mut self, _mandate: Ref, _error: Error) {}
}

impl Vat for Escrow {
    const TYPES_UNCHANGED_SINCE_SDK_3: bool = true;
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;
    /// An open settlement reads only its own record, which its own code wrote, and no ledger's. No suspended call reads a courier.
    const DESPITE_OPEN_CALLS: &[&str] = &["Escrow.maps.records", "Escrow.maps.ledgers", "Courier"];
    const DROPPED: &[&str] = &[
        "Desk.v1.tellers_only",
        "Escrow.maps.introductions",
        "Escrow.maps.conditional",
        "Escrow.maps.former",
        "Escrow.maps.disconnected",
        "Escrow.v1.spare_name",
    ];
    const TAKE_OVER: Option<TakeOver> = Some(Self::take_over);

    fn start(args: Args) -> Result<Ref<Self>> {
        args.finish().map(|()| Self::new(!vatkeep_sdk::kernel_may_have_lost_state()))
    }

    fn upgrade(this: Ref<Self>, args: Args) -> Result<()> {
        args.finish().and_then(|()| Self::upgraded(this))
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        warn!("one-way `{}` failed: {}", failure.method, failure.error);
        if failure.method == "upkeep" && failure.error.is_backpressure() {
            this.notify().upkeep(None)
        } else {
            Ok(())
        }
    }

    fn cancel(this: Ref<Self>, call: Cancelled) -> Result<Reply> {
        Self::cancelled(this, call)
    }
}

/// The part of an escrow that clients need.
#[object]
pub struct Desk {
    escrow: Ref<Escrow>,
}

#[methods]
impl Desk {
    /// As [`Escrow::settle`], but each leg must name one of the escrow's tellers.
    pub async fn settle(this: Ref<Self>, settlement: Settlement) -> Result<Eventual<Status>> {
        settle::settle(this.read(|desk| desk.escrow), settlement, Some(this)).await
    }

    #[batch(settle)]
    fn settle_many(&self, batch: Batch<(Settlement,), Status, Ref<Self>>) {
        self.escrow.update(|escrow| escrow.begin_for_desks(self.escrow, &batch));
    }

    pub fn status(&self, this: Ref<Self>, id: String) -> Result<Option<Status>> {
        self.escrow.read(|escrow| escrow.settlement_for(this, (&id, None), || escrow.status(id.clone())))
    }

    pub fn status_of(&self, this: Ref<Self>, id: String, payer: Side) -> Result<Option<Status>> {
        self.escrow.read(|escrow| {
            escrow.settlement_for(this, (&id, Some(&payer)), || escrow.status_of(id.clone(), payer.clone()))
        })
    }

    /// As [`Escrow::payee`], if the escrow's operator allows it.
    pub async fn payee(this: Ref<Self>, member: String) -> Result<Ref<Teller>> {
        payees::payee(this.read(|desk| desk.escrow), &member, Some(this)).await
    }

    /// As [`Escrow::evidence`], with no legs and no reference.
    pub fn evidence(&self, this: Ref<Self>, id: String, payer: Option<Side>) -> Result<Option<Evidence>> {
        self.escrow.read(|escrow| {
            escrow.settlement_for(this, (&id, payer.as_ref()), || {
                escrow.gather_evidence(&id, payer.as_ref()).map(Evidence::without_terms)
            })
        })
    }

    /// As [`Escrow::submit_file`], with only tellers.
    pub async fn submit_file(this: Ref<Self>, file: PaymentFile) -> Result<FileStatus> {
        let root = this.read(|desk| desk.escrow);
        let status = root
            .update(|escrow| escrow.check_gift(this).and_then(|()| escrow.take_file(root, &file, false)))?;
        files::answer(root, status, file.items.len()).await
    }

    pub async fn file(this: Ref<Self>, id: String) -> Result<Option<FileStatus>> {
        let escrow = this.read(|desk| desk.escrow);
        files::show(escrow, escrow.read(|escrow| escrow.find_for(this, || escrow.files.status(&id)))?).await
    }

    /// As [`Escrow::file_outcomes`].
    pub async fn file_outcomes(
        this: Ref<Self>,
        id: String,
        after: Option<u32>,
        limit: Option<usize>,
    ) -> Result<Page<ItemOutcome, u32>> {
        let escrow = this.read(|desk| desk.escrow);
        escrow.read(|escrow| escrow.find_for(this, || escrow.files.status(&id)))?;
        let page = files::outcomes(escrow, &id, after, limit).await?;
        ensure!(this.is_own(), "this reference has been revoked");
        Ok(page)
    }

    /// Whether it can get no more settlements back from its ledgers, so that an ID which `status` does not know is unknown.
    pub fn has_recovered(&self) -> bool {
        self.escrow.read(|escrow| escrow.party().read(Party::is_whole))
    }

    /// Whether a version before 0.6 has run the escrow, or any ledger that it has connected.
    pub fn predates_keys(&self, this: Ref<Self>) -> Result<bool> {
        self.escrow.read(|escrow| escrow.check_gift(this).map(|()| escrow.has_old_ledger))
    }
}

/// It can do nothing. Versions before 0.6 gave it to ledgers, which watch it to learn that this escrow has been lost.
#[object]
pub struct Witness {}

#[methods]
impl Witness {}
