package vatkeep;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The calls that the kernel had no room for, or that were shed. Each waits for another of the
 * client's calls to end, which is the sign of room. So retries come no faster than answers do, plus
 * a trickle.
 */
final class Room {
  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private final long trickleMs;
  private boolean isTrickling;

  Room(long trickleMs) {
    this.trickleMs = trickleMs;
  }

  /** Returns how to stop waiting. */
  Runnable await(Runnable waiter) {
    waiting.add(waiter);
    if (!isTrickling) {
      isTrickling = true;
      Threads.after(trickleMs, this::trickle);
    }
    return () -> waiting.remove(waiter);
  }

  /** Returns whether a call was waiting. */
  boolean admit() {
    if (waiting.isEmpty()) {
      return false;
    }
    Runnable first = waiting.iterator().next();
    waiting.remove(first);
    first.run();
    return true;
  }

  private void trickle() {
    isTrickling = admit();
    if (isTrickling) {
      Threads.after(trickleMs, this::trickle);
    }
  }
}
