//! The escrow vat.
//!
//! A settlement is decided once, in the crank that sends that decision to every ledger. From then on the escrow
//! never changes its mind and never throws: it repeats the decision until each ledger confirms it, and lists a leg
//! whose ledger cannot as in doubt. An escrow that is restored from a backup decides nothing that was undecided
//! there, since it may have decided otherwise in the history that was lost, unless the ledgers show that it did not.

mod book;
mod closer;
mod connections;
mod known;
mod names;
mod outcomes;
mod progress;
mod reason;
mod recall;
mod refund;
mod reminders;
mod repeat;
mod restores;
mod room;
mod rulings;
mod run;
mod takeover;
mod tellers;
mod terms;
mod upkeep;
mod when;

use book::{EARLIER, EarlierRecord, Record, Verdict};
pub use closer::Closer;
use connections::Connected;
pub use connections::{Connection, Unconnected};
use outcomes::Announcement;
pub use outcomes::{Decided, EscrowReader, EscrowReaderCalls, Filter, Posting};
use reason::Reason;
use refund::Endings;
use reminders::RefundKey;
use restores::{Restores, Review};
use run::{Attempt, Run};
pub use tellers::Teller;
pub use terms::{Doubt, Label, Leg, LegResolution, Outcome, Settlement, Status, WaitUntil};
use vatkeep_sdk::prelude::*;
pub use when::Lookout;
use when::Waiting;

use crate::{
    Accounts, Cause, Cursor, Decision, Drift, Hold, Mandate, MandateCalls, PATIENCE, Page, Pruned,
    check_note, feed::Feed, id::IdKey, is_default,
};

vat!(Escrow, Desk, Witness, Teller, EscrowReader, Closer, Lookout);

/// A page of settlements ends once their legs take this much, so that reading it fits in a crank.
const PAGE_BYTES: usize = 2 << 20;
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
    records: Map<u64, Record>,
    progress: Map<u64, u64>,
    outcomes: Map<u64, Announcement>,
    /// Whether a pruned settlement was committed, and whether applied, unless it was both.
    unusual: Map<u64, (bool, bool)>,
    #[map(name = "refunds")]
    refunds: Map<RefundKey, String>,
    /// Version 0.3's records, by ID.
    settlements: Map<String, EarlierRecord>,
    doubts: Map<LegId, (Doubt, Promise<Ref<Hold>>)>,
    resolutions: Map<LegId, LegResolution>,
    ledgers: Map<String, Connected>,
    /// For each name that was disconnected or given another mandate, the last settlement before its next one.
    #[map(name = "former")]
    former: Map<String, u64>,
    /// The number of the mandate that each name had when it was last disconnected.
    #[map(name = "disconnected")]
    disconnected: Map<String, u64>,
    /// The ledger that each known number stands for.
    names: Map<u64, String>,
    /// The names under which each mandate is connected, in order.
    #[map(name = "connected_as")]
    connected_as: Map<Ref<Mandate>, Vec<String>>,
    /// The call that waits for room at each ledger that has refused one, by its number.
    rooms: Map<u64, Promise<()>>,
    /// The settlements that wait for their `when`, by number.
    waiting: Map<u64, Waiting>,
    /// What ledgers know it by, through every restore.
    #[serde(default)]
    name: String,
    #[serde(default)]
    counts: Counts,
    #[serde(default)]
    feed: Feed,
    #[serde(default, skip_serializing_if = "is_default")]
    has_earlier: bool,
    #[serde(default)]
    restores: Restores,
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

/// A settlement's ID, and a leg's place in it.
type LegId = (String, u32);

fn new_name() -> String {
    format!("{:016x}", random())
}

#[methods]
impl Escrow {
    pub fn create() -> Ref<Self> {
        Self::born_in(incarnation())
    }

    fn born_in(born: u64) -> Ref<Self> {
        let escrow = Self {
            witness: Ref::new(Witness {}),
            numbers: Map::new(),
            records: Map::new(),
            progress: Map::new(),
            outcomes: Map::new(),
            unusual: Map::new(),
            refunds: Map::new(),
            settlements: Map::new(),
            doubts: Map::new(),
            resolutions: Map::new(),
            ledgers: Map::new(),
            former: Map::new(),
            disconnected: Map::new(),
            names: Map::new(),
            connected_as: Map::new(),
            rooms: Map::new(),
            waiting: Map::new(),
            counts: Counts { salt: random() | 1, born, admitted: 0 },
            name: new_name(),
            feed: Feed::default(),
            has_earlier: false,
            restores: Restores::default(),
        };
        escrow.set_restore_alarm();
        Ref::new(escrow)
    }

