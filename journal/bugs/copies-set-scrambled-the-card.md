# Correcting a new copy's address scrambled the kernel's card
- **Found by:** the follow-up of the testers' leads (case leads/41; row 4.3).
- **How it showed:** After `copies set 2 3 4=WRONG` at one copy and `4=RIGHT` at another, the card lacked copy 2 and kept the
  wrong address.
- **Cause:** The card lists addresses in the order of the copies, and is shared. The second command told whether it was already in
  the new order only by the newcomer's address.
- **Fix:** It goes by where the copies that stay are, which kernel.toml says, and by the newcomer only if that does not tell.
- **Test:** `a_newcomers_address_is_corrected_at_the_second_copy_that_is_told_of_it` in crates/cli/tests/commands/copies.rs.
- **Cost:** None.
