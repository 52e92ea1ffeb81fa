//! A call that goes back and forth, and then waits for its own result. Build: 0.4.0's `vatkeep new tangle`, with this as `src/lib.rs`.

use vatkeep_sdk::prelude::*;

vat!(Tangle);
export!(run);

#[object]
pub struct Tangle {
    first: Option<Promise<()>>,
    is_closed: bool,
}

impl Vat for Tangle {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { first: None, is_closed: false }))
    }
}

#[methods]
impl Tangle {
    /// `left` is odd, so that the last call comes back here.
    pub fn begin(&mut self, this: Ref<Self>, other: Ref<Tangle>, left: u32) -> Promise<()> {
        *self.first.insert(other.bounce(this, left))
    }

    pub async fn bounce(this: Ref<Self>, other: Ref<Tangle>, left: u32) -> Result<()> {
        if left > 0 {
            return other.bounce(this, left - 1).await;
        }
        this.update(|it| it.is_closed = true);
        this.read(|it| it.first).ok_or("it began elsewhere")?.await
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }
}
