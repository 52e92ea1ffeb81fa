package vatkeep;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Completes futures. Their callbacks may block, so it adds threads while its queue is stuck. */
final class Callbacks implements Executor {
  private static final long STUCK_MS = 50;
  private static final int MAX_SPARES = 4096;

  /** It grows by itself only while a callback waits for another future. */
  private final Executor pool = new ForkJoinPool(
      Math.max(2, Runtime.getRuntime().availableProcessors()),
      ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
  private final Queue<Runnable> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWatched = new AtomicBoolean();
  private final AtomicInteger spares = new AtomicInteger();

  @Override
  public void execute(Runnable task) {
    queue.add(task);
    pool.execute(this::runNext);
    watch();
  }

  private void runNext() {
    Runnable task = queue.poll();
    if (task != null) {
      task.run();
    }
  }

  private void watch() {
    Runnable head = queue.peek();
    if (head == null || isWatched.getAndSet(true)) {
      return;
    }
    Threads.after(STUCK_MS, () -> {
      isWatched.set(false);
      watch();
      int more = queue.peek() == head ? Math.min(spares.get() + 1, MAX_SPARES - spares.get()) : 0;
      for (int i = 0; i < more; i++) {
        Threads.SOCKETS.execute(this::drain);
      }
    });
  }

  private void drain() {
    spares.incrementAndGet();
    while (!queue.isEmpty()) {
      runNext();
    }
    spares.decrementAndGet();
  }
}