    /// Answers once every ledger has applied the outcome or been listed as in doubt, or at the decision if the
    /// settlement asks for that. A known ID is answered at once.
    pub async fn settle(this: Ref<Self>, settlement: Settlement) -> Result<Status> {
        run::settle(this, settlement, true).await
    }

    async fn await_condition(this: Ref<Self>, run: Run, when: Promise, timeout_ms: u64) -> Result<Status> {
        run.await_condition(this, when, timeout_ms).await
    }

    async fn decide(this: Ref<Self>, run: Run, checked: Option<u64>) -> Result<Status> {
        run.decide(this, checked).await
    }

    async fn give_up(this: Ref<Self>, run: Run, reason: Reason, endings: Endings) -> Result<Status> {
        run.give_up(this, reason, endings).await
    }

    async fn repeat(this: Ref<Self>, run: Run, owner: Option<String>) -> Result<Status> {
        run.repeat(this, owner).await
    }

    /// Throws in a crank of its own, so that what came before stands.
    async fn refuse(_this: Ref<Self>, error: Error) -> Result<Status> {
        sleep(Duration::ZERO).await;
        Err(error)
    }

    async fn insist(this: Ref<Self>, run: Run, decision: Decision, attempts: Vec<Attempt>) -> Result<Status> {
        run.insist(this, decision, attempts).await
    }

    pub fn status(&self, id: String) -> Option<Status> {
        self.find(&id).map(|found| self.status_of(found))
    }

    /// What ledgers' statements call this escrow.
    pub fn name(&self) -> String {
        self.name.clone()
    }

    /// The operator's word that, since a restore, every ledger has been connected, and each settlement's legs add up in
    /// their statements. It passes that on to each connected ledger, which may then `reopen`. One that answers counts
    /// as connected again. If backpressure keeps it from one, the call fails, though the rest stands.
    pub async fn reconciled(this: Ref<Self>) -> Result<()> {
        let history = incarnation();
        let (greeted, greetings): (Vec<_>, Vec<_>) = this.update(|escrow| {
            escrow.note_reconciled();
            let greet = |(name, Connected { mandate, .. }): (String, _)| {
                let greeting =
                    mandate.greet(&escrow.name, Some(true), Some(true), None, None, Some(name.clone()));
                ((name, mandate), greeting)
            };
            escrow.ledgers.iter().map(greet).unzip()
        });
        _ = timeout(2 * PATIENCE, join_all(&greetings)).await;
        if incarnation() != history {
            return Ok(());
        }
        let (mut has_connected, mut untold) = (false, Vec::new());
        for ((name, mandate), greeting) in greeted.into_iter().zip(greetings) {
            match greeting.settled() {
                Some(Ok(_)) => has_connected |= this.update(|escrow| escrow.keep_connection(&name, mandate)),
                Some(Err(error)) if error.is_backpressure() => untold.push(name),
                _ => {}
            }
        }
        if !has_connected && untold.is_empty() {
            return Ok(());
        }
        tail!(Self::finish_reconciling(this, has_connected.then_some(Review::Doubts(None)), untold))
    }

    pub fn desk(&self, this: Ref<Self>) -> Ref<Desk> {
        Ref::new(Desk { escrow: this })
    }

    pub fn reader(&self, this: Ref<Self>) -> Ref<EscrowReader> {
        Ref::new(EscrowReader { escrow: this })
    }

    /// Keeps a ledger's mandate under a name, and returns the teller that may do all that it allows. Connecting a
    /// name again, as after a restore, makes all its tellers lead to the new mandate.
    pub async fn connect(this: Ref<Self>, ledger: String, mandate: Ref<Mandate>) -> Result<Ref<Teller>> {
        if let Some(failure) = connections::connect(this, &[(ledger.clone(), mandate)], None).await?.pop() {
            bail!("{}", failure.error);
        }
        let teller = this.update(|escrow| escrow.full_teller(this, &ledger))?;
        tail!(Self::finish_connecting(this, teller, Review::Doubts(None)))
    }

