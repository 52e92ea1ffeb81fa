//! The load: long values through chains of promises, settled promises in messages, and rings of large objects.

use vatkeep_sdk::prelude::*;

vat!(Loom, Sink, Knot);
export!(run);

const DAY: Duration = Duration::from_secs(86_400);
/// Kernels, and how each passes the request on.
type Way = Vec<(usize, u8)>;

#[object]
pub struct Loom {
    peers: Vec<Ref<Loom>>,
    /// Lines about one request, by its ID and their order.
    diary: Map<(u64, u64), String>,
    lines: u64,
    resolvers: Map<(u64, u64), Resolver<Ref<Sink>>>,
    bundles: Map<u64, Vec<Promise<Parcel>>>,
    rings: Map<u64, Ref<Knot>>,
}

#[record]
pub struct Parcel {
    pad: Bytes,
    inner: Vec<Promise<Parcel>>,
}

impl Vat for Loom {
    fn start(_: Args) -> Result<Ref<Self>> {
        let (diary, resolvers, bundles, rings) = Default::default();
        Ok(Ref::new(Self { peers: vec![], diary, lines: 0, resolvers, bundles, rings }))
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        let line = format!("failed {} {}", failure.label % 256, describe(&failure.error));
        this.update(|it| it.note(failure.label / 256, line.clone()));
        Ok(())
    }
}

fn describe(error: &Error) -> String {
    format!("{:?} {:?}", error.code(), error.effect())
}

fn fate<T>(result: Result<T>) -> String {
    result.map_or_else(|error| describe(&error), |_| "ok".into())
}

fn pad(id: u64, bytes: usize) -> Bytes {
    vec![id as u8; bytes].into()
}

fn is_pad(pad: &Bytes, id: u64) -> bool {
    pad.first().into_iter().chain(pad.last()).all(|byte| *byte == id as u8)
}

/// How many of these promises, and of those in their values, have their right values.
fn count_settled(id: u64, promises: &[Promise<Parcel>]) -> usize {
    let values = promises.iter().filter_map(|it| it.settled()?.ok());
    values.map(|it| usize::from(is_pad(&it.pad, id)) + count_settled(id, &it.inner)).sum()
}

fn parcel(id: u64, bytes: usize, depth: u8) -> Parcel {
    let inner = (depth > 0).then(|| {
        let (promise, resolver) = Promise::open_for(DAY);
        _ = resolver.fulfil(parcel(id, bytes, depth - 1));
        promise
    });
    Parcel { pad: pad(id, bytes), inner: inner.into_iter().collect() }
}

#[methods]
impl Loom {
    pub fn meet(&mut self, peers: Vec<Ref<Loom>>) {
        self.peers = peers;
    }

    pub fn note(&mut self, id: u64, line: String) {
        self.lines += 1;
        self.diary.insert(&(id, self.lines), &line);
    }

    pub fn page(&self, after: (u64, u64)) -> Vec<((u64, u64), String)> {
        self.diary.iter_after(Some(&after)).take(2000).collect()
    }

    pub fn slow(&mut self, id: u64, number: u64, rounds: u32) {
        (0..rounds).fold(1u64, |sum, round| std::hint::black_box(sum.wrapping_mul(31) ^ u64::from(round)));
        self.note(id, format!("heard {number}"));
    }

    // The order of calls to a promise.

