//! A ledger keeps its own rules, whatever an escrow sends.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_sdk::{granted, prelude::*};
use vatkeep_settlement::{
    directory::{Claim, LogPage, RegistryCalls, Upload},
    ledger::{Door, DoorCalls, LedgerAgent, LedgerAgentCalls},
    resync::{Booked, pack_page},
    wire::{End, Id, Item, Move, Objection, Objections, Owner, Share},
};

use crate::{recovery::*, *};

vat!(Stranger);

/// A member's own vat, which calls a ledger's and a directory's grants as it is told. As a hook, it declines everything.
#[object]
pub struct Stranger {
    ledger: String,
    directory: String,
    mandates: Vec<Ref<Mandate>>,
}

#[record]
#[derive(Clone, Debug)]
pub enum Deed {
    Claim,
    /// With its nth mandate, its name for the ledger, its own name, and whether it says that they have met.
    Join(usize, String, String, bool),
    Exchange(String, Bytes),
    Vote(String, u64),
    PutBack(String, Bytes),
    /// The nth of the other methods.
    Other(u8, String, u64),
}

const OTHERS: u8 = 23;

impl Vat for Stranger {
    fn start(mut args: Args) -> Result<Ref<Self>> {
        let (ledger, directory) = (args.take("ledger")?, args.take("directory")?);
        let this = Ref::new(Self { ledger, directory, mandates: Vec::new() });
        ["party", SCREEN_GRANT].into_iter().for_each(|name| this.grant_as(name));
        Ok(this)
    }
}

fn told<T: std::fmt::Debug>(answer: Result<T>) -> String {
    format!("{:?}", answer.map_err(|error| (error.message().to_owned(), error.data::<Bytes>())))
}

#[methods]
impl Stranger {
    pub fn screen(&self, _proposal: Proposal) -> Verdict {
        Verdict::Decline("no".to_owned())
    }

    pub fn address_of(&self, _name: String, _own_name: String, _identity: u64) -> Option<String> {
        Some(vatkeep_sdk::address())
    }

    pub fn send(&self, name: String, batch: Bytes) -> Promise<Option<Bytes>> {
        granted::<Door>(&self.ledger, wire::GRANT).call("exchange", (name, batch))
    }

    pub async fn give_book(this: Ref<Self>, page: Bytes) -> Result<Option<String>> {
        let agent = granted::<LedgerAgent>(&this.read(|it| it.ledger.clone()), "party");
        agent.put_back("east", agent.greet("east", 0).await?.epoch, page, 0).await
    }

    /// Returns all that it has learnt.
    pub async fn carry_out(this: Ref<Self>, deed: Deed) -> String {
        let (ledger, directory) = this.read(|it| (it.ledger.clone(), it.directory.clone()));
        let (door, agent) = (granted::<Door>(&ledger, wire::GRANT), granted::<LedgerAgent>(&ledger, "party"));
        let registry = granted::<directory::Registry>(&directory, "directory");
        let page = LogPage { first: 0, count: 1, sealed: vec![1].into() };
        match deed {
            Deed::Claim => {
                told(door.claim().await.map(|mandate| this.update(|it| it.mandates.push(mandate))))
            }
            Deed::Join(nth, name, own, has_met) => {
                let Some(mandate) = this.read(|it| it.mandates.get(nth).copied()) else {
                    return String::new();
                };
                told(door.join(mandate, name, own, 7, has_met).await.map(|it| (it.has_tries, it.awaits_book)))
            }
            Deed::Exchange(name, batch) => told(this.send(name, batch).await),
            Deed::Vote(name, number) => told(door.vote(name, number).await),
            Deed::PutBack(name, page) => {
                told(agent.greet(&name, 0).await.map(|it| it.gap))
                    + &told(agent.put_back(name, 0, page, 0).await)
            }
            Deed::Other(nth, name, number) => match nth {
                0 => told(door.knows_currency(name, number).await),
                1 => told(door.keep_memo("wages", name, Time::NEVER).await),
                2 => told(door.check_memo("wages", name, Time::NEVER).await),
                3 => told(agent.roll(None).await.map(|it| (it.epoch, it.ties))),
                4 => told(agent.draw_deed(this.cast()).await),
                5 => told(agent.has_pruned(name, number).await),
                6 => told(agent.id_state(name, number % 4, "wages").await),
                7 => told(agent.greet(name, number).await.map(|it| (it.epoch, it.gap, it.excused))),
                8 => told(agent.report(name, 0, vec![number]).await),
                9 => told(agent.facts(name, 0, vec![number]).await),
                10 => told(agent.report_after(name, 0, Some(number)).await),
                11 => told(agent.kept_after(name, number).await),
                12 => told(agent.holds(name, 0, number).await),
                13 => told(agent.close_book(name, 0, Vec::new()).await),
                14 => told(agent.explain(&name, &name).await),
                15 => {
                    let upload =
                        Upload { identity: number, branches: Vec::new(), page, is_last: true, insists: true };
                    told(registry.record(upload).await.map(|it| it.0))
                }
                16 => told(registry.rewrite(number, Vec::new(), page).await.map(drop)),
                17 => told(registry.begin(number, Claim::default(), u64::MAX).await.map(|it| it.acts)),
                18 => told(registry.confirm(number).await),
                19 => told(registry.log(number).await.map(|it| it.sealed)),
                20 => told(registry.neighbours().await),
                21 => told(registry.ties((String::new(), name)).await),
                _ => told(registry.epochs(vec![ledger]).await),
            },
        }
    }
}