    /// As `connect`, for up to 1,000 names and mandates, and with no tellers. Returns those that refused, or did not
    /// answer in time. The rest are connected.
    pub async fn connect_all(
        this: Ref<Self>,
        ledgers: Vec<(String, Ref<Mandate>)>,
    ) -> Result<Vec<Unconnected>> {
        let failures = connections::connect(this, &ledgers, Some(3 * PATIENCE)).await?;
        tail!(Self::finish_connecting_all(this, failures, Review::Doubts(None)))
    }

    async fn finish_connecting_all(
        this: Ref<Self>,
        failures: Vec<Unconnected>,
        review: Review,
    ) -> Result<Vec<Unconnected>> {
        let Some(review) = this.update(|escrow| escrow.review_slice(&review)) else { return Ok(failures) };
        sleep(Duration::ZERO).await;
        tail!(Self::finish_connecting_all(this, failures, review))
    }

    async fn finish_connecting(this: Ref<Self>, teller: Ref<Teller>, review: Review) -> Result<Ref<Teller>> {
        let Some(review) = this.update(|escrow| escrow.review_slice(&review)) else { return Ok(teller) };
        sleep(Duration::ZERO).await;
        tail!(Self::finish_connecting(this, teller, review))
    }

    async fn finish_reconciling(this: Ref<Self>, review: Option<Review>, untold: Vec<String>) -> Result<()> {
        let review = review.and_then(|review| this.update(|escrow| escrow.review_slice(&review)));
        if review.is_none() && untold.is_empty() {
            return Ok(());
        }
        // An error too comes in a crank of its own, so that what came before stands.
        sleep(Duration::ZERO).await;
        ensure!(
            review.is_some(),
            "the escrow is reconciled, but had no room to tell `{}`; call `reconciled` again",
            untold.join("`, `")
        );
        tail!(Self::finish_reconciling(this, review, untold))
    }

    /// Forgets a ledger's mandate. Settlements that have begun go on.
    pub fn disconnect(&mut self, ledger: String) {
        self.remove_ledger(&ledger);
    }

    /// For legs that code before version 0.6 recorded under a number. Says which connected ledger they are at, or with
    /// `None` that theirs is gone for good.
    pub fn identify(&mut self, number: u64, ledger: Option<String>) -> Result<()> {
        ledger.as_deref().map(|name| self.connected(name)).transpose()?;
        self.names.insert(&number, &ledger.unwrap_or(names::GONE.to_owned()));
        Ok(())
    }

    pub fn ledgers(&self, after: Option<String>, limit: Option<usize>) -> Page<Connection, String> {
        Page::of(self.ledgers.iter_after(after.as_ref()), limit, |name, Connected { currency, .. }| {
            Some(Connection { ledger: name.clone(), currency })
        })
    }

    /// A new teller for one client, which may debit only these accounts.
    pub fn teller(&self, this: Ref<Self>, ledger: String, debit: Accounts) -> Result<Ref<Teller>> {
        self.new_teller(this, ledger, debit)
    }

    /// Breaks a teller, wherever its reference is. It may be repeated.
    pub fn revoke_teller(&mut self, this: Ref<Self>, teller: Ref<Teller>) {
        if let Some(ledger) = Self::name_of(this, teller) {
            self.names.insert(&teller.fingerprint(), &ledger);
        }
        if teller.is_own() {
            teller.revoke();
        }
    }

    /// For `vatkeep apply`: whether the ledger is connected otherwise, or not at all.
    pub fn drift_of_connect(&self, _given: Ref, ledger: String, mandate: Ref<Mandate>) -> Option<Drift> {
        self.connection_drift(&ledger, Some(mandate))
    }

    /// For `vatkeep apply`: whether the teller leads nowhere.
    pub fn drift_of_teller(&self, _given: Ref, ledger: String, _debit: Accounts) -> Option<Drift> {
        let (Drift::Changed(how) | Drift::Lapsed(how) | Drift::Blocked(how)) =
            self.connection_drift(&ledger, None)?;
        Some(Drift::Blocked(how))
    }

