//! Long values in work that has begun. Build: `vatkeep new clerk`, use this as its `src/lib.rs`.

use vatkeep_sdk::prelude::*;

vat!(Clerk, Ticket);
export!(run);

const DAY: Duration = Duration::from_secs(86_400);

#[object]
pub struct Clerk {
    lines: u64,
    diary: Map<u64, String>,
    gate: Option<(Promise<Ref<Clerk>>, Resolver<Ref<Clerk>>)>,
    watched: Option<Promise<u64>>,
}

impl Vat for Clerk {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { lines: 0, diary: Map::new(), gate: Some(Promise::open_for(DAY)), watched: None }))
    }
}

fn file(bytes: usize) -> Bytes {
    vec![7u8; bytes].into()
}

#[methods]
impl Clerk {
    pub fn note(&mut self, line: String) {
        self.lines += 1;
        self.diary.insert(&self.lines, &line);
    }

    pub fn count(&self) -> u64 {
        self.lines
    }

    pub fn ask_count(&self, other: Ref<Clerk>) -> Promise<u64> {
        other.count()
    }

    pub fn take_file(&self, _file: Bytes) {}

    /// Lets all that waits for the gate go on, towards `to`.
    pub fn open_gate(&mut self, to: Ref<Clerk>) -> Result<()> {
        _ = self.gate.take().ok_or("it is open")?.1.fulfil(to);
        Ok(())
    }

    pub fn open_gate_of(&self, other: Ref<Clerk>, to: Ref<Clerk>) -> Promise<()> {
        other.open_gate(to)
    }

    pub async fn open_gate_later(this: Ref<Self>, ms: u64, to: Ref<Clerk>) -> Result<()> {
        sleep(Duration::from_millis(ms)).await;
        this.update(|it| it.open_gate(to))
    }

    fn gate(&self) -> Result<Promise<Ref<Clerk>>> {
        Ok(self.gate.as_ref().ok_or("it is open")?.0)
    }

    pub async fn post_after_gate(this: Ref<Self>, times: u32, bytes: usize) -> Result<()> {
        let to = this.read(Self::gate)?.await?;
        (0..times).try_for_each(|_| to.notify().take_file(file(bytes)))
    }

    pub fn post_to_gate(&self, bytes: usize) -> Result<()> {
        self.gate()?.pipeline().notify().take_file(file(bytes))
    }

    pub async fn store_after_gate(this: Ref<Self>, bytes: usize) -> Result<usize> {
        this.read(Self::gate)?.await?;
        this.update(|it| it.note("x".repeat(bytes)));
        Ok(bytes)
    }

    pub async fn ticket_after_gate(this: Ref<Self>, bytes: usize) -> Result<(Bytes, Ref<Ticket>)> {
        this.read(Self::gate)?.await?;
        let (promise, resolver) = Promise::open_for(DAY);
        this.update(|it| it.watched = Some(promise));
        Ok((file(bytes), Ref::new(Ticket { resolver })))
    }

    /// The last ticket's promise is abandoned when the ticket is collected.
    pub fn has_ticket(&self) -> bool {
        self.watched.is_some_and(|it| it.settled().is_none())
    }
}

#[object]
pub struct Ticket {
    resolver: Resolver<u64>,
}

#[methods]
impl Ticket {
    pub fn ping(&self) {}
}
