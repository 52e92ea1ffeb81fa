# One fulfilment stops every vat, if thousands of a peer's calls wait for many references (open)
- **Found by:** the independent test of kernels (kernels/06).
- **How it showed:** With 20,000 calls and 1,500 references, another vat's read waits 11 s.
- **Cause:** Each answer names and stores every reference, and no step may pass those answers. A profile shows no hot spot: the time is spread over 30 million mentions and their probes.
- **Fix:** None. Two were designed, and neither was built:
  - A job could send the answers while other steps go on. But later messages to that peer would overtake them, against the promise of order.
  - An answer could borrow its references, as it borrows its body. But a copy of 0.6 may lead next, and would send it with none. Promises and third kernels' objects would still need a row for each mention.
- **Test:** lab/known/kernels/06-answers-with-references-stop-every-vat.