    /// Each step calls, sends one-way, sleeps, or waits for the promise and uses its value from then on.
    pub async fn order(this: Ref<Self>, id: u64, way: Way, steps: Vec<(u8, usize)>) -> Result<Vec<String>> {
        let promise = this.read(|it| it.next(id, &way));
        let (mut sink, mut told, mut calls) = (promise.pipeline(), Vec::new(), Vec::new());
        for (kind, amount) in steps {
            let number = told.len() as u64;
            match kind {
                0 => {
                    calls.push((told.len(), this.read(|_| sink.hear(number, pad(id, amount)))));
                    told.push(String::new());
                }
                1 => told.push(this.read(|_| match sink.notify_as(id * 256 + number).hear(number, pad(id, amount)) {
                    Ok(()) => "sent".into(),
                    Err(error) => describe(&error),
                })),
                2 => sleep(Duration::from_millis(amount as u64)).await,
                _ => sink = promise.await.unwrap_or(sink),
            }
        }
        let promises: Vec<_> = calls.iter().map(|(_, call)| *call).collect();
        for ((place, _), result) in calls.iter().zip(join_all(&promises).await) {
            told[*place] = fate(result);
        }
        told.push(fate(promise.await));
        Ok(told)
    }

    fn next(&self, id: u64, way: &Way) -> Promise<Ref<Sink>> {
        let (&(kernel, mode), rest) = way.split_first().expect("a way");
        let method = if rest.is_empty() { "make" } else { ["pass", "wait", "later", "later", "unwrap"][mode as usize] };
        self.peers[kernel].call(method, (id, rest, mode))
    }

    pub fn make(&self, this: Ref<Self>, id: u64, _way: Way, mode: u8) -> Ref<Sink> {
        Ref::new(Sink { id, root: this, pad: pad(id, 300 * usize::from(mode)) })
    }

    pub fn pass(&self, id: u64, way: Way, _mode: u8) -> Promise<Ref<Sink>> {
        self.next(id, &way)
    }

    pub async fn wait(this: Ref<Self>, id: u64, way: Way, _mode: u8) -> Result<Ref<Sink>> {
        this.read(|it| it.next(id, &way)).await
    }

    pub fn later(&mut self, this: Ref<Self>, id: u64, way: Way, mode: u8) -> Result<Promise<Ref<Sink>>> {
        let (promise, resolver) = Promise::open_for(Duration::from_secs(40));
        self.resolvers.insert(&(id, way.len() as u64), &resolver);
        _ = this.finish(id, way, mode);
        Ok(promise)
    }

    pub async fn finish(this: Ref<Self>, id: u64, way: Way, mode: u8) -> Result<()> {
        sleep(Duration::from_millis(id % 20)).await;
        let (next, key) = (this.read(|it| it.next(id, &way)), (id, way.len() as u64));
        if mode == 3 {
            _ = next.await;
        }
        this.update(|it| it.resolvers.remove(&key).map(|resolver| resolver.follow(next)));
        Ok(())
    }

    pub async fn unwrap(this: Ref<Self>, id: u64, way: Way, _mode: u8) -> Result<Promise<Ref<Sink>>> {
        let helper = this.read(|it| it.peers[id as usize % it.peers.len()]);
        Ok(helper.wrap(id, way).await?.0)
    }

    pub fn wrap(&self, id: u64, way: Way) -> (Promise<Ref<Sink>>, Bytes) {
        (self.next(id, &way), pad(id, id as usize % 3000))
    }

    // Settled promises in a message. Their values come before any later message.

    pub fn bundle(&self, id: u64, way: Vec<usize>, count: usize, bytes: usize, depth: u8, is_late: bool) -> Promise<usize> {
        let (promises, resolvers): (Vec<_>, Vec<_>) = (0..count).map(|_| Promise::<Parcel>::open_for(DAY)).unzip();
        let (peer, mut resolvers) = (self.peers[way[0]], resolvers.into_iter());
        let mut fulfil = || resolvers.by_ref().for_each(|it| _ = it.fulfil(parcel(id, bytes, depth)));
        if !is_late {
            fulfil();
        }
        _ = peer.keep(id, promises);
        fulfil();
        peer.inspect(id, way[1..].to_vec())
    }

    pub fn keep(&mut self, id: u64, promises: Vec<Promise<Parcel>>) {
        self.bundles.insert(&id, &promises);
    }