pub fn share(id: &str, account: u64, amount: i64) -> Share {
    let (moves, payer) =
        (vec![Move { leg: 0, account, amount }], Some(Side { ledger: "west".into(), account: 1 }));
    let (id, sealed) = (Id::of(id), Bytes::new());
    Share { id, moves, leg_count: 2, named: None, payer, payee: None, reference: None, sealed }
}

pub fn reserve(number: u64, share: Share, timeout_ms: Option<u64>) -> Item<'static> {
    Item::Reserve { number, share, timeout_ms, is_firm: true, may_wait: false, memo: &[] }
}

pub fn end(number: u64, end: End) -> Item<'static> {
    Item::End { number, end, tag: [0; 8], share: None, note: &[] }
}

fn packed(items: &[Item<'_>]) -> Bytes {
    Vec::from_iter(items.iter().flat_map(|item| wire::pack(item).to_vec())).into()
}

impl<'w> Enrolled<'w> {
    /// On a new kernel, which it also returns.
    pub fn stranger(&self, vat: &str) -> (Kernel, Remote<'w, Stranger>) {
        let [kernel] = self.world.kernels();
        (kernel, self.stranger_at(kernel, vat))
    }

    pub fn stranger_at(&self, kernel: Kernel, vat: &str) -> Remote<'w, Stranger> {
        let addresses = (self.banks[0].address_of("ledger"), self.home.address_of("directory"));
        self.world.deploy(kernel, vat, run, addresses)
    }
}

/// Fetches its first mandate, and connects the ledger as `east`.
#[track_caller]
pub fn join(stranger: Remote<'_, Stranger>, own_name: &str) {
    for deed in [Deed::Claim, Deed::Join(0, "east".into(), own_name.into(), false)] {
        let told = stranger.carry_out(deed).wait().unwrap();
        assert!(told.starts_with("Ok"), "{told}");
    }
}

#[track_caller]
pub fn send(stranger: Remote<'_, Stranger>, items: &[Item<'_>]) -> Vec<(u32, Objection)> {
    let answer = stranger.send("east", packed(items)).wait();
    let answer = answer.unwrap_or_else(|error| Some(error.data().unwrap_or_else(|| panic!("{error}"))));
    answer.map_or(Vec::new(), |it| postcard::take_from_bytes::<Objections>(&it).unwrap().0)
}

fn any_deed(random: &mut fastrand::Rng, hub: &(String, String)) -> Deed {
    let (name, number) = (["east", "east", "east", "west"][random.usize(..4)].to_owned(), random.u64(1..4));
    let any_share = |random: &mut fastrand::Rng| {
        let id = ["wages", "deal", "a", "b", "c", "d"][random.usize(..6)];
        share(id, random.u64(1..4), [-5, 0, 5, 5, 30, 500][random.usize(..6)])
    };
    let any_item = |random: &mut fastrand::Rng| match (random.u8(..8), random.u64(1..4)) {
        (0..3, number) => reserve(number, any_share(random), random.bool().then_some(60_000)),
        (3..5, number) => end(number, End::Committed),
        (5, number) => end(number, End::Dropped),
        (6, number) => {
            Item::End { number, end: End::Refunded, tag: [0; 8], share: Some(any_share(random)), note: &[] }
        }
        (_, number) => {
            let Share { id, moves, .. } = any_share(random);
            let owner = Owner { escrow: hub.0.clone(), attempt: Some((hub.1.clone(), number)) };
            let terms =
                Vec::from_iter(moves.iter().map(|it| (it.account, it.amount)).filter(|_| random.bool()));
            Item::Recall { owner, id, leg_count: 2, terms }
        }
    };
    match random.u8(..16) {
        0 => Deed::Claim,
        1..4 => {
            let own = [&hub.0[..], "directory", &hub.1, "own"][random.usize(..4)].to_owned();
            Deed::Join(random.usize(..2), name, own, random.u8(..4) == 0)
        }
        4..11 => {
            Deed::Exchange(name, packed(&Vec::from_iter((0..random.u8(1..5)).map(|_| any_item(random)))))
        }
        11 => Deed::Vote(name, number),
        12 => {
            let end = Some((End::Committed, [0; 8]));
            let entry = Booked::Try { number, share: any_share(random), timeout_ms: Some(1), end };
            Deed::PutBack(name, pack_page(&[entry], &Default::default(), &Default::default()))
        }
        _ => Deed::Other(random.u8(..OTHERS), name, number),
    }
}

