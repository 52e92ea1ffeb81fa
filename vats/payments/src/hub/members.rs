//! Which bank a hub pays for under each name.
//!
//! An *admission* only says who may have a name. It takes effect, and the bank is *seated*, once the escrow has said that the
//! ledger of that name is on the bank's own kernel, and the bank that it is its own. An escrow never gives a name to another
//! ledger, so that is asked once. An earlier escrow or bank cannot say. The seat is then *on trust*, and both are asked until they can,
//! also before each of that bank's payments.
//! Nothing is paid, asked or told under a name, nor passed to its bank, but by a seat.

use vatkeep_sdk::{granted, member, prelude::*};

use super::{
    Hub, Note, Window, lists,
    scheme::{PeerCalls, peer},
};
use crate::{
    PATIENCE,
    bank::{self, Counter, CounterCalls},
    check_address, check_text,
    companion::{self, be_informed},
    for_now, has_code, heard,
    messages::LEDGER_UNAVAILABLE,
    refusal,
};

/// It is a part of a request's settlement ID.
pub(super) const MAX_NAME_BYTES: usize = 32;
const NAMES_AT_ONCE: usize = 100;
/// The most that an escrow looks up in one call.
const HOMES_AT_ONCE: usize = 1000;
/// How long a bank has to name its ledger, where a call can go on without that.
const A_MOMENT: Duration = Duration::from_secs(1);
/// How long a seat on trust may outlast its bank's upgrade, if that pays nothing.
const TRUST_LASTS: Duration = Duration::from_secs(2);

const WRONG_LEDGER: Alarm = Alarm::new(
    "wrong_ledger",
    "A bank was admitted under this name, whose ledger is not its own. The hub has stopped it. Admit it under its own name or expel it, and check that ledger's lines for payments that the bank has made.",
);

#[section]
#[derive(Default)]
pub(super) struct Seats {
    /// The admissions that have taken effect: each bank's address by its name, and the reverse.
    #[map(name = "seated_banks")]
    banks: Map<String, String>,
    #[map(name = "seated_names")]
    names: Map<String, String>,
    /// The names and addresses that were expelled, whether or not they had come.
    #[map(name = "barred")]
    barred: Map<String, ()>,
    /// The names of those that are admitted only because they asked.
    #[map(name = "enlisted")]
    pub enlisted: Map<String, ()>,
    /// The hub has yet to look through its admissions from this name on.
    unchecked: Option<String>,
    /// When to look through them all again, since a seat is on trust.
    #[serde(default, rename = "trusts_until")]
    trusts_until: Option<Moment>,
    /// An escrow of version 0.7 gives no address, so every admission stands until it is upgraded.
    pub is_escrow_old: bool,
    /// Each bank's answer to which ledger it has, and when it was asked. Its calls wait for the same one, and so keep their order.
    #[map(name = "banks_ledgers")]
    ledgers: Map<String, (Promise<String>, Moment)>,
}

/// How an admission stands, or would.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Admission {
    Admitted,
    Absent,
    Expelled,
    /// With the address of the bank that has the name.
    Taken(String),
    /// With the reason why `admit` would refuse it.
    Refused(String),
}

pub(super) fn is_beside(ledger: &str, bank: &str) -> bool {
    ledger.split('/').next() == bank.split('/').next()
}

fn counter_at(bank: &str) -> Ref<Counter> {
    granted(bank, bank::GRANT)
}

/// Whether a ledger beside a bank is its own, by its answer. One that has yet to be upgraded cannot say, so any may be.
fn is_own(ledger: &str, answer: Promise<String>) -> Option<bool> {
    match answer.settled()? {
        Ok(own) => Some(own == ledger),
        Err(error) => (error.code() == Some(Code::NoSuchMethod)).then_some(true),
    }
}

pub(super) fn check_name(name: &str) -> Result<()> {
    check_text("a member's name", name, MAX_NAME_BYTES)?;
    ensure!(!name.contains(['@', '~']), "a member's name cannot have @ or ~");
    // The name after an alias's @ is trimmed.
    ensure!(name.trim() == name, "a member's name cannot begin or end with a space");
    Ok(())
}