    /// For `vatkeep apply`: revokes a desk, a reader or a teller. One that `connect` gave takes its connection with it.
    pub fn revoke_given(&mut self, this: Ref<Self>, given: Ref) {
        if let Some(ledger) = self.connected_for(this, given.cast()) {
            self.disconnect(ledger);
        }
        self.revoke_teller(this, given.cast());
        let (desk, reader) = (given.cast::<Desk>(), given.cast::<EscrowReader>());
        if desk.is_own() {
            desk.revoke();
        } else if reader.is_own() {
            reader.revoke();
        }
    }

    /// In the order in which they came, after any of version 0.3 that have not been taken over yet.
    pub fn settlements(&self, after: Option<Cursor>, limit: Option<usize>) -> Page<Status, Cursor> {
        let (earlier, numbered) = match after {
            Some(Cursor::Number(number)) => (None, number),
            Some(Cursor::Text(id)) => (Some(self.settlements.iter_after(Some(&id))), EARLIER),
            None => (Some(self.settlements.iter()), EARLIER),
        };
        let earlier = earlier.into_iter().flatten().map(|(id, record)| {
            let is_listed_later = self.numbers.contains(&self.key(&id));
            (Cursor::Text(id.clone()), (!is_listed_later).then(|| (EARLIER, record.under(&id))))
        });
        let mut progress = self.progress();
        let numbered = self
            .records
            .iter_after(Some(&numbered))
            .map(|(at, record)| (Cursor::Number(at), Some((at, record.with_progress(progress(at))))));
        let mut bytes = 0;
        let has_room = |row: &Option<(u64, Record)>| {
            bytes += row.as_ref().map_or(0, |(_, record)| record.size_bytes());
            bytes < PAGE_BYTES
        };
        Page::within(earlier.chain(numbered), limit, has_room, |_, row| {
            row.map(|(number, record)| self.show(number, record))
        })
    }

    /// Each outcome once, with its legs, in the order in which they were decided.
    pub fn outcomes(
        &self,
        after: Option<Cursor>,
        limit: Option<usize>,
        filter: Option<Filter>,
    ) -> Result<Page<Decided, Cursor>> {
        self.list_outcomes(after.as_ref(), limit, &filter.unwrap_or_default())
    }

    /// Deletes the oldest settlements, up to the one that the `next` of a page of outcomes names. Their IDs stay used.
    pub fn prune(&mut self, through: Cursor) -> Result<Pruned> {
        self.prune_outcomes(&through)
    }

    /// The escrow calls this itself, after an upgrade from version 0.3. Calling it again does no harm.
    pub async fn upkeep(this: Ref<Self>, after: Option<String>) -> Result<()> {
        let after = this.update(|escrow| escrow.adopt_slice(after.as_ref()));
        if !this.read(|escrow| escrow.has_earlier) {
            return Ok(());
        }
        sleep(if after.is_some() { Duration::ZERO } else { UPKEEP_PAUSE }).await;
        tail!(Self::upkeep(this, after))
    }

    pub fn in_doubt(&self, after: Option<LegId>, limit: Option<usize>) -> Page<Doubt, LegId> {
        Page::of(self.doubts.iter_after(after.as_ref()), limit, |_, (doubt, _)| Some(doubt))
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
        rulings::resolve(this, (id, leg), decision, note).await
    }

    /// Sends a ruling again for as long as backpressure refuses it.
    async fn deliver_ruling(
        this: Ref<Self>,
        key: LegId,
        hold: Promise<Ref<Hold>>,
        attempt: Promise<()>,
    ) -> Result<LegResolution> {
        let end = attempt.await;
        if !room::is_backpressure(&end) {
            return Ok(this.update(|escrow| escrow.confirm_ruling(&key, end.is_ok())));
        }
        sleep(Duration::from_millis(room::LONGEST_PAUSE_MS)).await;
        let attempt = this.read(|escrow| escrow.send_ruling(&key, hold));
        tail!(Self::deliver_ruling(this, key, hold, attempt))
    }

    pub fn resolutions(&self, after: Option<LegId>, limit: Option<usize>) -> Page<LegResolution, LegId> {
        Page::of(self.resolutions.iter_after(after.as_ref()), limit, |_, resolution| Some(resolution))
    }

