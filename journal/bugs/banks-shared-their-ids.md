# One bank could take another's payment ID

- **How it showed:** A bank's `pay` failed with `id_used` because another bank, another account or a client of the escrow had used that ID. The IDs of requests and returns can be guessed, so a member could block them for good.
- **Cause:** A ledger keys an ID by its paying account, but an escrow keyed it by itself. So did the hub's windows.
- **Fix:** A settlement with `id_per_payer` is keyed at the escrow as at its ledger, and the hub always asks for that. Only a client that may debit the account can use its IDs. Windows go by the ID and the payer.
  Putting the bank's name into the ID needed no change to the escrow, but lines would have shown an ID that no one gave. Keying every settlement so would pay a repeat of 0.5 whose payer was mistyped.
- **Test:** `no_other_account_or_client_can_take_an_accounts_id_or_its_place_in_a_window`