pub(super) fn not_admitted(bank: &str) -> Error {
    refusal("not_allowed", format!("the hub has not admitted {bank}"))
}

fn belongs_to(name: &str, ledger: &str) -> String {
    format!("the name `{name}` belongs to the ledger at {ledger}")
}

/// Payments that it has begun may yet end, so this is no lasting error.
fn stopped(name: &str) -> Error {
    let why = format_args!("the hub has stopped the bank `{name}`, since that ledger is not its own");
    for_now("unavailable", why)
}

impl Seats {
    pub fn check_from(&mut self, name: &str) {
        self.unchecked = Some(self.unchecked.take().filter(|it| **it < *name).unwrap_or(name.to_owned()));
    }

    pub fn name_of(&self, bank: &str) -> Option<String> {
        self.names.get(bank)
    }

    /// The same, unless its seat is on trust.
    pub fn sure_name_of(&self, bank: &str) -> Option<String> {
        self.name_of(bank).filter(|_| self.has_answered(bank))
    }

    fn has_answered(&self, bank: &str) -> bool {
        matches!(self.ledgers.get(bank).and_then(|it| it.0.settled()), Some(Ok(_)))
    }

    /// `None` until the bank has answered.
    fn owns(&self, bank: &str, ledger: &str) -> Option<bool> {
        if is_beside(ledger, bank) { is_own(ledger, self.ledgers.get(bank)?.0) } else { Some(false) }
    }

    fn is_on_trust(&self, bank: &str) -> bool {
        self.names.contains(bank) && !self.has_answered(bank)
    }

    /// Whether the hub should look again soon, though nothing happens.
    pub fn may_trust(&self) -> bool {
        self.trusts_until.is_some() || self.unchecked.is_some()
    }

    /// Asks a bank, unless it has answered or still may. Returns what there is to wait for.
    fn ask(&mut self, bank: &str, home: &Home) -> Option<(Promise<String>, Moment)> {
        let Home::At(ledger) = home else { return None };
        if self.owns(bank, ledger).is_some() && !(self.is_on_trust(bank) && is_beside(ledger, bank)) {
            return None;
        }
        let open = self.ledgers.get(bank).filter(|it| it.0.settled().is_none());
        let asked = open.unwrap_or_else(|| (counter_at(bank).ledger_address(), Moment::now()));
        self.ledgers.insert(bank, &asked);
        Some(asked)
    }

    fn unseat(&mut self, name: &str) {
        self.banks.remove(name).inspect(|bank| _ = self.names.remove(bank));
    }
}

impl Hub {
    /// With no bank, the name is expelled.
    pub(super) fn set_member(&mut self, name: &String, bank: Option<&String>) {
        self.seats.enlisted.remove(name);
        if bank.is_some() && self.banks.get(name).as_ref() == bank {
            return;
        }
        self.end_admission(name).inspect(|former| self.former.insert(former, name));
        let Some(bank) = bank else { return self.bar(name) };
        self.names.get(bank).inspect(|former| _ = self.end_admission(former));
        self.banks.insert(name, bank);
        self.names.insert(bank, name);
        [name, bank].into_iter().for_each(|it| _ = self.seats.barred.remove(it));
        self.seats.ledgers.remove(bank);
        self.seats.check_from(name);
    }

    fn end_admission(&mut self, name: &str) -> Option<String> {
        let bank = self.banks.remove(name)?;
        self.names.remove(&bank);
        self.seats.enlisted.remove(name);
        self.seats.unseat(name);
        WRONG_LEDGER.clear(name);
        Some(bank)
    }

    pub(super) fn bar(&mut self, name_or_bank: &str) {
        self.seats.barred.insert(name_or_bank, &());
    }

    pub(super) fn has_expelled(&self, name: &str, bank: &str) -> bool {
        let is_barred = [name, bank].into_iter().any(|it| self.seats.barred.contains(it));
        !self.names.contains(bank) && (is_barred || self.former.contains(bank))
    }

