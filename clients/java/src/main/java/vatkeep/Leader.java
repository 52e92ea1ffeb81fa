package vatkeep;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocketFactory;

/**
 * Keeps one connection, to whichever copy of a kernel is serving.
 *
 * <p>A leader that is paused, deaf or without power closes nothing, and may only be slow. So a
 * request for a stream stands by at each other copy, which grants it the moment that it serves in
 * a later term. A leader that is silent to this client, but answers through a follower, is used
 * that way until it answers directly.
 */
final class Leader {
  private static final long PROBE_GAP_MS = 25;
  /** How long to leave a copy that is down, or will not have a standby. */
  private static final long STANDBY_GAP_MS = 200;
  /** A relay that is no longer needed has this long to bring its last answers. */
  private static final long RELAY_GRACE_MS = 2_000;
  private static final int MAX_ADDRESSES = 16;
  private static final Failure NO_ANSWER =
      Failure.unavailable("no copy of the kernel answered in time", true);

  /** Why there is no connection yet. */
  Failure failure = NO_ANSWER;
  private final Set<Address> addresses;
  /** The ID of the kernel that listed an address. From here, that may lead to another. */
  private final Map<Address, String> kernels = new HashMap<>();
  private final Supplier<SSLSocketFactory> trust;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  /** Those that this search has found no use in asking again, as for a bad certificate. */
  private final Set<Address> hopeless = new HashSet<>();
  private final Map<Address, Long> redirectedAt = new HashMap<>();
  private Connection current;
  private Dials search;
  private Dials standbys = new Dials();

  Leader(List<Address> addresses, Supplier<SSLSocketFactory> trust) {
    this.addresses = new LinkedHashSet<>(addresses);
    this.trust = trust;
  }

  /** The open connection, or null. */
  Connection connection() {
    return current == null || current.isClosed ? null : current;
  }

  /** Runs the waiter once there is a connection, or no hope of one. Returns how to withdraw it. */
  Runnable find(Runnable waiter) {
    waiters.add(waiter);
    if (search == null) {
      search = new Dials();
      hopeless.clear();
      redirectedAt.clear();
      addresses.forEach(address -> probe(address, PROBE_GAP_MS, Threads.nowMs()));
    }
    return () -> waiters.remove(waiter);
  }

  void close() {
    endSearch();
    standbys.end();
    if (current != null) {
      current.close("the client was closed");
    }
  }

  private void endSearch() {
    if (search != null) {
      search.end();
      search = null;
    }
    List<Runnable> woken = List.copyOf(waiters);
    waiters.clear();
    woken.forEach(Runnable::run);
  }

  /** It outlasts its waiters a little, so that calls with a short time limit come to a relay. */
  private void probe(Address address, long gapMs, long lastNeededAt) {
    long now = Threads.nowMs();
    long neededAt = waiters.isEmpty() ? lastNeededAt : now;
    if (now - neededAt > 2 * Connection.DOUBTED_MS) {
      endSearch();
      return;
    }
    Dials dials = search;
    boolean isCutOff = now - redirectedAt.getOrDefault(address, now) > Connection.DOUBTED_MS;
    dials.ask(new Stream(address, isCutOff), Stream.NOW, refusal -> {
      note(address, refusal);
      dials.after(gapMs, () -> probe(address, Math.min(gapMs * 11 / 10, STANDBY_GAP_MS), neededAt));
    });
  }

  private void note(Address address, Failure refusal) {
    failure = Failure.unavailable(refusal.message(), refusal.retry());
    if (refusal.code().equals("NotLeader")) {
      redirectedAt.putIfAbsent(address, Threads.nowMs());
    }
    learn(address, refusal.leader()).ifPresent(it -> probe(it, PROBE_GAP_MS, Threads.nowMs()));
    if (refusal.retry()) {
      hopeless.remove(address);
    } else if (hopeless.add(address) && hopeless.size() == addresses.size()) {
      endSearch();
    }
  }

  /** An address that a copy names, if it is new. Tokens never go on from TLS without it. */
  private Optional<Address> learn(Address source, String url) {
    return Optional.ofNullable(url)
        .flatMap(Address::tryParse)
        .filter(named -> (named.isTls() || !source.isTls()) && addresses.size() < MAX_ADDRESSES)
        .filter(addresses::add);
  }

  private boolean isBetter(Stream stream) {
    if (connection() == null) {
      return true;
    } else if (stream.term != current.stream.term) {
      return stream.term > current.stream.term;
    }
    return stream.isRelayed ? current.isDoubted : current.stream.isRelayed;
  }

  private void adopt(Stream stream) {
    Connection old = connection();
    if (old != null && old.stream.isRelayed && old.stream.term == stream.term && !old.isDoubted) {
      Threads.after(RELAY_GRACE_MS, () -> old.close("the leader can be reached directly again"));
    } else if (old != null) {
      old.close("another copy has taken over");
    }
    current = new Connection(stream);
    failure = NO_ANSWER;
    endSearch();
    standbys.end();
    standbys = new Dials();
    stream.copies.stream().skip(1).forEach(url ->
        learn(stream.address, url).ifPresent(it -> kernels.put(it, stream.copies.get(0))));
    addresses.forEach(this::watch);
  }

  private void watch(Address address) {
    Stream stream = current.stream;
    if (!address.equals(stream.address)) {
      // A relay makes way for a direct stream in the same term.
      standBy(address, Math.max(0, stream.term - (stream.isRelayed ? 1 : 0)));
    }
    goRound(address);
  }

  private void standBy(Address address, long after) {
    long next = Threads.nowMs() + STANDBY_GAP_MS;
    standbys.ask(new Stream(address, false), after, refusal -> {
      learn(address, refusal.leader()).ifPresent(this::watch);
      standbys.after(next - Threads.nowMs(), () -> standBy(address, after));
    });
  }

  /** The address in use is asked too, since a balancer there may have found a later leader. */
  private void goRound(Address address) {
    standbys.after(STANDBY_GAP_MS, () -> {
      if (current.isDoubted && !current.isClosed) {
        boolean isRelayed = !address.equals(current.stream.address);
        standbys.ask(new Stream(address, isRelayed), Stream.NOW, refusal -> goRound(address));
      } else if (!current.isClosed) {
        goRound(address);
      }
    });
  }

  /** Requests for streams, and the pauses between them, which all end together. */
  private final class Dials {
    private final Set<Stream> opening = new HashSet<>();
    private boolean isOver;

    void ask(Stream stream, long term, Consumer<Failure> unlessAdopted) {
      opening.add(stream);
      // A leader that had only stalled answers the old connection too.
      long pauseMs = stream.isRelayed && connection() != null ? STANDBY_GAP_MS : 0;
      String kernel = kernels.getOrDefault(stream.address, "*");
      Threads.SOCKETS.execute(() -> {
        Failure refusal = stream.open(term, kernel, trust);
        after(pauseMs, () -> {
          opening.remove(stream);
          if (refusal == null && isBetter(stream)) {
            adopt(stream);
          } else {
            stream.reset();
            unlessAdopted.accept(refusal == null ? NO_ANSWER : refusal);
          }
        });
      });
    }

    void after(long ms, Runnable task) {
      Threads.after(ms, () -> {
        if (!isOver) {
          task.run();
        }
      });
    }

    void end() {
      isOver = true;
      opening.forEach(Stream::reset);
    }
  }
}
