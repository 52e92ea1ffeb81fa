//! `2` widens a number in a tagged enum to 128 bits. With `h`, the list of those is read through a generic helper.
use vatkeep_sdk::{prelude::*, serde::{Deserialize, Deserializer}};
vat!(Shop, Account);
export!(run);

fn null_as_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or_default())
}

#[cfg(any(v = "1", v = "1h"))]
type Cents = u64;
#[cfg(any(v = "2", v = "2h"))]
type Cents = u128;

#[record]
#[serde(tag = "kind")]
pub enum Line {
    Credit { cents: Cents },
}

#[object]
pub struct Account {
    #[cfg_attr(any(v = "1h", v = "2h"), serde(deserialize_with = "null_as_default"))]
    lines: Vec<Line>,
}

#[object]
pub struct Shop {}

impl Vat for Shop {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop {}))
    }
}

#[methods]
impl Shop {
    pub fn open(&self, cents: Cents) -> Ref<Account> {
        Ref::new(Account { lines: vec![Line::Credit { cents }] })
    }
}

#[methods]
impl Account {
    pub fn balance(&self) -> Cents {
        self.lines.iter().map(|Line::Credit { cents }| cents).sum()
    }
}