    /// Whether it admits this bank under this name for the asking.
    pub(super) fn is_open_to(&self, name: &str, bank: &str) -> bool {
        let is_new = !self.banks.contains(name) && !self.names.contains(bank);
        self.admits_members && is_new && !self.has_expelled(name, bank)
    }

    /// Whether its own operator has given out this name.
    pub(super) fn has_chosen(&self, name: &str) -> bool {
        self.banks.contains(name) && !self.seats.enlisted.contains(name)
    }

    /// The name that a bank has, or had last.
    fn last_name(&self, bank: &str) -> Option<String> {
        self.names.get(bank).or_else(|| self.former.get(bank))
    }

    /// Seats or stops the bank that is admitted under a name, by what it and the escrow have said.
    fn seat(&mut self, name: &String, home: &Home) {
        self.seats.is_escrow_old = *home == Home::Unsaid;
        let Some(bank) = self.banks.get(name) else { return };
        let is_own = match home {
            Home::At(ledger) => self.seats.owns(&bank, ledger),
            Home::Nowhere => Some(false),
            Home::Unsaid => Some(true),
        };
        let Some(is_own) = is_own else { return };
        if is_own {
            self.seats.banks.insert(name, &bank);
            self.seats.names.insert(&bank, name);
            return;
        }
        self.seats.unseat(name);
        if matches!(home, Home::At(_)) {
            WRONG_LEDGER.raise(name);
        }
    }

    /// `homes` are those of the name, and of the bank's last name.
    fn admission(
        &self,
        name: &str,
        bank: &str,
        homes: &[Home],
        answer: Option<Promise<String>>,
    ) -> Admission {
        let may_own = |home: &Home| {
            matches!(home, Home::At(ledger)
                if is_beside(ledger, bank) && answer.and_then(|it| is_own(ledger, it)) != Some(false))
        };
        let last = self.last_name(bank).filter(|it| it != name && may_own(&homes[1]));
        match (&homes[0], last, self.banks.get(name)) {
            (home @ Home::At(ledger), ..) if !may_own(home) => Admission::Refused(belongs_to(name, ledger)),
            (.., Some(admitted)) if admitted == bank => Admission::Admitted,
            // Its open payments, and its customers' aliases at other banks, go by that name.
            (_, Some(last), _) => {
                Admission::Refused(format!("{bank} is the bank `{last}`, and a bank keeps its name"))
            }
            (.., Some(other)) => Admission::Taken(other),
            _ if self.has_expelled(name, bank) => Admission::Expelled,
            _ => Admission::Absent,
        }
    }
}

/// Where the ledger of a name is.
#[record]
#[derive(Clone, PartialEq)]
pub(super) enum Home {
    At(String),
    /// None has been connected under it.
    Nowhere,
    /// The escrow runs version 0.7.
    Unsaid,
}

impl Home {
    fn is_beside(&self, bank: &str) -> bool {
        matches!(self, Self::At(ledger) if is_beside(ledger, bank))
    }

    pub fn address(self) -> Option<String> {
        if let Self::At(address) = self { Some(address) } else { None }
    }
}

/// A seated bank, as windows know it. Its ledger may have had other names, or have them at other hubs.
#[record]
#[derive(Clone)]
pub struct Member {
    pub(super) name: String,
    /// Its address. Without one, only the name counts.
    pub(super) ledger: Option<String>,
}

impl Member {
    pub(super) async fn of(hub: Ref<Hub>, name: &str) -> Result<Self> {
        let name = name.to_owned();
        Ok(Self { ledger: homes(hub, std::slice::from_ref(&name)).await?.remove(0).address(), name })
    }

    /// The names under which this hub may have counted its ledger in a window.
    pub(super) async fn names_in(&self, hub: Ref<Hub>, window: &Window) -> Result<Vec<String>> {
        let Some(ledger) = &self.ledger else { return Ok(vec![self.name.clone()]) };
        let others = window.positions.iter().map(|it| &it.ledger).filter(|it| **it != self.name);
        let names = Vec::from_iter(others.chain([&self.name]).cloned());
        let homes = homes(hub, &names).await?;
        let is_own = |(name, home): &(String, Home)| match home {
            Home::At(address) => address == ledger,
            Home::Nowhere | Home::Unsaid => *name == self.name,
        };
        Ok(names.into_iter().zip(homes).filter(is_own).map(|it| it.0).collect())
    }
}

