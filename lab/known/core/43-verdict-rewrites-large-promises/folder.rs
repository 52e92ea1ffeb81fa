//! A folder of documents, each of which names its folder. Build: `vatkeep new folder`, and use this as its `src/lib.rs`.

use vatkeep_sdk::prelude::*;

vat!(Office, Folder);
export!(run);

#[object]
pub struct Office {
    folder: Option<Ref<Folder>>,
}

#[object]
pub struct Folder {
    documents: Map<u64, Promise<(Bytes, Option<Ref<Folder>>)>>,
}

#[methods]
impl Folder {}

impl Vat for Office {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { folder: Some(Ref::new(Folder { documents: Map::new() })) }))
    }
}

#[methods]
impl Office {
    pub fn render(&self, bytes: usize, names_folder: bool) -> (Bytes, Option<Ref<Folder>>) {
        (vec![7u8; bytes].into(), self.folder.filter(|_| names_folder))
    }

    pub fn file(&self, this: Ref<Self>, number: u64, bytes: usize, names_folder: bool) -> Result<()> {
        let document = this.render(bytes, names_folder);
        self.folder.ok_or("no folder")?.update(|folder| folder.documents.insert(&number, &document));
        Ok(())
    }

    pub fn discard(&mut self) {
        self.folder = None;
    }

    pub fn ping(&self) {}
}
