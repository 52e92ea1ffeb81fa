//! A recount reads the tables as of one moment, so it keeps the old value of each row that changes before it is read.

mod leader;

use leader::{Leader, NULL};
use vatkeep_abi::{CodeId, Delivery, End, Host, Key, MapId, Value, ValueBuf, Vm};
use vatkeep_kernel::{
    Reply, Request, RequestId,
    admin::{Answer, AuditReport, Command},
};
use vatkeep_wire::Token;

/// Keeps a long map, and rewrites the rows that a walk reaches last.
struct Churner(u32);

impl Vm for Churner {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let Delivery::Call { target, method, .. } = delivery else {
            return (End::Return(ValueBuf::reference(host.create(0, NULL).unwrap())), 1);
        };
        let (map, keys, value) = match method {
            "grow" => (0, self.0..self.0 + 4000, NULL),
            _ => (1, 0..200, Value { body: &[0; 4000], refs: &[] }),
        };
        self.0 += 4000;
        for number in keys {
            let key = Key { object: None, bytes: &number.to_be_bytes() };
            host.map_set(MapId { owner: target, number: map }, key, Some(value)).unwrap();
        }
        (End::Return(NULL.to_buf()), 1)
    }
}

/// Begins an audit, and changes 800 kB of rows before it has read them.
fn audit_while_rows_change(leader: &mut Leader, root: Token) -> AuditReport {
    let (id, audit) = (RequestId(1), Command::Audit { peer: None, recount: true });
    leader.kernel.request(id, Request::Admin(Box::new(audit)));
    leader.kernel.work(1);
    leader.call(root, "rewrite");
    let Reply::Admin(answer) = leader.reply_to(id) else { panic!("no answer") };
    let Ok(Answer::Audit(report)) = *answer else { panic!("no report") };
    report
}

#[test]
fn a_recount_is_given_up_rather_than_outgrow_its_memory_and_the_next_one_is_exact() {
    let mut leader = Leader::new(Churner(0), |checkpoint| checkpoint);
    let root = leader.deploy("churner");
    (0..50).for_each(|_| leader.call(root, "grow"));
    leader.call(root, "rewrite");

    leader.kernel.set_row_cache_bytes(1 << 20);
    let report = audit_while_rows_change(&mut leader, root);
    assert!(report.difference_count == 0 && report.unfinished.concat().contains("memory"), "{report:?}");

    leader.kernel.set_row_cache_bytes(64 << 20);
    let report = audit_while_rows_change(&mut leader, root);
    assert!(report.difference_count == 0 && report.unfinished.is_empty() && report.rows_recounted > 0);
}
