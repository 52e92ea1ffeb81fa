//! The load: watches, stretches that fail, one-way sends, deadlines and maps. `UPGRADED` makes a second module.

use vatkeep_sdk::prelude::*;

vat!(Ties, Thing, Watcher, Shelf);
export!(run);

const EDITION: u64 = if option_env!("UPGRADED").is_some() { 2 } else { 1 };

#[object]
pub struct Ties {
    peers: Vec<Ref<Ties>>,
    /// Lines about one request, by its ID and their order.
    diary: Map<(u64, u64), String>,
    lines: u64,
    kept: Map<u64, Ref<Thing>>,
    mended: Map<u64, bool>,
}

impl Vat for Ties {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { peers: vec![], diary: Map::new(), lines: 0, kept: Map::new(), mended: Map::new() }))
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        let line = format!("failed {} {}", failure.label % 64, describe(&failure.error));
        this.update(|it| it.note(failure.label / 64, line.clone()));
        Ok(())
    }
}

fn describe(error: &Error) -> String {
    format!("{:?} {:?}", error.code(), error.effect())
}

/// From about 300,000 rounds, the crank runs aside.
fn burn(rounds: u32) {
    (0..rounds).fold(1u64, |sum, round| std::hint::black_box(sum.wrapping_mul(31) ^ u64::from(round)));
}

#[methods]
impl Ties {
    pub fn meet(&mut self, peers: Vec<Ref<Ties>>) {
        self.peers = peers;
    }

    pub fn edition(&self) -> u64 {
        EDITION
    }

    pub fn note(&mut self, id: u64, line: String) {
        self.lines += 1;
        self.diary.insert(&(id, self.lines), &line);
    }

    pub fn page(&self, after: (u64, u64)) -> Vec<((u64, u64), String)> {
        self.diary.iter_after(Some(&after)).take(2000).collect()
    }

    // One-way sends and calls.

    pub fn hear(&mut self, id: u64, number: u64, rounds: u32) {
        burn(rounds);
        self.note(id, format!("heard {number}"));
    }

    pub fn post(&self, id: u64, to: usize, count: u64, rounds: u32) -> Result<()> {
        (0..count).try_for_each(|number| self.peers[to].notify_as(id * 64 + number).hear(id, number, rounds))
    }

    pub async fn ask(this: Ref<Self>, id: u64, to: usize, count: u64) -> Result<Vec<String>> {
        let peer = this.read(|it| it.peers[to]);
        let calls: Vec<_> = (0..count).map(|number| peer.hear(id, number, 0u32)).collect();
        Ok(join_all(&calls).await.into_iter().map(|it| it.map_or_else(|error| describe(&error), |()| "ok".into())).collect())
    }

    // Stretches.

    /// Each stretch writes and sends. Stretch `fails_at` then throws, or traps until it is mended.
    pub async fn stretch(this: Ref<Self>, id: u64, to: usize, fails_at: u64, traps: bool, rounds: u32) -> Result<()> {
        for number in 0..4u64 {
            this.update(|it| it.note(id, format!("stretch {number}")));
            this.read(|it| it.peers[to]).notify_as(id * 64 + number).hear(id, number, 0u32)?;
            this.read(|_| burn(rounds));
            if number == fails_at {
                ensure!(traps, "asked to");
                assert!(this.read(|it| it.mended.contains(&id)), "asked to");
            }
            sleep(Duration::from_millis(20 * number)).await;
        }
        Ok(())
    }

    pub fn mend(&mut self, id: u64) {
        self.mended.insert(&id, &true);
    }

    // Watches.

    /// An object of the last kernel in `way`, handed along it.
    pub async fn bring(this: Ref<Self>, id: u64, way: Vec<usize>, rounds: u32) -> Result<Ref<Thing>> {
        let Some(&next) = way.first() else { return Ok(Ref::new(Thing { id })) };
        let thing = this.read(|it| it.peers[next]).bring(id, way[1..].to_vec(), rounds).await?;
        burn(rounds);
        Ok(thing)
    }

    /// With `ends` 1 the object is revoked before the watch, with 2 in the same crank, and with 3 later.
    pub async fn guard(this: Ref<Self>, id: u64, way: Vec<usize>, ends: u8, rounds: u32) -> Result<String> {
        let thing = this.bring(id, way, rounds).await?;
        let mut ending = (ends == 1).then(|| thing.end());
        if let Some(ending) = ending {
            _ = ending.await;
        }
        this.update(|it| it.kept.insert(&id, &thing));
        thing.watch(Ref::new(Watcher { id, root: this }));
        if ends == 3 {
            sleep(Duration::from_millis(30)).await;
        }
        if ends >= 2 {
            ending = Some(thing.end());
        }
        let Some(ending) = ending else { return Ok("kept".into()) };
        Ok(ending.await.map_or_else(|error| describe(&error), |()| "ended".into()))
    }