    /// A mandate that was revoked is never connected again, though its ledger may yet be restored.
    #[on_broken]
    fn mandate_lost(&mut self, mandate: Ref, error: Error) {
        if matches!(error.code(), Some(Code::PeerRestarted { state_lost: true } | Code::PeerRetired)) {
            self.end_connections(&self.connected_as.get(&mandate.cast()).unwrap_or_default());
        }
        self.suspect_open_holds();
    }
}

impl Vat for Escrow {
    const TYPES_UNCHANGED_SINCE_SDK_3: bool = true;
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;
    /// An open settlement reads only its own record, which its own code wrote, and no ledger's.
    const DESPITE_OPEN_CALLS: &[&str] = &["Escrow.maps.records", "Escrow.maps.ledgers"];
    const DROPPED: &[&str] = &[
        "Desk.v1.tellers_only",
        "Escrow.maps.introductions",
        "Escrow.maps.conditional",
        "Escrow.v1.spare_name",
    ];
    const TAKE_OVER: Option<TakeOver> = Some(Self::take_over);

    /// Wherever one may have been lost, so may its ledgers, and their statements may lack legs that only it could list.
    fn start(args: Args) -> Result<Ref<Self>> {
        args.finish()?;
        Ok(if vatkeep_sdk::kernel_may_have_lost_state() { Self::born_in(0) } else { Self::create() })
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

    /// An undecided settlement is refunded, or dropped if its ID may have been paid. No call is left to hear the ledgers
    /// confirm, so each leg is sent the decision and also listed as in doubt.
    fn cancel(this: Ref<Self>, mut call: Cancelled) -> Result<Reply> {
        if call.method == "await_room" {
            return Err(room::has_room());
        }
        ensure!(
            matches!(
                call.method,
                "await_condition" | "decide" | "give_up" | "inquire" | "repeat" | "insist" | "close"
            ),
            "an operator cancelled `{}`",
            call.method
        );
        let mut run: Run = call.args.take("run")?;
        run.suspect_resending();
        let why = "an operator cancelled the settlement";
        this.update(|escrow| _ = escrow.waiting.remove(&run.number));
        Ok(Reply::new(&this.update(|escrow| {
            let verdict = if escrow.may_refund(&run) {
                Verdict::Refund(Reason::new(Cause::ByOperator, why))
            } else {
                Verdict::Drop
            };
            let Some(decision) = escrow.record(&run, &verdict) else { return escrow.close(&run) };
            let (mut doubts, submitted) = (Vec::new(), escrow.kept(run.number, &run.id).at);
            for (place, leg) in (0..).zip(&run.legs).filter(|(_, leg)| !leg.declined()) {
                if escrow.resolutions.get(&(run.id.clone(), place)).is_none_or(|it| Some(it.at) < submitted) {
                    leg.end(decision, &run.note);
                    doubts.push((place, why.to_owned()));
                }
            }
            escrow.doubt(&run, Some(decision), &doubts);
            escrow.close(&run)
        })))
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
    pub async fn settle(this: Ref<Self>, settlement: Settlement) -> Result<Status> {
        run::settle(this.read(|desk| desk.escrow), settlement, false).await
    }

    pub fn status(&self, id: String) -> Option<Status> {
        self.escrow.read(|escrow| escrow.status(id.clone()))
    }

    /// Whether a version before 0.6 has run any connected ledger. It fails if one is silent.
    pub async fn predates_keys(this: Ref<Self>) -> Result<bool> {
        let (names, answers): (Vec<_>, Vec<_>) = this.read(|desk| desk.escrow).read(|escrow| {
            escrow.ledgers.iter().map(|(name, ledger)| (name, ledger.mandate.predates_keys())).unzip()
        });
        _ = timeout(PATIENCE, join_all(&answers)).await;
        let says_so =
            |answer: Result<bool>| answer.unwrap_or_else(|error| error.code() == Some(Code::NoSuchMethod));
        if answers.iter().filter_map(|answer| answer.settled()).any(says_so) {
            return Ok(true);
        }
        match names.iter().zip(answers).find(|(_, answer)| answer.settled() != Some(Ok(false))) {
            Some((name, _)) => {
                bail!("the ledger `{name}` has not said how old it is; try again, or `disconnect` it")
            }
            None => Ok(false),
        }
    }
}

/// It can do nothing, so it is safe to give to ledgers. They watch it to learn that this escrow has been lost.
#[object]
pub struct Witness {}

#[methods]
impl Witness {}
