//! The vat beside an escrow. It pays for its member banks, passes their messages to each other, and nets their positions.
//!
//! Banks call it by its grant, so nothing has to be passed again after a restore. A bank can debit only its own ledger.

mod aliases;
mod earlier_rounds;
mod lists;
mod members;
mod moves;
mod requests;
mod scheme;
mod tracing;
mod transfers;
mod windows;

use aliases::AliasRound;
use earlier_rounds::EarlierRound;
use lists::{Relay, TransferList, TransferRound};
pub use members::Admission;
use members::{Member, Seats, check_seat, counter};
pub(crate) use moves::CONNECTING;
pub(crate) use scheme::MOST_HUBS;
use scheme::Peer;
use vatkeep_sdk::{Cancelled, Reply, TakeOver, caller, prelude::*, serde::de::IgnoredAny};
use windows::{Closed, Decided, Windows};
pub use windows::{Netted, Position, Window};

use crate::{
    PATIENCE, Page, answer,
    bank::{CounterCalls, IdState},
    check_address,
    companion::{self, Companion, Deed, Place, Reading, Rows, Sketch, admit, be_informed, catch_up},
    messages::{Checked, Demand, End, Relayed, RequestState, Resolved, Side, Status, Transfer, Unended},
    ms_since,
    parts::{Part, pack},
    refusal,
    spacing::Spacing,
};

vat!(Hub, AliasRound, EarlierRound, HubReader, Peer, Relay, Switch, TransferList, TransferRound, Windows);

pub(crate) const GRANT: &str = "hub";
/// Each is more than any bank needs, and far less than a message may have.
const MOST_TEXT_BYTES: usize = 512;
const MOST_NAMES: usize = 2000;
const MOST_LETTER_BYTES: usize = 3 << 19;
/// How long a reader waits for a window that is being closed.
const CLOSING: Duration = Duration::from_secs(2);

/// The root, for the escrow's operator.
#[object]
pub struct Hub {
    place: Place,
    windows: Ref<Windows>,
    /// Each admitted bank's address by its ledger's name, and the reverse. Only [`Self::seats`] give authority.
    banks: Map<String, String>,
    names: Map<String, String>,
    /// These follow splits, so no new payment is made with them.
    tellers: Map<String, Ref>,
    revoked: Map<u64, ()>,
    /// The name that each expelled bank had.
    #[map(name = "former")]
    former: Map<String, String>,
    #[map(name = "home_tellers")]
    home_tellers: Map<String, Ref>,
    /// The scheme's other hubs.
    #[map(name = "peers")]
    peers: Map<String, ()>,
    /// How many windows the scheme had closed before this hub's first. `None` until it has [entered](scheme).
    #[serde(default, rename = "offset")]
    offset: Option<u64>,
    #[serde(default, rename = "admits_members")]
    admits_members: bool,
    /// Those that have yet to leave.
    #[serde(default, rename = "alias_round")]
    alias_round: Option<Ref<AliasRound>>,
    #[serde(default, rename = "transfer_round")]
    earlier_round: Option<Ref<EarlierRound>>,
    #[serde(default, rename = "open_round")]
    transfer_round: Option<Ref<TransferRound>>,
    #[serde(default, rename = "alias_spacing")]
    alias_spacing: Spacing,
    #[serde(default, rename = "transfer_spacing")]
    transfer_spacing: Spacing,
    /// After a trap, the next round waits until then.
    #[serde(default, rename = "pause")]
    pause: Option<Moment>,
    #[section]
    #[serde(default, rename = "seats")]
    seats: Seats,
    /// The names of the banks that are known to take their own name with a letter.
    #[map(name = "upgraded_banks")]
    upgraded_banks: Map<String, ()>,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) enum Note {
    /// With no address, it is expelled.
    Member(String, Option<String>),
    Revoke(u64),
    Closed(Closed),
    /// With the last try before its cut.
    ClosedAfter(Closed, Option<u64>),
    /// All the scheme's hubs.
    Link(Vec<String>),
    /// It changes nothing. Once the directory has it, that has the earlier ones.
    Greeted,
    /// With its offset. Only the first counts.
    Entered(u64),
    AdmitMembers(bool),
    /// A name, and the bank of the member that goes by it.
    Expelled(String, Option<String>),
    /// A member's bank has asked for its name. That counts only if nothing earlier in the log forbids it.
    Enlisted(String, String),
    /// As `Expelled`, by another hub. That does not count against what this one's operator has admitted.
    Dismissed(String, Option<String>),
}

