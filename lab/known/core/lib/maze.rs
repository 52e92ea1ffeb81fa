//! Calls that walk from kernel to kernel, and then wait for their own result. Build: 0.4.0's `vatkeep new maze`, with this as `src/lib.rs`.

use vatkeep_sdk::prelude::*;

vat!(Maze);
export!(run);

#[object]
pub struct Maze {
    neighbours: Map<u8, Ref<Maze>>,
    firsts: Map<String, Promise<()>>,
    closed: Map<String, bool>,
}

impl Vat for Maze {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { neighbours: Map::new(), firsts: Map::new(), closed: Map::new() }))
    }
}

#[methods]
impl Maze {
    pub fn meet(&mut self, number: u8, neighbour: Ref<Maze>) {
        self.neighbours.insert(&number, &neighbour);
    }

    /// The path ends here.
    pub fn begin(&mut self, name: String, path: Vec<u8>) -> Result<Promise<()>> {
        let first = self.neighbours.get(&path[0]).ok_or("no such neighbour")?.walk(&name, path[1..].to_vec());
        self.firsts.insert(&name, &first);
        Ok(first)
    }

    pub async fn walk(this: Ref<Self>, name: String, path: Vec<u8>) -> Result<()> {
        if let Some((next, rest)) = path.split_first() {
            return this.read(|it| it.neighbours.get(next)).ok_or("no such neighbour")?.walk(&name, rest.to_vec()).await;
        }
        this.update(|it| it.closed.insert(&name, &true));
        this.read(|it| it.firsts.get(&name)).ok_or("it began elsewhere")?.await
    }

    pub fn is_closed(&self, name: String) -> bool {
        self.closed.get(&name).is_some()
    }
}
