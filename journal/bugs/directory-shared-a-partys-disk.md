# The examples put the directory on a party's kernel
- **Found by:** reading the layouts that the product makes.
- **How it showed:** In `demo` and `up --example --kernels 3`, one lost disk took the escrow and its log. `enrol` accepted that layout anywhere.
- **Cause:** Only the docs had the rule.
- **Fix:** The example needs four kernels. `enrol` refuses, unless the party is enrolled there already or comes with a lost party's key, as its heir must. Such a party raises `directory_beside`, also after its upgrade.
- **Cost:** One more process. At first a party's own key passed too, since the drill and the witness had no kernel to spare. They now start one.
- **Test:** `a_directory_on_a_partys_kernel_is_refused_and_a_stored_one_is_an_alarm_until_it_is_left`, in which the module of 0.6 accepts what this one refuses.