/// The member may credit account 2 by 100 in all, and account 1 if a hook agrees. It once had the hub's mandate. Account 3 has
/// paid one of the `secrets`, and has the other on hold. Returns all that the member learns.
fn intrude(seed: u64, secrets: [&str; 2]) -> Vec<(String, String)> {
    let (world, mut random) = (World::new(), fastrand::Rng::with_seed(seed));
    let market = Enrolled::new(&world);
    let (ledger, (kernel, stranger)) = (market.ledgers[0], market.stranger("escrow"));
    let hub = (market.escrow.name().wait().unwrap(), market.hub.address_of("escrow"));
    let pay = |id: &str, when| {
        let legs = vec![Leg::new(market.tellers[0], 3, -7), Leg::new(market.tellers[1], 3, 7)];
        market.escrow.settle(Settlement { when, ..Settlement::new(id, legs) })
    };
    pay(secrets[0], None).wait().unwrap();
    pay(secrets[1], Some(market.condition("keeper")));
    market.stranger_at(market.banks[0], "hook");
    let (hook, credits) = (market.banks[0].address_of("hook"), Accounts::range(1, 1));
    ledger.screen(Screening { hook, credits, debits: Accounts(Vec::new()) }).wait().unwrap();
    ledger.accept_members(Some(100), Some(Accounts::range(1, 2))).wait().unwrap();
    ledger.share_mandate("hub", vec![hub.1.clone(), kernel.address_of("escrow")]).wait().unwrap();
    if random.bool() {
        join(stranger, "own");
    } else {
        stranger.carry_out(Deed::Claim).wait().unwrap();
    }
    ledger.confine_mandate("hub", vec![hub.1.clone()]).wait().unwrap();
    stranger.carry_out(Deed::Claim).wait().unwrap();
    if random.bool() {
        // A party that its directory refuses shows that it waits for it.
        world
            .admin(market.home, vatkeep_testkit::admin::Command::Terminate { vat: "directory".into() })
            .unwrap();
        ledger.keep_for(1 << 40).wait().unwrap_err();
    }

    let mut learnt = Vec::new();
    for _ in 0..60 {
        let deed = any_deed(&mut random, &hub);
        learnt.push((format!("{deed:?}"), stranger.carry_out(&deed).wait().unwrap()));
        let funds = ledger.balances(None, None).wait().unwrap().rows;
        let funds = Vec::from_iter(funds.iter().map(|it| (it.balance - OPENING, it.held)));
        assert!(
            matches!(funds[..], [(0, 0), (0..=100, 0), (-7, 7)]),
            "seed {seed}: {funds:?} after {learnt:#?}"
        );
        assert!(recovery(ledger).open, "seed {seed}: {learnt:#?}");
    }
    for id in ["a", "b", "c", "d"] {
        assert_eq!(pay(id, None).wait().unwrap().outcome, Outcome::Committed, "seed {seed}");
    }
    let mut addresses = BTreeMap::new();
    for Entry { escrow, escrow_address, .. } in statement(ledger) {
        assert_eq!(*addresses.entry(escrow).or_insert(escrow_address.clone()), escrow_address, "seed {seed}");
    }
    let name = statement(ledger).pop().unwrap().escrow;
    assert_eq!(
        ledger.locate("west", name, 0).wait(),
        Ok(market.banks[1].address_of("ledger")),
        "seed {seed}"
    );
    let parties = market.directory.parties(None, None).wait().map_or(Vec::new(), |it| it.rows);
    let is_own = |it: &&directory::Listed| it.party == kernel.address_of("escrow");
    assert!(parties.iter().filter(|it| !is_own(it)).all(|it| it.whole && it.restores == 0), "seed {seed}");
    learnt
}

