//! The vat beside a ledger, which a bank's own applications call.

mod alias_loads;
mod aliases;
mod backlog;
mod clerk;
mod core;
mod crowding;
mod errand;
mod history;
mod hubs;
mod intake;
mod lapsing;
mod limits;
mod log;
mod lots;
mod meanings;
mod notices;
mod orders;
mod pace;
mod payrolls;
mod provenance;
mod pruning;
mod queue;
mod reader;
mod requests;
mod returns;
mod review;
mod rolls;
mod runs;
mod sendings;
mod service;
mod spellings;
mod state;
mod survey;
mod trips;
mod turns;
mod waits;

use self::core::Clearing;
pub(crate) use self::core::Gift;
pub use self::core::{
    Core, CoreCalls, CorePage, CorePayment, CoreRow, CoreTerms, Details, Direction, Event, Party, Payer,
    PayerCalls, State, Verdict,
};
pub use alias_loads::KeptAlias;
use alias_loads::Rule;
use aliases::Holder;
pub use aliases::{Alias, Reveal};
use clerk::Clerk;
use errand::{Errand, Reviver};
use history::History;
pub use history::{Line, Period, Statement};
pub use hubs::Hubs;
use lots::Lots;
use notices::Notices;
pub use notices::{Notice, NoticePage};
use orders::{Kept, OrderKey};
pub use orders::{Order, Payee, Payment, Queueing};
pub use payrolls::row_id_of_0_6;
use queue::Turn;
pub use reader::{BankReader, BankReaderCalls};
pub use requests::{Request, RequestStatus};
pub use returns::Return;
pub(crate) use sendings::IdState;
use state::Record;
use survey::Surveyor;
use trips::{Client, Next, Trip};
use vatkeep_sdk::{Batch, Cancelled, Eventual, Reply, TakeOver, caller, granted, prelude::*};
pub use waits::Evidence;

use crate::{
    MAX_ID_BYTES, PATIENCE, Page, answer, check_address, check_text,
    companion::{self, Companion, Deed, Place, Reading, Sketch, be_informed, catch_up},
    hub::{self, Netted, Switch, SwitchCalls, Window},
    is_lasting,
    messages::{Checked, Demand, Mode, Outcome, RequestState, Side},
    refusal,
};

vat!(Bank, BankReader, Clearing, Clerk, Core, Payer, Counter, Errand, History, Notices, Reviver, Surveyor);

pub(crate) const GRANT: &str = "bank";
const THE_BANK: &str = "the bank";
const THE_HUB: &str = "the hub";
const NO_HUB: &str = "the bank has no hub; call `join` first";
const THE_LEDGER: &str = "the ledger";
/// For an answer that the hub itself waits for.
const RELAYED: Duration = Duration::from_secs(PATIENCE.as_secs() + 5);

