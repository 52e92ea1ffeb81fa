use vatkeep_abi::Code;

use super::*;
use crate::{Storage, state::Kind};

struct Empty;

impl Storage for Empty {
    fn get(&mut self, _: &[u8], _: &mut dyn FnMut(&[u8])) {}
    fn scan(&mut self, _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
}

/// A node that was let go before a trace, and waits its turn to be collected, is described with no holds. If the trace
/// did not hear of its removal, it would condemn something that is gone.
#[test]
fn a_trace_hears_that_a_node_which_was_already_let_go_has_been_removed() {
    let mut graph = Graph::new(&Backing::new(Box::new(Empty), 0, 1));
    let (id, kind) = (ObjectId(1), Kind::Broken(Code::Revoked));
    graph.create_object(id, Object::new(0, kind));
    let mut watch = graph.watch(Quarry::Garbage);
    watch.add(id.into());
    assert_eq!(watch.changed(), []);

    graph.remove_object(id);

    assert_eq!(watch.changed(), [id.into()]);
}
