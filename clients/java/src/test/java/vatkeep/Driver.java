package vatkeep;

import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.InputStreamReader;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** This library's driver for clients/scenarios. It runs beside a built jar. */
final class Driver {
  private static Client client;
  private final List<?> line;

  private Driver(List<?> line) {
    this.line = line;
  }

  public static void main(String[] args) throws Exception {
    Duration timeout = Duration.ofMillis(Long.parseLong(args[0]));
    SSLContext tls = args[1].isEmpty() ? null : trust(args[1]);
    String traceparent = System.getenv("TRACEPARENT");
    client = new Client(List.of(args).subList(2, args.length), timeout, tls)
        .withTraceparent(() -> traceparent);
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String text = input.readLine(); text != null; text = input.readLine()) {
      Driver request = new Driver(Values.decode(Values.JSON.readTree(text), List.class));
      request.run().whenComplete(request::print);
    }
  }

  private static SSLContext trust(String path) throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    var reader = CertificateFactory.getInstance("X.509");
    store.setCertificateEntry("authority", reader.generateCertificate(new FileInputStream(path)));
    TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
    managers.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, managers.getTrustManagers(), null);
    return tls;
  }

  private void print(Object result, Throwable thrown) {
    Object[] answer = {line.get(0), result, null};
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause instanceof VatkeepException e) {
      answer[1] = e.data(Object.class);
      answer[2] = List.of(e.getClass().getSimpleName(), e.code(), e.effect(), e.getMessage());
    } else if (cause != null) {
      answer[2] = List.of("", "", "", cause.toString());
    }
    synchronized (Driver.class) {
      System.out.writeBytes(Values.encode(answer));
      System.out.println();
    }
  }

  private CompletableFuture<?> run() {
    Class<Object> any = Object.class;
    return switch ((String) line.get(1)) {
      case "call" -> call();
      case "read" -> client.read(any, ref(0), text(1), list(2));
      case "outcome" -> outcome();
      case "is_pending" -> client.isPending(ref(0), text(1));
      case "pin" -> client.pin(ref(0));
      case "revoke" -> client.revoke(ref(0));
      case "restored" -> CompletableFuture.completedFuture(client.restored());
      case "new_id" -> CompletableFuture.completedFuture(Ids.next());
      case "open_accounts" -> ledger().openAccounts(number(1), (int) number(2), number(3));
      case "mandate" -> ledger().mandate("hub", new Ledger.MandateTerms(upTo(1), null, number(2)));
      case "balance" -> ledger().balance(number(1));
      case "statement" -> ledger().statement(text(1));
      case "connect" -> escrow().connect(text(1), ref(2));
      case "teller" -> escrow().teller(text(1), upTo(2));
      case "status" -> escrow().status(text(1));
      case "settle" -> settle(text(1), ref(2), ref(3), number(4), number(5));
      case "typed" -> typed();
      case "load" -> load(0, 0, Threads.nowMs() + number(4));
      default -> throw new IllegalArgumentException();
    };
  }

  private CompletableFuture<?> typed() {
    try {
      Class<?> kind = Class.forName("vatkeep." + text(1));
      Method method = Arrays.stream(kind.getMethods())
          .filter(it -> it.getName().equalsIgnoreCase(text(2).replace("_", ""))).findAny().get();
      Type[] types = method.getGenericParameterTypes();
      Object[] args = new Object[types.length];
      for (int i = 0; i < args.length; i++) {
        args[i] = Values.decode(Values.JSON.readTree(Values.encode(line)).get(5 + i), types[i]);
      }
      Object vat = kind.getConstructor(Client.class, Ref.class).newInstance(client, ref(0));
      return (CompletableFuture<?>) method.invoke(vat, args);
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private Reply<Object> call() {
    return text(3) == null
        ? client.call(Object.class, ref(0), text(1), list(2))
        : client.callWithKey(text(3), Object.class, ref(0), text(1), list(2));
  }

  private Reply<Object> outcome() {
    return text(1) == null
        ? client.promise(Object.class, ref(0))
        : client.outcome(Object.class, ref(0), text(1));
  }

  private Reply<Escrow.Status> settle(String id, Ref payer, Ref payee, long account, long amount) {
    return escrow().settle(new Escrow.Settlement(
        id, new Escrow.Leg(payer, account, -amount), new Escrow.Leg(payee, account, amount))
        .withReference("rent"));
  }

  private CompletableFuture<List<Long>> load(long count, long longest, long end) {
    long began = Threads.nowMs();
    if (began >= end) {
      return CompletableFuture.completedFuture(List.of(count, longest));
    }
    long account = 1 + (long) (Math.random() * number(3));
    return settle(Ids.next(), ref(1), ref(2), account, 1).thenCompose(status -> load(
        count + (status.outcome() == Escrow.Outcome.COMMITTED ? 1 : 0),
        Math.max(longest, Threads.nowMs() - began), end));
  }

  private Escrow escrow() {
    return new Escrow(client, ref(0));
  }

  private Ledger ledger() {
    return new Ledger(client, ref(0));
  }

  private List<Ledger.Range> upTo(int at) {
    return List.of(new Ledger.Range(1, number(at)));
  }

  private Ref ref(int at) {
    return (Ref) line.get(2 + at);
  }

  private String text(int at) {
    return (String) line.get(2 + at);
  }

  private long number(int at) {
    return ((Number) line.get(2 + at)).longValue();
  }

  private Object[] list(int at) {
    return ((List<?>) line.get(2 + at)).toArray();
  }
}
