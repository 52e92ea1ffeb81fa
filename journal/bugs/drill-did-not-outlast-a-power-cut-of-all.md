# The drill could not judge a power cut of every machine
- **Found by:** a run of 600 members on 20 machines, and then by killing four drills at once on one.
- **How it showed:** Three drills ran out of files and exited, so the books were never read. In the small run, invariant 4 was called broken for a try that ended with "could not measure an outage".
- **Cause:** The proxy held two files for each connection of a storm of dials, though it had nothing to apply, and any failure to start a kernel or save the board ended the run.
  The checker allows that answer after two copies were down together, but took all machines' outages for one.
- **Fix:** On several machines, kernels dial each other unless the workload needs the proxy. Starts and saves wait out a lack of files. A machine that is started again goes on after `setup_s`, whatever its kernels do. Its history names it, so the checker can count outages.
- **Test:** `only_a_lack_of_files_is_waited_out` in lab/drill/src/drive/files.rs, and `machines_that_restart_excuse_an_unmeasured_outage_only_if_two_were_down_together` in lab/cli/tests/drill/doctored.rs.
- **Cost:** A run without the proxy cannot slow or cut its links. The kernel is unchanged.
