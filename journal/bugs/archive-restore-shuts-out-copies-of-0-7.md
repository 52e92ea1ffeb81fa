# A restore from the archive shuts out copies of 0.7.0 (S9, open)
- **Found by:** an independent test of the operator's tools.
- **How it shows:** One of three copies has been upgraded, and all stores are lost. The archive is restored at that one. The other two say that they cannot read the store, so the kernel does not serve until they are upgraded. Nothing is lost.
- **Cause:** 0.7.0 and 3ff6ef27 both write archives of format 1, for stores of formats 3 and 4. A restore takes the later.
- **Why it stays:** To take the earlier would let 0.7.0 open rows of 3ff6ef27 that it misreads. Those releases' objects have nothing that tells the two apart.
- **Test:** the case operating/05.
