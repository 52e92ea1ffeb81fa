//! The independent check's vat. An actor does what a [`Plan`] says and keeps a diary. It judges nothing.

mod script;

pub use script::{CoinUse, Deed, End, Errand, Failure, Line, Outcome, Plan};
use vatkeep_sdk::prelude::*;

vat!(Actor, Coin);
export!(run);
vatkeep_sdk::routine! { payments: [*], reads: [] }

const SHELF_PLACES: u64 = 8;
const PAGE_LINES: usize = 1000;
const DAY: Duration = Duration::from_secs(86_400);

#[object]
#[derive(Default)]
pub struct Actor {
    cast: Map<u64, Ref<Actor>>,
    diary: Map<u64, Line>,
    lines: u64,
    shelf: Map<u64, Named>,
    names: Map<Ref<Coin>, u64>,
}

/// An object that knows its name. Coins link to each other, across kernels and in rings.
#[object]
pub struct Coin {
    name: u64,
    link: Option<Named>,
}

/// A coin, and the name that it was minted with.
type Named = (u64, Ref<Coin>);

#[methods]
impl Coin {
    /// Asks the coin that it linked to before, which must have been kept alive, and answers with its own name.
    pub fn link(&mut self, to: Option<Named>) -> u64 {
        if let Some((name, coin)) = std::mem::replace(&mut self.link, to) {
            let _refused = coin.notify().answer_to(name);
        }
        self.name
    }

    pub fn answer_to(&self, name: u64) -> Result<()> {
        ensure!(name == self.name, "coin {} was called {name}", self.name);
        Ok(())
    }

    pub fn melt(&self, this: Ref<Self>) {
        this.revoke();
    }
}

impl Vat for Actor {
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;

    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        note(this, failure.label, Deed::Failed(outcome(Err(failure.error))));
        Ok(())
    }
}

fn note(this: Ref<Actor>, id: u64, deed: Deed) {
    this.update(|actor| actor.write(id, deed));
}

fn outcome(result: Result<u64>) -> Outcome {
    result.map_or_else(
        |error| Outcome::Rejected(error.code().expect("a code"), error.effect().expect("an effect")),
        Outcome::Value,
    )
}

fn member(this: Ref<Actor>, place: usize) -> Ref<Actor> {
    this.read(|actor| actor.cast.get(&(place as u64))).expect("every actor has been met")
}

async fn pause(ms: u64) {
    if ms > 0 {
        sleep(Duration::from_millis(ms)).await;
    }
}

fn settled(value: u64) -> Promise<u64> {
    let (promise, resolver) = Promise::open();
    resolver.fulfil(value);
    promise
}

/// Leaves a write, a message, an export and a timer behind, unless the crank is rolled back.
fn fail(this: Ref<Actor>, id: u64, errands: &[Errand], failure: Failure) -> Error {
    note(this, id, Deed::Doomed);
    let coin = Ref::new(Coin { name: id, link: None });
    let (promise, resolver) = Promise::open_until(now() + DAY);
    let to = errands.first().map_or(this, |errand| member(this, errand.to));
    to.doom(id, coin, promise, resolver);
    match failure {
        Failure::Throw => Error::new("as planned"),
        Failure::Panic => panic!("as planned"),
        Failure::Spin => loop {
            std::hint::black_box(());
        },
        Failure::Hog => Error::new(std::hint::black_box(vec![0_u8; 1 << 30]).len().to_string()),
    }
}

/// Makes one errand's sends, and returns the results to wait for.
async fn send(
    this: Ref<Actor>,
    errand: &Errand,
    coin: Option<Named>,
    resumed: &mut bool,
) -> Vec<(u64, Promise<u64>)> {
    let target = match errand.via.split_first() {
        None => member(this, errand.to),
        Some((&next, rest)) => {
            let next = member(this, next);
            let found = next.find(rest.to_vec(), errand.to, errand.linger_ms);
            if errand.bounce { next.echo(found) } else { found }.pipeline()
        }
    };
    let (mut results, ballast) = (Vec::new(), Some(Bytes::from(vec![0; errand.ballast_bytes])));
    for plan in &errand.plans {
        let result = (!errand.one_way).then(|| match errand.expiry_ms {
            Some(ms) => target.with_expiry(Duration::from_millis(ms)).call("act", (plan, coin, &ballast)),
            None => target.call::<u64>("act", (plan, coin, &ballast)),
        });
        let refused = match result {
            Some(result) => result.settled().is_some(),
            None => target.notify_as(plan.id).act(plan, coin, &ballast).is_err(),
        };
        note(this, plan.id, if refused { Deed::Refused { resumed: *resumed } } else { Deed::Sent });
        if let Some(result) = result.filter(|_| !refused) {
            results.push((plan.id, result));
            if errand.tell.is_some_and(|to| member(this, to).notify().overhear(plan.id, result).is_ok()) {
                note(this, plan.id, Deed::Told);
            }
        }
        *resumed |= errand.gap_ms > 0;
        pause(errand.gap_ms).await;
    }
    results
}

#[methods]
impl Actor {
    pub fn meet(&mut self, place: u64, actor: Ref<Actor>) {
        self.cast.insert(&place, &actor);
    }

