//! A write is not read back if its type shows that it would come back equal. These types only look as if they did.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use vatkeep_sdk::{
    prelude::*,
    serde::{Deserialize, Deserializer, Serialize},
};
use vatkeep_testkit::World;

vat!(Shelf);

fn is_small(number: &u8) -> bool {
    *number < 5
}

fn is_off(switch: &Switch) -> bool {
    matches!(switch, Switch::Off)
}

#[record]
#[derive(Default)]
pub enum Switch {
    Off,
    #[default]
    On,
}

/// It reads as an even number.
#[derive(Serialize, PartialEq)]
#[serde(crate = "vatkeep_sdk::serde")]
pub struct Even(u8);

impl<'de> Deserialize<'de> for Even {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        u8::deserialize(from).map(|number| Self(number & !1))
    }
}

#[record]
pub struct Crossed {
    #[serde(rename(serialize = "b"))]
    a: u8,
    #[serde(rename(serialize = "a"))]
    b: u8,
}

#[record]
pub enum Thing {
    Required {
        #[serde(skip_serializing_if = "is_small")]
        number: u8,
    },
    Switch {
        #[serde(default, skip_serializing_if = "is_off")]
        switch: Switch,
    },
    Even(Option<Even>),
    Crossed(Vec<Crossed>),
}

/// Only the odd ones would come back.
fn thing(nth: u8) -> Thing {
    let is_sound = nth % 2 == 1;
    let either = |sound, unsound| if is_sound { sound } else { unsound };
    match nth / 2 {
        0 => Thing::Required { number: either(9, 0) },
        1 => Thing::Switch { switch: if is_sound { Switch::On } else { Switch::Off } },
        2 => Thing::Even(Some(Even(either(2, 3)))),
        _ => Thing::Crossed(vec![Crossed { a: 1, b: either(1, 2) }]),
    }
}

static READS: AtomicU32 = AtomicU32::new(0);

#[record(compact)]
pub struct Entry {
    name: String,
    #[serde(default, skip_serializing_if = "is_small")]
    count: u8,
    #[serde(skip, default = "count_read")]
    _read: (),
}

fn count_read() {
    READS.fetch_add(1, Relaxed);
}

#[record]
pub struct Hall {
    seats: Vec<Option<Entry>>,
}

#[object]
#[derive(Default)]
pub struct Shelf {
    halls: Map<u8, Hall>,
    things: Map<u8, Thing>,
    entries: Map<u8, Entry>,
}

impl Vat for Shelf {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

#[methods]
impl Shelf {
    pub fn put(&mut self, nth: u8) {
        self.things.insert(&nth, &thing(nth));
    }

    pub async fn pass_on(this: Ref<Self>, nth: u8) {
        tail!(Self::take(this, thing(nth)))
    }

    async fn take(_this: Ref<Self>, _thing: Thing) {}

    pub fn lay_out(&mut self, empty_seats: usize) {
        let mut seats = vec![Some(Entry { name: "Ann".to_owned(), count: 9, _read: () })];
        seats.resize_with(1 + empty_seats, || None);
        self.halls.insert(&0, &Hall { seats });
    }

    pub fn enter(&mut self, count: u8) {
        self.entries.insert(&0, &Entry { name: "Ann".to_owned(), count, _read: () });
    }
}

#[test]
fn only_a_value_that_is_shown_to_come_back_is_spared_the_reading() {
    let world = World::new();
    let [kernel] = world.kernels();
    let shelf = world.deploy::<Shelf>(kernel, "shelf", run, ());
    for nth in 0..8 {
        for outcome in [shelf.put(nth).wait(), shelf.pass_on(nth).wait()] {
            let is_refused =
                outcome.as_ref().is_err_and(|it| it.message().contains("a value cannot be written"));
            assert!(if nth % 2 == 1 { outcome.is_ok() } else { is_refused }, "{nth}: {outcome:?}");
        }
    }
    for count in [0, 9] {
        shelf.enter(count).wait().unwrap();
    }
    shelf.lay_out(100).wait().unwrap();
    assert_eq!(READS.load(Relaxed), 0);
    // Its reader may need more memory than its writer.
    shelf.lay_out(100_000).wait().unwrap();
    assert_ne!(READS.load(Relaxed), 0);
    assert!(shelf.enter(3).wait().unwrap_err().message().contains("would be read as another value"));
}
