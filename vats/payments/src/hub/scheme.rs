//! Several hubs as one scheme. Each pays for its own banks and counts its own windows, so no payment waits for another hub.
//!
//! A settlement is counted, with all its legs, only by the escrow that first paid it. So the scheme's window is the sum of one
//! window of each hub, its *part*. No hub leads or stores a sum: whichever is asked asks them all, and each part is
//! repeatable by itself.
//!
//! A hub that comes later has no part in the windows that were closed without it. It *enters* once every other lists it, and
//! takes the last window that any has closed as the *offset* of its own numbers. A hub gives a sum only if it has listed no
//! new hub since its own part closed, so no sum that was given can lack a part.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_sdk::{Data, address, caller, granted, prelude::*};

use super::{
    Hub, Netted, Note, Position, Window, current,
    members::{self, Admission, Home, Member},
    tracing::{self, Search},
    windows::{self, CARRIED, Windows},
};
use crate::{
    PATIENCE, Page, answer, check_address,
    companion::{self, be_informed},
    for_now, heard,
    messages::Side,
    refusal,
};

pub(super) const GRANT: &str = "peer";
pub(crate) const MOST_HUBS: usize = 64;
/// A cursor has a part's place above these bits, and so stays below 2^53. The highest of them stands for [`CARRIED`].
const ROW_BITS: u32 = 46;
const CARRIED_BIT: u64 = 1 << (ROW_BITS - 1);

/// What a hub says of itself.
#[record]
#[derive(Clone)]
pub struct Standing {
    pub(super) address: String,
    /// Those of its scheme, in order.
    hubs: Vec<String>,
    /// `None` until it has entered.
    pub(super) offset: Option<u64>,
    /// How many windows of its own it has closed.
    closed: u64,
    /// Whether it tells ledgers apart by their addresses. One that has yet to be upgraded goes by names.
    #[serde(default)]
    knows_homes: bool,
}

impl Standing {
    fn last_closed(&self) -> u64 {
        self.offset.unwrap_or(0) + self.closed
    }

    fn is_numbered(&self) -> bool {
        self.offset.is_some() || self.closed > 0
    }

    /// Its own number for a window of the scheme, if it has a part in that.
    fn part_of(&self, number: u64) -> Option<u64> {
        number.checked_sub(self.offset?).filter(|it| *it > 0)
    }
}

impl Hub {
    pub(super) fn peers(&self) -> Vec<String> {
        self.peers.iter().map(|(address, ())| address).collect()
    }

    pub(super) fn all_hubs(&self) -> Vec<String> {
        Vec::from_iter(BTreeSet::from_iter(self.peers().into_iter().chain([address()])))
    }

    pub(super) fn set_peers(&mut self, hubs: &[String]) {
        self.peers().iter().for_each(|it| _ = self.peers.remove(it));
        hubs.iter().filter(|it| **it != address()).for_each(|it| self.peers.insert(it, &()));
    }

    fn standing(&self) -> Standing {
        let closed = self.windows.read(Windows::last_closed);
        Standing { address: address(), hubs: self.all_hubs(), offset: self.offset, closed, knows_homes: true }
    }
}

pub(super) fn peer(address: &str) -> Ref<Peer> {
    granted(address, GRANT)
}

/// Asks them all at once. Each must answer.
pub(super) async fn ask<'a, T: Data>(
    questions: impl Iterator<Item = (&'a String, Promise<T>)>,
) -> Result<Vec<T>> {
    ask_each(questions).await.into_iter().collect()
}

/// So that a hub which has waited its own [`PATIENCE`] can say for what.
const LEEWAY: Duration = Duration::from_secs(3);

