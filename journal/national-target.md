# The national target on many machines

## Does the busiest member hold 24,000 legs a second through the loss of a site?

`busiest-member.toml` passes on one machine, but there twelve logs share a disk, a proxy makes the distances, the power is lost by a wrapper, and the load has
fallen to 12,000 by then. `cluster-busiest.toml` keeps 24,000 throughout. It needs twelve machines of 8 cores, one for each copy.
