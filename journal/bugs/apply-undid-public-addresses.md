# `apply` undid the addresses that clients use
- **Found by:** the test of deployments (case deployments/10).
- **How it showed:** after a second `apply`, followers behind a load balancer redirected clients to the machines' own addresses.
- **Cause:** every `client_url` was derived from the file's machines each time.
- **Fix:** one is replaced only if it is what the kernel's last or new place would give.
- **Test:** `an_address_for_clients_follows_its_machine_unless_it_was_set_by_hand` in crates/cli/tests/commands/network_file.rs.
- **Cost:** None.
