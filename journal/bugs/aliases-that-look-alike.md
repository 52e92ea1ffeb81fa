# Aliases that looked the same led to two customers

**Found by** case reports/04. A telephone number with marks of direction round it, as an address book gives it, was a second alias. The bank and `load` each had their own rule, and neither dropped what does not show.

**Fix.** One crate, `spelling`, has the rule for both. Unicode's default-ignorable characters do not count. Aliases with one *skeleton* may not lead to two accounts. Setting, moving or removing an alias does so in all its spellings. An upgraded bank indexes its aliases again, and any that then clash pay no one, and raise `alias_clash`.

| Considered | Why not |
|---|---|
| Unicode's skeleton for all letters | It makes `modern` and `modem` one, and `user1` and `userl`, so sound aliases would stop. It does the same within Hebrew, Thai and Korean. So a letter is mapped only to another script's. |
| Mapping only to ASCII, after composing | An independent test paid two accounts as `zoë` and `zoё`, and as Arabic and Persian spellings of one name. It also made two Hebrew names one, and found that a removed plain spelling hid a stored one with marks. A third find was that `load` changed, and a removal missed, a look-alike of the same account. |
| Paying whoever has the same skeleton | Greek `ηνα` and Latin `hna` look alike only in capitals. A skeleton refuses a second holder, and never finds a payee. |
| Judging old notes by the new rule | A load that was confirmed could be refused when a restore reads it again. Old notes keep their own variant, and a clash that they make is found afterwards. |

**Cost.** Removing one spelling used to leave another of the same account. While the index is built, changes and inexact spellings get `unavailable`.

**Tests.** `an_alias_is_one_however_it_is_spelt_as_it_is_set_moved_removed_and_paid`, against a model, and `look_alikes_that_0_7_gave_to_two_accounts_pay_no_one_until_that_is_settled`.