impl Companion for Hub {
    type Note = Note;
    const LISTING: &str = "packed_commits";
    const EARLIER_LISTING: &str = "tried_outcomes";
    type EarlierRow = Decided;

    fn place(&self) -> &Place {
        &self.place
    }

    fn place_mut(&mut self) -> &mut Place {
        &mut self.place
    }

    fn take_note(&mut self, _: Ref<Self>, note: Note) {
        match note {
            Note::Member(name, bank) => self.set_member(&name, bank.as_ref()),
            Note::Dismissed(name, _) if self.has_chosen(&name) => {}
            Note::Expelled(name, members_bank) | Note::Dismissed(name, members_bank) => {
                members_bank.filter(|_| !self.banks.contains(&name)).inspect(|bank| self.bar(bank));
                self.set_member(&name, None);
            }
            Note::Enlisted(name, bank) if self.is_open_to(&name, &bank) => {
                self.set_member(&name, Some(&bank));
                self.seats.enlisted.insert(&name, &());
            }
            Note::Enlisted(..) => {}
            Note::Revoke(reader) => self.revoked.insert(&reader, &()),
            Note::Closed(closed) => self.windows.update(|windows| windows.recover(&closed, None)),
            Note::ClosedAfter(closed, last) => self.windows.update(|windows| windows.recover(&closed, last)),
            Note::Link(hubs) => self.set_peers(&hubs),
            Note::Greeted => {}
            Note::Entered(offset) => _ = self.offset.get_or_insert(offset),
            Note::AdmitMembers(admits) => self.admits_members = admits,
        }
    }

    fn pack(outcome: &Decided) -> Bytes {
        outcome.pack()
    }

    fn take_rows(&mut self, rows: &mut Rows<'_>) {
        rows.leave(self.windows.update(|windows| windows.count(rows.clone())));
    }

    fn has_shelved_rows(&self) -> bool {
        self.windows.read(Windows::has_shelved_payments)
    }

    fn lack_rows(&mut self, through: u64) {
        let has_members = self.banks.iter().next().is_some();
        self.windows.update(|windows| windows.begin_after(through, has_members));
    }

    fn has_revoked(&self, reader: u64) -> bool {
        self.revoked.contains(&reader)
    }
}

impl Vat for Hub {
    const TAKE_OVER: Option<TakeOver> = Some(companion::take_over);

    fn start(mut args: Args) -> Result<Ref<Self>> {
        let place = Place::new(args.take("escrow")?);
        args.finish()?;
        let (banks, names, tellers, revoked, former) = Default::default();
        let this = Ref::new(Self {
            place,
            windows: Windows::create(),
            banks,
            names,
            tellers,
            revoked,
            former,
            home_tellers: Map::new(),
            peers: Map::new(),
            offset: None,
            admits_members: false,
            alias_round: None,
            earlier_round: None,
            transfer_round: None,
            alias_spacing: Spacing::default(),
            transfer_spacing: Spacing::default(),
            pause: None,
            seats: Seats::default(),
            upgraded_banks: Map::new(),
        });
        Ref::new(Switch { hub: this }).grant_as(GRANT);
        Ref::new(Peer { hub: this }).grant_as(scheme::GRANT);
        Ref::revives(Ref::new(Switch { hub: this }));
        this.wake_at_group_end();
        Ok(this)
    }

    fn upgrade(this: Ref<Self>, args: Args) -> Result<()> {
        this.read(|hub| hub.windows).update(Windows::note_upgrade);
        this.update(|hub| {
            hub.seats.check_from("");
            hub.pause = None;
        });
        Ref::new(Peer { hub: this }).grant_as(scheme::GRANT);
        Ref::revives(Ref::new(Switch { hub: this }));
        this.wake_at_group_end();
        args.finish()
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        if let Some(at) = this.update(|hub| hub.place.note_trap(&failure)) {
            this.update(|hub| hub.pause = Some(at));
            this.wake_at_group_end();
        }
        Ok(())
    }

    fn cancel(this: Ref<Self>, call: Cancelled) -> Result<Reply> {
        match call.method {
            "work" | "work_on" => this.wake_at_group_end(),
            "ask_banks" => call.target.cast::<AliasRound>().wake_at_group_end(),
            "ask_escrow" => call.target.cast::<TransferRound>().wake_at_group_end(),
            method => return Err(crate::cancelled(method)),
        }
        Ok(Reply::new(&()))
    }
}