#[test]
fn a_members_own_vat_changes_and_learns_only_what_its_mandate_allows() {
    for seed in 0..60 {
        let (one, other) = (intrude(seed, ["wages", "deal"]), intrude(seed, ["rent", "loan"]));
        one.iter().zip(&other).for_each(|(one, other)| assert_eq!(one, other, "seed {seed}"));
    }
}

#[test]
fn an_accounts_cap_is_for_all_the_names_that_an_escrow_has_for_its_ledger() {
    let world = World::new();
    let market = Market::native(&world);
    let (ledger, [first, payee]) = (market.ledgers[0], market.tellers);
    let [second, third] = ["second", "third"].map(|name| {
        market.escrow.connect(name, ledger.mandate("hub", any_terms()).wait().unwrap()).wait().unwrap()
    });
    ledger.limit_account(1, Limits { payment: Some(100), ..Limits::default() }).wait().unwrap();
    for (each, code) in [(33, None), (34, Some(Cause::OverAccountLimit))] {
        let legs = [first, second, third].map(|teller| Leg::new(teller, 1, -each));
        let terms = Settlement::new(each.to_string(), [&legs[..], &[Leg::new(payee, 2, 3 * each)]].concat());
        assert_eq!(market.escrow.settle(terms).wait().unwrap().code, code);
    }
    market.assert_nothing_frozen();
}

#[test]
fn at_a_cores_ledger_an_account_pays_under_one_name_and_receives_under_one() {
    let world = World::new();
    let market = Market::native(&world);
    let ([first, west], ledger) = (market.tellers, market.ledgers[0]);
    let names = [
        first,
        market.escrow.connect("second", ledger.mandate("hub", any_terms()).wait().unwrap()).wait().unwrap(),
    ];
    ledger.exempt_payments(Vec::new()).wait().unwrap();
    let mut declined = 0;
    for seed in 0..100 {
        let mut random = fastrand::Rng::with_seed(seed);
        let leg = |_| (random.u64(1..3), [-3, -2, 2, 3][random.usize(..4)], random.usize(..2));
        let legs = Vec::from_iter((0..2 + seed % 3).map(leg));
        let ways = BTreeSet::from_iter(legs.iter().map(|it| (it.0, it.1 < 0, it.2)));
        let is_parted = BTreeSet::from_iter(ways.iter().map(|it| (it.0, it.1))).len() < ways.len();
        let rest = Some(-legs.iter().map(|it| it.1).sum::<i64>()).filter(|it| *it != 0);
        let all = legs
            .iter()
            .map(|it| Leg::new(names[it.2], it.0, it.1))
            .chain(rest.map(|it| Leg::new(west, 2, it)));
        let status = market.escrow.settle(Settlement::new(seed.to_string(), all.collect())).wait().unwrap();
        assert_eq!(status.code, is_parted.then_some(Cause::NotAllowed), "{legs:?}");
        declined += u32::from(is_parted);
    }
    assert!((10..90).contains(&declined), "{declined}");
    market.assert_nothing_frozen();
}

#[test]
fn a_confined_mandate_stays_so_through_a_restore_which_gives_back_what_was_paid_before() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, spare, backups) = (market.ledgers[0], market.spare(), back_up(&world, &market.banks[..1]));
    let [hub, other] = [market.hub, spare.hub].map(|it| it.address_of("escrow"));
    spare.pay("before", 10);
    ledger.confine_mandate("hub", vec![hub.clone()]).wait().unwrap();
    for _ in 0..2 {
        spare.refuses("after", Cause::NotAllowed);
        assert_eq!(
            Vec::from_iter(ledger.escrows(None, None).wait().unwrap().rows.iter().map(|it| &it.escrow)),
            [&hub]
        );
        restore(&world, &backups);
    }
    assert_eq!(market.balances()[0], OPENING - 10);
    ledger.share_mandate("hub", vec![other]).wait().unwrap();
    spare.pay("after", 10);
    market.pay("own", 10);
}