/// It waits once, however many they are.
pub(super) async fn homes(hub: Ref<Hub>, names: &[String]) -> Result<Vec<Home>> {
    let escrow = hub.read(|hub| hub.place.party);
    let ask = |names: &[String]| escrow.call::<Vec<Vec<String>>>("homes_of", (names,));
    let asked = Vec::from_iter(names.chunks(HOMES_AT_ONCE).map(ask));
    _ = timeout(PATIENCE, join_all(&asked)).await;
    let mut homes = Vec::with_capacity(names.len());
    for answer in asked.iter().map(|it| it.settled()) {
        if matches!(&answer, Some(Err(error)) if error.code() == Some(Code::NoSuchMethod)) {
            return Ok(vec![Home::Unsaid; names.len()]);
        }
        let home = |addresses: Vec<String>| addresses.into_iter().next().map_or(Home::Nowhere, Home::At);
        homes.extend(heard("the escrow", answer)?.into_iter().map(home));
    }
    Ok(homes)
}

/// Seats or stops the banks of these names, but for those that have had a moment and not answered. Returns their ledgers' homes.
async fn check(hub: Ref<Hub>, names: &[String]) -> Result<Vec<Home>> {
    let homes = homes(hub, names).await?;
    let asked = hub.update(|hub| {
        let ask = |(name, home): (&String, _)| hub.seats.ask(&hub.banks.get(name)?, home);
        Vec::from_iter(names.iter().zip(&homes).filter_map(ask))
    });
    let (answers, until): (Vec<_>, Vec<_>) =
        asked.into_iter().map(|(it, at)| (it, at + A_MOMENT)).filter(|it| Moment::now() < it.1).unzip();
    if let Some(until) = until.into_iter().max() {
        _ = timeout_at(until, join_all(&answers)).await;
    }
    hub.update(|hub| names.iter().zip(&homes).for_each(|(name, home)| hub.seat(name, home)));
    Ok(homes)
}

/// Fails unless the ledger of that name is the bank's own, or has yet to be connected.
async fn check_pair(hub: Ref<Hub>, name: &String, bank: &str) -> Result<()> {
    let home = homes(hub, std::slice::from_ref(name)).await?.remove(0);
    if let Some((answer, _)) = hub.update(|hub| hub.seats.ask(bank, &home)) {
        _ = timeout(PATIENCE, answer).await;
    }
    let was_seated = hub.read(|hub| hub.seats.name_of(bank).is_some());
    hub.update(|hub| hub.seat(name, &home));
    match &home {
        // Ledgers are often connected together, so the others need not each wait for this.
        Home::At(_) if hub.read(|hub| hub.seats.name_of(bank).as_ref() == Some(name)) => {
            if !was_seated {
                hub.update(|hub| hub.seats.check_from(""));
            }
            Ok(())
        }
        Home::At(ledger) => {
            match hub.read(|hub| hub.seats.owns(bank, ledger)) {
                Some(true) => return Ok(()),
                // An error would take the alarm back with its crank.
                Some(false) => sleep(Duration::ZERO).await,
                None => return Err(crate::silent(name)),
            }
            Err(if hub.read(|hub| hub.names.contains(bank)) { stopped(name) } else { not_admitted(bank) })
        }
        _ => Ok(()),
    }
}

