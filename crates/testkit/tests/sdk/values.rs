//! Whatever a vat stores, saves or sends comes back equal, or is refused when it is written.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    hash::{BuildHasherDefault, DefaultHasher},
    iter::Empty,
    marker::PhantomData,
};

use fastrand::Rng;
use vatkeep_sdk::{
    prelude::*,
    serde::{Deserialize, Deserializer, Serialize},
};
use vatkeep_testkit::{Remote, World};

vat!(Safe);

/// Defines `#[record]`s that can be compared.
macro_rules! records {
    ($($(#[$attribute:meta])* ($($option:ident)?) $kind:ident $name:ident $body:tt)+) => {
        $(#[record($($option)?)] #[derive(Clone, PartialEq, Debug)] $(#[$attribute])* pub $kind $name $body)+
    };
}

records! {
    (compact) struct Credit { credit: u64 }
    (compact) struct Debit { debit: u64 }
    (compact) struct Party { #[serde(default, skip_serializing_if = "Option::is_none")] name: Option<String>, account: u64 }
    () struct Flat { first: u8, #[serde(flatten)] rest: BTreeMap<String, Node> }

    () struct Terms { #[serde(default = "usual_limit", skip_serializing_if = "Option::is_none")] limit: Option<u64> }
    () struct Payee { #[serde(deserialize_with = "in_ascii")] name: String }

    () struct Queue { #[serde(deserialize_with = "sorted")] turns: Vec<u64>, members: FixedSet }
    () struct Pair { #[serde(deserialize_with = "sorted")] ends: [u64; 2] }

    #[serde(untagged)]
    () enum Price { Euros(u8), Cents(Either<u32, u64>), Free, Unknown, Agreed { sum: u64 }, Offered { sum: u64 } }

    #[serde(untagged)]
    () enum Loose {
        Credit(Credit),
        Debit(Debit),
        Number(u64),
        Text(String),
        Bytes(Bytes),
        Link(Ref),
        Names(BTreeMap<String, Loose>),
        Keys(BTreeMap<Bytes, Loose>),
    }

    #[serde(tag = "type")]
    () enum Tagged { Paid { to: Party }, Limit { limit: Option<Option<u64>> }, Wide { sum: i128 }, Link { to: Ref } }

    () enum Node {
        Nothing,
        Link(Ref),
        Numbers(u64, i64, u128, i128),
        Maybe(Option<Option<()>>),
        Party(Party),
        List(Vec<Node>),
        Names(BTreeMap<String, u64>),
        Wide(BTreeMap<u128, Node>),
        Inner(Box<Node>),
        Loose(Loose),
        Tagged(Tagged),
        Flat(Flat),
        Terms(Terms),
        Payee(Payee),
        Price(Price),
        Queue(Queue),
        Pair(Pair),
    }
}

#[record]
#[derive(Clone, PartialEq, Debug)]
#[serde(untagged)]
pub enum Either<L, R> {
    Left(L),
    Right(R),
}

fn usual_limit() -> Option<u64> {
    Some(500)
}

fn in_ascii<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    Ok(String::deserialize(from)?.replace('é', "e"))
}

fn sorted<'de, D: Deserializer<'de>, T: Deserialize<'de> + AsMut<[u64]>>(from: D) -> Result<T, D::Error> {
    let mut items = T::deserialize(from)?;
    items.as_mut().sort_unstable();
    Ok(items)
}

/// Serde bounds each of these parameters in another way.
#[record]
#[serde(untagged)]
pub enum Amount<Sum, Unit, Note, Ids: Iterator, Other> {
    Euros(Sum),
    Cents(Sum),
    Marked {
        unit: PhantomData<Unit>,
        #[serde(skip)]
        note: Note,
        id: Ids::Item,
        #[serde(bound = "Other: vatkeep_sdk::Data")]
        other: Other,
    },
}

#[derive(Default)]
pub struct NoData;

#[derive(Serialize, Deserialize, Clone, Copy, PartialEq, Debug)]
#[serde(crate = "vatkeep_sdk::serde", untagged)]
pub enum NoRecord {
    Euros(u64),
    Cents(u64),
}

impl vatkeep_sdk::Data for NoRecord {
    fn is_same(&self, copy: &Self) -> bool {
        self == copy
    }
}

#[derive(Serialize, Deserialize, PartialEq)]
#[serde(crate = "vatkeep_sdk::serde", tag = "kind")]
pub enum Foreign {
    Tagged {
        sum: NoRecord,
    },
    Flat {
        #[serde(flatten)]
        sums: BTreeMap<String, NoRecord>,
    },
}

type Takings = Vec<(Ref<Safe>, NoRecord)>;

#[record]
pub struct Spread {
    #[serde(flatten)]
    group: Group,
}

#[record]
pub enum Group {
    Of { members: FixedSet },
}

/// Makes the value of a seed.
struct Maker {
    rng: Rng,
    link: Ref,
    /// It used a form that cannot hold every value.
    may_be_refused: bool,
}

impl Maker {
    fn number(&mut self) -> u64 {
        self.rng.u64(..).unbounded_shr(self.rng.u32(..80))
    }

    fn word(&mut self) -> String {
        self.rng.choice(["$ref", "$rex", "", "é", "a", "b", "first", "type"]).unwrap().to_owned()
    }

    fn some<T, C: FromIterator<T>>(&mut self, item: impl Fn(&mut Self) -> T) -> C {
        (0..self.rng.u8(..3)).map(|_| item(self)).collect()
    }

    fn party(&mut self) -> Party {
        Party { name: self.rng.bool().then(|| self.word()), account: self.number() }
    }

    fn loose(&mut self) -> Loose {
        match self.rng.u8(..10) {
            0 => Loose::Credit(Credit { credit: self.number() }),
            1 => Loose::Debit(Debit { debit: self.number() }),
            2 => Loose::Text(self.word()),
            3 => Loose::Bytes(self.word().into_bytes().into()),
            4 => Loose::Link(self.link),
            5 => Loose::Names(self.some(|maker| (maker.word(), maker.loose()))),
            6 => Loose::Keys([(self.word().into_bytes().into(), Loose::Number(0))].into()),
            7 => Loose::Names([(self.word(), Loose::Number(0))].into()),
            _ => Loose::Number(self.number()),
        }
    }

    fn price(&mut self) -> Price {
        use Price::*;
        let sum = self.number();
        self.rng
            .choice([
                Euros(sum as u8),
                Cents(Either::Left(sum as u32)),
                Cents(Either::Right(sum)),
                Free,
                Unknown,
                Agreed { sum },
                Offered { sum },
            ])
            .unwrap()
    }

    fn node(&mut self) -> Node {
        let choice = self.rng.u8(..19);
        self.may_be_refused |= choice >= 10;
        let wide = self.rng.u128(..) >> self.rng.u32(..128);
        match choice {
            0 => Node::Nothing,
            1 => Node::Link(self.link),
            2 => Node::Numbers(self.number(), self.rng.i64(..), wide, !wide as i128),
            3 => Node::Maybe(self.rng.choice([None, Some(None), Some(Some(()))]).unwrap()),
            4 => Node::Party(self.party()),
            5 => Node::List(self.some(Self::node)),
            6 => Node::Names(self.some(|maker| (maker.word(), maker.number()))),
            7 => Node::Wide([(wide, self.node())].into()),
            8 => Node::Tagged(Tagged::Limit {
                limit: self.rng.choice([None, Some(None), Some(Some(1))]).unwrap(),
            }),
            9 => Node::Tagged(Tagged::Link { to: self.link }),
            10 => nested(self.rng.u32(55..70), Node::Link(self.link)),
            11 => Node::Tagged(Tagged::Paid { to: self.party() }),
            12 => Node::Tagged(Tagged::Wide { sum: wide as i128 }),
            13 => Node::Flat(Flat { first: 1, rest: self.some(|maker| (maker.word(), maker.node())) }),
            14 => Node::Terms(Terms { limit: self.rng.bool().then(|| self.number()) }),
            15 => Node::Payee(Payee { name: self.word() }),
            16 => Node::Price(self.price()),
            _ => Node::Loose(self.loose()),
        }
    }
}

fn nested(depth: u32, inner: Node) -> Node {
    (0..depth).fold(inner, |inner, _| Node::Inner(Box::new(inner)))
}

fn make(seed: u64, link: Ref<Safe>) -> (Node, bool) {
    let mut maker = Maker { rng: Rng::with_seed(seed), link: link.cast(), may_be_refused: false };
    (maker.node(), maker.may_be_refused)
}

#[record]
pub struct Order {
    #[serde(default = "random")]
    id: u64,
    #[serde(skip, default)]
    scratch: u64,
}

/// Every read of it uses the host.
#[record]
pub struct Stamped {
    #[serde(skip, default = "now")]
    seen: Time,
}

#[record]
pub struct Bill<T>
where
    T: Default,
{
    net: u64,
    #[serde(skip_deserializing)]
    gross: u64,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    tip: Option<T>,
    #[cfg_attr(test, serde(skip_deserializing))]
    #[serde(skip_serializing_if = "Option::is_none")]
    fee: Option<u64>,
    #[cfg_attr(not(test), serde(skip_deserializing))]
    #[serde(skip_serializing_if = "Option::is_none")]
    tax: Option<u64>,
}

#[record]
pub struct Both {
    #[serde(flatten)]
    one: Ref,
    #[serde(flatten)]
    other: Option<Ref>,
}

#[record]
pub struct Job(Promise<()>);

type Index = HashMap<u64, HashSet<u64>>;
type FixedSet = HashSet<u64, BuildHasherDefault<DefaultHasher>>;

/// Its copy has less room, and so another order.
fn roomy_set(count: u64) -> FixedSet {
    let mut set = FixedSet::with_capacity_and_hasher(1000, BuildHasherDefault::new());
    set.extend(0..count);
    set
}

#[object]
#[derive(Default)]
pub struct Safe {
    /// Never given out, and first in the record's table.
    secret: Option<Ref<Safe>>,
    field: Option<Node>,
    entries: Map<u64, Node>,
    orders: Map<u64, Stamped>,
    indexes: Map<u64, Vec<Index>>,
    fixed: FixedSet,
    bills: Map<u64, Bill<u64>>,
    amount: Option<Amount<u64, NoData, NoData, Empty<u8>, u8>>,
    spread: Option<Spread>,
    foreign: Option<Foreign>,
    takings: Takings,
}

impl Vat for Safe {
    // `Tagged::Wide` is there to be refused.
    const UNCHECKED: &[&str] = &["Safe"];

    fn start(_: Args) -> Result<Ref<Self>> {
        let safe = |secret| Ref::new(Self { secret, ..Self::default() });
        Ok(safe(Some(safe(None))))
    }
}

#[methods]
impl Safe {
    pub fn may_be_refused(&self, this: Ref<Self>, seed: u64) -> bool {
        make(seed, this).1
    }

    pub fn put(&mut self, this: Ref<Self>, seed: u64, in_map: bool) {
        let (node, _) = make(seed, this);
        if in_map { self.entries.insert(&seed, &node) } else { self.field = Some(node) }
    }

    pub fn has(&self, this: Ref<Self>, seed: u64, in_map: bool) -> bool {
        (if in_map { self.entries.get(&seed) } else { self.field.clone() }) == Some(make(seed, this).0)
    }

    pub async fn in_a_step(this: Ref<Self>, seed: u64) -> bool {
        let node = this.read(|_| make(seed, this).0);
        sleep(Duration::ZERO).await;
        node == make(seed, this).0
    }

    pub async fn in_a_tail_call(this: Ref<Self>, seed: u64) -> bool {
        tail!(Self::compare(this, seed, make(seed, this).0))
    }

    async fn compare(this: Ref<Self>, seed: u64, node: Node) -> bool {
        sleep(Duration::ZERO).await;
        node == make(seed, this).0
    }

    pub async fn order(this: Ref<Self>, order: Order) -> bool {
        let id = order.id;
        let before = this.read(move |_| Order { id, scratch: 1 });
        let scratch = before.scratch;
        let scratch_before = this.read(move |_| scratch);
        sleep(Duration::ZERO).await;
        (before.id, before.scratch) == (order.id, scratch_before)
    }

    pub fn stamp(&mut self) -> Stamped {
        self.orders.insert(&1, &Stamped { seen: Time(0) });
        assert!(self.orders.iter().all(|(_, order)| order.seen == now()));
        self.orders.get(&1).unwrap()
    }

    pub async fn await_stamp(this: Ref<Self>) -> Result<bool> {
        let (seen, then) = (this.stamp().await?.seen, now());
        sleep(Duration::from_secs(1)).await;
        Ok(seen == then)
    }

    pub fn maybe_job(&self, job: Promise<()>) -> Option<Promise<()>> {
        Some(job)
    }

    pub fn boxed_job(&self, job: Promise<()>) -> Box<Promise<()>> {
        Box::new(job)
    }

    pub async fn find_boxed_jobs(this: Ref<Self>) -> Result<bool> {
        let ((job, _kept), (opened, resolver)) = (Promise::open(), Promise::<Box<Promise<()>>>::open());
        resolver.fulfil(Box::new(job));
        Ok(*this.boxed_job(Box::new(job)).await? == job && *opened.await? == job)
    }

    pub fn job(&self, job: Promise<()>) -> Job {
        Job(job)
    }

    pub async fn find_jobs(this: Ref<Self>) -> Result<bool> {
        let (job, resolver) = Promise::open();
        resolver.fulfil(());
        let (maybe, wrapped) = (this.maybe_job(job).await?, this.job(job).await?);
        Ok(maybe == Some(job) && wrapped.0 == job)
    }

    pub fn put_nested(&mut self, depth: u32) {
        self.entries.insert(&0, &nested(depth, Node::Nothing));
    }

    pub fn get_nested(&self, depth: u32) -> Node {
        nested(depth, Node::Nothing)
    }

    pub fn tally(&self, this: Ref<Self>, word: String) -> (Ref<Self>, BTreeMap<String, u64>) {
        (this, [(word, 0)].into())
    }

    pub fn price(&mut self, in_cents: bool) {
        let price = if in_cents { Price::Cents(Either::Left(5)) } else { Price::Euros(5) };
        self.field = Some(Node::Price(price));
    }

    pub fn amount(&mut self, in_cents: bool) {
        self.amount = Some(if in_cents { Amount::Cents(5) } else { Amount::Euros(5) });
    }

    pub async fn keep_sum(this: Ref<Self>, place: String, in_cents: bool) -> NoRecord {
        let sum = if in_cents { NoRecord::Cents(5) } else { NoRecord::Euros(5) };
        let price = if in_cents { Price::Cents(Either::Left(5)) } else { Price::Euros(5) };
        match place.as_str() {
            "step" => _ = this.read(|_| sum),
            "tail call" => tail!(Self::take_sum(this, sum, Vec::new())),
            "tagged" => this.update(|safe| safe.foreign = Some(Foreign::Tagged { sum })),
            "flattened" => {
                this.update(|safe| safe.foreign = Some(Foreign::Flat { sums: [("a".into(), sum)].into() }))
            }
            "after a reference" => this.update(|safe| safe.takings.push((this, sum))),
            "argument" => _ = this.take_sum(sum, Vec::new()),
            "record in an argument" => _ = this.take_sum(NoRecord::Euros(5), vec![Node::Price(price)]),
            "resolver" => _ = Promise::<NoRecord>::open().1.fulfil(sum),
            _ => return sum,
        }
        NoRecord::Euros(5)
    }

    pub async fn take_sum(_this: Ref<Self>, sum: NoRecord, _nodes: Vec<Node>) -> NoRecord {
        sum
    }

    pub fn currencies(&self) -> Result<Vec<&'static str>> {
        Ok(vec!["EUR"])
    }

    pub fn payee(&self, name: String) -> (Payee, Price) {
        (Payee { name }, Price::Free)
    }

    pub fn queue(&mut self, ends: [u64; 2], as_pair: bool) {
        let queue = Queue { turns: ends.to_vec(), members: roomy_set(20) };
        self.field = Some(if as_pair { Node::Pair(Pair { ends }) } else { Node::Queue(queue) });
    }

    pub fn bill(&mut self, net: u64) -> BTreeMap<String, u64> {
        let bill =
            Bill { net, gross: 2 * net, tip: (net > 3).then_some(1), fee: (net > 3).then_some(2), tax: None };
        self.bills.insert(&0, &bill);
        vatkeep_sdk::cbor::decode(vatkeep_sdk::cbor::encode(&bill).as_value()).unwrap()
    }

    pub fn both(&self, this: Ref<Self>, is_both: bool) -> Both {
        Both { one: this.cast(), other: self.secret.filter(|_| is_both).map(Ref::cast) }
    }

    pub fn index(&mut self, count: u64) -> usize {
        self.indexes.insert(&0, &vec![(0..count).map(|key| (key, (0..key).collect())).collect()]);
        self.fixed = roomy_set(count);
        self.spread = Some(Spread { group: Group::Of { members: roomy_set(count) } });
        self.indexes.get(&0).unwrap()[0].len()
    }
}

fn safe(world: &World) -> Remote<'_, Safe> {
    let [kernel] = world.kernels();
    world.deploy(kernel, "safe", run, ())
}

fn is_refusal(error: &Error) -> bool {
    error.effect() == Some(Effect::DidNotRun) && error.message().contains("a value cannot be written")
}

#[test]
fn a_value_that_is_kept_comes_back_equal() {
    let world = World::new();
    let safe = safe(&world);
    let (mut kept, mut refused) = (0, 0);
    for seed in 0..1500 {
        let stored = |in_map| safe.put(seed, in_map).wait().and_then(|()| safe.has(seed, in_map).wait());
        for outcome in
            [stored(false), stored(true), safe.in_a_step(seed).wait(), safe.in_a_tail_call(seed).wait()]
        {
            match outcome {
                Ok(true) => kept += 1,
                Err(error) if is_refusal(&error) && safe.may_be_refused(seed).wait() == Ok(true) => {
                    refused += 1
                }
                other => panic!("seed {seed}: {other:?}"),
            }
        }
    }
    assert!(kept > 4000 && refused > 400, "{kept} kept and {refused} refused");
}

#[test]
fn the_limit_on_depth_holds_for_the_writer() {
    let world = World::new();
    let safe = safe(&world);
    safe.put_nested(64).wait().unwrap();
    assert_eq!(safe.get_nested(64).wait(), Ok(nested(64, Node::Nothing)));
    for error in [safe.put_nested(65).wait().unwrap_err(), safe.get_nested(65).wait().unwrap_err()] {
        assert!(is_refusal(&error) && error.message().contains("nested more than 64 deep"), "{error}");
    }
}

#[test]
fn data_is_never_sent_as_a_reference() {
    let world = World::new();
    let safe = safe(&world);
    let tally = BTreeMap::from([("$ref".to_owned(), 0)]);
    assert_eq!(safe.tally("$ref").wait().unwrap().1, tally);
    let (_, loose) = safe.call::<(Ref, Loose)>("tally", ("$ref",)).wait().unwrap();
    assert_eq!(loose, Loose::Names([("$ref".to_owned(), Loose::Number(0))].into()));
}

#[test]
fn a_change_that_is_written_just_as_the_stored_value_is_refused() {
    let world = World::new();
    let safe = safe(&world);
    safe.price(false).wait().unwrap();
    assert!(is_refusal(&safe.price(true).wait().unwrap_err()));
}

#[test]
fn a_generic_untagged_record_keeps_its_variant_whatever_its_bounds() {
    let world = World::new();
    let safe = safe(&world);
    safe.amount(false).wait().unwrap();
    assert!(is_refusal(&safe.amount(true).wait().unwrap_err()));
}

#[test]
fn an_untagged_variant_never_becomes_another() {
    let world = World::new();
    let safe = safe(&world);
    let kept = ["step", "tail call", "tagged", "flattened", "after a reference"];
    for place in kept.into_iter().chain(["argument", "record in an argument", "resolver", "result"]) {
        assert_eq!(safe.keep_sum(place, false).wait(), Ok(NoRecord::Euros(5)), "{place}");
        assert!(is_refusal(&safe.keep_sum(place, true).wait().expect_err(place)), "{place}");
    }
}

#[test]
fn a_result_may_borrow() {
    let world = World::new();
    assert_eq!(safe(&world).call::<Vec<String>>("currencies", ()).wait().unwrap(), ["EUR"]);
}

#[test]
fn a_message_may_change_in_other_ways_as_its_type_chooses() {
    let world = World::new();
    assert_eq!(safe(&world).payee("Zoé").wait().unwrap().0.name, "Zoe");
}

#[test]
fn a_list_that_would_be_read_in_another_order_is_refused() {
    let world = World::new();
    let safe = safe(&world);
    for as_pair in [false, true] {
        safe.queue([1, 2], as_pair).wait().unwrap();
        assert!(is_refusal(&safe.queue([2, 1], as_pair).wait().unwrap_err()));
    }
}

#[test]
fn a_field_that_is_never_read_is_sent_and_need_not_come_back() {
    let world = World::new();
    let safe = safe(&world);
    assert_eq!(safe.bill(3).wait().unwrap().into_values().collect::<Vec<_>>(), [6, 3]);
    assert_eq!(safe.bill(4).wait().unwrap().into_values().collect::<Vec<_>>(), [2, 8, 4, 1]);
}

#[test]
fn two_references_are_not_sent_under_one_key() {
    let world = World::new();
    let safe = safe(&world);
    safe.call::<Any>("both", (false,)).wait().unwrap();
    assert!(is_refusal(&safe.call::<Any>("both", (true,)).wait().unwrap_err()));
}

#[test]
fn a_hash_table_is_the_same_in_any_order() {
    let world = World::new();
    assert_eq!(safe(&world).index(20).wait(), Ok(20));
}

#[test]
fn an_argument_and_a_steps_result_are_the_same_after_a_wait() {
    let world = World::new();
    let order = safe(&world).call::<bool>("order", (BTreeMap::<String, u64>::new(),));
    assert_eq!(order.wait(), Ok(true));
}

#[test]
fn a_default_may_use_the_host_wherever_a_value_is_read() {
    let world = World::new();
    assert_eq!(safe(&world).await_stamp().wait(), Ok(true));
}

#[test]
fn a_promise_within_a_result_is_not_followed() {
    let world = World::new();
    assert_eq!(safe(&world).find_jobs().wait(), Ok(true));
    assert_eq!(safe(&World::new()).find_boxed_jobs().wait(), Ok(true));
}