#[methods]
impl Hub {
    /// What a bank gives to `join`.
    pub fn address(&self) -> String {
        vatkeep_sdk::address()
    }

    /// Lets the bank at this address pay from the ledger that the escrow connects under this name, if that is its own.
    pub async fn admit(this: Ref<Self>, ledger: String, bank: String) -> Result<()> {
        members::admit(this, &ledger, &bank).await
    }

    /// Keeps the name's bank out until it is admitted again, whether or not it has come yet.
    pub async fn expel(this: Ref<Self>, ledger: String) -> Result<()> {
        members::expel(this, &ledger).await
    }

    /// For `vatkeep apply`: how each of these names and banks stands. It changes nothing.
    pub async fn admissions(this: Ref<Self>, banks: Vec<(String, String)>) -> Result<Vec<Admission>> {
        members::admissions(this, &banks).await
    }

    /// Says whether any member's vat `bank` that enlists is admitted, under that member's name. Those that have been stay.
    pub async fn admit_members(this: Ref<Self>, admits: bool) -> Result<()> {
        companion::note(this, &Note::AdmitMembers(admits)).await
    }

    pub async fn admits_members(this: Ref<Self>) -> Result<bool> {
        be_informed(this).await.map(|()| this.read(|hub| hub.admits_members))
    }

    /// Makes one scheme of the hubs at these addresses, each of which must be told the same.
    pub async fn link(this: Ref<Self>, hubs: Vec<String>) -> Result<()> {
        scheme::link(this, &hubs).await
    }

    /// The addresses of its scheme's hubs, in order.
    pub async fn hubs(this: Ref<Self>) -> Result<Vec<String>> {
        be_informed(this).await.map(|()| this.read(Self::all_hubs))
    }

    /// Each ledger's name, and its bank's address.
    pub async fn members(
        this: Ref<Self>,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Page<(String, String), String>> {
        be_informed(this).await?;
        Ok(this
            .read(|hub| Page::of(hub.banks.iter_after(after.as_ref()).map(|it| (it.0.clone(), it)), limit)))
    }

    /// For `vatkeep apply`: the names of the members that were admitted for the asking.
    pub async fn enlisted(this: Ref<Self>, after: Option<String>) -> Result<Page<String, String>> {
        be_informed(this).await?;
        Ok(this.read(|hub| {
            Page::of(hub.seats.enlisted.iter_after(after.as_ref()).map(|(it, ())| (it.clone(), it)), None)
        }))
    }

    /// Closes the open window, which has this number, at every hub of the scheme. A repeat gives the same answer.
    pub async fn close_window(this: Ref<Self>, number: u64) -> Result<Window> {
        scheme::close(this, number).await
    }

    /// With no number, the open one.
    pub async fn window(this: Ref<Self>, number: Option<u64>) -> Result<Window> {
        scheme::window(this, number, None).await
    }

    /// `None` unless one of the scheme's escrows has committed the ID. The `payer` is needed if several have paid under it.
    pub async fn window_of(this: Ref<Self>, id: String, payer: Option<Side>) -> Result<Option<u64>> {
        tracing::window_of(this, &id, payer.as_ref()).await
    }

    /// Forgets which payments were in the windows up to this one. Repeat it until it returns true.
    pub async fn prune(this: Ref<Self>, through: u64) -> Result<bool> {
        scheme::prune(this, through).await
    }

    pub fn reader(&self, this: Ref<Self>) -> Ref<HubReader> {
        companion::give(&self.place, |id| HubReader { of: (this, id) })
    }

    /// Revokes a reader.
    pub async fn revoke_given(this: Ref<Self>, given: Ref<HubReader>) -> Result<()> {
        companion::take_back(this, given, |reader| reader.of.1, Note::Revoke).await
    }

    /// Each round is a new call, so an upgrade's code takes over at the next.
    #[on_group_end]
    async fn work(this: Ref<Self>) {
        // Another call may be the one that has trapped, so a pause ends no round.
        if let Some(at) = this.update(|hub| hub.pause.take()) {
            sleep_until(at).await;
            return this.wake_at_group_end();
        }
        let round = this.update(|hub| hub.place.begin_round());
        if windows::list_pending(this, round).await {
            tail!(Self::work_on(this, round, Reading::Behind, false))
        }
        let is_refiling = windows::refiling::go_on(this, round).await;
        let reading = companion::read(this, round).await;
        tail!(Self::work_on(this, round, reading, is_refiling))
    }

    async fn work_on(this: Ref<Self>, round: u64, mut reading: Reading, is_refiling: bool) {
        if matches!(reading, Reading::Busy | Reading::Quiet) {
            reading = windows::go_on(this, round).await.unwrap_or(reading);
        }
        let is_behind = members::check_some(this, round).await
            || is_refiling && this.read(|hub| !hub.windows.read(Windows::is_refiled));
        if reading == Reading::Quiet && this.read(|hub| hub.seats.may_trust()) {
            reading = Reading::Unsure;
        }
        companion::rest(this, round, if is_behind { Reading::Behind } else { reading }).await;
        if companion::is_latest(this, round) {
            this.wake_at_group_end();
        }
    }
}

async fn current(hub: Ref<Hub>) -> Result<Ref<Windows>> {
    catch_up(hub).await?;
    let windows = hub.read(|hub| hub.windows);
    if let Some(closed) = windows.update(Windows::closing) {
        _ = timeout(CLOSING, closed).await;
        catch_up(hub).await?;
    }
    if !windows.read(Windows::is_refiled) {
        let why = "the hub is checking what version 0.7 counted, for which its escrow must be upgraded too";
        return Err(crate::for_now("unavailable", why));
    }
    match windows.read(Windows::is_recounting) {
        true => Err(crate::for_now(
            "unavailable",
            "the hub was restored, and a closed window has yet to get its payments back",
        )),
        false => Ok(windows),
    }
}

/// For whoever settles the members' positions. It can only read.
#[object]
pub struct HubReader {
    of: (Ref<Hub>, u64),
}

#[methods]
impl HubReader {
    pub async fn window(this: Ref<Self>, number: Option<u64>) -> Result<Window> {
        admit(this.read(|it| it.of), async |hub| Hub::window(hub, number).await).await
    }

