//! A shelf of large files. Build: `vatkeep new shelf`, and use this as its `src/lib.rs`.

use vatkeep_sdk::prelude::*;

vat!(Shelf, File);
export!(run);

#[object]
pub struct Shelf {
    files: Map<u64, Ref<File>>,
}

#[object]
pub struct File {
    contents: Bytes,
}

#[methods]
impl File {}

impl Vat for Shelf {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { files: Map::new() }))
    }
}

#[methods]
impl Shelf {
    pub fn add(&mut self, number: u64, bytes: usize) {
        self.files.insert(&number, &Ref::new(File { contents: vec![7u8; bytes].into() }));
    }

    /// It reads no file.
    pub fn list(&self, most: usize) -> Vec<Ref<File>> {
        self.files.iter().take(most).map(|(_, file)| file).collect()
    }

    pub async fn count_at(_this: Ref<Self>, other: Ref<Shelf>, most: usize) -> Result<usize> {
        Ok(other.list(most).await?.len())
    }
}
