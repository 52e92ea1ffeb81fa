//! A session whose promise is abandoned once no one holds the session.
use vatkeep_sdk::prelude::*;
vat!(Host, Session);
export!(run);

#[object]
pub struct Host { done: Option<Promise<u64>>, held: Option<Ref<Session>> }

#[object]
pub struct Session { resolver: Option<Resolver<u64>> }

impl Vat for Host {
    fn start(_: Args) -> Result<Ref<Self>> { Ok(Ref::new(Self { done: None, held: None })) }
}

#[methods]
impl Host {
    pub fn open(&mut self) -> Ref<Session> {
        let (done, resolver) = Promise::open_for(Duration::from_secs(3 * 86_400));
        self.done = Some(done);
        Ref::new(Session { resolver: Some(resolver) })
    }
    pub fn give(&self, to: Ref<Host>) -> Promise<()> { to.put(self.held.unwrap()) }
    pub fn put(&mut self, it: Ref<Session>) { self.held = Some(it) }
    pub fn lose(&mut self) { self.held = None }
    pub fn touch(&self) -> Promise<u64> { self.held.unwrap().one() }
    pub fn wait(&self) -> Promise<u64> { self.done.unwrap() }
    pub async fn hold(this: Ref<Self>, at: Ref<Host>) -> Result<()> {
        let session = at.open().await?;
        Ok(this.update(|it| it.held = Some(session)))
    }
}

#[methods]
impl Session {
    pub fn one(&self) -> u64 { 1 }
    pub fn end(&mut self) { self.resolver.take().map(|it| it.fulfil(1)); }
}
