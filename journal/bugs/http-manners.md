# The client port broke several rules of HTTP
- **Found by:** reading it against RFC 9110 and RFC 9112.
- **How it showed:** a balancer that checks health with `OPTIONS` marked a sound kernel down. A compressed body was "not UTF-8", a wrong method got 404, two `Host` headers passed, and `Upgrade` had to be spelt one way.
- **Cause:** each route looked only at what it needed.
- **Fix:** `manners.rs` checks every request first. One with no `Host` is still served: it is not ambiguous, and hand-written clients of the stream form leave it out.
- **Test:** `balancers_and_proxies_may_ask_in_any_way_that_http_allows` and `a_bad_request_never_reaches_the_kernel` in crates/gateway/tests/gateway/http.rs.
- **Cost:** None.
