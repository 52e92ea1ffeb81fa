package vatkeep;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/**
 * A client of one kernel, which threads may share. Its requests share one stream, which is opened
 * on first use. Concurrent calls may run in any order, since one may be retried and another not.
 *
 * <p>Jackson converts arguments and results. A result that does not fit its type exactly is
 * rejected as {@code BadResult}, and is that exception's data.
 */
public final class Client implements AutoCloseable {
  private final Tries.Route route;
  private final Supplier<String> traceparent;
  private final boolean isRepeatable;

  /** The arguments come last, so that a refusal need not read them. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Line(
      String op, String ref, String key, @JsonProperty("wait") Boolean waits,
      String method, String traceparent, Object[] args) {
    Line(String op, Ref target, String key, Boolean waits) {
      this(op, target.token(), key, waits, null, null, null);
    }
  }

  /** Takes the addresses of a kernel's copies, or a capability URL. A request may take 90 s. */
  public Client(String... addresses) {
    this(List.of(addresses), Duration.ofSeconds(90), null);
  }

  /**
   * Takes the time that a request may take with all its retries, and whom to trust at
   * {@code https} addresses. Null stands for the system's authorities.
   */
  public Client(List<String> addresses, Duration timeout, SSLContext tls) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("a client needs at least one address");
    }
    Leader leader = new Leader(addresses.stream().map(Address::parse).toList(), () ->
        tls == null ? (SSLSocketFactory) SSLSocketFactory.getDefault() : tls.getSocketFactory());
    route = new Tries.Route(leader, TimeUnit.MILLISECONDS.convert(timeout));
    traceparent = () -> null;
    isRepeatable = false;
  }

  private Client(Tries.Route route, Supplier<String> traceparent, boolean isRepeatable) {
    this.isRepeatable = isRepeatable;
    this.route = route;
    this.traceparent = Objects.requireNonNull(traceparent, "traceparent");
  }

  /**
   * Gives a client on the same stream, whose calls join the caller's trace. The supplier gives the
   * calling thread's W3C {@code traceparent}, or null. A kernel before 0.6 refuses such a call.
   */
  public Client withTraceparent(Supplier<String> current) {
    return new Client(route, current, isRepeatable);
  }

  /**
   * Gives a client on the same stream, for calls that are safe to run twice, as a payment with an
   * ID is. If a restore has lost such a call's key, it runs again, where another fails as
   * {@code KeyLost}.
   */
  public Client repeatable() {
    return new Client(route, traceparent, true);
  }

  /**
   * The last restore that an answer to this client has named, or null. If a call's key was first
   * used within it, an earlier try may have run and had another answer. It is set before that
   * call's reply completes.
   */
  public Restored restored() {
    return route.restored;
  }

  /** Calls a method under a fresh idempotency key. */
  public <T> Reply<T> call(Class<T> type, Ref target, String method, Object... args) {
    return request(callLine(target, Ids.newKey(), method, args), false, type);
  }

  /** Repeating this with the same target and key, even after a restart, gives the same outcome. */
  public <T> Reply<T> callWithKey(
      String key, Class<T> type, Ref target, String method, Object... args) {
    Objects.requireNonNull(key, "key");
    return request(callLine(target, key, method, args), true, type);
  }

  /** Calls a method that changes nothing, so the kernel stores nothing. It may run twice. */
  public <T> Reply<T> read(Class<T> type, Ref target, String method, Object... args) {
    return request(callLine(target, null, method, args), false, type);
  }

  /** Waits for the call that had this key. It is refused if backpressure turned that call back. */
  public <T> Reply<T> outcome(Class<T> type, Ref target, String key) {
    return request(lookUp(target, Objects.requireNonNull(key, "key"), true), true, type);
  }

  /** Waits for a promise that a result held. */
  public <T> Reply<T> promise(Class<T> type, Ref promise) {
    return request(lookUp(promise, null, true), false, type);
  }

  /** Whether the call that had this key is open, or with null the promise. A rejection throws. */
  public Reply<Boolean> isPending(Ref target, String key) {
    return send(lookUp(target, key, false), true, answer -> answer.pending() != null);
  }

  /** Keeps a URL past its lease, until it is revoked. */
  public Reply<Void> pin(Ref url) {
    return send(new Line("pin", url, null, null), false, answer -> null);
  }

  /** Ends one URL, and lets go of its reference. Revoking it again is no error. */
  public Reply<Void> revoke(Ref url) {
    return send(new Line("revoke", url, null, null), false, answer -> null);
  }

  /** Fails the requests that are open. Their calls may carry on. */
  @Override
  public void close() {
    Threads.LOOP.execute(route::close);
  }

  private Line callLine(Ref target, String key, String method, Object[] args) {
    return new Line("call", target.token(), key, null, method, traceparent.get(), args);
  }

  private static Line lookUp(Ref target, String key, boolean waits) {
    return new Line("outcome", target, key, waits);
  }

  private <T> Reply<T> request(Line line, boolean isKeyGiven, Class<T> type) {
    return send(line, isKeyGiven, answer -> {
      try {
        return Values.decode(answer.result(), type);
      } catch (IllegalArgumentException e) {
        String why = "the result has another type: " + e.getMessage();
        Failure bad = new Failure("BadResult", Effect.RAN, why, false, answer.result(), null, null);
        throw new VatkeepException.Rejected(bad, Effect.RAN, line.key());
      }
    });
  }

  private <T> Reply<T> send(Line line, boolean isKeyGiven, Function<Connection.Answer, T> read) {
    boolean isLookUp = line.op().equals("outcome");
    String agedAt = line.key() == null || isLookUp || isRepeatable ? null : line.ref();
    Tries tries = new Tries(
        new Tries.Request(Values.encode(line), line.key(), isKeyGiven, isLookUp, agedAt), route);
    Reply<T> reply = new Reply<>(tries.answer, read);
    Threads.LOOP.execute(tries::begin);
    return reply;
  }
}