#[test]
fn an_upgrade_parts_the_escrows_that_claim_one_name_and_leaves_it_to_the_operators() {
    let world = sandboxed();
    let market = Enrolled::of(Market::new(&world, escrow::run, LEDGER_0_7));
    let (ledger, (_, stranger)) = (market.ledgers[0], market.stranger("escrow"));
    let [hub] = world.kernels();
    let escrow = world.deploy::<Escrow>(hub, "escrow", escrow::run, ());
    let name = escrow.name().wait().unwrap();
    ledger.accept_members(Some(100), None).wait().unwrap();
    join(stranger, &name);
    Market { hub, escrow, tellers: market.connect(escrow), ..market.market }.pay("rent", 10);
    world.upgrade(market.banks[0], "ledger", vatkeep_vats::LEDGER, ()).unwrap();
    assert_eq!(ledger.locate("west", Some(name.clone()), 0).wait(), Ok(market.banks[1].address_of("ledger")));
    assert!(send(stranger, &[reserve(1, share("x", 2, 5), Some(1000)), end(1, End::Committed)]).is_empty());
    assert_ne!(statement(ledger).pop().unwrap().escrow, Some(name));
}

#[test]
fn a_member_that_may_only_pay_in_has_few_names_for_a_ledger_and_a_refused_one_no_more() {
    let world = World::new();
    let market = Enrolled::new(&world);
    market.ledgers[0].accept_members(Some(100), None).wait().unwrap();
    let [(_, eager), (kernel, refused)] = [(); 2].map(|()| market.stranger("escrow"));
    [eager, refused].into_iter().for_each(|it| join(it, "own"));
    market.ledgers[0].refuse(kernel.id().to_string()).wait().unwrap();
    for (stranger, most) in [(eager, 15), (refused, 0)] {
        let join = |nth: u32| stranger.carry_out(Deed::Join(0, nth.to_string(), "own".into(), false)).wait();
        assert_eq!((0..20).filter(|nth| join(*nth).unwrap().starts_with("Ok")).count(), most);
    }
}

#[test]
fn a_change_that_waited_in_a_backup_does_not_undo_a_later_one() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let ledger = market.ledgers[0];
    world.cut(market.banks[0], market.home);
    restore(&world, &back_up(&world, &market.banks[..1]));
    let giving = ledger.mandate("new", any_terms());
    world.advance(Duration::from_millis(200));
    let backups = back_up(&world, &market.banks[..1]);
    world.heal();
    giving.wait().unwrap();
    let narrow = Terms { limit: 1, ..any_terms() };
    ledger.mandate("new", &narrow).wait().unwrap();
    restore(&world, &backups);
    assert_eq!(ledger.mandates(None, None).wait().unwrap().rows[1].terms, narrow);
}

#[test]
fn a_silent_member_that_joins_a_roll_call_after_its_end_holds_up_no_recovery() {
    let world = World::new();
    let market = Enrolled::new(&world);
    restore(&world, &back_up(&world, &[market.home]));
    market.stranger("escrow").1.carry_out(Deed::Other(20, String::new(), 0)).wait().unwrap();
    assert!(!recovery(market.directory).open);
    restore(&world, &back_up(&world, &market.banks[..1]));
    market.pay("x", 10);
}

const DAY_MS: i64 = 24 * 3600 * 1000;
const HASH: u64 = 5;

/// As a bank names a swap of 1 with that hash.
fn name_of(id: &str, deadline: Time, hash: u64) -> (String, Time, u64) {
    let key = blake3::hash([1, 1, 0, hash, deadline.0].map(u64::to_le_bytes).as_flattened());
    (id.to_owned(), deadline, u64::from_be_bytes(key.as_bytes()[8..16].try_into().unwrap()))
}

impl<'w> Market<'w> {
    fn with_deadline(&self, id: &str, deadline: Time) -> Settlement {
        Settlement { reference: Some(format!("{HASH:032x}~{}~details", deadline.0)), ..self.swap(id, 1) }
    }

    fn code_with_deadline(&self, id: &str, deadline: Time) -> Option<Cause> {
        self.escrow.settle(self.with_deadline(id, deadline)).wait().unwrap().code
    }
}

#[test]
fn a_bar_under_a_fast_clock_stops_its_own_payment_for_good_and_no_other() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, backups) = (market.ledgers[1], back_up(&world, &market.banks[1..]));
    let deadline = world.now() + Duration::from_secs(3000);
    let when = Some(market.condition("keeper"));
    market.escrow.settle(Settlement { when, ..market.with_deadline("held", deadline) });
    world.run();
    world.skew_clock(market.banks[1], DAY_MS);
    let bars = [("x", deadline), ("held", deadline), ("held", Time(5)), ("y", deadline)];
    let are_held = ledger.bar_payments(bars.map(|(id, it)| name_of(id, it, HASH)).to_vec()).wait();
    assert_eq!(are_held, Ok(vec![false, true, false, false]));
    world.skew_clock(market.banks[1], 0);
    for id in ["x", "y"] {
        assert_eq!(market.code_with_deadline(id, deadline), Some(Cause::Declined));
        assert_eq!(market.code_with_deadline(&format!("not {id}"), deadline), None);
        restore(&world, &backups);
    }
}