    pub async fn window_of(this: Ref<Self>, id: String, payer: Option<Side>) -> Result<Option<u64>> {
        admit(this.read(|it| it.of), async |hub| Hub::window_of(hub, id, payer).await).await
    }
}

/// Where banks call.
#[object]
pub struct Switch {
    hub: Ref<Hub>,
}

/// What a member sends is passed on, and the escrow or another bank may use it as a key.
fn check_brief<'a>(texts: impl IntoIterator<Item = &'a String>) -> Result<()> {
    ensure!(
        texts.into_iter().all(|it| it.len() <= MOST_TEXT_BYTES),
        "a text has over {MOST_TEXT_BYTES} bytes"
    );
    Ok(())
}

fn check_few(names: usize) -> Result<()> {
    ensure!(names <= MOST_NAMES, "name at most {MOST_NAMES} ledgers in one call");
    Ok(())
}

/// The hub, and the address of the bank that calls.
async fn called(switch: Ref<Switch>) -> Result<(Ref<Hub>, String)> {
    let (hub, address) = (switch.read(|switch| switch.hub), caller().ok_or("call this by its grant")?);
    be_informed(hub).await.map(|()| (hub, address))
}

/// Answers a bank that is a member both before and afterwards. `serve` gets its name.
async fn for_member<T>(
    switch: Ref<Switch>,
    serve: impl AsyncFnOnce(Ref<Hub>, &str) -> Result<T>,
) -> Result<T> {
    let (hub, address) = called(switch).await?;
    let name = members::seat_of(hub, &address).await?;
    let answer = serve(hub, &name).await;
    check_seat(hub, &address, &name)
        .map_err(|error| crate::for_now("unavailable", error.message()))
        .and(answer)
}

#[methods]
impl Switch {
    /// For the kernel.
    pub async fn revive(this: Ref<Self>, deed: Deed) -> Result<Option<Ref<HubReader>>> {
        vatkeep_sdk::check_is_kernel()?;
        tail!(Self::give_again(this, deed))
    }

    /// For the kernel.
    pub async fn revive_sketch(this: Ref<Self>, sketch: Sketch) -> Result<Option<Ref<HubReader>>> {
        vatkeep_sdk::check_is_kernel()?;
        tail!(Self::redraw(this, sketch))
    }

    async fn redraw(this: Ref<Self>, sketch: Sketch) -> Result<Option<Ref<HubReader>>> {
        match companion::redraw(this.read(|it| it.hub), &sketch, |it: &HubReader| it.of.1).await? {
            Some(deed) => tail!(Self::give_again(this, deed)),
            None => tail!(Self::redraw(this, sketch)),
        }
    }