/// The root. It can pay from any of the ledger's accounts that the escrow's mandate covers.
#[object]
pub struct Bank {
    place: Place,
    hub: Option<String>,
    history: Ref<History>,
    notices: Ref<Notices>,
    aliases: Map<String, Holder>,
    revoked: Map<u64, ()>,
    orders: Map<OrderKey, Kept>,
    #[section]
    #[serde(skip)]
    lots: Lots,
    /// The IDs of open orders: those that are queued, those that are requested, and both by account and deadline.
    queue: Map<Turn, String>,
    requested: Map<OrderKey, ()>,
    deadlines: Map<(u64, Time, u64), String>,
    /// Each account with an open order has an errand, which this wakes.
    watched: Map<u64, (Promise<()>, Resolver<()>)>,
    /// These three are kept for ever, or until they [lapse](lapsing): the account that each request has come to, the ID, account and amount of each of this
    /// bank's own that was paid, and the orders that must never be.
    payers: Map<String, u64>,
    paid_requests: Map<(String, u64, i64), ()>,
    voided: Map<OrderKey, ()>,
    /// The requests that this bank has made.
    sent: Map<String, RequestStatus>,
    /// The orders that have ended, and with no account the requests.
    ended: Map<(Time, u64), (Option<u64>, String)>,
    /// How many calls are taking an order, and until when the last may store it.
    #[map(name = "arriving")]
    arriving: Map<OrderKey, (u32, Moment)>,
    /// The amount and deadline that the first of those calls brought, and until when it may store them.
    #[map(name = "arriving_deadlines")]
    arriving_deadlines: Map<OrderKey, (i64, Time, Moment)>,
    /// IDs that have yet to end, and were given with several references. An escrow compares none, so only the line says which was paid.
    #[map(name = "contested")]
    contested: Map<OrderKey, ()>,
    /// The pending orders that `cancel` is voiding.
    #[map(name = "cancelling")]
    cancelling: Map<OrderKey, ()>,
    /// Those of each order that has yet to end, newest first.
    #[map(name = "sendings")]
    sendings: Map<OrderKey, Vec<sendings::Sending>>,
    /// The address of each ledger that has paid this one, by an escrow's name and its name there.
    #[map(name = "addresses")]
    addresses: Map<(String, String), Promise<String>>,
    /// The requests that no payer's bank is known to have had.
    #[map(name = "unpresented")]
    unpresented: Map<String, ()>,
    /// Those of them that one may have had.
    #[map(name = "unanswered")]
    unanswered: Map<String, ()>,
    /// The history in which each that is unpresented was made, and how often the bank had moved by then.
    #[map(name = "made_in")]
    made_in: Map<String, (u64, u64)>,
    /// The answers that calls have yet to take, for each of those that is being presented.
    #[map(name = "presentings")]
    presentings: Map<String, Vec<Promise<RequestState>>>,
    /// So are these six. The terms and the end of each request that has been pruned.
    #[map(name = "pruned_requests")]
    pruned_requests: Map<String, RequestStatus>,
    /// The bank that paid each request.
    #[map(name = "paying_banks")]
    paying_banks: Map<String, String>,
    /// The name under which each request came first, by its bank's address and its own ID.
    #[map(name = "first_names")]
    first_names: Map<(String, String), String>,
    /// Each alias with each account that it has left.
    #[map(name = "former_holders")]
    former_holders: Map<(String, u64), ()>,
    #[map(name = "paid_rows")]
    paid_rows: Map<OrderKey, Payment>,
    /// The row that has paid each payee of a payroll, or was last sent to.
    #[map(name = "claims")]
    claims: Map<payrolls::Claim, OrderKey>,
    /// The answer to the latest note of each order and request that the directory may lack.
    #[map(name = "unrecorded")]
    unrecorded: Map<log::Subject, Promise<()>>,
    /// The one errand that serves each account and request.
    #[map(name = "errands")]
    errands: Map<log::Subject, Ref<Errand>>,
    /// Each payroll's name with each account that has sent a row of it.
    #[map(name = "payroll_payers")]
    payroll_payers: Map<(String, u64), ()>,
    /// The skeleton of each alias that has a look-alike at another account.
    #[map(name = "clashes")]
    clashes: Map<String, String>,
    /// Each alias whose [skeleton](spellings) is not its key, after that skeleton.
    #[map(name = "spellings")]
    spellings: Map<(String, String), ()>,
    /// The address of each ledger that a payroll has paid, by the payroll's name, the ledger's and the escrow's.
    #[map(name = "payroll_ledgers")]
    payroll_ledgers: Map<(String, String, String), Promise<String>>,
    /// The latest of each hub.
    #[map(name = "surveys")]
    surveys: Map<String, survey::Survey>,
    /// Why each load of aliases that lost a race was refused.
    #[map(name = "refused_loads")]
    refused_loads: Map<u64, String>,
    /// The order that each account's errand is offering.
    #[map(name = "offers")]
    offers: Map<u64, service::Offer>,
    /// The first turn of those that have joined each account's queue since its errand last looked.
    #[map(name = "newcomers")]
    newcomers: Map<u64, Turn>,
    /// The split-off account that each request was passed on to. It is kept until that lapses.
    #[map(name = "passed_on")]
    passed_on: Map<String, u64>,
    /// The long ones of each order.
    #[map(name = "waits")]
    waits: Map<OrderKey, Vec<waits::Wait>>,
    /// What each account that waits for a [limit](limits) would pay, and the same in order, but for those that have been woken.
    #[map(name = "wants")]
    wants: Map<u64, limits::Want>,
    #[map(name = "limited")]
    limited: Map<(String, i64, u64), ()>,
    /// The notes of each queued payment, and once that is pruned, by when they may be dropped.
    #[map(name = "noted")]
    noted: Map<OrderKey, pruning::Noted>,
    #[map(name = "spent_notes")]
    spent_notes: Map<(Time, u64), pruning::Spent>,
    /// The IDs of the queued orders whose offers the ledger [may take](turns).
    #[map(name = "left")]
    left: Map<Turn, String>,
    /// In place of `paid_rows`, from version 0.8 on. Each is a packed [`payrolls::PaidRow`].
    #[map(name = "packed_rows")]
    packed_rows: Map<OrderKey, Bytes>,
    /// Those of its scheme that it does not send through.
    #[map(name = "other_hubs")]
    other_hubs: Map<String, ()>,
    /// Each payroll's name with each name of a ledger that its [rolls] have had, and the address that this first meant.
    #[map(name = "listed_ledgers")]
    listed_ledgers: Map<(String, String), Option<String>>,
    /// The pending rows that only their rolls have sent, each with the history in which that is so.
    #[map(name = "only_rolled")]
    only_rolled: Map<OrderKey, u64>,
    /// What each note of a dated payroll or ID is about, by the time at which it [lapses](lapsing) and the note's ID.
    #[map(name = "lapsing")]
    lapsing: Map<(Time, u64), lapsing::Subject>,
    /// Each dated request, until it lapses.
    #[map(name = "filed_requests")]
    filed_requests: Map<lapsing::RequestName, lapsing::Filed>,
    #[serde(default, rename = "request_floor")]
    request_floor: lapsing::Floor,
    serial: u64,
    /// Whether those two cover the lines that version 0.6 read, and until then the last that they do.
    #[serde(default, rename = "has_indexed")]
    has_indexed: bool,
    #[serde(default, rename = "indexed")]
    indexed: u64,
    #[serde(default, rename = "moves")]
    moves: hubs::Moves,
    #[serde(default, rename = "review")]
    review: review::Review,
    /// While errands are begun anew: the last account that has one, and then the last request.
    #[serde(default, rename = "reviving")]
    reviving: Option<(Option<u64>, Option<String>)>,
    /// While aliases are added to `spellings`, the last.
    #[serde(default, rename = "spelt")]
    spelt: Option<String>,
    /// Earlier versions indexed them by a narrower rule.
    #[serde(default, rename = "has_skeletons")]
    has_skeletons: bool,
    /// It is known that `clashes` is empty.
    #[serde(default, rename = "has_had_no_clash")]
    has_had_no_clash: bool,
    #[serde(default, rename = "backlog")]
    backlog: backlog::Backlog,
    #[serde(default, rename = "clearing")]
    clearing: Option<Ref<Clearing>>,
    #[serde(default, rename = "pace")]
    pace: pace::Pace,
    #[serde(default, rename = "crowding")]
    crowding: crowding::Crowding,
    #[serde(default, rename = "provenance")]
    provenance: provenance::Provenance,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) enum Note {
    Join(String),
    /// One with no holder is removed.
    Aliases(Vec<(String, Option<Holder>)>),
    Revoke(u64),
    /// A refund that something depends on. It could otherwise be paid, if the escrow and the ledger both lost it.
    Void(OrderKey),
    /// With its author.
    State(u64, log::State),
    FirstName((String, String), String),
    /// As `LoadBySkeletons`, of an earlier version.
    Load(u64, Vec<alias_loads::Row>),
    /// A request, and the split-off account that it is for.
    PassedOn(String, u64),
    /// As `Void`, of a dated ID whose refund the ledger has.
    Cancelled(OrderKey),
    /// The hub that it sends through, and all that it answers.
    JoinScheme(String, Vec<String>),
    /// Its settlement account.
    Core(u64),
    /// Any request that is dated up to this time may have [lapsed](lapsing).
    RequestsLapsed(u64),
    /// Under a random number.
    LoadBySkeletons(u64, Vec<alias_loads::Row>),
    /// See [`Core::upgraded`].
    Upgraded(u64),
}

