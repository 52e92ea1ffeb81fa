# A withdrawal left the URLs that the operator had made, and the references that they had shared
- **Found by:** the independent test of admitted faults (admitted/15).
- **How it showed:** `operator withdraw` succeeded. A reader that she had made at the client port still worked, and her string from `ref share` could be imported.
- **Cause:** Nothing noted which URL had led to another, and an object has only one name.
- **Fix:** A URL that a client gets with a shown one, or with one that came of it, has a row that names it. `withdraw` revokes those too, until a round finds no more. It also closes each shared object's name to every member that does not hold the object, and exits with 3 if that is another kernel's. No restore undoes either.
- **What stays:** What she did: a payment, a grant, or an object that a member has imported already.
- **Cost:** Once any URL has been shown, up to two more reads for each request and lease, and a row for each such URL. Her calls look like those of a service with the same URL, so `--yes` also revokes what that service has handed out, unless it is kept. A closed object cannot be handed from one member to another.
- **Test:** `a_withdrawal_takes_back_what_was_made_at_the_client_port_with_a_url_that_they_were_shown` and `a_withdrawal_closes_the_references_that_they_shared_and_no_restore_opens_them` in crates/cli/tests/commands/remote.rs. They extend the two expected failures.
