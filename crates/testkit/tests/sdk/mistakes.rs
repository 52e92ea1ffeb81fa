//! What the SDK cannot honour is never committed.

use std::{
    cell::Cell,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{Remote, World};

vat!(Wallet, Ticket);

type Fallible<T> = Result<T>;
type Later = Promise<u64>;

#[object]
#[derive(Default)]
pub struct Wallet {
    cash: u64,
    spent: Cell<u64>,
    notes: Vec<Mutex<u64>>,
    today: Map<u64, u64>,
    yesterday: Map<u64, u64>,
}

#[object]
pub struct Ticket {}

#[methods]
impl Ticket {}

impl Vat for Wallet {
    fn start(_: Args) -> Result<Ref<Self>> {
        let wallet = Ref::new(Self::default());
        wallet.update(|wallet| {
            wallet.today.insert(&1, &2);
            wallet.notes.push(Mutex::new(0));
        });
        Ok(wallet)
    }
}

struct Refund(Ref<Wallet>);

impl Drop for Refund {
    fn drop(&mut self) {
        self.0.update(|wallet| wallet.cash += 60);
    }
}

/// Not in the method, whose own text is checked when it is compiled.
fn any_payer() -> u64 {
    *std::collections::HashSet::from([1, 2, 3]).iter().next().unwrap()
}

#[tails]
async fn raise_in_marked(this: Ref<Wallet>, flag: &AtomicBool) -> bool {
    this.update(|_| flag.swap(true, Relaxed))
}

#[record]
#[derive(Default)]
pub struct Tally {
    flag: AtomicBool,
}

#[tails]
impl Tally {
    fn raise(&self, wallet: Ref<Wallet>) {
        wallet.update(|_| self.flag.store(true, Relaxed));
    }
}

macro_rules! raise {
    ($flag:ident $(at once)?) => {
        $flag.store(true, Relaxed)
    };
}

fn raise_unseen(this: Ref<Wallet>, flag: &AtomicBool) {
    this.update(|_| flag.store(true, Relaxed));
}

async fn count_and_go_on(this: Ref<Wallet>) -> u64 {
    Wallet::count(this, 1).await + 1
}

#[tails]
async fn pass_on(this: Ref<Wallet>, left: u64) -> u64 {
    match left {
        0 => tail!(Wallet::count(this, 0)),
        _ => Wallet::count(this, left).await,
    }
}

#[methods]
impl Wallet {
    pub fn show(&self) -> (u64, Option<u64>) {
        (self.cash, self.today.get(&1))
    }

    pub fn add(&mut self, amount: u64) -> Fallible<u64> {
        self.cash += amount;
        ensure!(amount != 13, "unlucky");
        Ok(self.cash)
    }

    pub async fn add_async(this: Ref<Self>, amount: u64) -> Fallible<Later> {
        this.update(|wallet| wallet.add(amount))?;
        Ok(this.add(0))
    }

    pub fn spawn(&self) -> Ref<Self> {
        Ref::new(Self::default())
    }

    pub fn hand_in(&self, ticket: Ref<Ticket>) {
        ticket.revoke();
    }

    pub fn move_map(&mut self, this: Ref<Self>, how: String) {
        self.cash += 1;
        match how.as_str() {
            "take" => self.yesterday = std::mem::take(&mut self.today),
            "swap" => std::mem::swap(&mut self.today, &mut self.yesterday),
            "reset" => *self = Self::default(),
            _ => {
                Ref::new(std::mem::take(self));
                this.revoke();
            }
        }
    }

    pub fn spend(&self, from_note: bool) {
        if from_note { *self.notes[0].lock().unwrap() += 1 } else { self.spent.set(60) }
    }

    pub async fn leak(this: Ref<Self>, how: String) -> u64 {
        let (flag, shared) = (AtomicBool::new(false), Arc::new(Mutex::new(0)));
        let payer = match how.as_str() {
            "atomic" => this.update(|_| flag.swap(true, Relaxed)).into(),
            "mutex" => this.read(|_| std::mem::replace(&mut *shared.lock().unwrap(), 1)),
            "helper" => Self::raise(this, &flag).await.into(),
            "plain helper" => Self::raise_at_once(this, &flag).into(),
            "marked helper" => raise_in_marked(this, &flag).await.into(),
            "hashing" => any_payer(),
            _ => this.read(|_| any_payer()),
        };
        sleep(Duration::ZERO).await;
        payer
    }

    pub async fn leak_quietly(this: Ref<Self>, how: String) {
        let (flag, shared, tally) = (AtomicBool::new(false), Arc::new(Mutex::new(0)), Tally::default());
        macro_rules! raise_ours {
            () => {
                flag.store(true, Relaxed)
            };
        }
        match how.as_str() {
            "shadowed" => this.update(|_| {
                let mut shared = shared.lock().unwrap();
                *shared += 1;
            }),
            "borrowed" => Self::add_shared(this, &shared),
            "in a struct" => Self::raise_tally(this, &tally),
            "own" => tally.raise(this),
            "macro" => this.update(|_| raise!(flag)),
            "macro's syntax" => this.update(|_| raise!(flag at once)),
            "local macro" => this.update(|_| raise_ours!()),
            _ => assert!(matches!(this.update(|_| flag.swap(true, Relaxed)), was if !was)),
        }
        sleep(Duration::ZERO).await;
    }

    /// A regular expression keeps such a cache.
    pub async fn fill_cache(this: Ref<Self>) -> u64 {
        let cache = std::sync::OnceLock::new();
        this.read(|_| *cache.get_or_init(|| 5))
    }

    pub async fn print(this: Ref<Self>) {
        println!("in the method");
        this.read(|_| println!("in its closure"));
    }

    fn add_shared(this: Ref<Self>, shared: &Arc<Mutex<u64>>) {
        this.update(|_| *shared.lock().unwrap() += 1);
    }

    fn raise_tally(this: Ref<Self>, tally: &Tally) {
        this.update(|_| tally.flag.store(true, Relaxed));
    }

    async fn raise(this: Ref<Self>, flag: &AtomicBool) -> bool {
        this.update(|_| flag.swap(true, Relaxed))
    }

    fn raise_at_once(this: Ref<Self>, flag: &AtomicBool) -> bool {
        this.update(|_| flag.swap(true, Relaxed))
    }

    pub fn raise_with_no_replay(&self) -> bool {
        let flag = AtomicBool::new(false);
        Self::raise_at_once(Ref::new(Self::default()), &flag);
        flag.into_inner()
    }

    pub async fn stays_raised(this: Ref<Self>) -> bool {
        let flag = AtomicBool::new(false);
        raise_unseen(this, &flag);
        sleep(Duration::ZERO).await;
        flag.into_inner()
    }

    pub async fn guarded(this: Ref<Self>, by_tail: bool) -> u64 {
        let refund = Refund(this);
        if by_tail {
            tail!(Self::count(this, 0));
        }
        sleep(Duration::ZERO).await;
        std::mem::forget(refund);
        0
    }

    pub async fn count(this: Ref<Self>, left: u64) -> u64 {
        if left == 0 {
            return 7;
        }
        tail!(Self::count(this, left - 1))
    }

    pub async fn nest(this: Ref<Self>, how: String) -> u64 {
        match how.as_str() {
            "method" => Self::count(this, 1).await + 1,
            "marked helper" => pass_on(this, 0).await + 1,
            "unmarked helper" => count_and_go_on(this).await,
            "itself" => Box::pin(Self::nest(this, "tail".to_owned())).await + 1,
            "tail" => tail!(Self::count(this, 0)),
            "last" => pass_on(this, 2).await,
            _ => {
                sleep(Duration::ZERO).await;
                if how == "returned" {
                    return pass_on(this, 0).await;
                }
                Self::count(this, 0).await + 1
            }
        }
    }
}

fn wallet(world: &World) -> Remote<'_, Wallet> {
    let [kernel] = world.kernels();
    world.deploy(kernel, "wallet", run, ())
}