impl Companion for Bank {
    type Note = Note;
    const LISTING: &str = "packed_statement";
    const EARLIER_LISTING: &str = "statement";
    type EarlierRow = history::Entry;

    fn place(&self) -> &Place {
        &self.place
    }

    fn place_mut(&mut self) -> &mut Place {
        &mut self.place
    }

    fn take_note(&mut self, this: Ref<Self>, note: Note) {
        match note {
            Note::Join(hub) => self.set_hubs(hub, &[]),
            Note::JoinScheme(hub, hubs) => self.set_hubs(hub, &hubs),
            Note::Aliases(changes) => self.take_aliases(&changes),
            Note::Load(load, rows) => self.take_load(load, &rows, Rule::Earlier),
            Note::LoadBySkeletons(load, rows) => self.take_load(load, &rows, Rule::Skeletons),
            Note::PassedOn(id, account) => self.passed_on.insert(&id, &account),
            Note::RequestsLapsed(date) => self.raise_request_floor(Time(date)),
            Note::Core(account) => self.take_core(account),
            Note::Upgraded(time) => self.take_upgraded(Time(time)),
            Note::Void(key) | Note::Cancelled(key) => {
                self.voided.insert(&key, &());
                self.nudge(key.0);
            }
            Note::Revoke(reader) => self.revoked.insert(&reader, &()),
            Note::State(author, _) if author == self.author() => {}
            Note::State(_, state) => self.take_state(this, state),
            Note::FirstName(origin, name) => self.first_names.insert(&origin, &name),
        }
    }

    fn see_note(&mut self, note: &Note, id: u64) {
        if self.place.is_new() {
            self.note_predecessor();
        }
        self.file_note(note, id);
    }

    fn pack(entry: &history::Entry) -> Bytes {
        crate::parts::pack(&entry.seen())
    }

    fn take_rows(&mut self, rows: &mut companion::Rows<'_>) {
        self.take_packed(rows);
    }

    fn has_shelved_rows(&self) -> bool {
        self.history.read(History::has_shelved_lines)
    }

    fn lack_rows(&mut self, _through: u64) {
        self.history.update(History::note_gap);
        self.miss_lines();
    }

    fn has_revoked(&self, reader: u64) -> bool {
        self.revoked.contains(&reader)
    }

    fn is_ready(&self) -> bool {
        self.review.has_ended()
    }
}

fn take_over(mut call: Cancelled) -> Result<Option<Restart>> {
    let args = &mut call.args;
    Ok(Some(match call.method {
        "follow" => {
            let args: (Option<String>, Option<usize>) = (args.take("after")?, args.take("limit")?);
            Restart::new("follow", args)
        }
        "pay" => match args.take::<Order>("order")? {
            order if payrolls::refuse_row_of_0_6(&order).is_err() => Restart::new("pay", (order,)),
            _ => return Ok(None),
        },
        "request" => Restart::new("request", (args.take::<Request>("request")?,)),
        "prune" => Restart::new("prune", (args.take::<Time>("before")?,)),
        "prompt" => Restart::new("chase", (args.take::<String>("id")?,)),
        _ => return companion::take_over(call),
    }))
}