pub(super) async fn ask_each<'a, T: Data>(
    questions: impl Iterator<Item = (&'a String, Promise<T>)>,
) -> Vec<Result<T>> {
    let (hubs, questions): (Vec<_>, Vec<_>) = questions.unzip();
    _ = timeout(PATIENCE + LEEWAY, join_all(&questions)).await;
    let hear = |(hub, question): (&String, Promise<T>)| match question.settled() {
        // Its first window waits longer than that for the directory.
        None => heard(&format!("the hub {hub}, or its directory,"), None),
        answer => heard(&format!("the hub {hub}"), answer),
    };
    hubs.into_iter().zip(questions).map(hear).collect()
}

async fn standings(hubs: &[String]) -> Result<Vec<Standing>> {
    ask(hubs.iter().map(|it| (it, peer(it).with_expiry(PATIENCE).standing()))).await
}

fn numbered_apart(one: &Standing, other: &Standing) -> Error {
    let (one, other) = (&one.address, &other.address);
    refusal("not_allowed", format!("{one} and {other} have each begun windows of their own; add a new hub"))
}

pub(super) async fn link(hub: Ref<Hub>, given: &[String]) -> Result<()> {
    given.iter().try_for_each(|it| check_address(it))?;
    let hubs = Vec::from_iter(BTreeSet::from_iter(given.iter().cloned().chain([address()])));
    ensure!(hubs.len() <= MOST_HUBS, "a scheme has at most {MOST_HUBS} hubs");
    let history = incarnation();
    be_informed(hub).await?;
    let before = hub.read(Hub::all_hubs);
    if hubs != before {
        let dropped = Vec::from_iter(before.iter().filter(|it| !hubs.contains(it)).cloned());
        if let Some(it) = standings(&dropped).await?.iter().find(|it| it.hubs.contains(&address())) {
            let why = format!("{} cannot leave the scheme, since each window has a part there", it.address);
            return Err(refusal("not_allowed", why));
        }
        let mut numbered = standings(&hubs).await?;
        numbered.retain(Standing::is_numbered);
        for one in &numbered {
            if let Some(other) = numbered.iter().find(|it| !one.hubs.contains(&it.address)) {
                return Err(numbered_apart(one, other));
            }
        }
        check_hubs(hub, &before)?;
    }
    companion::note_in(hub, history, &Note::Link(hubs)).await
}

fn check_hubs(hub: Ref<Hub>, hubs: &[String]) -> Result<()> {
    let why = || format!("{} lists other hubs; give each the same in `link`", address());
    (hub.read(Hub::all_hubs) == hubs).then_some(()).ok_or_else(|| for_now("unavailable", why()))
}

async fn enter(hub: Ref<Hub>, hubs: &[String]) -> Result<Standing> {
    if hub.read(|hub| hub.offset.is_none()) {
        let all =
            ask(hubs.iter().map(|it| (it, peer(it).with_expiry(PATIENCE).greet(hubs.to_vec())))).await?;
        let own = hub.read(Hub::standing);
        let other = all.iter().find(|it| it.closed > 0 && it.address != own.address);
        let offset = match (own.offset, own.closed, other) {
            (Some(offset), ..) => offset,
            (None, 0, _) => all.iter().map(Standing::last_closed).max().unwrap_or(0),
            (None, _, None) => 0,
            (None, _, Some(other)) => return Err(numbered_apart(&own, other)),
        };
        companion::note(hub, &Note::Entered(offset)).await?;
    }
    let own = hub.read(Hub::standing);
    own.offset
        .map(|_| own)
        .ok_or_else(|| for_now("unavailable", "the hub has yet to hear from its directory"))
}

/// Every hub, once all have entered.
pub(super) struct Scheme(pub Vec<Standing>);

impl Scheme {
    /// `None` for a hub that is alone.
    pub async fn of(hub: Ref<Hub>) -> Result<Option<Self>> {
        be_informed(hub).await?;
        let hubs = hub.read(Hub::all_hubs);
        if hubs.len() == 1 {
            return Ok(None);
        }
        let entered = hubs.iter().map(|it| (it, peer(it).with_expiry(PATIENCE).enter(&hubs)));
        Ok(Some(Self(ask(entered).await?)))
    }

