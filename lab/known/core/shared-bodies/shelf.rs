//! Keeps settled promises for long files, and answers with one of them once its gate opens.
use vatkeep_sdk::prelude::*;

vat!(Shelf);
export!(run);

#[object]
pub struct Shelf {
    lines: u64,
    diary: Map<u64, String>,
    files: Map<u64, Promise<Bytes>>,
    gate: (Promise<()>, Option<Resolver<()>>),
}

impl Vat for Shelf {
    fn start(_: Args) -> Result<Ref<Self>> {
        let (promise, resolver) = Promise::open_for(Duration::from_secs(86_400));
        Ok(Ref::new(Self { lines: 0, diary: Map::new(), files: Map::new(), gate: (promise, Some(resolver)) }))
    }
}

#[methods]
impl Shelf {
    pub fn note(&mut self, line: String) {
        self.lines += 1;
        self.diary.insert(&self.lines, &line);
    }

    pub fn make(&self, bytes: usize) -> Bytes {
        let mut state = random() | 1;
        let mut next = || {
            state ^= state << 13;
            state ^= state >> 7;
            state ^= state << 17;
            state.to_le_bytes()
        };
        (0..bytes / 8).flat_map(|_| next()).collect::<Vec<u8>>().into()
    }

    pub fn shelve(&mut self, this: Ref<Self>, number: u64, bytes: usize) {
        self.files.insert(&number, &this.make(bytes));
    }

    pub async fn fetch_after_gate(this: Ref<Self>, number: u64) -> Result<Promise<Bytes>> {
        this.read(|it| it.gate.0).await?;
        Ok(this.read(|it| it.files.get(&number)).ok_or("there is none")?)
    }

    pub async fn open_gate_later(this: Ref<Self>, ms: u64) {
        sleep(Duration::from_millis(ms)).await;
        this.update(|it| _ = it.gate.1.take().map(|resolver| resolver.fulfil(())));
    }

    pub fn count(&self) -> u64 {
        self.lines
    }
}
