# Where the time goes at full size

**The questions.** [The table before](time-at-3ff6ef27.md) has ten vats a kernel, since `cluster-peak.toml` could not be set up with three copies. Why can it not? Once it can, where does its time go, and do the books hold through power cuts at the peak?
One machine cannot say: 1,800 processes with 30,000 vats need about 60 cores, and share one disk there. The file is written for 20 machines of 8 cores, and the table before had those.