impl Vat for Bank {
    /// Version 0.6 cannot read a request that has `failed`. Each call that would is taken over.
    /// Only `prune` reads what lapses, and it is taken over too. No call reads another's clerk.
    const DESPITE_OPEN_CALLS: &[&str] =
        &["Bank.maps.lapsing", "Clerk", "Bank.maps.sent", "History.maps.lines", "Notices.maps.rows"];
    const TAKE_OVER: Option<TakeOver> = Some(take_over);

    fn start(mut args: Args) -> Result<Ref<Self>> {
        let place = Place::new(args.take("ledger")?);
        args.finish()?;
        let (history, notices) = (Ref::new(History::new()), Ref::new(Notices::new()));
        let (hub, aliases, revoked, orders, queue, requested, deadlines, watched) = Default::default();
        let (payers, paid_requests, voided, sent, ended, serial) = Default::default();
        let this = Ref::new(Self {
            place,
            hub,
            history,
            notices,
            aliases,
            revoked,
            orders,
            queue,
            requested,
            deadlines,
            watched,
            payers,
            paid_requests,
            voided,
            sent,
            ended,
            other_hubs: Map::new(),
            moves: hubs::Moves::default(),
            lots: Lots::default(),
            arriving: Map::new(),
            arriving_deadlines: Map::new(),
            contested: Map::new(),
            cancelling: Map::new(),
            sendings: Map::new(),
            addresses: Map::new(),
            unpresented: Map::new(),
            unanswered: Map::new(),
            made_in: Map::new(),
            presentings: Map::new(),
            pruned_requests: Map::new(),
            paying_banks: Map::new(),
            first_names: Map::new(),
            former_holders: Map::new(),
            paid_rows: Map::new(),
            claims: Map::new(),
            serial,
            has_indexed: true,
            indexed: 0,
            unrecorded: Map::new(),
            errands: Map::new(),

            review: review::Review::default(),
            reviving: None,
            spelt: None,
            has_skeletons: true,
            has_had_no_clash: true,
            clashes: Map::new(),
            backlog: backlog::Backlog::Nothing,
            clearing: None,
            pace: pace::Pace::default(),
            crowding: crowding::Crowding::default(),
            provenance: provenance::Provenance::default(),
            spellings: Map::new(),
            payroll_payers: Map::new(),
            surveys: Map::new(),
            payroll_ledgers: Map::new(),
            refused_loads: Map::new(),
            offers: Map::new(),
            passed_on: Map::new(),
            waits: Map::new(),
            packed_rows: Map::new(),
            left: Map::new(),
            lapsing: Map::new(),
            filed_requests: Map::new(),
            request_floor: lapsing::Floor::default(),
            listed_ledgers: Map::new(),
            only_rolled: Map::new(),
            noted: Map::new(),
            wants: Map::new(),
            limited: Map::new(),
            spent_notes: Map::new(),
            newcomers: Map::new(),
        });
        Clearing::add_to(this);
        Ref::new(Counter { bank: this }).grant_as(GRANT);
        Ref::revives(Ref::new(Counter { bank: this }));
        this.wake_at_group_end();
        Ok(this)
    }

    fn upgrade(this: Ref<Self>, args: Args) -> Result<()> {
        Clearing::add_to(this);
        Ref::revives(Ref::new(Counter { bank: this }));
        this.update(|bank| {
            bank.reviving = Some((None, None));
            (!bank.has_skeletons).then(|| bank.respell());
        });
        this.read(|bank| bank.history).update(History::note_upgrade);
        this.read(|bank| bank.is_ready().then(|| bank.place.party.call::<()>("resume_offers", ())));
        this.wake_at_group_end();
        args.finish()
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        if let Some(at) = this.update(|bank| bank.place.note_trap(&failure)) {
            Ref::new(Reviver { bank: this, at }).wake_at_group_end();
        }
        Ok(())
    }

    fn cancel(this: Ref<Self>, mut call: Cancelled) -> Result<Reply> {
        match call.method {
            "work" | "work_on" => this.wake_at_group_end(),
            "step" => call.target.cast::<Errand>().wake_at_group_end(),
            "sweep" => call.target.cast::<Clearing>().wake_at_group_end(),
            "revive" => call.target.cast::<Reviver>().wake_at_group_end(),
            "serve" => call.target.cast::<Clerk>().wake_at_group_end(),
            "paying_many" | "carry" => clerk::carry(this, call.args.take("trip")?),
            "paying" => {
                clerk::carry(this, call.args.take::<Trip>("trip")?.without_client());
                return Ok(Reply::new(&Promise::<Payment>::rejected(crate::cancelled("pay"))));
            }
            "paying_rows" => {
                let (roll, error) = (call.args.take::<rolls::Roll>("roll")?, crate::cancelled("pay_rows"));
                this.update(|bank| bank.abandon_lot(roll.lot, &error));
                return Ok(Reply::new(&Promise::<Vec<bool>>::rejected(error)));
            }
            method => return Err(crate::cancelled(method)),
        }
        Ok(Reply::new(&()))
    }
}

#[methods]
impl Bank {
    /// What the hub's operator gives to `admit`.
    pub fn address(&self) -> String {
        vatkeep_sdk::address()
    }

    /// Pays through the hub at this address from now on, and answers only that one.
    pub async fn join(this: Ref<Self>, hub: String) -> Result<()> {
        check_address(&hub)?;
        companion::note(this, &Note::Join(hub)).await
    }

