//! Notices, queues and long values. Build: `vatkeep new depot`, use this as its `src/lib.rs`.
use vatkeep_sdk::prelude::*;

vat!(Depot, Folder);
export!(run);

const DAY: Duration = Duration::from_secs(86_400);

#[object]
pub struct Depot {
    lines: u64,
    diary: Map<u64, Bytes>,
    seen: Map<u64, u64>,
    wrong: Vec<String>,
    folders: Map<u64, Ref<Folder>>,
    ways: Map<u64, (Promise<Ref<Depot>>, Option<Resolver<Ref<Depot>>>)>,
    gate: (Promise<()>, Option<Resolver<()>>),
    onward: Option<Ref<Depot>>,
    failed: Vec<String>,
}

#[object]
pub struct Folder {
    file: Option<Promise<(Bytes, Option<Ref<Folder>>)>>,
    twin: Option<Ref<Folder>>,
}

#[methods]
impl Folder {
    pub fn make(&self, this: Ref<Self>, bytes: usize, linked: bool) -> (Bytes, Option<Ref<Folder>>) {
        (noise(bytes), linked.then_some(this))
    }
}

fn noise(bytes: usize) -> Bytes {
    let mut state = random() | 1;
    let mut next = || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        state.to_le_bytes()
    };
    (0..bytes / 8).flat_map(|_| next()).collect::<Vec<u8>>().into()
}

impl Vat for Depot {
    fn start(_: Args) -> Result<Ref<Self>> {
        let (promise, resolver) = Promise::open_for(DAY);
        let (diary, seen, wrong, folders, ways, failed) = Default::default();
        Ok(Ref::new(Self { lines: 0, diary, seen, wrong, folders, ways, gate: (promise, Some(resolver)), onward: None, failed }))
    }

    /// Stores as many bytes as the label says, or sends them on.
    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        let bytes = failure.label as usize;
        match this.read(|it| it.onward) {
            _ if bytes == 0 => this.update(|it| if it.failed.len() < 5 { it.failed.push(format!("{}", failure.error)) }),
            Some(to) => {
                this.update(|it| it.lines += 1);
                to.notify().take(noise(bytes))?
            }
            None => this.update(|it| (0..bytes.div_ceil(500_000)).for_each(|_| it.store(bytes.min(500_000)))),
        }
        Ok(())
    }
}

#[methods]
impl Depot {
    pub fn note(&mut self, line: String) {
        self.lines += 1;
        self.diary.insert(&self.lines, &line.into_bytes().into());
    }

    pub fn store(&mut self, bytes: usize) {
        self.lines += 1;
        self.diary.insert(&self.lines, &noise(bytes));
    }

    pub fn take(&mut self, _file: Bytes) {
        self.lines += 1;
    }

    pub fn count(&self) -> u64 {
        self.lines
    }

    pub fn set_onward(&mut self, to: Ref<Depot>) {
        self.onward = Some(to);
    }

    pub async fn open_gate_later(this: Ref<Self>, ms: u64) {
        sleep(Duration::from_millis(ms)).await;
        this.update(|it| _ = it.gate.1.take().map(|resolver| resolver.fulfil(())));
    }

    // Notices.

    pub async fn refuse_after_gate(this: Ref<Self>) -> Result<()> {
        this.read(|it| it.gate.0).await?;
        Err("refused".into())
    }

    /// Each of these sends fails once `to` opens its gate.
    pub fn post_doomed(&self, to: Ref<Depot>, times: u32, bytes: u64) -> Result<()> {
        (0..times).try_for_each(|_| to.notify_as(bytes).refuse_after_gate())
    }

    pub async fn store_after_gate(this: Ref<Self>, bytes: usize) -> Result<()> {
        this.read(|it| it.gate.0).await?;
        this.update(|it| it.store(bytes));
        Ok(())
    }

    pub fn post_stores(&self, this: Ref<Self>, times: u32, bytes: usize) -> Result<()> {
        (0..times).try_for_each(|_| this.notify().store_after_gate(bytes))
    }

    pub async fn send_later(_this: Ref<Self>, ms: u64, to: Ref<Depot>, bytes: usize) -> Result<()> {
        sleep(Duration::from_millis(ms)).await;
        to.notify().take(noise(bytes))
    }

