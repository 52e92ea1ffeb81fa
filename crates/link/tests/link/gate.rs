use vatkeep_link::{ConnId, Gate, Message};

fn released(gate: &mut Gate<&'static str>) -> Vec<&'static str> {
    std::iter::from_fn(|| gate.next_output()).map(|output| output.into_inner()).collect()
}

#[test]
fn an_output_waits_for_every_record_before_it() {
    let mut gate = Gate::default();
    gate.record(10);
    gate.hold_output("first");
    gate.record(20);
    gate.hold_output("second");
    gate.hold_message(ConnId(1), Message::Credit { limit: 1 });
    gate.hold_output("a read");
    assert!(released(&mut gate).is_empty());

    gate.open_through(1);
    assert_eq!((released(&mut gate), gate.unsynced_bytes()), (vec!["first"], 20));
    assert!(gate.next_message().is_none());

    gate.open_through(2);
    assert_eq!(released(&mut gate), ["second", "a read"]);
    assert!(gate.next_message().is_some());
}