    /// The first that some hub has yet to close.
    fn open(&self) -> u64 {
        self.0.iter().map(Standing::last_closed).min().unwrap_or(0) + 1
    }

    /// Each hub that has a part in a window, with its own number for that. Those of a closed window never change.
    fn parts(&self, number: u64) -> Result<Vec<(&Standing, u64)>> {
        let open = self.open();
        ensure!((1..=open).contains(&number), "there is no window {number}; the open one is {open}");
        Ok(self.0.iter().filter_map(|it| Some((it, it.part_of(number)?))).collect())
    }

    /// If it `has_all` ledgers, two that different hubs have under one name are kept apart, as `name@address`.
    async fn add_up(
        &self,
        hub: Ref<Hub>,
        number: u64,
        has_all: bool,
        part: impl Fn(&Standing, u64) -> Promise<Window>,
    ) -> Result<Window> {
        let hubs = self.parts(number)?;
        let mut parts = ask(hubs.iter().map(|&(it, own)| (&it.address, part(it, own)))).await?;
        if has_all && parts.len() > 1 {
            let parts = hubs.iter().map(|it| it.0).zip(&mut parts).filter(|(it, _)| it.knows_homes);
            tell_apart(parts.map(|(it, part)| (&it.address, part)).collect()).await?;
        }
        check_hubs(hub, &self.0[0].hubs)?;
        let closed = parts.iter().try_fold(Time(0), |latest, it| Some(it.closed?.max(latest)));
        let mut sums = BTreeMap::<_, i128>::new();
        for Position { ledger, currency, net } in parts.into_iter().flat_map(|it| it.positions) {
            *sums.entry((ledger, closed.and(currency))).or_default() += net;
        }
        let positions = sums.into_iter().map(|((ledger, currency), net)| Position { ledger, currency, net });
        Ok(Window { number, closed, positions: positions.collect() })
    }
}

async fn tell_apart(mut parts: Vec<(&String, &mut Window)>) -> Result<()> {
    let names = |part: &Window| Vec::from_iter(part.positions.iter().map(|it| it.ledger.clone()));
    let homes =
        ask(parts.iter().map(|(it, part)| (*it, peer(it).with_expiry(PATIENCE).homes(names(part))))).await?;
    let positions =
        parts.iter_mut().zip(&homes).flat_map(|((_, part), homes)| part.positions.iter_mut().zip(homes));
    let positions = Vec::from_iter(positions.filter_map(|(it, home)| Some((it, home.as_ref()?))));
    let mut ledgers = BTreeMap::<String, BTreeSet<_>>::new();
    positions.iter().for_each(|(it, home)| _ = ledgers.entry(it.ledger.clone()).or_default().insert(*home));
    for (position, home) in positions.into_iter().filter(|(it, _)| ledgers[&it.ledger].len() > 1) {
        position.ledger += &format!("@{home}");
    }
    Ok(())
}

/// Passes on what a hub that was alone has found, if it still is.
fn if_alone<T>(hub: Ref<Hub>, answer: Result<T>) -> Result<T> {
    check_hubs(hub, &[address()]).and(answer)
}

pub(super) async fn close(hub: Ref<Hub>, number: u64) -> Result<Window> {
    match Scheme::of(hub).await? {
        Some(scheme) => {
            scheme
                .add_up(hub, number, true, |it, own| peer(&it.address).with_expiry(PATIENCE).close(own))
                .await
        }
        None => if_alone(hub, windows::close(hub, number).await),
    }
}

/// With `only`, just that ledger's positions.
pub(super) async fn window(hub: Ref<Hub>, number: Option<u64>, only: Option<&Member>) -> Result<Window> {
    let Some(scheme) = Scheme::of(hub).await? else {
        return if_alone(hub, own_part(hub, number, only).await);
    };
    let part = |it: &Standing, own| match (peer(&it.address).with_expiry(PATIENCE), only) {
        (peer, Some(member)) if it.knows_homes => peer.window_at(own, member),
        (peer, _) => peer.window(own, only.map(|it| it.name.clone())),
    };
    scheme.add_up(hub, number.unwrap_or(scheme.open()), only.is_none(), part).await
}

