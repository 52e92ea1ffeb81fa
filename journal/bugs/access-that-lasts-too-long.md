# Four kinds of access that last too long (open)
Each keeps its `known_issue_` test and its row.

- **A decision crosses an appointment.** The cure would be to pass on what a lapsed decision shut out. A statement has no time that anyone can check, so one signed
  before the appointment has the same bytes as one signed after it. Replaced governors, whose keys may be the reason for the change, could then shut out any member
  everywhere. If the new governors end that power with a further statement, a decision can cross that one instead. With rival appointments, each side's
  governors were never the other's, so the same holds. Only agreement on an order avoids both faults, and then no decision could be made during a cut.
  *Tried, and undone:* kernels took and passed on the decisions of the term before, with an expulsion counting as a suspension. That cured the crossed withdrawal, though not
  rival appointments. But the replaced keys then suspended every member, which leaves no link to carry the new governors' answer, and breaks the promise that only present governors suspend.
  `the_keys_of_replaced_governors_suspend_no_one_by_way_of_a_kernel_that_is_behind` failed with that change, as did `replaced_governors_have_no_power_but_their_decisions_reach_a_kernel_that_was_away`.
  Heeding a rival's decisions would give the same keys the same power, since they can appoint a rival.
- **One kernel missed the change.** A kernel that reaches only the suspended member sees just what it would if no decision had been made and the others were down.
  Waiting at each start would not close it: a running kernel behind the same cut has the same view, and so has one whose vouchers missed the change too.
  It would have to stop every link unless the governors renewed a lease, and they are people with offline keys.
- **A rotated key opens new backups.** Whoever has only the old key is a thief, or an owner who did not save the new one. A kernel cannot see that a key
  has been saved elsewhere, since any file that it is shown may be on the disk that will be lost. So only the operator's word can drop old keys without
  risking every backup. `key saved` now gives that word, and an alarm asks for it after each rotation, so `check` exits with 1 until then.
  The test is `a_rotated_key_opens_no_new_backup_once_the_new_one_is_saved`; the same steps without the command are the expected failure.
- **The store has every URL.** `vat url`, `apply` and a repeated call must give a token again, and a kernel starts unattended. So whatever opens the tokens is
  on the machine, and in its image. Only a secret that is kept elsewhere would help.
