//! A kernel whose checkpoints always trail its log by several epochs, as a leader's do while a copy is being sent one
//! after another.

mod leader;

use leader::{EPOCH_BYTES, Leader, NULL};
use vatkeep_abi::{CodeId, Delivery, End, Host, Key, MapId, Value, ValueBuf, Vm};

struct Litterer;

impl Vm for Litterer {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let Delivery::Call { target, method, .. } = delivery else {
            return (End::Return(ValueBuf::reference(host.create(0, NULL).unwrap())), 1);
        };
        match method {
            "write" => host.write(target, Value { body: &[0; EPOCH_BYTES / 8], refs: &[] }).unwrap(),
            "leave a map" => {
                let map = MapId { owner: host.create(0, NULL).unwrap(), number: 0 };
                for number in 0..4000u32 {
                    host.map_set(map, Key { object: None, bytes: &number.to_be_bytes() }, Some(NULL))
                        .unwrap();
                }
            }
            _ => (0..4000).for_each(|_| _ = host.create(0, NULL).unwrap()),
        }
        (End::Return(NULL.to_buf()), 1)
    }
}

#[test]
fn jobs_and_collection_end_while_other_work_keeps_checkpoints_behind() {
    for litter in ["leave a map", "leave objects"] {
        let mut leader = Leader::new(Litterer, |checkpoint| checkpoint);
        let root = leader.deploy("litterer");
        (0..100).for_each(|_| leader.call(root, "write"));

        leader.call(root, litter);
        assert!(!leader.kernel.status().jobs.is_empty());
        (0..200).for_each(|_| leader.call(root, "write"));

        let rows = leader.kernel.status().rows;
        assert_eq!((rows.objects, rows.map_entries), (1, 0), "{litter}");
    }
}