    pub async fn store_later(this: Ref<Self>, ms: u64, bytes: usize) {
        sleep(Duration::from_millis(ms)).await;
        this.update(|it| it.store(bytes));
    }

    pub async fn answer_later(_this: Ref<Self>, ms: u64) -> u64 {
        sleep(Duration::from_millis(ms)).await;
        ms
    }

    // Long values under keys.

    /// A `linked` file names its folder, so the two are a cycle. A `twinned` folder is on a cycle of its own.
    pub fn shelve(&mut self, number: u64, bytes: usize, linked: bool, twinned: bool) {
        let folder = Ref::new(Folder { file: None, twin: None });
        let twin = twinned.then(|| Ref::new(Folder { file: None, twin: Some(folder) }));
        let file = folder.make(bytes, linked);
        folder.update(|it| (it.file, it.twin) = (Some(file), twin));
        self.folders.insert(&number, &folder);
    }

    pub async fn fetch_after_gate(this: Ref<Self>, number: u64) -> Result<Promise<(Bytes, Option<Ref<Folder>>)>> {
        this.read(|it| it.gate.0).await?;
        Ok(this.read(|it| it.folders.get(&number)).and_then(|it| it.read(|it| it.file)).ok_or("there is none")?)
    }

    pub async fn clear_later(this: Ref<Self>, ms: u64, count: u64) {
        sleep(Duration::from_millis(ms)).await;
        this.update(|it| (0..count).for_each(|number| _ = it.folders.remove(&number)));
    }

    // Queues.

    pub fn open_way(&mut self, line: u64) {
        let (promise, resolver) = Promise::open_for(DAY);
        self.ways.insert(&line, &(promise, Some(resolver)));
    }

    pub fn way(&self, line: u64) -> Result<Promise<Ref<Depot>>> {
        Ok(self.ways.get(&line).ok_or("no such way")?.0)
    }

    pub fn me(&self, this: Ref<Self>) -> Ref<Self> {
        this
    }

    /// Its way now leads to another depot's.
    pub fn borrow_way(&mut self, line: u64, from: Ref<Depot>) {
        self.ways.insert(&line, &(from.way(line), None));
    }

    pub fn post(&self, line: u64, from: u64, count: u64, bytes: usize) -> Result<()> {
        let (to, load) = (self.way(line)?.pipeline(), noise(bytes));
        (from..from + count).try_for_each(|number| to.notify().mark(line, number, &load))
    }

    /// Resolves the way, and goes on sending in the same crank.
    pub fn lead(&mut self, line: u64, to: Ref<Depot>, how: String, from: u64, count: u64) -> Result<()> {
        let (promise, resolver) = self.ways.remove(&line).ok_or("no such way")?;
        let resolver = resolver.ok_or("it is resolved")?;
        self.ways.insert(&line, &(promise, None));
        match how.as_str() {
            "direct" => _ = resolver.fulfil(to),
            "piped" => _ = resolver.follow(to.me()),
            _ => _ = resolver.follow(to.way(line + 1_000_000)),
        }
        self.post(line, from, count, 8)
    }

    pub async fn lead_later(this: Ref<Self>, ms: u64, line: u64, to: Ref<Depot>, how: String, from: u64) -> Result<()> {
        sleep(Duration::from_millis(ms)).await;
        this.update(|it| it.lead(line, to, how.clone(), from, 1))
    }

    /// Sends the last of the line straight to what the way resolved to.
    pub async fn finish(this: Ref<Self>, line: u64, number: u64) -> Result<u64> {
        let to = this.read(|it| it.way(line))?.await?;
        to.mark(line, number, noise(0)).await
    }

    pub fn mark(&mut self, line: u64, number: u64, _load: Bytes) -> u64 {
        let due = self.seen.get(&line).unwrap_or(0);
        if due != number && self.wrong.len() < 5 {
            self.wrong.push(format!("line {line}: {number} came when {due} was due"));
        }
        self.seen.insert(&line, &(number + 1));
        due
    }

    pub fn report(&self, line: u64) -> (Option<u64>, Vec<String>, Vec<String>) {
        (self.seen.get(&line), self.wrong.clone(), self.failed.clone())
    }
}