async fn own_part(hub: Ref<Hub>, number: Option<u64>, only: Option<&Member>) -> Result<Window> {
    let mut window = current(hub).await?.read(|windows| windows.show(number))?;
    if let Some(member) = only {
        let names = member.names_in(hub, &window).await?;
        window.positions.retain(|it| names.contains(&it.ledger));
    }
    Ok(window)
}

async fn own_payments(
    hub: Ref<Hub>,
    number: u64,
    member: &Member,
    (after, limit): (Option<u64>, Option<usize>),
) -> Result<Page<Netted, u64>> {
    let (windows, history) = (current(hub).await?, incarnation());
    let names = member.names_in(hub, &windows.read(|windows| windows.show(Some(number)))?).await?;
    if history != incarnation() {
        return Err(for_now("unavailable", "the hub was restored"));
    }
    windows.read(|windows| windows.payments(number, &names, after, limit))
}

/// Lists one part after another.
pub(super) async fn payments(
    hub: Ref<Hub>,
    number: u64,
    member: &Member,
    after: Option<u64>,
    limit: Option<usize>,
) -> Result<Page<Netted, u64>> {
    let Some(scheme) = Scheme::of(hub).await? else {
        return own_payments(hub, number, member, (after, limit)).await;
    };
    let (parts, after) = (scheme.parts(number)?, after.unwrap_or(0));
    let (first, row) = ((after >> ROW_BITS) as usize, after % (1 << ROW_BITS));
    ensure!(first < parts.len(), "this cursor is not the `next` of a page");
    let mut after = (row > 0).then_some(if row < CARRIED_BIT { row } else { row - CARRIED_BIT + CARRIED });
    let (mut rows, limit) = (Vec::new(), crate::page_rows(limit));
    for (place, (it, own)) in (0_u64..).zip(parts).skip(first) {
        // A page that is full still looks for a row, to say whether there are more.
        let room = limit - rows.len();
        let (peer, after) = (peer(&it.address).with_expiry(PATIENCE), after.take());
        let page = match it.knows_homes {
            true => peer.payments_at(own, member, after, room.max(1)),
            false => peer.payments(own, &member.name, after, room.max(1)),
        };
        let page = answer(&format!("the hub {}", it.address), PATIENCE, page).await?;
        let next = match room {
            0 => (!page.rows.is_empty() || page.more).then_some(0),
            _ => page.next.map(|row| if row < CARRIED { row } else { row - CARRIED + CARRIED_BIT }),
        };
        rows.extend(page.rows.into_iter().take(room));
        if let Some(row) = next {
            return Ok(Page { rows, next: Some(place << ROW_BITS | row), more: true });
        }
    }
    Ok(Page { rows, next: None, more: false })
}

pub(super) async fn prune(hub: Ref<Hub>, through: u64) -> Result<bool> {
    let Some(scheme) = Scheme::of(hub).await? else {
        return hub.read(|hub| hub.windows).update(|windows| windows.prune(through));
    };
    ensure!(through < scheme.open(), "window {through} is not closed");
    let parts = scheme.0.iter().filter_map(|it| Some((&it.address, it.part_of(through)?)));
    let pruned = ask(parts.map(|(it, own)| (it, peer(it).with_expiry(PATIENCE).prune(own)))).await?;
    Ok(pruned.into_iter().all(|is_done| is_done))
}

/// Where the scheme's hubs call each other, and themselves. Windows have this hub's own numbers here.
#[object(name = "Peer")]
pub struct Peer {
    pub(super) hub: Ref<Hub>,
}

pub(super) async fn called_by_peer(this: Ref<Peer>) -> Result<Ref<Hub>> {
    let (hub, caller) = (this.read(|it| it.hub), caller().ok_or("call this by its grant")?);
    be_informed(hub).await?;
    if caller == address() || hub.read(|hub| hub.peers.contains(&caller)) {
        return Ok(hub);
    }
    Err(for_now("unavailable", format_args!("{} has yet to be given {caller} in `link`", address())))
}

