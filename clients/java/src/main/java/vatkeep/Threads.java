package vatkeep;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that all clients share. None keeps a program alive, and each ends when idle.
 *
 * <p>One, the loop, owns all the state of connections and requests, so that none needs a lock.
 * It never blocks, and never runs a caller's code.
 */
final class Threads {
  /** For blocking on sockets. */
  static final Executor SOCKETS = Executors.newCachedThreadPool(Threads::daemon);
  /** For completing futures. It grows while a callback waits for another future. */
  static final Executor CALLBACKS = new ForkJoinPool(
      Math.max(2, Runtime.getRuntime().availableProcessors()),
      ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
  static final ScheduledThreadPoolExecutor LOOP =
      new ScheduledThreadPoolExecutor(1, Threads::daemon);

  static {
    LOOP.setRemoveOnCancelPolicy(true);
    LOOP.setKeepAliveTime(1, TimeUnit.MINUTES);
    LOOP.allowCoreThreadTimeOut(true);
  }

  private Threads() {}

  static Future<?> after(long ms, Runnable task) {
    return LOOP.schedule(task, ms, TimeUnit.MILLISECONDS);
  }

  static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  private static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "vatkeep");
    thread.setDaemon(true);
    return thread;
  }
}
