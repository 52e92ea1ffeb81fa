# A call or a moved store waited for ever for a member with no address
- **Found by:** the independent tests of the core and of copies (cases core/63, copies/43).
- **How it showed:** A call to a handed-over object never left, and a moved store never served, with every member up.
- **Cause:** A member dialled only when it had something at stake itself, and the kernel that did could not dial it.
- **Fix:** Each kernel offers a connection to each idle member in turn, and a member that wants a link takes it up. An offer is
  named in the TLS handshake and reaches neither kernel unless it is taken, so idle members still store nothing of each other.
- **Test:** `a_member_with_no_address_is_reached_by_a_kernel_that_it_has_no_business_with` in crates/cli/tests/node/addresses.rs.
- **Cost:** One TLS handshake every 5 s for each kernel; one for each member every 10 s if its own roster gives it no address.
