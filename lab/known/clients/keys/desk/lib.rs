//! Each method notes its tag in its first crank, so the log says what ran, and in which order.

use vatkeep_sdk::prelude::*;

vat!(Desk);
export!(run);

#[record]
#[derive(Clone)]
pub struct Note {
    tag: String,
    place: u64,
    pad: String,
    desk: Option<Ref<Desk>>,
}

#[object]
#[derive(Default)]
pub struct Desk {
    last: u64,
    log: Map<u64, String>,
    friends: Map<u64, Ref<Desk>>,
    news: Option<(Promise<Note>, Resolver<Note>)>,
}

impl Vat for Desk {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

#[methods]
impl Desk {
    pub fn befriend(&mut self, number: u64, friend: Ref<Desk>) {
        self.friends.insert(&number, &friend);
    }

    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn log(&self, after: u64) -> Vec<String> {
        self.log.iter_after(Some(&after)).take(900).map(|(_, tag)| tag).collect()
    }

    pub fn desk(&self, this: Ref<Self>) -> Ref<Self> {
        this
    }

    /// An odd `pad` brings a reference too.
    pub fn note(&mut self, this: Ref<Self>, tag: String, pad: usize, rounds: u64) -> Note {
        (0..rounds).for_each(|it| _ = std::hint::black_box(it));
        self.last += 1;
        self.log.insert(&self.last, &tag);
        Note { pad: tag.repeat(pad / tag.len()), tag, place: self.last, desk: (pad % 2 == 1).then_some(this) }
    }

    pub fn carry(&mut self, this: Ref<Self>, tag: String, pad: usize, _cargo: String) -> Note {
        self.note(this, tag, pad, 0)
    }

    pub fn throw(&mut self, this: Ref<Self>, tag: String, pad: usize, _n: u64) -> Result<Note> {
        Err(Error::new(self.note(this, tag, pad, 0).tag))
    }

    pub async fn nap(this: Ref<Self>, tag: String, pad: usize, ms: u64) -> Result<Note> {
        let note = this.update(|desk| desk.note(this, tag.clone(), pad, 0));
        sleep(Duration::from_millis(ms)).await;
        Ok(note)
    }

    pub async fn throw_later(this: Ref<Self>, tag: String, _pad: usize, ms: u64) -> Result<Note> {
        this.update(|desk| desk.note(this, tag.clone(), 0, 0));
        sleep(Duration::from_millis(ms)).await;
        tail!(Self::end(this, tag))
    }

    async fn end(_this: Ref<Self>, tag: String) -> Result<Note> {
        Err(Error::new(tag))
    }

    /// Gives the friend's note, whose tag has a `>` more.
    pub fn forward(&mut self, this: Ref<Self>, tag: String, pad: usize, friend: u64) -> Result<Promise<Note>> {
        self.note(this, tag.clone(), 0, 0);
        Ok(self.friends.get(&friend).ok_or("no friend")?.note(format!("{tag}>"), pad, 0u64))
    }

    pub async fn relay(this: Ref<Self>, tag: String, pad: usize, friend: u64) -> Result<Note> {
        let friend = this.update(|desk| (desk.note(this, tag.clone(), 0, 0), desk.friends.get(&friend)).1);
        friend.ok_or("no friend")?.note(format!("{tag}>"), pad, 0u64).await
    }

    /// All who call this between two calls of `publish` get the second one's note.
    pub fn subscribe(&mut self, this: Ref<Self>, tag: String, _pad: usize, _n: u64) -> Promise<Note> {
        self.note(this, tag, 0, 0);
        self.news.take_if(|(news, _)| news.settled().is_some());
        self.news.get_or_insert_with(|| Promise::open_for(Duration::from_secs(20))).0
    }

    pub fn publish(&mut self, this: Ref<Self>, tag: String, pad: usize, _n: u64) -> Note {
        let note = self.note(this, tag, pad, 0);
        if let Some((_, resolver)) = self.news.take() {
            resolver.fulfil(note.clone());
        }
        note
    }

    /// A promise of `to`, which `via` decides after `ms`.
    pub fn gate(&self, via: Ref<Desk>, to: Ref<Desk>, ms: u64) -> (Promise<Ref<Desk>>,) {
        (via.find(to, ms),)
    }

    pub async fn find(_this: Ref<Self>, to: Ref<Desk>, ms: u64) -> Result<Ref<Desk>> {
        sleep(Duration::from_millis(ms)).await;
        Ok(to)
    }
}