    pub async fn act(
        this: Ref<Self>,
        plan: Plan,
        handed: Option<Named>,
        _ballast: Option<Bytes>,
    ) -> Result<Promise<u64>> {
        let (id, nonce) = (plan.id, random() >> 12);
        note(this, id, Deed::Ran { nonce });
        let coin = this.update(|actor| actor.handle_coins(id, plan.coin, handed));
        let asked = handed.map(|(name, handed)| (name, handed.link(coin)));
        let (mut results, mut resumed) = (Vec::new(), false);
        for errand in &plan.errands {
            results.extend(send(this, errand, coin, &mut resumed).await);
        }
        if let End::Fail(failure) = plan.end {
            return Err(fail(this, id, &plan.errands, failure));
        }
        for (id, result) in results {
            note(this, id, Deed::Heard(outcome(result.await)));
        }
        if let Some((name, answer)) = asked {
            note(this, id, Deed::Asked { name, answer: outcome(answer.await) });
        }
        Ok(match plan.end {
            End::Return | End::Fail(_) => settled(nonce),
            End::FailLate(failure) => {
                sleep(Duration::ZERO).await;
                return Err(fail(this, id, &plan.errands, failure));
            }
            End::Open { deadline_ms, resolve_ms } => {
                note(this, id, Deed::Opened);
                let deadline = deadline_ms.map(|ms| now() + Duration::from_millis(ms));
                let (promise, resolver) = deadline.map_or_else(Promise::open, Promise::open_until);
                this.resolve(id, resolver, nonce, resolve_ms);
                promise
            }
            End::Abandon => Promise::open_until(now() + DAY).0,
            End::Knot(path) => {
                let (promise, resolver) = Promise::open_until(now() + DAY);
                resolver.follow(this.call("relay", (path, promise)));
                promise
            }
        })
    }

    pub async fn find(this: Ref<Self>, via: Vec<usize>, to: usize, linger_ms: u64) -> Promise<Ref<Actor>> {
        if let Some((next, rest)) = via.split_first() {
            return member(this, *next).call("find", (rest, to, linger_ms));
        }
        pause(linger_ms).await;
        let (promise, resolver) = Promise::open();
        resolver.fulfil(member(this, to));
        promise
    }

    pub fn echo(&self, promise: Promise<Ref<Actor>>) -> Promise<Ref<Actor>> {
        promise
    }

    /// Waits for the next actor on the path. The last waits for `end`.
    pub async fn relay(this: Ref<Self>, path: Vec<usize>, end: Promise<u64>) -> Promise<u64> {
        let next = path.split_first().map_or(end, |(to, rest)| member(this, *to).call("relay", (rest, end)));
        let _outcome = next.await;
        next
    }

    pub async fn overhear(this: Ref<Self>, id: u64, result: Promise<u64>) {
        note(this, id, Deed::Overheard(outcome(result.await)));
    }

    pub async fn resolve(this: Ref<Self>, id: u64, resolver: Resolver<u64>, value: u64, after_ms: u64) {
        pause(after_ms).await;
        note(this, id, Deed::Resolved { in_time: resolver.fulfil(value) });
    }

    pub fn doom(&mut self, id: u64, _coin: Ref<Coin>, _promise: Promise<u64>, _resolver: Resolver<u64>) {
        self.write(id, Deed::Doomed);
    }

    pub fn mint(&self, name: u64) -> Ref<Coin> {
        Ref::new(Coin { name, link: None })
    }

    pub fn same(&self, one: Ref, other: Ref) -> bool {
        one == other
    }

    pub fn guard(&self, this: Ref<Self>, target: Ref) {
        target.watch(this);
    }

    #[on_broken]
    fn broke(&mut self, _target: Ref, error: Error) {
        self.write(0, Deed::Broke(error.code().expect("a code")));
    }

    pub fn clear_shelf(&mut self) {
        for place in 0..SHELF_PLACES {
            self.unshelve(place);
        }
    }

    /// A page of the diary. Lines are numbered from 0.
    pub fn diary(&self, from: u64) -> Vec<Line> {
        self.diary.iter_from(&from).take(PAGE_LINES).map(|(_, line)| line).collect()
    }

    pub fn last_line(&self) -> Option<(u64, Line)> {
        let last = self.lines.checked_sub(1)?;
        Some((last, self.diary.get(&last)?))
    }

    fn write(&mut self, id: u64, deed: Deed) {
        self.diary.insert(&self.lines, &Line { at_ms: now().0, id, deed });
        self.lines += 1;
    }

    fn unshelve(&mut self, place: u64) -> Option<Named> {
        let (name, coin) = self.shelf.remove(&place)?;
        self.names.remove(&coin);
        Some((name, coin))
    }

    /// Shelves the coin that a call was handed, and picks the one that it hands on.
    fn handle_coins(&mut self, id: u64, choice: CoinUse, handed: Option<Named>) -> Option<Named> {
        if let Some((name, coin)) = handed {
            let keyed = self.names.get(&coin);
            if let Some((shelved, other)) = self.unshelve(name % SHELF_PLACES) {
                self.write(id, Deed::Compared { name, shelved, equal: coin == other, keyed });
            }
            self.shelf.insert(&(name % SHELF_PLACES), &(name, coin));
            self.names.insert(&coin, &name);
        }
        match choice {
            CoinUse::Pass => handed,
            CoinUse::Mint => Some((id, self.mint(id))),
            CoinUse::Shelf(place) => self.shelf.get(&(place % SHELF_PLACES)),
        }
    }
}