    /// For the kernel.
    pub async fn draw_deed(this: Ref<Self>, given: Ref<HubReader>) -> Result<()> {
        vatkeep_sdk::check_is_kernel()?;
        tail!(Self::draw_when_ready(this, given))
    }

    async fn draw_when_ready(this: Ref<Self>, given: Ref<HubReader>) -> Result<()> {
        if !companion::draw_deed(this.read(|it| it.hub), given, |it| it.of.1).await {
            tail!(Self::draw_when_ready(this, given));
        }
        Ok(())
    }

    async fn give_again(this: Ref<Self>, deed: Deed) -> Result<Option<Ref<HubReader>>> {
        let hub = this.read(|it| it.hub);
        match companion::revive(hub, &deed, || Ref::with_deed(HubReader { of: (hub, deed.reader) }, &deed))
            .await
        {
            Some(answer) => answer,
            None => tail!(Self::give_again(this, deed)),
        }
    }

    pub async fn transfer(this: Ref<Self>, transfer: Transfer) -> Result<Status> {
        check_brief([&transfer.id, &transfer.payee.ledger].into_iter().chain(&transfer.reference))?;
        let (hub, bank) = called(this).await?;
        transfers::make(hub, &bank, &transfer).await
    }

    /// The list is packed. They come to the escrow in its order.
    pub async fn transfer_list(this: Ref<Self>, transfers: Bytes) -> Result<Promise<Part<End>>> {
        let (hub, bank) = called(this).await?;
        lists::transfer_all(hub, &bank, &transfers).await
    }

    /// The same, for a bank that has yet to be upgraded.
    pub async fn transfer_all(this: Ref<Self>, transfers: Vec<Transfer>) -> Result<Promise<Part<End>>> {
        Self::transfer_list(this, pack(&transfers)).await
    }

    /// Passes each packed list of aliases to the bank that it names.
    pub async fn find_all(this: Ref<Self>, lists: Vec<(String, Bytes)>) -> Result<Promise<Part<Resolved>>> {
        let (hub, bank) = called(this).await?;
        aliases::find_all(hub, &bank, &lists).await
    }

    /// Fails as a transfer to that ledger would, before it came to the escrow.
    pub async fn vet(this: Ref<Self>, ledger: String) -> Result<()> {
        for_member(this, async |hub, _| transfers::vet(hub, &ledger).await).await
    }

    /// The calling bank's payments that have yet to end.
    pub async fn unended(this: Ref<Self>, after: Option<u64>) -> Result<Page<Unended, u64>> {
        let (hub, bank) = called(this).await?;
        transfers::unended(hub, &bank, after).await
    }

    /// Answers as a transfer would, but begins none.
    pub async fn probe(this: Ref<Self>, account: u64, id: String) -> Result<Status> {
        check_brief([&id])?;
        let (hub, bank) = called(this).await?;
        transfers::probe(hub, &bank, account, &id).await
    }

    /// What has become of an ID, if its account was split off from the calling bank's ledger.
    pub async fn split_off_id_state(this: Ref<Self>, account: u64, id: String) -> Result<Option<IdState>> {
        check_brief([&id])?;
        let (hub, bank) = called(this).await?;
        let (escrow, own) = transfers::escrow_and_name(hub, &bank).await?;
        transfers::split_off_id_state(escrow, &own, account, &id).await
    }

    /// Every name that leads to an account, and those of `others` that the hub lacks.
    pub async fn names_of(
        this: Ref<Self>,
        side: Side,
        others: Vec<(String, Option<String>)>,
    ) -> Result<[Vec<String>; 2]> {
        check_few(others.len())?;
        check_brief(others.iter().flat_map(|it| [&it.0].into_iter().chain(&it.1)).chain([&side.ledger]))?;
        let (hub, bank) = called(this).await?;
        let (escrow, _) = transfers::escrow_and_name(hub, &bank).await?;
        answer("the escrow", PATIENCE, escrow.call("names_of", (side, others))).await
    }

    /// Each name's address, and then those of the ledgers that keep its accounts.
    pub async fn homes_of(this: Ref<Self>, names: Vec<String>) -> Result<Vec<Vec<String>>> {
        check_few(names.len()).and(check_brief(&names))?;
        let (hub, bank) = called(this).await?;
        let (escrow, _) = transfers::escrow_and_name(hub, &bank).await?;
        answer("the escrow", PATIENCE, escrow.call("homes_of", (names,))).await
    }