/// Checks a slice of the admissions, so that a wrong one is found though no call needs it. Returns whether to go on at once.
pub(super) async fn check_some(hub: Ref<Hub>, round: u64) -> bool {
    let is_due =
        |seats: &Seats| seats.unchecked.is_none() && seats.trusts_until.is_some_and(|it| it <= Moment::now());
    if hub.read(|hub| is_due(&hub.seats)) {
        hub.update(|hub| (hub.seats.unchecked, hub.seats.trusts_until) = (Some(String::new()), None));
    }
    let slice = |hub: &Hub| {
        let names = hub.banks.iter_from(hub.seats.unchecked.as_ref()?).map(|it| it.0);
        Some(Vec::from_iter(names.take(NAMES_AT_ONCE + 1)))
    };
    let Some(mut names) = hub.read(slice) else { return false };
    let next = names.split_off(names.len().min(NAMES_AT_ONCE)).pop();
    let is_checked = check(hub, &names).await.is_ok_and(|homes| !homes.contains(&Home::Unsaid));
    if is_checked && companion::is_latest(hub, round) {
        hub.update(|Hub { seats, .. }| {
            seats.unchecked.clone_from(&next);
            if names.iter().filter_map(|name| seats.banks.get(name)).any(|bank| seats.is_on_trust(&bank)) {
                seats.trusts_until = Some(Moment::now() + TRUST_LASTS);
            }
        });
    }
    is_checked && next.is_some()
}

/// The name under which a bank may ask about its own payments, though it may have been expelled, or its ledger not connected.
/// It waits only if the bank is not seated, or is on trust.
pub(super) async fn name_of(hub: Ref<Hub>, bank: &str) -> Result<String> {
    let found = hub.read(|hub| {
        hub.seats.sure_name_of(bank).map(|name| (name, true)).or_else(|| Some((hub.last_name(bank)?, false)))
    });
    let (name, is_seated) = found.ok_or_else(|| not_admitted(bank))?;
    if !is_seated {
        check_pair(hub, &name, bank).await?;
    }
    Ok(name)
}

/// The name under which a bank is seated.
pub(super) async fn seat_of(hub: Ref<Hub>, bank: &str) -> Result<String> {
    if let Some(name) = hub.read(|hub| hub.seats.name_of(bank)) {
        return Ok(name);
    }
    let name = name_of(hub, bank).await?;
    check_seat(hub, bank, &name).map(|()| name)
}

pub(super) fn check_seat(hub: Ref<Hub>, bank: &str, name: &str) -> Result<()> {
    hub.read(|hub| match hub.seats.name_of(bank) {
        Some(seat) if seat == name => Ok(()),
        _ if hub.names.get(bank).is_some_and(|it| it == name) => {
            Err(for_now("unavailable", format_args!("the hub has yet to connect the ledger `{name}`")))
        }
        _ => Err(not_admitted(bank)),
    })
}

/// The bank that is seated under a name.
pub(super) fn seated(hub: Ref<Hub>, name: &str) -> Result<Ref<Counter>> {
    check_text("a bank's name", name, MAX_NAME_BYTES).map_err(|it| refusal("no_bank", it.message()))?;
    let bank = hub.read(|hub| hub.seats.banks.get(name));
    let bank = bank.ok_or_else(|| refusal("no_bank", format!("the hub has no member `{name}`")))?;
    Ok(counter_at(&bank))
}

/// Seats those of these names' banks that can be. It waits only if some are not.
pub(super) async fn seat_all<T: Sync>(hub: Ref<Hub>, named: &[(String, T)]) {
    let unseated = hub.read(|hub| {
        let names = named.iter().map(|it| &it.0).filter(|it| it.len() <= MAX_NAME_BYTES);
        Vec::from_iter(names.filter(|it| !hub.seats.banks.contains(*it) && hub.banks.contains(*it)).cloned())
    });
    if !unseated.is_empty() {
        _ = check(hub, &unseated).await;
    }
}

/// As [`seated`], once it has been seated if it can be.
pub(super) async fn counter(hub: Ref<Hub>, name: &str) -> Result<Ref<Counter>> {
    let unseated = |hub: &Hub| hub.banks.get(name).filter(|_| !hub.seats.banks.contains(name));
    if name.len() <= MAX_NAME_BYTES
        && let Some(bank) = hub.read(unseated)
    {
        check_pair(hub, &name.to_owned(), &bank).await?;
    }
    seated(hub, name)
}

