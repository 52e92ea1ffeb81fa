//! An untagged enum that is no record, with two variants that are written alike. With `h`, it is read through a generic helper.
use vatkeep_sdk::{prelude::*, serde::{Deserialize, Deserializer, Serialize}};
vat!(Shop);
export!(run);

fn null_as_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or_default())
}

#[derive(Serialize, Deserialize)]
#[serde(crate = "vatkeep_sdk::serde", untagged)]
pub enum Line {
    Debit { cents: u64 },
    Credit { cents: u64 },
}

#[record]
pub struct Account {
    #[cfg_attr(v = "h", serde(deserialize_with = "null_as_default"))]
    lines: Vec<Line>,
}

#[object]
pub struct Shop {
    accounts: Map<u64, Account>,
}

impl Vat for Shop {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop { accounts: Map::new() }))
    }
}

#[methods]
impl Shop {
    pub fn credit(&mut self, id: u64, cents: u64) {
        self.accounts.insert(&id, &Account { lines: vec![Line::Credit { cents }] });
    }

    pub fn balance(&self, id: u64) -> Option<i64> {
        let signed = |line: &Line| match *line {
            Line::Debit { cents } => -(cents as i64),
            Line::Credit { cents } => cents as i64,
        };
        Some(self.accounts.get(&id)?.lines.iter().map(signed).sum())
    }
}
