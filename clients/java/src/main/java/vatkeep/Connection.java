package vatkeep;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One stream to one copy, with no retries. Every request that is not cancelled gets exactly one
 * answer. When the stream ends, those still open fail as in doubt, unless they were still held.
 */
final class Connection {
  /** A stream that brings no answer and no pulse for this long is doubted, and then given up. */
  static final long DOUBTED_MS = 1_000;
  private static final long DEAD_MS = 15_000;
  /** While requests are open and nothing arrives, the gateway is pinged this often. */
  private static final long PING_MS = 100;
  private static final byte[] CANCEL = Values.encode(Map.of("op", "cancel"));

  /** With restored, the kernel may have lost an earlier try under the request's key. */
  record Answer(Long id, JsonNode result, Boolean pending, Failure error, Restored restored) {}

  /** The request is a JSON object, to which the ID is added. */
  private record Line(long id, byte[] request) {}

  final Stream stream;
  boolean isClosed;
  /** It has been silent for long enough to look for another way to the leader. */
  boolean isDoubted;
  private final Map<Long, Consumer<Answer>> open = new LinkedHashMap<>();
  private final BlockingQueue<Line> unsent = new LinkedBlockingQueue<>();
  private final Holding holding = new Holding(this::queue);
  private long lastId;
  /** Counted in pings, so that a pause of this process is not taken for the kernel's. */
  private long silentMs;
  private boolean isPinging;

  Connection(Stream stream) {
    this.stream = stream;
    Threads.SOCKETS.execute(() -> closeAfter(this::read));
    Threads.SOCKETS.execute(() -> closeAfter(this::write));
  }

  /** Returns how to stop waiting, which says whether the request was held. If not, it goes on. */
  BooleanSupplier send(byte[] request, Consumer<Answer> answer) {
    long id = ++lastId;
    open.put(id, answer);
    holding.offer(id, request);
    if (!isPinging) {
      isPinging = true;
      Threads.after(PING_MS, this::ping);
    }
    return () -> {
      open.remove(id);
      boolean wasHeld = holding.withdraw(id);
      if (!wasHeld) {
        queue(id, CANCEL);
      }
      return wasHeld;
    };
  }

  void close(String why) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    stream.reset();
    // This wakes the writer, which then fails.
    queue(0, Holding.PING);
    String message = "no answer came from " + stream.address + ": " + why;
    Failure failure = Failure.of("Interrupted", Effect.IN_DOUBT, message, true);
    Failure held = Failure.unavailable(message, true);
    List.copyOf(open.keySet()).forEach(id -> fail(id, holding.withdraw(id) ? held : failure));
  }

  private void queue(long id, byte[] request) {
    unsent.add(new Line(id, request));
  }

  private void fail(long id, Failure failure) {
    pass(new Answer(id, null, null, failure, null));
  }

  private void pass(Answer answer) {
    Consumer<Answer> waiter = open.remove(answer.id());
    if (waiter != null) {
      waiter.accept(answer);
    } else if (answer.id() == null) {
      close(answer.error() == null ? "it sent a malformed line" : answer.error().message());
    } else if (answer.id() == Holding.MARK_ID) {
      holding.release().forEach(id -> fail(id, Failure.SHED));
    }
  }

  private void ping() {
    if (isClosed || (open.isEmpty() && silentMs == 0)) {
      isPinging = false;
    } else if (silentMs > DEAD_MS) {
      close("it has been silent for " + silentMs / 1000 + " s");
    } else {
      isDoubted = silentMs > DOUBTED_MS;
      holding.tick();
      if (silentMs > 0) {
        queue(0, Holding.PING);
      }
      silentMs += PING_MS;
      Threads.after(PING_MS, this::ping);
    }
  }

  /** This and the next two run outside the loop. */
  private void closeAfter(Callable<String> work) {
    FutureTask<String> task = new FutureTask<>(work);
    task.run();
    Threads.LOOP.execute(() -> {
      try {
        close(task.get());
      } catch (ExecutionException | InterruptedException e) {
        close(e.getMessage());
      }
    });
  }

  private String write() throws IOException, InterruptedException {
    while (true) {
      Line line = unsent.take();
      stream.output.write(("{\"id\":" + line.id() + ",").getBytes(StandardCharsets.UTF_8));
      stream.output.write(line.request(), 1, line.request().length - 1);
      stream.output.write('\n');
      if (unsent.isEmpty()) {
        stream.output.flush();
      }
    }
  }

  private String read() throws IOException {
    byte[] buffer = new byte[64 << 10];
    ByteArrayBuilder line = new ByteArrayBuilder();
    for (int length = stream.input.read(buffer); length >= 0; length = stream.input.read(buffer)) {
      List<Answer> answers = new ArrayList<>();
      int start = 0;
      for (int end = 0; end < length; end++) {
        if (buffer[end] == '\n') {
          line.write(buffer, start, end - start);
          answers.add(Values.JSON.readValue(line.toByteArray(), Answer.class));
          line.reset();
          start = end + 1;
        }
      }
      line.write(buffer, start, length - start);
      Threads.LOOP.execute(() -> {
        silentMs = 0;
        isDoubted = false;
        answers.forEach(this::pass);
      });
    }
    return "it closed the connection";
  }
}