#[track_caller]
fn assert_trapped<T>(result: Result<T>, why: &str) {
    let error = result.err().expect("it should have trapped");
    assert!(error.code() == Some(Code::Trapped) && error.message().contains(why), "{error}");
}

#[test]
fn an_error_rolls_back_however_its_type_is_spelt() {
    let world = World::new();
    let wallet = wallet(&world);
    for method in ["add", "add_async"] {
        let failed = wallet.call::<Any>(method, (13,)).wait();
        assert_eq!(failed.map_err(|error| error.code()), Err(Some(Code::Threw)));
    }
    assert_eq!(wallet.show().wait(), Ok((0, Some(2))));
    assert_eq!((wallet.add(1).wait(), wallet.add_async(2).wait()), (Ok(1), Ok(3)));
}

#[test]
fn an_object_of_another_type_is_not_revoked() {
    let world = World::new();
    let wallet = wallet(&world);
    let other = wallet.spawn().wait().unwrap();
    assert_trapped(wallet.hand_in(other.cast()).wait(), "is not an unrevoked `Ticket`");
    assert_eq!(world.remote(other).show().wait(), Ok((0, None)));
}

#[test]
fn a_map_cannot_be_moved_or_replaced() {
    let world = World::new();
    let wallet = wallet(&world);
    for how in ["take", "swap", "reset"] {
        assert_trapped(wallet.move_map(how).wait(), "the map `today` was moved or replaced");
    }
    assert_eq!(wallet.show().wait(), Ok((0, Some(2))));
    let other = world.remote(wallet.spawn().wait().unwrap());
    assert_trapped(other.move_map("to a new object").wait(), "the map `today` was moved or replaced");
}

