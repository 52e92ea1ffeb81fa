# A Python read hung behind a proxy, and a call outlasted its limit

- **Found by:** the independent test of admitted faults (admitted/39), and a lead of the independent test of clients.
- **How it showed:** A read was still open 65 s after its kernel was back. At a silent kernel, a limit of 0.4 s took 2.4.
- **Cause:** The proxy answered the keepalives. The last try had 2 s past the limit.
- **Fix:** While a read waits, the client asks each second which process serves. It repeats the read if that has changed, or was unheard for 15 s. The last try has half a second.
- **Cost:** A thread while a client is in use, and a connection a second while a read waits.
- **Test:** `test_a_read_is_repeated_when_a_proxy_hides_that_its_kernel_has_restarted` in clients/scenarios/test_finding.py, seen to fail without the fix.
- **Not fixed:** A proxy that loses one connection in silence, while the kernel stays in reach, holds that read until its time limit. It looks the same as a slow read, and to cut those off was a bug.
- **Tried, and undone:** Repeating a waiting read every 15 s, beside its first try, cured that. But the independent test of that change found that it multiplied a busy vat's load with no fault, so that ten slow reads all timed out.