#[methods]
impl Peer {
    /// Any member may ask, since a hub is looked at before it is listed.
    pub async fn standing(this: Ref<Self>) -> Result<Standing> {
        let hub = this.read(|it| it.hub);
        be_informed(hub).await.map(|()| hub.read(Hub::standing))
    }

    /// As `standing`, once no restore can make it forget these hubs.
    pub async fn greet(this: Ref<Self>, hubs: Vec<String>) -> Result<Standing> {
        let hub = called_by_peer(this).await?;
        check_hubs(hub, &hubs)?;
        companion::note(hub, &Note::Greeted).await.map(|()| hub.read(Hub::standing))
    }

    pub async fn enter(this: Ref<Self>, hubs: Vec<String>) -> Result<Standing> {
        let hub = called_by_peer(this).await?;
        check_hubs(hub, &hubs)?;
        enter(hub, &hubs).await
    }

    pub async fn close(this: Ref<Self>, number: u64) -> Result<Window> {
        windows::close(called_by_peer(this).await?, number).await
    }

    pub async fn admission(this: Ref<Self>, name: String, bank: String) -> Result<Admission> {
        Ok(members::admissions(called_by_peer(this).await?, &[(name, bank)]).await?.remove(0))
    }

    pub async fn dismiss(this: Ref<Self>, name: String) -> Result<()> {
        members::dismiss(called_by_peer(this).await?, &name).await
    }

    /// The address of each name's ledger.
    pub async fn homes(this: Ref<Self>, names: Vec<String>) -> Result<Vec<Option<String>>> {
        Ok(members::homes(called_by_peer(this).await?, &names)
            .await?
            .into_iter()
            .map(Home::address)
            .collect())
    }

    /// Only a hub that has yet to be upgraded gives `only`, or calls `payments`.
    pub async fn window(this: Ref<Self>, number: u64, only: Option<String>) -> Result<Window> {
        let only = only.map(|name| Member { name, ledger: None });
        own_part(called_by_peer(this).await?, Some(number), only.as_ref()).await
    }

    pub async fn window_at(this: Ref<Self>, number: u64, member: Member) -> Result<Window> {
        own_part(called_by_peer(this).await?, Some(number), Some(&member)).await
    }

    pub async fn window_of(this: Ref<Self>, id: String, payer: Option<Side>) -> Result<Option<u64>> {
        current(called_by_peer(this).await?).await?.read(|it| it.find(&id, payer.as_ref()))
    }

    pub async fn is_paying(this: Ref<Self>, id: String, payer: Option<Side>) -> Result<bool> {
        let hub = called_by_peer(this).await?;
        match &payer {
            Some(payer) => tracing::is_paying(hub, &id, payer).await,
            None => tail!(Self::search(this, Search::begin(hub, &id).await?)),
        }
    }

    pub(super) async fn search(this: Ref<Self>, search: Search) -> Result<bool> {
        search.go_on(this).await
    }

    pub async fn payments(
        this: Ref<Self>,
        number: u64,
        ledger: String,
        after: Option<u64>,
        limit: usize,
    ) -> Result<Page<Netted, u64>> {
        let member = Member { name: ledger, ledger: None };
        own_payments(called_by_peer(this).await?, number, &member, (after, Some(limit))).await
    }

    pub async fn payments_at(
        this: Ref<Self>,
        number: u64,
        member: Member,
        after: Option<u64>,
        limit: usize,
    ) -> Result<Page<Netted, u64>> {
        own_payments(called_by_peer(this).await?, number, &member, (after, Some(limit))).await
    }

    pub async fn prune(this: Ref<Self>, through: u64) -> Result<bool> {
        called_by_peer(this).await?.read(|hub| hub.windows).update(|windows| windows.prune(through))
    }
}