#[test]
fn a_bar_with_a_hash_stops_only_the_payment_with_that_hash() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (deadline, backups) = (world.now() + Duration::from_secs(3000), back_up(&world, &market.banks[1..]));
    market.ledgers[1].bar_payments(["x", "y"].map(|id| name_of(id, deadline, 7)).to_vec()).wait().unwrap();
    restore(&world, &backups);
    for (id, hash, code) in [("x", 7, Some(Cause::Declined)), ("y", 8, None)] {
        let reference = Some(format!("{hash:032x}~{}~details", deadline.0));
        let settlement = Settlement { reference, ..market.swap(id, 1) };
        assert_eq!(market.escrow.settle(settlement).wait().unwrap().code, code);
    }
}

#[test]
fn a_bar_with_an_account_stops_only_what_debits_that() {
    for (bank, account, code) in [(0, 1, Some(Cause::Declined)), (0, 2, None), (1, 1, None), (1, 2, None)] {
        let world = World::new();
        let (market, deadline) = (Enrolled::new(&world), world.now() + Duration::from_secs(3000));
        market.ledgers[bank].bar_payments(vec![("x".into(), deadline, account)]).wait().unwrap();
        assert_eq!(market.code_with_deadline("x", deadline), code, "{bank}, {account}");
    }
}

#[test]
fn a_pruned_bar_still_stops_its_payment_when_the_clock_is_set_back() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (deadline, backups) = (world.now(), back_up(&world, &market.banks[1..]));
    market.ledgers[1].exempt_payments(vec![]).wait().unwrap();
    market.ledgers[1].bar_payments(["x", "y"].map(|id| name_of(id, deadline, HASH)).to_vec()).wait().unwrap();
    for _ in 0..2 {
        world.advance(A_WHILE);
        market.prune_all();
    }
    market.banks.iter().for_each(|bank| world.skew_clock(*bank, -DAY_MS));
    for id in ["x", "y"] {
        assert_eq!(market.code_with_deadline(id, deadline), Some(Cause::Declined));
        restore(&world, &backups);
    }
}

#[test]
fn a_ledger_that_a_fast_clock_has_shut_takes_each_payment_that_its_bank_exempts() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, backups) = (market.ledgers[1], back_up(&world, &market.banks[1..]));
    let (before, deadline) = (world.now(), world.now() + Duration::from_secs(3000));
    let code_if_exempt = |id: &str| {
        assert!(ledger.exempt_payments(vec![name_of(id, deadline, HASH)]).wait().unwrap() > deadline);
        market.code_with_deadline(id, deadline)
    };
    for round in ["first", "second"] {
        world.skew_clock(market.banks[1], DAY_MS);
        ledger.pass_deadlines(2).wait().unwrap();
        world.skew_clock(market.banks[1], 0);
        assert_eq!(market.code_with_deadline(&format!("{round} shut"), deadline), Some(Cause::Declined));
        assert_eq!(code_if_exempt(&format!("{round} open")), None);
    }
    market.banks.iter().for_each(|bank| world.skew_clock(*bank, -DAY_MS));
    restore(&world, &backups);
    assert_eq!(code_if_exempt("restored"), None);
    assert_eq!(market.code_with_deadline("passed", before), Some(Cause::Declined));
}

#[test]
fn a_clock_that_is_put_right_shows_which_times_a_ledger_with_no_directory_may_have_answered_for() {
    let world = World::new();
    let market = Market::native(&world);
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &market.banks[..1]));
    world.advance(Duration::from_secs(7200));
    let noon = Time(world.now().0 - 1);
    assert_eq!(ledger.balance_after(1, noon).wait(), Ok(OPENING));
    let skew = |ms| [market.banks[0], market.hub].map(|kernel| world.skew_clock(kernel, ms));
    skew(-3_600_000);
    restore(&world, &backups);
    ledger.open_without("directory").wait().unwrap();
    world.advance(A_WHILE);
    market.pay("slow", 1);
    skew(0);
    assert!(ledger.balance_after(1, noon).wait().unwrap_err().message().contains("may have been slow"));
    assert_eq!(ledger.balance_after(1, Time(world.now().0 - 1)).wait(), Ok(OPENING - 1));
}

