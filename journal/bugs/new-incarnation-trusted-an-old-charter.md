# A new incarnation trusted an old charter

A single copy with an empty store and old roster files was started by `incarnation new`. It ran three calls of an expelled member before it reached another.

A kernel doubts its charter after any start but its first, until two members have vouched for it. With one copy, "first" meant only that a request was pending, which is also
so after `incarnation new`. `restore` was safe because its store counts as copied.

`init` leaves a different marker from an operator's request, so the test for a first run was needless, and is gone.

Test: `a_new_incarnation_with_old_files_lets_no_peer_in_until_two_members_have_given_it_the_charter`.
