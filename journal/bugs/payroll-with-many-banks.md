# A payroll with many banks' names held up its bank

**Found by** case reports/05. 1,500 e-mail addresses with no bank after them kept another account's payment waiting for 11 to 16 s.

**Cause.** The command gave each name its own share of calls, with no bound on their sum. The bank kept every name, known or not, and each list asked the hub about them all.

**Fix.** All names share 16 lists and 256 lone rows. A call gives up its place after a second, so a bank that is away still holds up no other. The bank forgets a name that its hub does not know, and a list that has used up its crank leaves its other rows to `pay_row`.

**Test.** `names_that_are_no_banks_do_not_make_each_list_dearer`. Only the case shows the command's part.

**Cost.** A payroll to over 16 banks has fewer lists under way for each. Not measured.