/// Each other method of the root changes something, or shows its operator only what the ledger has so far.
#[test]
fn a_recovering_ledger_answers_no_question_with_a_guess() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &market.banks[..1]));
    ledger.open_accounts(9, 1, 0, Some(true)).wait().unwrap();
    ledger.mandate("new", any_terms()).wait().unwrap();
    world.cut(market.banks[0], market.home);
    world.cut(market.banks[0], market.hub);
    restore(&world, &backups);
    let mut asked = Vec::new();
    macro_rules! ask {
        ($($method:ident $args:tt),*) => {$(
            let error = ledger.call::<Any>(stringify!($method), $args).wait().map(drop).expect_err(stringify!($method));
            assert_eq!(error.data::<Refusal>().map(|it| it.code), Some(Cause::LedgerUnavailable), "{error}");
            asked.push(stringify!($method));
        )*};
    }
    let (own, none) = (ledger.reference(), None::<u8>);
    ask!(balance(9,), controls(9,), screening(), acceptance(), escrows(), past(), freeze(9,), unfreeze(9,));
    ask!(
        close_account(9,),
        limit_account(9, Limits::default()),
        successor_of(own,),
        drift_of_mandate(own, "new", any_terms())
    );
    ask!(end_await(9, "x"));
    world.heal();
    world.cut(market.banks[0], market.hub);
    world.advance(A_WHILE);
    ask!(
        id_state(1, "x"),
        await_id(1, "x"),
        are_unused([(1, "x")],),
        is_incoming(1, "x"),
        too_old_through(),
        unended(),
        is_unlimited(9,)
    );
    ask!(
        balance_after(1, 0),
        pass_deadlines(1,),
        bar_payments([("x", 0, 0)],),
        exempt_payments([("x", 0, 0)],),
        locate("west", none, 1)
    );

    let others = "open_unlogged create address open_accounts open_listed screen end_screening balances summary statement prune \
                  keep_for reader mandate share_mandate confine_mandate accept_members refuse revoke_mandate revoke_given \
                  renew_mandate shift_position enrol recovery_key note notes packed_statement drop_notes forget_requests \
                  keep_back keep_back_all resume_offers false_balances unfollow recovery open_without gone conflicts dismiss \
                  mandates reserve_after_roll_call recall reserve greet receipt holds in_doubt resolve resolutions upkeep";
    let source = include_str!("../../src/ledger/mod.rs").replace("pub async fn", "pub fn");
    for method in source.split("pub fn ").skip(1).filter_map(|rest| rest.split('(').next()) {
        let is_known = asked.contains(&method) || others.split(' ').any(|it| it == method);
        assert!(is_known, "say what `{method}` answers while the ledger recovers");
    }
}

#[test]
fn a_refused_member_has_no_refund_stored() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, (kernel, stranger)) = (market.ledgers[0], market.stranger("escrow"));
    ledger.accept_members(Some(100), None).wait().unwrap();
    join(stranger, "own");
    ledger.refuse(kernel.id().to_string()).wait().unwrap();
    let stored = || stranger.carry_out(Deed::Other(11, "east".into(), 0)).wait().unwrap();
    let before = stored();
    assert_eq!(send(stranger, &[reserve(1, share("a", 2, 5), Some(1000))]).len(), 1);
    assert_eq!(stored(), before, "it is stored");
}

#[test]
#[should_panic(expected = "the declined credit was made")]
fn known_issue_an_escrow_can_commit_a_hold_that_was_being_screened_in_a_backup() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, (_, stranger)) = (market.ledgers[0], market.stranger("escrow"));
    market.stranger_at(market.banks[0], "hook");
    let (hook, credits) = (market.banks[0].address_of("hook"), Accounts::all());
    ledger.screen(Screening { hook, credits, debits: Accounts(Vec::new()) }).wait().unwrap();
    ledger.accept_members(Some(100), None).wait().unwrap();
    join(stranger, "own");
    send(stranger, &[reserve(1, share("a", 2, 5), Some(60_000))]);
    let backups = back_up(&world, &market.banks[..1]);
    stranger.carry_out(Deed::Vote("east".into(), 1)).wait().unwrap();
    assert_eq!((market.open_holds(0), ledger.balance(2).wait().unwrap().balance), (0, OPENING));
    restore(&world, &backups);
    let book = [Booked::End { number: 1, end: End::Committed, tag: [0; 8] }];
    _ = stranger.give_book(pack_page(&book, &Default::default(), &Default::default())).wait();
    ledger.open_without(&recovery(ledger).waits_for[0].party).wait().unwrap();
    assert_eq!(ledger.balance(2).wait().unwrap().balance, OPENING, "the declined credit was made");
}

