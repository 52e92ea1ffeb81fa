# Six kernels with three copies fall behind the peak
- **Found by:** the last run of the fault workloads (case scale/823).
- **How it showed:** `drill workloads/lost-machines.toml` failed in three of three runs on a machine that ran nothing else. It refused 24% to 33% of the operations, and
  its drain was abandoned, so the checker read vats that were still at work. 0.4.0 kept up in one run, and failed in the same way in two whose host was short of processors.
  Two of the three runs of 0.5.0 had such a host too.
- **Cause:** the workload is near what its busiest kernel can do, and the fixes cost speed. Its p99 was seconds before the first fault.
- **Still open:** no fix was tried. The workload is unchanged. In one run of a copy of it with 150 s to drain, on a busy machine,
  the drain took 55 s and every invariant held; calm came 65 s after a fault.

At `510e1094`, with vats on several cores, one run on an idle machine refused nothing. It missed only the limits on bystanders' p99, with 57 ms against 50, and on setting up, with 8.07 s against 8.
