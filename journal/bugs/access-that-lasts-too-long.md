# Three kinds of access that last too long (open)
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
- **The store has every URL.** `vat url`, `apply` and a repeated call must give a token again, and a kernel starts unattended. So whatever opens the tokens is
  on the machine, and in its image. Only a secret that is kept elsewhere would help.