    /// This hub's name for the ledger at an address.
    pub async fn name_at(this: Ref<Self>, address: String, preferred: String) -> Result<String> {
        check_brief([&address, &preferred])?;
        let name = for_member(this, async |hub, _| {
            let escrow = hub.read(|hub| hub.place.party);
            answer("the escrow", PATIENCE, escrow.call::<Option<String>>("name_at", (&address, preferred)))
                .await
        });
        name.await?
            .ok_or_else(|| refusal("no_bank", format!("the hub has not connected the ledger {address}")))
    }

    pub async fn find(
        this: Ref<Self>,
        bank: String,
        alias: String,
        name: Option<String>,
    ) -> Result<(u64, Relayed)> {
        check_brief([&alias].into_iter().chain(&name))?;
        for_member(this, async |hub, _| {
            let began = Moment::now();
            let asked = counter(hub, &bank).await?.with_expiry(PATIENCE).find(alias, name);
            let (account, Checked { result, name }) = answer(&bank, PATIENCE, asked).await?;
            check_brief(&name)?;
            Ok((account, Relayed { result, name, waited_ms: Some(ms_since(began)) }))
        })
        .await
    }

    pub async fn present(this: Ref<Self>, bank: String, demand: Demand) -> Result<RequestState> {
        check_brief([&demand.id, &demand.alias].into_iter().chain(&demand.name).chain(&demand.reference))?;
        let demand = Demand { sender: caller(), split: Vec::new(), ..demand };
        for_member(this, async |hub, own| requests::present(hub, own, &bank, demand).await).await
    }

    /// Passes on what one bank says to another of payments with details. It keeps no copy, and waits only for a bank's first.
    pub async fn relay(this: Ref<Self>, bank: String, letter: Bytes) -> Result<Promise<Bytes>> {
        ensure!(letter.len() <= MOST_LETTER_BYTES, "that letter is too long");
        let (hub, address) = called(this).await?;
        let own = members::seat_of(hub, &address).await?;
        let counter = counter(hub, &bank).await?;
        check_seat(hub, &address, &own)?;
        let counter = counter.with_expiry(PATIENCE);
        let reply = counter.deliver(&own, &letter, Some(bank.clone()));
        if !hub.read(|hub| hub.upgraded_banks.contains(&bank)) {
            match timeout(PATIENCE, reply.cast::<IgnoredAny>()).await {
                Ok(Err(error)) if error.code() == Some(Code::BadArguments) => {
                    return Ok(counter.call("deliver", (own, letter)));
                }
                Ok(Ok(_)) => hub.update(|hub| hub.upgraded_banks.insert(&bank, &())),
                _ => {}
            }
        }
        Ok(reply)
    }

    /// Tells a payee's bank that one of its requests has ended.
    pub async fn prompt(this: Ref<Self>, bank: String, id: String) -> Result<()> {
        check_brief([&id])?;
        for_member(this, async |hub, _| {
            answer(&bank, PATIENCE, counter(hub, &bank).await?.with_expiry(PATIENCE).prompt(id)).await
        })
        .await
    }

    /// Has the escrow connect the calling bank's ledger, and with `anew` even if it has before. With a `name`, only as that.
    pub async fn enlist(this: Ref<Self>, ledger: String, anew: bool, name: Option<String>) -> Result<()> {
        let (hub, bank) = called(this).await?;
        moves::enlist(hub, &bank, &ledger, anew, name.as_deref()).await
    }

    /// The calling bank is about to send through this hub.
    pub async fn arrive(this: Ref<Self>, hubs: Vec<String>, from: Option<String>) -> Result<()> {
        let (hub, bank) = called(this).await?;
        ensure!(hubs.len() <= MOST_HUBS, "a scheme has at most {MOST_HUBS} hubs");
        hubs.iter().chain(&from).try_for_each(|it| check_address(it))?;
        moves::receive(hub, &bank, &hubs, from.as_deref()).await
    }

    /// It shows only the positions of the caller's ledger.
    pub async fn window(this: Ref<Self>, number: Option<u64>) -> Result<Window> {
        for_member(this, async |hub, own| {
            scheme::window(hub, number, Some(&Member::of(hub, own).await?)).await
        })
        .await
    }

    pub async fn window_payments(
        this: Ref<Self>,
        number: u64,
        after: Option<u64>,
        limit: Option<usize>,
    ) -> Result<Page<Netted, u64>> {
        for_member(this, async |hub, own| {
            scheme::payments(hub, number, &Member::of(hub, own).await?, after, limit).await
        })
        .await
    }
}
