use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

vat!(Club);

#[object]
pub struct Club {
    members: Vec<Ref<Club>>,
}

impl Vat for Club {
    fn start(_: Args) -> Result<Ref<Self>> {
        let members = (0..2).map(|_| Ref::new(Self { members: Vec::new() })).collect();
        Ok(Ref::new(Self { members }))
    }
}

#[methods]
impl Club {
    pub fn member(&self, place: usize) -> Ref<Self> {
        self.members[place]
    }

    pub async fn meet(_this: Ref<Self>, other: Ref<Self>, place: usize) -> Result<u64> {
        Ok(other.member(place).await?.fingerprint())
    }
}

#[test]
fn a_fingerprint_outlasts_its_reference_and_is_one_vats_alone() {
    let world = World::new();
    let [here, there] = world.kernels();
    let [ours, neighbour, theirs] = [(here, "ours"), (here, "neighbour"), (there, "theirs")]
        .map(|(kernel, name)| world.deploy::<Club>(kernel, name, run, ()));
    let other = ours.meet(theirs.reference(), 1).wait().unwrap();
    world.advance(Duration::from_secs(60));
    let objects = world.status(here).rows.objects;

    let first = ours.meet(theirs.reference(), 0).wait().unwrap();
    world.advance(Duration::from_secs(60));
    assert_eq!(world.status(here).rows.objects, objects);
    world.crash_and_restart(here);

    assert_eq!(ours.meet(theirs.reference(), 0).wait(), Ok(first));
    assert_ne!(first, other);
    assert_ne!(neighbour.meet(theirs.reference(), 0).wait(), Ok(first));
}
