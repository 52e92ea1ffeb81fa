# A stall passed for the end of an overload
- **Found by:** a simulator test that failed after an unrelated change. It repeats exactly, and 13 of 39 seeds failed.
- **How it showed:** a kernel that checkpoints held up let calls wait up to 10 s under lasting overload.
- **Cause:** shedding ends after half a second with nothing to refuse, and the door judges nothing while the kernel is stalled. It then had to
  find the standing delay anew, and never did if the load eased.
- **Fix:** a long queue whose head joined while it was being shed is still being shed. The longest wait of those seeds is now 2.9 s.
- **Test:** `a_kernel_held_up_by_checkpoints_soon_refuses_lasting_overload` in lab/sim/tests/scenarios/overload.rs, now over eight seeds.
- **Cost:** None.
