//! A vat that looks a peer up in a local directory, and pipelines its send on the answer.

use vatkeep_sdk::prelude::*;

vat!(Office);
export!(run);

#[object]
pub struct Office {
    peers: Map<String, Ref<Office>>,
    heard: u64,
    failed: u64,
}

impl Vat for Office {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { peers: Map::new(), heard: 0, failed: 0 }))
    }

    fn send_failed(this: Ref<Self>, _: SendFailure) -> Result<()> {
        this.update(|it| it.failed += 1);
        Ok(())
    }
}

#[methods]
impl Office {
    pub fn list(&mut self, name: String, peer: Ref<Office>) {
        self.peers.insert(&name, &peer);
    }

    pub fn look_up(&self, name: String) -> Result<Ref<Office>> {
        Ok(self.peers.get(&name).ok_or("not listed")?)
    }

    pub fn post(&self, this: Ref<Self>, name: String, count: u32, pipelined: bool) -> Result<()> {
        let peer = if pipelined { this.look_up(name).pipeline() } else { self.look_up(name)? };
        (0..count).try_for_each(|_| peer.notify().hear())
    }

    pub fn hear(&mut self) {
        self.heard += 1;
    }

    pub fn counts(&self) -> (u64, u64) {
        (self.heard, self.failed)
    }
}