    /// As `join`, once that hub can pay for this bank. It also answers the scheme's other `hubs`.
    pub async fn join_scheme(this: Ref<Self>, hub: String, hubs: Vec<String>) -> Result<()> {
        hubs::join(this, &hub, &hubs).await
    }

    pub async fn hubs(this: Ref<Self>) -> Result<Hubs> {
        be_informed(this).await.map(|()| this.read(Self::show_hubs))
    }

    /// Has a hub connect the ledger, with the mandate that is shared with its escrow. With `anew` it does so again, as for a renewed mandate.
    /// With a `name`, it fails unless the hub knows the bank by that.
    pub async fn enlist(
        this: Ref<Self>,
        hub: String,
        anew: Option<bool>,
        name: Option<String>,
    ) -> Result<()> {
        hubs::enlist(this, &hub, anew == Some(true), name.as_deref()).await
    }

    /// Sets all or none. An alias that leads to another account moves only if its row names that.
    pub async fn set_aliases(this: Ref<Self>, aliases: Vec<Alias>) -> Result<()> {
        let (load, recorded, _) = alias_loads::begin(this, &aliases, false).await?;
        tail!(Self::end_load(this, load, recorded))
    }

    /// The same, but it undoes no change: it leaves out each alias that its account has, or has had, and returns those.
    pub async fn add_aliases(this: Ref<Self>, aliases: Vec<Alias>) -> Result<Vec<KeptAlias>> {
        let (load, recorded, kept) = alias_loads::begin(this, &aliases, true).await?;
        tail!(Self::end_adding(this, load, recorded, kept))
    }

    async fn end_adding(
        this: Ref<Self>,
        load: u64,
        recorded: Promise<()>,
        kept: Vec<KeptAlias>,
    ) -> Result<Vec<KeptAlias>> {
        alias_loads::end(this, load, recorded).await.map(|()| kept)
    }

    async fn end_load(this: Ref<Self>, load: u64, recorded: Promise<()>) -> Result<()> {
        alias_loads::end(this, load, recorded).await
    }

    pub async fn remove_aliases(this: Ref<Self>, aliases: Vec<String>) -> Result<()> {
        alias_loads::remove(this, &aliases).await
    }

    /// Asks the bank of `ALIAS@BANK` whether that is this name's.
    pub async fn check_payee(this: Ref<Self>, to: String, name: Option<String>) -> Result<Checked> {
        Ok(aliases::look_up(this, &to, name.as_deref(), None).await?.1)
    }

    /// Answers with the outcome, or once the directory has an order for the queue. It may be repeated.
    pub async fn pay(this: Ref<Self>, order: Order) -> Result<Eventual<Payment>> {
        if order.details.is_some() {
            return core::pay(this, &order).await;
        }
        match this.update(|bank| bank.begin_trip(this, [(0, &order)].into_iter(), Client::Caller)) {
            Next::Wait(trip) => tail!(Self::paying(this, trip)),
            Next::End(None) => {}
            end => return Ok(end.into_answer()),
        }
        let take = async |arrival| intake::pay(this, &order, arrival).await;
        payrolls::refuse_row_of_0_6(&order)?;
        intake::receive(this, &order, take).await.map(Eventual::Now)
    }

    #[batch(pay)]
    async fn pay_many(this: Ref<Self>, batch: Batch<(Order,), Payment>) {
        let orders = || batch.items.iter().map(|it| (it.place, &it.args.0));
        if let Some(trip) = Self::take_orders(this, orders, batch.answers) {
            tail!(Self::paying_many(this, trip));
        }
    }

    async fn paying(this: Ref<Self>, trip: Trip) -> Result<Eventual<Payment>> {
        trip.wait(this).await;
        match this.update(|bank| bank.carry_on(this, &trip)) {
            Next::Wait(trip) => tail!(Self::paying(this, trip)),
            end => Ok(end.into_answer()),
        }
    }

    async fn paying_many(this: Ref<Self>, trip: Trip) {
        trip.wait(this).await;
        if let Next::Wait(trip) = this.update(|bank| bank.carry_on(this, &trip)) {
            tail!(Self::paying_many(this, trip));
        }
    }

    /// As `pay`, for a row of a payroll. If that has paid the payee before, on any terms, this gives that payment.
    /// `others` has the row's ID at each other account that has sent the payroll. A refund of any stands too.
    pub async fn pay_row(
        this: Ref<Self>,
        order: Order,
        others: Option<Vec<(u64, String)>>,
    ) -> Result<Payment> {
        ensure!(order.deadline.is_none(), "a payroll's row has no `deadline`");
        payrolls::receive(this, &order, &others.unwrap_or_default()).await
    }

    /// Pays those of one account's rows of one payroll that are plainly new, and says which. Give any other to `pay_row`.
    pub async fn pay_rows(this: Ref<Self>, orders: Vec<Order>) -> Result<Vec<bool>> {
        let Some(roll) = rolls::begin(this, &orders).await? else { return Ok(vec![false; orders.len()]) };
        tail!(Self::paying_rows(this, roll, orders.len()))
    }

    async fn paying_rows(this: Ref<Self>, roll: rolls::Roll, count: usize) -> Result<Vec<bool>> {
        let paid = rolls::pay(this, &roll).await;
        Ok((0..count).map(|place| paid.contains(&(place as u8))).collect())
    }

