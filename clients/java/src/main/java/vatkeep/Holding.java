package vatkeep;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Bounds in time what a stream has written and its kernel has not read.
 *
 * <p>One ping at a time, the mark, follows the requests. While it is late, new requests are held.
 * They then go in portions, each with a mark behind it, that grow or shrink to what the kernel
 * reads in time. The first mark goes ahead of every request, so that no queue is taken for
 * distance.
 *
 * <p>Only a standing delay sheds a held request. Each mark that comes back adds its delay to their
 * waits, but no more than LATE_MS. So a stall, a failover or one long request counts for little,
 * and distance for nothing.
 */
final class Holding {
  static final long MARK_ID = (1L << 53) - 1;
  static final byte[] PING = Values.encode(Map.of("op", "ping"));
  /** A mark is late once it has taken this much longer than the fastest. */
  private static final long LATE_MS = 250;
  private static final long SHED_AFTER_MS = 1_000;
  private static final long FIRST_PORTION_BYTES = 64 << 10;
  private static final long LEAST_PORTION_BYTES = 4 << 10;

  /** A request, and what delayedMs was when it came. */
  private record Held(byte[] request, long sinceMs) {}

  private final BiConsumer<Long, byte[]> write;
  /** By their IDs, which is the order that they came in. */
  private final TreeMap<Long, Held> held = new TreeMap<>();
  /** While requests are held, how much goes behind each mark. Otherwise it is 0. */
  private long portionBytes;
  private Long markedAtMs;
  private boolean hasUnmarked;
  private Long fastestMs;
  /** The sum of the delays that count. */
  private long delayedMs;

  Holding(BiConsumer<Long, byte[]> write) {
    this.write = write;
  }

  /** Writes a request, unless it must wait. */
  void offer(long id, byte[] request) {
    if (portionBytes == 0) {
      if (fastestMs == null && markedAtMs == null) {
        mark();
      }
      hasUnmarked = true;
      write.accept(id, request);
    } else {
      held.put(id, new Held(request, delayedMs));
    }
  }

  /** Returns whether the request was held, and so will never be written. */
  boolean withdraw(long id) {
    return held.remove(id) != null;
  }

  /** Call it often while requests are open. */
  void tick() {
    long lateMs = LATE_MS + (fastestMs == null ? 0 : fastestMs);
    if (markedAtMs == null && hasUnmarked) {
      mark();
    } else if (markedAtMs != null && portionBytes == 0 && Threads.nowMs() - markedAtMs > lateMs) {
      portionBytes = FIRST_PORTION_BYTES;
    }
  }

  /** The mark has come back. Writes the next portion, and returns the requests that are shed. */
  List<Long> release() {
    long tookMs = markedAtMs == null ? 0 : Threads.nowMs() - markedAtMs;
    markedAtMs = null;
    fastestMs = fastestMs == null ? tookMs : Math.min(fastestMs, tookMs);
    long delayMs = tookMs - fastestMs;
    delayedMs += Math.min(delayMs, LATE_MS);
    if (portionBytes == 0) {
      return List.of();
    }
    long portion =
        delayMs > LATE_MS ? Math.max(LEAST_PORTION_BYTES, portionBytes / 2) : 2 * portionBytes;
    List<Long> shed = new ArrayList<>();
    long written = 0;
    while (written < portion && !held.isEmpty()) {
      Map.Entry<Long, Held> first = held.pollFirstEntry();
      if (delayedMs - first.getValue().sinceMs() >= SHED_AFTER_MS) {
        shed.add(first.getKey());
      } else {
        write.accept(first.getKey(), first.getValue().request());
        written += first.getValue().request().length;
      }
    }
    portionBytes = held.isEmpty() ? 0 : portion;
    mark();
    return shed;
  }

  private void mark() {
    markedAtMs = Threads.nowMs();
    hasUnmarked = false;
    write.accept(MARK_ID, PING);
  }
}
