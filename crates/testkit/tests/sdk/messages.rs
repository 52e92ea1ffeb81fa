//! A message arrives as its type means it to, and its size is paid for once.

use std::cell::Cell;

use vatkeep_sdk::{
    prelude::*,
    serde::{Deserialize, Deserializer, Serialize, Serializer},
};
use vatkeep_testkit::{Remote, World};

use crate::variants::Sum;

vat!(Till);

thread_local! {
    static MASKED: Cell<usize> = const { Cell::new(0) };
}

fn mask<S: Serializer>(card: &str, to: S) -> Result<S::Ok, S::Error> {
    MASKED.set(MASKED.get() + 1);
    to.serialize_str(&"*".repeat(card.len()))
}

#[derive(Serialize, Deserialize, PartialEq)]
#[serde(crate = "vatkeep_sdk::serde")]
pub struct Invoice {
    #[serde(skip_deserializing)]
    total: u64,
}

#[record]
#[serde(tag = "type")]
pub enum Event {
    Charged {
        #[serde(serialize_with = "mask")]
        card: String,
        sum: Sum,
    },
    Changed {
        limit: Option<Option<u64>>,
    },
    Rated {
        rate: f32,
    },
}

#[record]
#[serde(from = "Sum")]
pub struct Cents(u64);

impl From<Sum> for Cents {
    fn from(sum: Sum) -> Self {
        match sum {
            Sum::Euros(euros) => Self(100 * euros),
            Sum::Cents(cents) => Self(cents),
        }
    }
}

fn cents<'a, D: Deserializer<'a>>(from: D) -> Result<u64, D::Error> {
    Cents::deserialize(from).map(|it| it.0)
}

#[record]
pub struct Order {
    #[serde(deserialize_with = "cents")]
    cents: u64,
}

#[object]
pub struct Till {}

impl Vat for Till {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self {}))
    }
}

#[methods]
impl Till {
    pub fn charge(&self, in_cents: bool) -> Event {
        Event::Charged { card: "4111".into(), sum: if in_cents { Sum::Cents(5) } else { Sum::Euros(5) } }
    }

    pub fn cents(&self, cents: u64) -> Cents {
        Cents(cents)
    }

    pub fn order(&self, cents: u64) -> Order {
        Order { cents }
    }

    pub fn invoice(&self) -> Invoice {
        Invoice { total: 5 }
    }

    pub fn find(&self) -> ([Option<()>; 2], Event) {
        ([None, Some(())], Event::Changed { limit: Some(None) })
    }

    pub fn widen(&self, rate: f32) -> f64 {
        rate.into()
    }

    pub fn hear(&self, _event: Event) {}

    pub async fn tell_many(this: Ref<Self>) {
        let event = Event::Charged { card: "4".repeat(10_000), sum: Sum::Euros(5) };
        (0..200).for_each(|_| _ = this.hear(&event));
        sleep(Duration::from_secs(60)).await;
    }

    pub fn page(&self) -> String {
        "x".repeat(1 << 20)
    }

    pub async fn pages(this: Ref<Self>, count: usize) -> Result<usize> {
        Ok(try_join_all(&Vec::from_iter((0..count).map(|_| this.page()))).await.map_err(|it| it.1)?.len())
    }
}

fn till(world: &World) -> Remote<'_, Till> {
    world.deploy::<Till>(world.kernels::<1>()[0], "till", run, ())
}

#[test]
fn a_part_that_changes_as_its_type_chooses_is_no_misread_variant() {
    let world = World::new();
    let till = till(&world);
    assert!(matches!(till.charge(false).wait().unwrap(), Event::Charged { card, .. } if card == "****"));
    assert_eq!(till.invoice().wait().unwrap().total, 0);
    assert!(
        till.charge(true).wait().is_err_and(|it| it.message().contains("would be read as another value"))
    );
}

#[test]
fn a_variant_that_is_misread_on_the_way_to_a_field_is_not_sent() {
    let world = World::new();
    let till = till(&world);
    let sent = |cents| {
        [till.cents(cents).wait().map(|it| it.0).ok(), till.order(cents).wait().map(|it| it.cents).ok()]
    };
    assert_eq!([0, 5].map(sent), [[Some(0); 2], [None; 2]]);
}

#[test]
fn some_of_nothing_arrives_as_some() {
    let found = till(&World::new()).find().wait();
    assert!(matches!(found, Ok(([None, Some(())], Event::Changed { limit: Some(None) }))));
}

#[test]
fn a_number_too_large_for_an_f32_is_refused() {
    let world = World::new();
    let till = till(&world);
    let widen = |rate: f64| till.call::<f64>("widen", (rate,)).wait().map_err(|error| error.code());
    assert_eq!([1e300, -1e39].map(widen), [Err(Some(Code::BadArguments)); 2]);
    assert_eq!([0.5, f64::INFINITY].map(widen), [Ok(0.5), Ok(f64::INFINITY)]);
}

#[test]
fn a_tagged_f32_never_becomes_infinite() {
    #[record]
    #[serde(tag = "type")]
    struct Rated {
        rate: f64,
    }
    let heard = till(&World::new()).call::<()>("hear", (Rated { rate: 1e300 },)).wait();
    assert_eq!(heard.map_err(|error| error.code()), Err(Some(Code::BadArguments)));
}

#[test]
fn a_replay_does_not_check_again_what_its_call_has_sent() {
    let world = World::new();
    let told = till(&world).tell_many();
    world.run();
    assert!(MASKED.take() >= 200);
    told.wait().unwrap();
    assert!(MASKED.get() <= 200, "{}", MASKED.get());
}

#[test]
fn a_join_counts_each_answer_once_against_the_limit_on_bytes() {
    let world = World::new();
    let till = till(&world);
    assert_eq!(till.pages(30).wait(), Ok(30));
    assert!(till.pages(33).wait().unwrap_err().message().contains("read, wrote and sent over"));
}