    pub async fn probe(this: Ref<Self>, ids: Vec<u64>) -> Result<Vec<String>> {
        let calls: Vec<_> = this.read(|it| ids.iter().map(|id| it.kept.get(id).expect("it was kept").id()).collect());
        let answers = join_all(&calls).await.into_iter();
        Ok(answers.map(|it| it.map_or_else(|error| format!("{:?}", error.code()), |id| id.to_string())).collect())
    }

    /// Returns whether there may be more.
    pub fn let_go(&mut self) -> bool {
        let ids: Vec<_> = self.kept.iter().take(500).map(|(id, _)| id).collect();
        ids.iter().for_each(|id| _ = self.kept.remove(id));
        !ids.is_empty()
    }

    // Deadlines.

    pub fn offer(&self, this: Ref<Self>, id: u64, span_ms: u64, after_ms: u64) -> (Promise<u64>,) {
        let (promise, resolver) = if span_ms > 0 { Promise::open_for(Duration::from_millis(span_ms)) } else { Promise::open() };
        _ = this.decide(id, resolver, after_ms);
        (promise,)
    }

    pub async fn decide(this: Ref<Self>, id: u64, resolver: Resolver<u64>, after_ms: u64) -> Result<()> {
        sleep(Duration::from_millis(after_ms)).await;
        let line = format!("decided {}", resolver.fulfil(id));
        this.update(|it| it.note(id, line.clone()));
        Ok(())
    }

    pub fn relay(&self, this: Ref<Self>, id: u64, way: Vec<usize>, span_ms: u64, after_ms: u64) -> Promise<(Promise<u64>,)> {
        match way.first() {
            Some(&next) => self.peers[next].relay(id, way[1..].to_vec(), span_ms, after_ms),
            None => this.offer(id, span_ms, after_ms),
        }
    }

    pub async fn wait(this: Ref<Self>, id: u64, way: Vec<usize>, span_ms: u64, after_ms: u64) -> Result<String> {
        let outcome = this.relay(id, way, span_ms, after_ms).await?.0.await;
        Ok(outcome.map_or_else(|error| describe(&error), |got| if got == id { "ok" } else { "another's" }.into()))
    }

    // Maps.

    pub fn shelf(&self) -> Ref<Shelf> {
        Ref::new(Shelf { maps: Map::new(), things: Map::new() })
    }
}

#[object]
pub struct Thing {
    id: u64,
}

#[methods]
impl Thing {
    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn end(&self, this: Ref<Self>) {
        this.revoke();
    }
}

#[object]
pub struct Watcher {
    id: u64,
    root: Ref<Ties>,
}

#[methods]
impl Watcher {
    #[on_broken]
    fn broke(&mut self, thing: Ref, error: Error) {
        let is_same = self.root.read(|it| it.kept.get(&self.id)).is_none_or(|kept| kept.cast() == thing);
        let (id, line) = (self.id, format!("broke {is_same} {:?}", error.code()));
        self.root.update(|it| it.note(id, line.clone()));
    }
}

#[object]
pub struct Shelf {
    maps: Map<u64, (u64, Bytes)>,
    things: Map<u64, Ref<Thing>>,
}

#[methods]
impl Shelf {
    /// Each step is a kind, a key and a value: put, remove, get, or list. Gives all that was read.
    pub fn steps(&mut self, steps: Vec<(u8, u64, u64)>, rounds: u32, throws: bool) -> Result<Vec<Vec<(u64, u64)>>> {
        let mut seen = Vec::new();
        for (kind, key, value) in steps {
            match kind {
                0 => {
                    self.maps.insert(&key, &(value, vec![7u8; value as usize % 1500].into()));
                    self.things.insert(&key, &Ref::new(Thing { id: value }));
                }
                1 => _ = (self.maps.remove(&key), self.things.remove(&key)),
                2 => seen.push(self.maps.get(&key).map(|it| (key, it.0)).into_iter().collect()),
                3 => seen.push(self.maps.iter_from(&key).take(20).map(|(key, it)| (key, it.0)).collect()),
                _ => seen.push(self.things.iter_from(&key).take(20).map(|(key, it)| (key, it.read(|it| it.id))).collect()),
            }
        }
        burn(rounds);
        ensure!(!throws, "asked to");
        Ok(seen)
    }
}
