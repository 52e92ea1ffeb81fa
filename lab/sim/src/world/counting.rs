//! What kernels, links and stores count for themselves. It shows which paths were reached, and judges nothing.

use super::{leader::Leader, rows::reading};
use crate::stage::Counters;

impl Leader {
    pub fn add_counters(&mut self, counters: &mut Counters) {
        let waited = self.pages.waited();
        let links = self.engine.counters();
        let Ok(kernel) = reading(|| self.engine.status().counters) else { return };
        for (name, count) in [
            ("cranks", kernel.cranks),
            ("cranks rolled back", kernel.cranks_rolled_back),
            ("steps put off", kernel.steps_put_off),
            ("cranks run aside", kernel.cranks_run_aside),
            ("cranks run ahead", kernel.cranks_run_ahead),
            ("cranks rehearsed", kernel.cranks_rehearsed),
            ("reads that waited", waited.len() as u64),
            ("entries received", kernel.entries_received),
            ("sends refused", kernel.sends_refused),
            ("sends refused as late", kernel.sends_refused_as_late),
            ("calls expired", kernel.calls_expired),
            ("drops sent", kernel.drops_sent),
            ("handoffs", kernel.handoffs),
            ("stale drops", kernel.stale_drops),
            ("claims making exports", kernel.claims_making_exports),
            ("claims crossing drops", kernel.claims_crossing_drops),
            ("claims refused", kernel.claims_refused),
            ("embargoes", kernel.embargoes),
            ("incarnations ended", kernel.incarnations_ended),
            ("tables confirmed", kernel.tables_confirmed),
            ("table differences", kernel.table_differences),
            ("cycle objects collected", kernel.cycle_objects_collected),
            ("cycle traces cancelled", kernel.cycle_traces_cancelled),
            ("promise cycles", kernel.promise_cycles),
            ("handshakes", links.handshakes),
            ("dials", links.dials),
            ("dials crossed", links.dials_crossed),
            ("silent links", links.silent_links),
            ("give-ups", links.give_ups),
            ("violations", links.violations),
        ] {
            counters.add(name, count);
        }
    }
}
