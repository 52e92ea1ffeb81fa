# A peer's call by name on a root had no line in the record
- **Found by:** the independent test of the core (core/03).
- **How it showed:** It took effect, and `action export` lacked it.
- **Cause:** The line was written before a grant was looked up.
- **Fix:** It is written where a target becomes known: as a peer's call is routed, and as any call moves on from a promise. A stored call names no sender, so that line names the promise.
- **Cost:** A vat's own call that waited on a promise for a root is recorded too.
- **Test:** `a_peers_call_by_name_on_a_root_is_recorded` in crates/cli/tests/commands/audit.rs, seen to fail without the fix.
