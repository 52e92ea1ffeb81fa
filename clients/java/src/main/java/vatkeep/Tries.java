package vatkeep;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * One request, repeated until it has a final answer or is stopped.
 *
 * <p>It is refused only if no try under its key ran, an earlier process's included. So a key that
 * the caller chose needs the kernel's word for it. Once a try may have run, even an outcome that
 * says "did not run" is in doubt, since a kernel that was restored takes a retry for a first try.
 * A kernel that was restored lately cannot speak for a key that the caller chose.
 */
final class Tries {
  /** The gateway's limit on a line, less room for its ID and age. */
  private static final int MAX_REQUEST_BYTES = (4 << 20) - 64;
  private static final long FIRST_BACKOFF_MS = 5;
  private static final long LAST_BACKOFF_MS = 200;
  private static final long LAST_BUSY_BACKOFF_MS = 5_000;
  private static final Failure CLOSED = Failure.unavailable("the client was closed", false);

  /** Unless agedAt is null, it is the target's token, and repeats say how old they are. */
  record Request(byte[] json, String key, boolean isKeyGiven, boolean isLookUp, String agedAt) {}

  /** What a client's requests share. */
  static final class Route {
    volatile Restored restored;
    private final Leader leader;
    private final long timeoutMs;
    private final Room refused = new Room(5);
    private final Doubts doubts = new Doubts();
    private final Set<Tries> open = new HashSet<>();
    private boolean isClosed;

    Route(Leader leader, long timeoutMs) {
      this.leader = leader;
      this.timeoutMs = timeoutMs;
    }

    void close() {
      isClosed = true;
      List.copyOf(open).forEach(tries -> tries.stop(CLOSED));
      leader.close();
    }
  }

  final CompletableFuture<Connection.Answer> answer = new CompletableFuture<>();
  private final Request request;
  private final Route route;
  private long backoffMs = FIRST_BACKOFF_MS;
  /** One of these tries may have been admitted. */
  private boolean isDoubted;
  /** A restore may have lost an earlier process's try. */
  private boolean mayBeLost;
  /** When the first try that may have been admitted was sent, and when the last was. */
  private Long firstMs;
  private long sentMs;
  private Future<?> deadline;
  /** How to give up the present wait, and what the caller is then told. */
  private Runnable giveUp;
  private Function<Failure, VatkeepException> ifStopped;

  Tries(Request request, Route route) {
    this.request = request;
    this.route = route;
  }

  void begin() {
    route.open.add(this);
    if (request.agedAt() != null && request.isKeyGiven()) {
      firstMs = route.doubts.firstTry(request.agedAt(), request.key());
    }
    deadline = Threads.after(route.timeoutMs, () -> stop(Failure.of(
        "TimedOut", Effect.IN_DOUBT, "no outcome within " + route.timeoutMs + " ms", true)));
    if (route.isClosed) {
      fail(judge(CLOSED));
    } else if (request.json().length > MAX_REQUEST_BYTES) {
      String why = "a request may take 4 MiB of JSON";
      fail(judge(Failure.of("TooLarge", Effect.DID_NOT_RUN, why, false)));
    } else {
      attempt();
    }
  }

  private void attempt() {
    Leader leader = route.leader;
    if (leader.connection() != null) {
      sentMs = Doubts.nowMs();
      byte[] line = withAge(leader.connection().stream.openedMs);
      BooleanSupplier cancel = leader.connection().send(line, this::answered);
      ifStopped = why -> judge(why, true);
      giveUp = () -> doubtIf(!cancel.getAsBoolean());
      return;
    }
    ifStopped = why -> judge(leader.failure);
    giveUp = leader.find(() -> {
      if (leader.connection() == null) {
        fail(judge(leader.failure));
      } else {
        attempt();
      }
    });
  }

  private byte[] withAge(Long openedMs) {
    byte[] json = request.json();
    if (firstMs == null || openedMs == null || firstMs > openedMs) {
      return json;
    }
    byte[] age = ("{\"age_ms\":" + (openedMs - firstMs + 1) + ",").getBytes(StandardCharsets.UTF_8);
    ByteBuffer line = ByteBuffer.allocate(age.length + json.length - 1);
    return line.put(age).put(json, 1, json.length - 1).array();
  }

  private void doubtIf(boolean mayHaveRun) {
    isDoubted |= mayHaveRun;
    if (isDoubted && firstMs == null && request.agedAt() != null) {
      firstMs = sentMs;
      if (request.isKeyGiven()) {
        route.doubts.note(request.agedAt(), request.key(), sentMs);
      }
    }
  }

  private void answered(Connection.Answer given) {
    if (given.restored() != null) {
      route.restored = given.restored();
    }
    Failure failure = given.error();
    if (failure == null) {
      end();
      answer.complete(given);
      return;
    }
    doubtIf(failure.effect() != Effect.DID_NOT_RUN && !failure.isTurnedAway());
    mayBeLost |= request.isKeyGiven() && given.restored() != null;
    if (failure.retry() && !foundRefusal(failure)) {
      backOff(failure);
    } else {
      fail(judge(failure));
    }
  }

  private void backOff(Failure failure) {
    boolean isFull = failure.isBackpressure();
    long pauseMs = Math.min(backoffMs, isFull ? LAST_BUSY_BACKOFF_MS : LAST_BACKOFF_MS);
    backoffMs = 2 * pauseMs;
    Runnable next = isFull ? () -> giveUp = route.refused.await(this::attempt) : this::attempt;
    Future<?> timer = Threads.after(Math.round(pauseMs * (0.5 + Math.random())), next);
    ifStopped = why -> judge(failure);
    giveUp = () -> timer.cancel(false);
  }

  private VatkeepException judge(Failure last) {
    return judge(last, last.isTurnedAway());
  }

  private VatkeepException judge(Failure last, boolean isKeyUnread) {
    if (last.isOutcome()) {
      boolean mayBeForgotten = mayBeLost || (isDoubted && !request.isLookUp());
      Effect effect = mayBeForgotten && last.effect() != Effect.RAN
          ? Effect.IN_DOUBT
          : last.effect();
      return new VatkeepException.Rejected(last, effect, request.key());
    }
    boolean mayBeRepeat = request.isKeyGiven() && isKeyUnread;
    return mayBeLost || ((isDoubted || request.isLookUp() || mayBeRepeat) && !foundRefusal(last))
        ? new VatkeepException.OutcomeUnknown(last, request.key())
        : new VatkeepException.Refused(last, request.key());
  }

  /** Whether a look-up has found that backpressure turned its call back. */
  private boolean foundRefusal(Failure failure) {
    boolean isRefusal = failure.isBackpressure() && failure.effect() == Effect.DID_NOT_RUN;
    return request.isLookUp() && isRefusal && !failure.isTurnedAway();
  }

  private void stop(Failure why) {
    giveUp.run();
    fail(ifStopped.apply(why));
  }

  private void fail(VatkeepException error) {
    end();
    answer.completeExceptionally(error);
  }

  private void end() {
    deadline.cancel(false);
    route.open.remove(this);
    if (!route.isClosed) {
      route.refused.admit();
    }
  }
}
