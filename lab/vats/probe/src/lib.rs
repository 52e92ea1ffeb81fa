//! The vat that the clients' tests call. Each method does one thing that a client can see.

mod batches;
mod replays;

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;

vat!(Probe, replays::Replays, replays::Noted, batches::Batcher);
export!(run);
vatkeep_sdk::routine! { payments: [*], reads: [] }

const TROUBLE: Alarm = Alarm::new("trouble", "The probe was asked to raise this.");

#[object]
pub struct Probe {
    count: u64,
    kept: Option<Ref<Probe>>,
    visits: Map<Ref, u64>,
    resolver: Option<Resolver<String>>,
    #[serde(default)]
    rows: Vec<Row>,
    texts: Map<u8, Vec<String>>,
}

#[record]
pub struct Row {
    a: u8,
    b: u8,
}

/// One field for each kind of value whose JSON form could lose something.
#[record]
pub struct Sample {
    unsigned: Option<u128>,
    signed: Option<i128>,
    float: Option<f64>,
    text: Option<String>,
    bytes: Option<Bytes>,
    by_number: Option<BTreeMap<u64, String>>,
    refs: Option<Vec<Ref>>,
}

impl Vat for Probe {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(new_probe())
    }
}

fn new_probe() -> Ref<Probe> {
    Ref::new(Probe {
        count: 0,
        kept: None,
        visits: Map::new(),
        resolver: None,
        rows: Vec::new(),
        texts: Map::new(),
    })
}

#[methods]
impl Probe {
    /// Returns this vat's address.
    pub async fn grant(this: Ref<Self>, name: String) -> Result<String> {
        this.grant_as(&name);
        Ok(vatkeep_sdk::address())
    }

    pub fn caller(&self) -> Option<String> {
        vatkeep_sdk::caller()
    }

    pub fn call_grant(&self, address: String, name: String) -> Promise<Option<String>> {
        vatkeep_sdk::granted::<Self>(&address, &name).caller()
    }

    pub fn echo(&self, sample: Sample) -> Sample {
        sample
    }

    pub fn add(&mut self, amount: u64) -> u64 {
        self.count += amount;
        self.count
    }

    pub fn add_then_throw(&mut self, message: String) -> Result<()> {
        self.count += 1;
        Err(Error::new(message).with_data(&u128::MAX))
    }

    pub fn add_then_panic(&mut self) {
        self.count += 1;
        panic!("the probe was asked to panic");
    }

    pub fn add_with_memory(&mut self, bytes: usize) -> u64 {
        std::hint::black_box(Vec::<u8>::with_capacity(bytes));
        self.add(1)
    }

    pub fn raise(&self, subject: String, after_ms: u64) {
        TROUBLE.raise_after(Duration::from_millis(after_ms), subject);
    }

    pub fn clear(&self, subject: String) {
        TROUBLE.clear(subject);
    }

    pub fn make(&self) -> Ref<Probe> {
        new_probe()
    }

    pub fn make_many(&self, count: u32) -> Vec<Ref<Probe>> {
        (0..count).map(|_| new_probe()).collect()
    }

    pub fn destroy(&self, probe: Ref<Probe>) {
        probe.revoke();
    }

    pub fn keep(&mut self, probe: Option<Ref<Probe>>) {
        self.kept = probe;
    }

    pub fn kept(&self) -> Option<Ref<Probe>> {
        self.kept
    }

    /// Has `taker` keep the kept reference, and lets go of it in the same crank.
    pub fn give(&mut self, taker: Ref<Probe>) -> Promise<()> {
        taker.keep(self.kept.take())
    }

    pub fn same(&self, one: Ref, other: Ref) -> bool {
        one == other
    }

    pub fn owns(&self, probe: Ref<Probe>) -> bool {
        probe.is_own()
    }

    /// How many times this reference has been visited, counted in a map that it is a key of.
    pub fn visit(&mut self, key: Ref) -> u64 {
        let visits = self.visits.get(&key).unwrap_or(0) + 1;
        self.visits.insert(&key, &visits);
        visits
    }

    pub fn put_texts(&mut self, texts: Vec<String>) {
        self.texts.insert(&0, &texts);
    }

    pub fn put_texts_often(&mut self, texts: Vec<String>, times: u32) {
        (0..times).for_each(|_| self.texts.insert(&0, &texts));
    }

    /// Reads the texts and spins, again and again until the crank is spent. Returns how often.
    pub fn work_until_spent(&self, reads: u32, spins: u32, kept_bytes: usize) -> usize {
        let mut kept = Vec::new();
        for _ in std::iter::repeat(()).sliced() {
            (0..reads).for_each(|_| _ = self.texts.get(&0));
            (0..spins).for_each(|spin| _ = std::hint::black_box(spin));
            kept.push(std::hint::black_box(Vec::<u8>::with_capacity(kept_bytes)));
        }
        // This earns fuel.
        _ = self.texts.get(&0);
        assert!(is_spent());
        kept.len()
    }

    /// Adds a text to those of `put_texts`, and returns how many there are.
    pub fn add_text(&mut self, text: String) -> Option<usize> {
        self.texts.update(&0, |texts| {
            texts.push(text);
            texts.len()
        })
    }

    pub fn put_rows(&mut self, rows: Vec<Row>) {
        self.rows = rows;
    }

    pub async fn add_later(this: Ref<Self>, amount: u64, after_ms: u64) -> u64 {
        sleep(Duration::from_millis(after_ms)).await;
        this.update(|probe| probe.add(amount))
    }

    /// Stays open, across restarts too, until `release`.
    pub fn hold(&mut self) -> Promise<String> {
        let (promise, resolver) = Promise::open_until(now() + Duration::from_secs(3600));
        self.resolver = Some(resolver);
        promise
    }

    /// The promise of `hold`, inside a result.
    pub fn ticket(&mut self) -> (Promise<String>,) {
        (self.hold(),)
    }

    /// Returns whether anything was held.
    pub fn release(&mut self, value: String) -> bool {
        self.resolver.take().is_some_and(|resolver| resolver.fulfil(value))
    }

    pub fn batcher(&self, target: Ref<Probe>) -> Ref {
        Ref::new(batches::Batcher { target, waiting: Vec::new() }).cast()
    }

    pub fn replays(&self) -> Ref {
        Ref::new(replays::Replays { sum: 0 }).cast()
    }
}