    /// The accounts that have sent rows of a payroll.
    pub async fn payroll_payers(this: Ref<Self>, name: String) -> Result<Vec<u64>> {
        check_text("a payroll's name", &name, MAX_ID_BYTES)?;
        payrolls::know_all_rows(this).await?;
        Ok(this.read(|bank| bank.payers_of(&name)))
    }

    /// The payment of each of these rows that has been paid.
    pub async fn paid_rows(this: Ref<Self>, account: u64, ids: Vec<String>) -> Result<Vec<Option<Payment>>> {
        payrolls::paid(this, account, &ids).await
    }

    /// If it is open and `wait` is true, this waits a while for its end.
    pub async fn payment(
        this: Ref<Self>,
        account: u64,
        id: String,
        wait: Option<bool>,
    ) -> Result<Option<Payment>> {
        let key = &(account, id);
        check_text("an ID", &key.1, MAX_ID_BYTES)?;
        payrolls::probe(this, key).await;
        let payment = state::show(this, key, wait == Some(true)).await?;
        log::recorded(this, &[log::of_order(key)]).await?;
        let Some(payment) = payment else { return Ok(None) };
        orders::with_known_terms(payment).await.map(Some)
    }

    /// What a payment waited for here, if it was slow. Only the payer's account counts, since a bank has one ledger.
    pub fn evidence(&self, id: String, payer: Option<Side>) -> Option<Evidence> {
        let account = payer.filter(|_| id.len() <= MAX_ID_BYTES)?.account;
        self.evidence_of(&(account, id))
    }

