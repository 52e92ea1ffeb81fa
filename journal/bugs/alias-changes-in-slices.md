# Changes of aliases ran out of fuel, or undid later ones

- **Cases banks/12 and reports/07.** `remove_aliases` of 700 Korean aliases ran out of fuel, since it spelt them all in one crank, and its note spelt them again. Setting and removing now share one loop that ends a slice by its cost, and reading a note spells nothing. A list of look-ups that has used up its crank leaves the rest to be asked alone. Test: `a_full_list_of_the_dearest_aliases_is_set_paid_again_and_removed`.
- **An independent test.** A backup held a load between two slices. After the restore it wrote its note anew, behind a later removal. A change now fails if the history is not the one in which it began. Test: `a_load_that_waits_in_a_backup_undoes_no_later_removal`.
- **Case reports/06.** Sending a file again showed a name that its holder had hidden, and brought back removed aliases. `load` now calls `add_aliases`, which leaves alone whatever an account has or has had, and lists each row that differs. Test: `adding_aliases_undoes_no_change`.
