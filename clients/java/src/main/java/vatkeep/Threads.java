package vatkeep;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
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
  /** For blocking on sockets, and whatever else must have a thread at once. */
  static final Executor SOCKETS = Executors.newCachedThreadPool(Threads::daemon);
  static final Executor CALLBACKS = new Callbacks();
  static final ScheduledThreadPoolExecutor LOOP =
      new ScheduledThreadPoolExecutor(1, Threads::daemon);
  /** The loop compares due times by subtraction, so one that is much later would come first. */
  private static final long LONGEST_MS = TimeUnit.DAYS.toMillis(100 * 365);

  static {
    LOOP.setRemoveOnCancelPolicy(true);
    LOOP.setKeepAliveTime(1, TimeUnit.MINUTES);
    LOOP.allowCoreThreadTimeOut(true);
  }

  private Threads() {}

  static Future<?> after(long ms, Runnable task) {
    return LOOP.schedule(task, Math.min(ms, LONGEST_MS), TimeUnit.MILLISECONDS);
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