    /// An account's queue, in the order in which it is paid.
    pub async fn queued(
        this: Ref<Self>,
        account: u64,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Page<Payment, String>> {
        catch_up(this).await?;
        log::show_page(this, queue::list(this, account, after.as_deref(), limit).await?).await
    }

    /// Ends a queued payment. If it has been paid first, the answer says so.
    pub async fn cancel(this: Ref<Self>, account: u64, id: String) -> Result<Payment> {
        let key = &(account, id);
        check_text("an ID", &key.1, MAX_ID_BYTES)?;
        if let Record::Details(_) = this.read(|bank| bank.state_of(key)) {
            core::cancel(this, key).await?;
            if let Some(payment) = this.read(|bank| bank.known_outcome(key)) {
                return orders::with_known_terms(payment).await;
            }
        }
        let payment = orders::conclude(this, key, Mode::Void).await?;
        if payment.outcome == Outcome::Refunded {
            companion::note(this, &lapsing::note_of_void(this, payment.key()).await).await?;
        }
        orders::with_known_terms(payment).await
    }

    pub async fn return_payment(this: Ref<Self>, terms: Return) -> Result<Payment> {
        orders::with_known_terms(returns::make(this, &terms).await?).await
    }

    /// Answers once the payer's bank has it. A repeat asks that bank how it stands.
    pub async fn request(this: Ref<Self>, request: Request) -> Result<RequestStatus> {
        requests::send(this, &request).await
    }

    /// The requests that an account has yet to accept or decline.
    pub async fn requests(
        this: Ref<Self>,
        account: u64,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Page<Payment, String>> {
        catch_up(this).await?;
        log::show_page(this, this.read(|bank| bank.list_requests(account, after.as_deref(), limit))?).await
    }

    /// Pays a request. If funds are short this fails, and the request stays open.
    pub async fn accept(this: Ref<Self>, account: u64, id: String) -> Result<Payment> {
        requests::check_is_request(&id)?;
        orders::conclude(this, &(account, id), Mode::Offer).await
    }

    pub async fn decline(this: Ref<Self>, account: u64, id: String) -> Result<Payment> {
        requests::check_is_request(&id)?;
        Self::cancel(this, account, id).await
    }

    /// One account's lines, in the ledger's order.
    pub async fn statement(
        this: Ref<Self>,
        account: u64,
        period: Option<Period>,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Statement> {
        catch_up(this).await?;
        funds(this, account).await?;
        history::statement(this, account, period.unwrap_or_default(), after.as_deref(), limit).await
    }

    /// An account's balance after every line up to that time.
    pub async fn balance_at(this: Ref<Self>, account: u64, time: Time) -> Result<i64> {
        history::balance_at(this, account, time).await
    }

    /// The ledger's.
    pub async fn currency(this: Ref<Self>) -> Result<Option<String>> {
        let summary = this.read(|bank| bank.place.party).call::<Summary>("summary", ());
        Ok(answer(THE_LEDGER, PATIENCE, summary).await?.currency)
    }

    pub async fn ledger_address(this: Ref<Self>) -> Result<String> {
        answer(THE_LEDGER, PATIENCE, this.read(|bank| bank.place.party).call("address", ())).await
    }

    /// The notices after a cursor. If there are none, it waits a while for one.
    pub async fn follow(this: Ref<Self>, after: Option<String>, limit: Option<usize>) -> Result<NoticePage> {
        let page = notices::follow(this.read(|bank| bank.notices), after.as_deref(), limit).await?;
        let payments = page.rows.iter().filter_map(|it| it.payment.as_ref());
        log::recorded(this, &Vec::from_iter(payments.map(|it| log::of_order(&it.key())))).await.map(|()| page)
    }

    /// This bank's position in one of the hub's windows, or in the open one.
    pub async fn window(this: Ref<Self>, number: Option<u64>) -> Result<Window> {
        answer(THE_HUB, RELAYED, switch(this).await?.with_expiry(PATIENCE).window(number)).await
    }

    /// What that position is the sum of.
    pub async fn window_payments(
        this: Ref<Self>,
        number: u64,
        after: Option<u64>,
        limit: Option<usize>,
    ) -> Result<Page<Netted, u64>> {
        answer(
            THE_HUB,
            RELAYED,
            switch(this).await?.with_expiry(PATIENCE).window_payments(number, after, limit),
        )
        .await
    }

    /// Deletes lines, notices, and the payments and requests that ended before a time. Repeat it until it returns true.
    pub async fn prune(this: Ref<Self>, before: Time) -> Result<bool> {
        ensure!(before <= now(), "that time has yet to come");
        if !this.read(Self::is_ready) {
            catch_up(this).await?;
        }
        match this.update(|bank| bank.index_rows() && bank.prune_slice(before) && bank.prune_details(before))
        {
            true => lapsing::prune(this, before).await,
            false => Ok(false),
        }
    }

    pub fn reader(&self, this: Ref<Self>) -> Ref<BankReader> {
        companion::give(&self.place, |id| BankReader { of: (this, id) })
    }

    /// Has a core keep the bank's accounts, and settle them all through this one of the ledger's.
    pub async fn use_core(this: Ref<Self>, account: u64) -> Result<()> {
        core::adopt(this, account).await
    }

    pub async fn core(this: Ref<Self>) -> Result<Ref<Core>> {
        core::give(this, Gift::Core).await
    }

    /// A reference that can only pay, from these ranges of accounts. With `holders`, only from those accounts of a core.
    pub async fn payer(
        this: Ref<Self>,
        accounts: Vec<(u64, u64)>,
        holders: Option<Vec<String>>,
    ) -> Result<Ref<Payer>> {
        core::give(this, Gift::payer(accounts, holders)?).await
    }

    /// Every payment with details under this ID, in or out.
    pub async fn look_up(this: Ref<Self>, id: String) -> Result<Vec<CorePayment>> {
        core::look_up(this, &id).await
    }

    /// The payments whose details both banks have lost.
    pub async fn without_details(
        this: Ref<Self>,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Page<CorePayment, String>> {
        core::without_details(this, after.as_deref(), limit).await
    }

    /// Takes one off that list.
    pub fn dismiss(&self, key: String) -> Result<()> {
        self.clearing().update(|it| it.dismiss(&key))
    }

    /// Revokes a reader, a core's reference or a payer.
    pub async fn revoke_given(this: Ref<Self>, given: Ref<BankReader>) -> Result<()> {
        companion::take_back(this, given.cast::<Core>(), |core| core.of.1, Note::Revoke).await?;
        companion::take_back(this, given.cast::<Payer>(), |payer| payer.of.1, Note::Revoke).await?;
        companion::take_back(this, given, |reader| reader.of.1, Note::Revoke).await
    }

    /// Each round is a new call, so an upgrade's code takes over at the next.
    #[on_group_end]
    async fn work(this: Ref<Self>) {
        let round = this.update(|bank| bank.place.begin_round());
        let reading = companion::read(this, round).await;
        tail!(Self::work_on(this, round, reading))
    }

    async fn work_on(this: Ref<Self>, round: u64, mut reading: Reading) {
        if matches!(reading, Reading::Busy | Reading::Quiet) {
            this.update(|bank| bank.review_provenance(this));
            reading = review::go_on(this).await.unwrap_or(reading);
        }
        if this.update(|bank| {
            bank.lots.end_overdue_sendings()
                && bank.revive_errands(this)
                && bank.index_rows()
                && bank.note_backlog()
                && bank.index_spellings()
        }) {
            companion::rest(this, round, reading).await;
        }
        if companion::is_latest(this, round) {
            this.wake_at_group_end();
        }
    }

    fn author(&self) -> u64 {
        self.notices.read(Notices::history)
    }

    fn is_from_0_6(&self) -> bool {
        self.notices.read(Notices::are_from_0_6)
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn note_end(&mut self, account: Option<u64>, id: &str) {
        let serial = self.next_serial();
        self.ended.insert(&(now(), serial), &(account, id.to_owned()));
    }
}

#[record]
struct Summary {
    #[serde(default)]
    currency: Option<String>,
}

#[record]
struct Funds {
    balance: i64,
    held: i64,
    #[serde(default)]
    incoming: i64,
}

async fn funds(bank: Ref<Bank>, account: u64) -> Result<Funds> {
    answer(THE_LEDGER, PATIENCE, bank.read(|bank| bank.place.party).call("balance", (account,))).await
}

/// `None` if the ledger lacks the account.
async fn funds_if_any(bank: Ref<Bank>, account: u64) -> Result<Option<Funds>> {
    match funds(bank, account).await {
        Err(error) if is_lasting(&error) => Ok(None),
        answer => answer.map(Some),
    }
}

async fn switch(bank: Ref<Bank>) -> Result<Ref<Switch>> {
    be_informed(bank).await?;
    let address = bank.read(|bank| bank.hub.clone()).ok_or(NO_HUB)?;
    Ok(granted(&address, hub::GRANT))
}

/// A cursor that is two numbers.
fn parse_cursor(text: &str) -> Result<(u64, u64)> {
    let numbers =
        text.split_once('-').and_then(|(first, second)| first.parse().ok().zip(second.parse().ok()));
    numbers.ok_or_else(|| "this cursor is not the `next` of a page".into())
}

/// Where the hub calls, for other banks.
#[object]
pub struct Counter {
    bank: Ref<Bank>,
}

async fn called_by_hub(counter: Ref<Counter>) -> Result<Ref<Bank>> {
    let (bank, caller) = (counter.read(|counter| counter.bank), caller());
    be_informed(bank).await?;
    check_is_hub(bank, caller).map(|()| bank)
}

fn check_is_hub(bank: Ref<Bank>, caller: Option<String>) -> Result<()> {
    match caller.is_some_and(|it| bank.read(|bank| bank.answers(&it))) {
        true => Ok(()),
        false => Err(refusal("not_allowed", "that bank has not joined this hub")),
    }
}

#[methods]
impl Counter {
    /// For the kernel.
    pub async fn revive(this: Ref<Self>, deed: Deed) -> Result<Option<Ref<BankReader>>> {
        vatkeep_sdk::check_is_kernel()?;
        tail!(Self::give_again(this, deed))
    }

    /// For the kernel.
    pub async fn revive_sketch(this: Ref<Self>, sketch: Sketch) -> Result<Option<Ref<BankReader>>> {
        vatkeep_sdk::check_is_kernel()?;
        tail!(Self::redraw(this, sketch))
    }

    async fn redraw(this: Ref<Self>, sketch: Sketch) -> Result<Option<Ref<BankReader>>> {
        match companion::redraw(this.read(|it| it.bank), &sketch, |it: &BankReader| it.of.1).await? {
            Some(deed) => tail!(Self::give_again(this, deed)),
            None => tail!(Self::redraw(this, sketch)),
        }
    }

    /// For the kernel.
    pub async fn draw_deed(this: Ref<Self>, given: Ref<BankReader>) -> Result<()> {
        vatkeep_sdk::check_is_kernel()?;
        tail!(Self::draw_when_ready(this, given))
    }

    async fn draw_when_ready(this: Ref<Self>, given: Ref<BankReader>) -> Result<()> {
        if !companion::draw_deed(this.read(|it| it.bank), given, |it| it.of.1).await {
            tail!(Self::draw_when_ready(this, given));
        }
        Ok(())
    }

    async fn give_again(this: Ref<Self>, deed: Deed) -> Result<Option<Ref<BankReader>>> {
        let bank = this.read(|it| it.bank);
        let make = || match &deed.gift {
            Some(gift) => gift.make(bank, &deed).cast(),
            None => Ref::with_deed(BankReader { of: (bank, deed.reader) }, &deed),
        };
        match companion::revive(bank, &deed, make).await {
            Some(answer) => answer,
            None => tail!(Self::give_again(this, deed)),
        }
    }

    /// Any member may ask, since a hub does before the bank has joined it.
    pub async fn ledger_address(this: Ref<Self>) -> Result<String> {
        Bank::ledger_address(this.read(|counter| counter.bank)).await
    }

    pub async fn find(this: Ref<Self>, alias: String, name: Option<String>) -> Result<(u64, Checked)> {
        called_by_hub(this).await?.read(|bank| bank.holder(&alias)?.check(name.as_deref()))
    }

    /// For each packed list of aliases, a packed list of what it has found.
    pub async fn find_all(this: Ref<Self>, lists: Vec<Bytes>) -> Result<Vec<Bytes>> {
        Ok(called_by_hub(this).await?.read(|bank| bank.accounts_of(&lists)))
    }

    /// Takes a letter from the bank that the hub calls `from`, to this one's name there. One that comes during a restore is sent again.
    pub fn deliver(&self, from: String, letter: Bytes, to: Option<String>) -> Result<Bytes> {
        if !self.bank.read(|bank| bank.place.is_informed()) {
            return Err(crate::for_now("unavailable", "that bank was restored, and waits for its directory"));
        }
        check_is_hub(self.bank, caller())?;
        core::receive(self.bank, (&from, &to), &letter)
    }

    pub async fn present(this: Ref<Self>, from: String, demand: Demand) -> Result<RequestState> {
        requests::receive(called_by_hub(this).await?, &from, &demand, None).await
    }

    /// For a request whose alias is at the bank that this one's ledger was split off from.
    pub async fn present_to(
        this: Ref<Self>,
        from: String,
        account: u64,
        demand: Demand,
    ) -> Result<RequestState> {
        requests::receive(called_by_hub(this).await?, &from, &demand, Some(account)).await
    }

    pub async fn prompt(this: Ref<Self>, id: String) -> Result<()> {
        let bank = called_by_hub(this).await?;
        check_text("an ID", &id, MAX_ID_BYTES)?;
        requests::chase(bank, &id).await;
        Ok(())
    }

    /// Takes over a `prompt`, whose caller is no longer known.
    async fn chase(this: Ref<Self>, id: String) {
        requests::chase(this.read(|counter| counter.bank), &id).await;
    }
}
