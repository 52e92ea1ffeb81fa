package vatkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Delayed;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ThreadsTest {
  private static final Ref TARGET = new Ref("07".repeat(16));

  @Test
  void anEndlessLimitDoesNotSortBeforeTasksThatAreOverdue() {
    Future<?> endless = Threads.after(Long.MAX_VALUE, () -> {});
    long ahead = ((Delayed) endless).getDelay(TimeUnit.NANOSECONDS);
    endless.cancel(false);
    assertTrue(ahead + TimeUnit.DAYS.toNanos(365) > 0);
  }

  private synchronized void book() {}

  @Test
  synchronized void repliesEndWhileOthersCallbacksWaitForOurLock() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        Client client = new Client(
            List.of("127.0.0.1:" + silent.getLocalPort()), Duration.ofMillis(200), null)) {
      for (int i = 0; i < Runtime.getRuntime().availableProcessors() + 100; i++) {
        client.pin(TARGET).whenComplete((done, error) -> book());
      }
      assertThrows(ExecutionException.class, () -> client.pin(TARGET).get(1, TimeUnit.MINUTES));
      assertEquals(1, client.pin(TARGET).handle((done, error) -> 1).get(1, TimeUnit.MINUTES));
    }
  }
}
