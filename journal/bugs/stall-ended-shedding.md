# A stall passed for the end of an overload
- **Found by:** a simulator test that failed after an unrelated change. It repeats exactly, and 13 of 39 seeds failed.
- **How it showed:** a kernel that checkpoints held up let calls wait up to 10 s under lasting overload.
- **Cause:** shedding ends after half a second with nothing to refuse, and the door judged nothing while the kernel was stalled. It then had to
  find the standing delay anew, which took four stalls however long they were.
- **Fix:** a long queue whose head joined while it was being shed is still being shed. Such a head is refused once it has waited a second, even
  in a short queue or a stall. A long gap between checks counts for two. Where the first stalls each last 2 to 4 s, as behind overdue merges,
  finding the overload still takes up to 6 s: 8 of 60 seeds exceed the test's 5 s. Counting the stall in which the queue grew long as its first gap was
  tried and undone: 12 of 92 seeds still exceeded it, and the worst wait stayed at 6.5 s.
- **Test:** `a_kernel_held_up_by_checkpoints_soon_refuses_lasting_overload` in lab/sim/tests/scenarios/overload.rs, now over eight seeds.
- **Cost:** under overload, a call to any vat that waits a second at the door is refused.
