# A kernel whose host name had only IPv6 addresses could not be reached
- **Found by:** the test of deployments (case deployments/04).
- **How it showed:** peers got "Connection refused", while `check` was content.
- **Cause:** a kernel with a name listened on IPv4 alone.
- **Fix:** `0.0.0.0` takes both families where the machine has both. Writing `[::]` for a name would have stopped kernels on machines with no IPv6, and looking the name up would have made `apply` depend on a name server.
- **Test:** `a_kernel_with_a_host_name_takes_peers_over_ipv4_and_ipv6` in crates/cli/tests/commands/deployments.rs.
- **Cost:** A firewall must cover both families.