/// A webhook's key names no escrow for a credit whose payer is at the same ledger, so this one has that of the true payment.
#[test]
#[should_panic(expected = "it passes for a payment within the ledger")]
fn known_issue_an_escrow_can_name_one_of_the_ledgers_own_accounts_as_a_credits_payer() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, (_, stranger)) = (market.ledgers[0], market.stranger("escrow"));
    ledger.accept_members(Some(100), None).wait().unwrap();
    join(stranger, "own");
    let payer = Some(Side { ledger: "east".into(), account: 1 });
    send(stranger, &[reserve(1, Share { payer, ..share("a", 2, 5) }, Some(60_000))]);
    send(stranger, &[end(1, End::Committed)]);
    let line = ledger.statement(None, None).wait().unwrap().rows.pop().unwrap();
    let [payer, payee] = [line.payer, line.payee].map(|it| it.map(|it| it.ledger));
    assert!(line.amount != 5 || payer != payee, "it passes for a payment within the ledger");
}

/// The calls are those of a bank that gives up its order and forgets it, and is then upgraded.
#[test]
fn an_order_that_was_given_up_under_a_fast_clock_stays_so_when_its_ledger_takes_new_ones() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, deadline) = (market.ledgers[0], world.now() + Duration::from_secs(3000));
    world.cut(market.hub, market.banks[0]);
    let settling = market.escrow.settle(market.with_deadline("x", deadline));
    world.skew_clock(market.banks[0], DAY_MS);
    assert!(ledger.pass_deadlines(1).wait().unwrap() > deadline && market.open_holds(0) == 0);
    world.skew_clock(market.banks[0], 0);
    ledger.exempt_payments(vec![name_of("y", deadline, HASH)]).wait().unwrap();
    world.heal();
    let outcome = settling.wait().unwrap().outcome;
    assert_eq!(outcome, Outcome::Refunded, "it was paid after its deadline had been passed");
}

#[test]
fn books_are_taken_in_any_order_however_large_their_amounts() {
    for seed in 0..20 {
        let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new());
        let market = Enrolled::new(&world);
        let escrows = [&market.market, &market.spare()];
        market.ledgers.iter().for_each(|it| _ = it.open_accounts(8, 2, 0, Some(true)).wait().unwrap());
        let backups = back_up(&world, &market.banks[..1]);
        for id in 0..30 {
            // Each escrow pays into one account, and out of the other.
            let (through, account) = (random.usize(..2), random.u64(8..10));
            let amount = random.i64(1 << 61..=1 << 62) * if through as u64 == account % 2 { 1 } else { -1 };
            let [east, west] = escrows[through].tellers;
            let legs = vec![Leg::new(east, account, amount), Leg::new(west, account, -amount)];
            _ = escrows[through].escrow.settle(Settlement::new(id.to_string(), legs)).wait();
        }
        let balances = || market.ledgers[0].balances(None, None).wait().unwrap().rows;
        let before = balances();
        restore(&world, &backups);
        world.advance(10 * A_WHILE);
        assert!(recovery(market.ledgers[0]).open, "seed {seed}: it stays closed");
        assert_eq!((balances(), market.alarms(market.banks[0])), (before, vec![]), "seed {seed}");
    }
}

#[test]
fn a_backup_is_not_too_old_for_a_hold_that_outlasted_a_prune_and_was_then_dropped() {
    for prunes in [false, true] {
        let world = World::new();
        let market = Enrolled::new(&world);
        world.cut(market.hub, market.banks[1]);
        market.escrow.settle(Settlement {
            may_wait: true,
            timeout_ms: Some(30_000),
            ..market.swap("old", 1)
        });
        let legs = vec![Leg::new(market.tellers[0], 2, -1), Leg::new(market.tellers[0], 3, 1)];
        market.escrow.settle(Settlement::new("later", legs)).wait().unwrap();
        world.advance(Duration::from_secs(1));
        prunes.then(|| market.prune_all());
        assert_eq!(market.open_holds(0), 1);
        let backups = back_up(&world, &market.banks[..1]);
        world.advance(Duration::from_secs(40));
        world.heal();
        world.run();
        restore(&world, &backups);
        let recovery = recovery(market.ledgers[0]);
        assert!(recovery.open, "it stays closed: {recovery:?}");
        assert_eq!(
            (market.open_holds(0), market.ledgers[0].balance(1).wait().unwrap().balance),
            (0, OPENING)
        );
    }
}