    pub fn inspect(&mut self, id: u64, way: Vec<usize>) -> Result<Promise<usize>> {
        let promises = self.bundles.remove(&id).ok_or("it was turned away")?;
        let Some(&next) = way.first() else {
            let (promise, resolver) = Promise::open();
            _ = resolver.fulfil(count_settled(id, &promises));
            return Ok(promise);
        };
        _ = self.peers[next].keep(id, promises);
        Ok(self.peers[next].inspect(id, way[1..].to_vec()))
    }

    // Rings.

    /// A ring through these kernels, which only this kernel's map holds.
    pub async fn tie(this: Ref<Self>, id: u64, way: Vec<usize>, bytes: usize) -> Result<()> {
        let first = this.read(|_| Ref::new(Knot { id, pad: pad(id, bytes), next: None }));
        let mut last = first;
        for kernel in way {
            last = this.read(|it| it.peers[kernel]).knot(id, last, bytes).await?;
        }
        first.update(|it| it.next = Some(last));
        this.update(|it| it.rings.insert(&id, &last));
        Ok(())
    }

    pub fn knot(&self, id: u64, next: Ref<Knot>, bytes: usize) -> Ref<Knot> {
        Ref::new(Knot { id, pad: pad(id, bytes), next: Some(next) })
    }

    /// Takes the ring from the kernel that has it, and holds it by its next knot.
    pub async fn take(this: Ref<Self>, id: u64, from: usize) -> Result<()> {
        let owner = this.read(|it| it.peers[from]);
        let knot = owner.ring(id).await?.step(id).await?;
        this.update(|it| it.rings.insert(&id, &knot));
        if owner != this {
            _ = owner.untie(id).await;
        }
        Ok(())
    }

    pub fn ring(&self, id: u64) -> Result<Ref<Knot>> {
        Ok(self.rings.get(&id).ok_or("no such ring")?)
    }

    pub fn untie(&mut self, id: u64) {
        self.rings.remove(&id);
    }

    /// Whether so many pipelined steps lead back to the same knot.
    pub async fn circle(this: Ref<Self>, id: u64, steps: usize) -> Result<bool> {
        let first = this.read(|it| it.rings.get(&id)).ok_or("no such ring")?;
        let last = (1..steps).fold(first.step(id), |knot, _| knot.step(id));
        Ok(last.await? == first)
    }

    /// Returns whether there may be more.
    pub fn let_go(&mut self) -> bool {
        let rings: Vec<_> = self.rings.iter().take(100).map(|(key, _)| key).collect();
        let bundles: Vec<_> = self.bundles.iter().take(20).map(|(key, _)| key).collect();
        let resolvers: Vec<_> = self.resolvers.iter().take(100).map(|(key, _)| key).collect();
        rings.iter().for_each(|key| _ = self.rings.remove(key));
        bundles.iter().for_each(|key| _ = self.bundles.remove(key));
        resolvers.iter().for_each(|key| _ = self.resolvers.remove(key));
        rings.len() + bundles.len() + resolvers.len() > 0
    }
}

#[object]
pub struct Sink {
    id: u64,
    root: Ref<Loom>,
    pad: Bytes,
}

#[methods]
impl Sink {
    pub fn hear(&self, number: u64, pad: Bytes) -> Bytes {
        let line = format!("{} {number}", if is_pad(&pad, self.id) { "heard" } else { "garbled" });
        self.root.update(|it| it.note(self.id, line.clone()));
        if number % 3 == 0 { pad } else { Bytes::default() }
    }
}

#[object]
pub struct Knot {
    id: u64,
    pad: Bytes,
    next: Option<Ref<Knot>>,
}

#[methods]
impl Knot {
    pub fn step(&self, id: u64) -> Result<Ref<Knot>> {
        ensure!(self.id == id && is_pad(&self.pad, id), "it is another knot");
        Ok(self.next.ok_or("the ring is open")?)
    }
}
