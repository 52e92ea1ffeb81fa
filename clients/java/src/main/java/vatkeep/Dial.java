package vatkeep;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketOption;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;

/** One TCP connection, to whichever of a name's addresses answers first. */
final class Dial {
  static final int CONNECT_MS = 5_000;
  private static final long HEAD_START_MS = 100;
  /** By name, since their class is in a module that a program may lack. */
  private static final Set<String> PROBE_TIMES = Set.of("TCP_KEEPIDLE", "TCP_KEEPINTERVAL");

  private final CompletableFuture<Socket> first = new CompletableFuture<>();

  Socket connect(Address address) throws IOException {
    InetAddress[] hosts = InetAddress.getAllByName(address.host());
    AtomicInteger left = new AtomicInteger(hosts.length);
    CompletableFuture<?> turn = CompletableFuture.completedFuture(null);
    for (InetAddress host : hosts) {
      CompletableFuture<?> next = new CompletableFuture<>();
      turn.thenRunAsync(() -> {
        Threads.after(HEAD_START_MS, () -> next.complete(null));
        try {
          first.complete(attempt(new InetSocketAddress(host, address.port())));
        } catch (IOException | RuntimeException | Error e) {
          next.complete(null);
          if (left.decrementAndGet() == 0) {
            first.completeExceptionally(e);
          }
        }
      }, Threads.SOCKETS);
      turn = next;
    }
    try {
      return first.join();
    } catch (CompletionException e) {
      throw new IOException(e.getCause().getMessage(), e);
    }
  }

  /** Also wakes the threads that use it. */
  void reset() {
    first.completeExceptionally(new IOException("it is no longer needed"));
    first.thenAccept(Dial::close);
  }

  private Socket attempt(InetSocketAddress target) throws IOException {
    Socket tcp = new Socket();
    first.whenComplete((winner, error) -> {
      if (winner != tcp) {
        close(tcp);
      }
    });
    tcp.setTcpNoDelay(true);
    // Or the system goes on sending after a close, and a request that was given up runs later.
    tcp.setSoLinger(true, 0);
    // A standby writes nothing, so only a probe draws a reset from a machine that has rebooted.
    tcp.setKeepAlive(true);
    for (SocketOption<?> option : tcp.supportedOptions()) {
      if (PROBE_TIMES.contains(option.name())) {
        set(tcp, option, 1);
      }
    }
    tcp.connect(target, CONNECT_MS);
    return tcp;
  }

  private static <T> void set(Socket tcp, SocketOption<T> option, int value) throws IOException {
    tcp.setOption(option, option.type().cast(value));
  }

  private static void close(Socket tcp) {
    try {
      tcp.close();
    } catch (IOException e) {
      // It is closed all the same.
    }
  }
}