/// How each of these names and banks stands.
pub(super) async fn admissions(hub: Ref<Hub>, pairs: &[(String, String)]) -> Result<Vec<Admission>> {
    ensure!(pairs.len() <= NAMES_AT_ONCE, "give at most {NAMES_AT_ONCE} banks in one call");
    pairs.iter().try_for_each(|(name, bank)| check_name(name).and_then(|()| check_address(bank)))?;
    be_informed(hub).await?;
    let names = hub.read(|hub| {
        let both = |(name, bank): &(String, String)| [name.clone(), hub.last_name(bank).unwrap_or_default()];
        Vec::from_iter(pairs.iter().flat_map(both))
    });
    let homes = homes(hub, &names).await?;
    let ask = |((name, bank), homes): (&(String, String), &[Home])| {
        let is_seated = hub.read(|hub| hub.seats.name_of(bank).as_ref() == Some(name));
        (!is_seated && homes.iter().any(|it| it.is_beside(bank)))
            .then(|| counter_at(bank).with_expiry(PATIENCE).ledger_address())
    };
    let answers = Vec::from_iter(pairs.iter().zip(homes.chunks(2)).map(ask));
    _ = timeout(A_MOMENT, join_all(&Vec::from_iter(answers.iter().flatten().copied()))).await;
    Ok(hub.read(|hub| {
        let all = pairs.iter().zip(homes.chunks(2)).zip(&answers);
        all.map(|(((name, bank), homes), answer)| hub.admission(name, bank, homes, *answer)).collect()
    }))
}

pub(super) async fn admit(hub: Ref<Hub>, name: &String, bank: &str) -> Result<()> {
    check_name(name)?;
    check_address(bank)?;
    let history = incarnation();
    // An escrow that waits for its operator's word knows no name for sure. The seat is checked all the same.
    if !homes(hub, std::slice::from_ref(name)).await.is_err_and(|it| has_code(&it, &[LEDGER_UNAVAILABLE]))
        && let Some(Admission::Refused(why)) =
            admissions(hub, &[(name.clone(), bank.to_owned())]).await?.pop()
    {
        return Err(refusal("not_allowed", why));
    }
    change(hub, history, &Note::Member(name.clone(), Some(bank.to_owned()))).await
}

fn bank_of_member(name: &str) -> Option<String> {
    member(name).map(|it| format!("{}/bank", it.id))
}

/// No hub admits for the asking what another has expelled, whichever came first.
pub(super) async fn expel(hub: Ref<Hub>, name: &str) -> Result<()> {
    check_text("a member's name", name, MAX_NAME_BYTES)?;
    change(hub, incarnation(), &Note::Expelled(name.to_owned(), bank_of_member(name))).await?;
    let others = hub.read(|hub| if hub.admits_members { hub.peers() } else { Vec::new() });
    let told = Vec::from_iter(others.iter().map(|it| peer(it).with_expiry(PATIENCE).dismiss(name)));
    _ = timeout(PATIENCE, join_all(&told)).await;
    // A hub that has yet to be upgraded heeds only its own operator.
    let has_heard = |it: &Promise<()>| {
        it.settled().is_some_and(|it| it.err().is_none_or(|it| it.code() == Some(Code::NoSuchMethod)))
    };
    match others.iter().zip(&told).find(|it| !has_heard(it.1)) {
        Some((other, _)) => Err(for_now(
            "unavailable",
            format_args!("`{name}` is expelled here, but the hub {other} has yet to hear that"),
        )),
        None => Ok(()),
    }
}

/// Another hub has expelled it.
pub(super) async fn dismiss(hub: Ref<Hub>, name: &str) -> Result<()> {
    check_text("a member's name", name, MAX_NAME_BYTES)?;
    change(hub, incarnation(), &Note::Dismissed(name.to_owned(), bank_of_member(name))).await
}

/// No transfer of a bank that has lost its name begins after this has returned.
async fn change(hub: Ref<Hub>, history: u64, note: &Note) -> Result<()> {
    companion::note_in(hub, history, note).await.map(|()| lists::flush(hub))
}
