# Four faults of users' own vats that stay open (W8, W27, W28, W43)

Each was read for a cure, and none was built. These are the obstacles, and not proofs.

- **W43, a batch's item that is never answered.** The cure would be the 30 s that any promise with no deadline gets. But the shipped escrow and bank keep `Answers` for as long as a link is cut, and
  the kernel cannot tell that from forgetting it. It needs a way for a vat to state a batch's deadline, and modules that are already built would have to keep none.
- **W27, a replay that runs out of fuel.** A replay computes again all that its call has sent, so no bound on a crank's fuel covers every call. A higher one only moves the fault, and lets a vat hold a core for longer.
- **W28, a call that is pipelined through a peer to the vat's own grant.** It comes back as that peer's call, and the grant is told who calls. To run it in the vat's name would let any holder of the reference do so.
  The sender would have to keep each such call's arguments, and send it again itself.
- **W8, waits that add up at a slow vat.** To pass the calls ahead would break the order that is promised for one kernel's calls. To shed sooner would refuse calls that now end in time.