#[test]
fn a_destructor_does_nothing_at_an_await_or_a_tail_call() {
    let world = World::new();
    let wallet = wallet(&world);
    for by_tail in [false, true] {
        let result = wallet.guarded(by_tail).wait();
        assert_eq!(wallet.show().wait(), Ok((0, Some(2))));
        assert_trapped(result, "a destructor");
    }
}

#[test]
fn a_tail_call_never_skips_the_rest_of_a_caller() {
    let world = World::new();
    let wallet = wallet(&world);
    for how in ["method", "marked helper", "unmarked helper", "itself"] {
        assert_trapped(wallet.nest(how).wait(), "would skip the rest of a caller");
    }
    for (how, result) in [("tail", 7), ("last", 7), ("returned", 7), ("no tail", 8)] {
        assert_eq!(wallet.nest(how).wait(), Ok(result), "{how}");
    }
}

#[test]
fn an_object_that_is_lent_for_reading_cannot_be_changed() {
    let world = World::new();
    let wallet = wallet(&world);
    for from_note in [false, true] {
        assert_trapped(wallet.spend(from_note).wait(), "was changed while it was lent for reading");
    }
}

#[test]
fn a_closure_cannot_change_its_methods_variables() {
    let world = World::new();
    let wallet = wallet(&world);
    for how in ["atomic", "mutex", "helper", "plain helper", "marked helper"] {
        assert_trapped(wallet.leak(how).wait(), "changed a variable of its method");
    }
    for how in
        ["shadowed", "borrowed", "in a struct", "own", "macro", "macro's syntax", "local macro", "in a macro"]
    {
        assert_trapped(wallet.leak_quietly(how).wait(), "changed a variable of its method");
    }
    assert_eq!(wallet.raise_with_no_replay().wait(), Ok(true));
}

#[test]
fn nor_can_a_closure_that_no_macro_sees() {
    let world = World::new();
    assert_trapped(wallet(&world).stays_raised().wait(), "changed a variable of its method");
}

#[test]
fn a_closure_may_fill_a_cache_of_a_method_that_waits_no_more() {
    let world = World::new();
    assert_eq!(wallet(&world).fill_cache().wait(), Ok(5));
}

#[test]
fn a_method_and_its_closure_may_both_print() {
    let world = World::new();
    wallet(&world).print().wait().unwrap();
}

#[test]
fn a_hash_table_cannot_be_used_where_it_would_be_replayed() {
    let world = World::new();
    let wallet = wallet(&world);
    assert_trapped(wallet.leak("hashing").wait(), "made a `HashMap` or a `HashSet`");
    assert!((1..=3).contains(&wallet.leak("hashing within a step").wait().unwrap()));
}

#[test]
fn arguments_that_a_hook_does_not_take_are_refused() {
    let world = World::new();
    let [kernel] = world.kernels();
    let deploy = std::panic::AssertUnwindSafe(|| _ = world.deploy::<Wallet>(kernel, "wallet", run, (5,)));
    let refusal = std::panic::catch_unwind(deploy).unwrap_err().downcast::<String>().unwrap();
    assert!(refusal.contains("too many arguments"), "{refusal}");
}
