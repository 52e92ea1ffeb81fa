package vatkeep;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.math.BigInteger;
import java.util.List;

/** Typed methods for the shipped bank's root, or a reader. Times are milliseconds since 1970. */
public record Bank(Client client, Ref ref) {
  /** What a payer learns by a check of the name. */
  public enum Reveal {
    @JsonProperty("name")
    NAME,
    @JsonProperty("name_if_close")
    NAME_IF_CLOSE,
    @JsonProperty("match")
    MATCH,
    @JsonProperty("nothing")
    NOTHING
  }

  /**
   * Case and spaces in an alias do not count. {@code movedFrom} is the account that it is to leave.
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Alias(
      String alias, long account, String name, Reveal reveal,
      @JsonProperty("moved_from") Long movedFrom) {
    public Alias(String alias, long account, String name, Reveal reveal) {
      this(alias, account, name, reveal, null);
    }

    public Alias(String alias, long account, String name) {
      this(alias, account, name, null);
    }
  }

  /** How a given name compares with the holder's. */
  public enum Likeness {
    @JsonProperty("match")
    MATCH,
    @JsonProperty("close_match")
    CLOSE_MATCH,
    @JsonProperty("no_match")
    NO_MATCH,
    @JsonProperty("unchecked")
    UNCHECKED
  }

  /** The name is null unless the payee's bank reveals it. */
  public record Checked(Likeness result, String name) {}

  /** A higher priority, up to 255, is paid first. */
  public record Queueing(long deadline, int priority) {}

  /** It goes to ALIAS@BANK or a Party. Save its ID first: a repeat under that never pays twice. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Order(
      String id, long account, Object to, long amount, String reference, String name,
      Queueing queue, @JsonProperty("may_wait") Boolean mayWait, Long deadline,
      Core.Details details) {
    public Order(
        String id, long account, Object to, long amount, String reference, String name,
        Queueing queue, Boolean mayWait) {
      this(id, account, to, amount, reference, name, queue, mayWait, null, null);
    }

    public Order(String id, long account, String to, long amount) {
      this(id, account, to, amount, null, null, null, null);
    }

    public Order(String id, long account, Ledger.Party to, long amount) {
      this(id, account, to, amount, null, null, null, null);
    }

    public Order withReference(String text) {
      return new Order(id, account, to, amount, text, name, queue, mayWait, deadline, details);
    }

    /** Pays only if the alias is in this name. */
    public Order withName(String holder) {
      return new Order(
          id, account, to, amount, reference, holder, queue, mayWait, deadline, details);
    }

    /** Waits for funds. */
    public Order queuedUntil(long time, int priority) {
      Queueing terms = new Queueing(time, priority);
      return new Order(id, account, to, amount, reference, name, terms, mayWait, deadline, details);
    }

    /** No commit is decided after it. */
    public Order withDeadline(long time) {
      return new Order(id, account, to, amount, reference, name, queue, mayWait, time, details);
    }

    /** It then goes to "@BANK", needs a deadline, and is first offered to that bank's core. */
    public Order withDetails(Core.Details given) {
      return new Order(id, account, to, amount, reference, name, queue, mayWait, deadline, given);
    }
  }

  /** Only a commit and a refund are final. */
  public enum Outcome {
    @JsonProperty("requested")
    REQUESTED,
    @JsonProperty("queued")
    QUEUED,
    @JsonProperty("pending")
    PENDING,
    @JsonProperty("committed")
    COMMITTED,
    @JsonProperty("refunded")
    REFUNDED,
    @JsonProperty("refused")
    REFUSED
  }

  /** One from an account of this bank. The fields after its amount may be null. */
  public record Payment(
      String id, Outcome outcome, long account, Ledger.Party payee, long amount, String reference,
      String name, @JsonDeserialize(using = Deadline.class) Long deadline, Integer priority,
      String code, String reason) {}

  /** Part of a listing. Pass next back for the rest. */
  public record Payments(List<Payment> rows, String next) {}

  /** A repeat of a part returns nothing more. With a null amount, it is for all that is left. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Return(
      String payment, long account, Long amount, Integer part, String reference,
      Ledger.Party payer, Long deadline, Core.Details details) {
    public Return(
        String payment, long account, Long amount, Integer part, String reference,
        Ledger.Party payer) {
      this(payment, account, amount, part, reference, payer, null, null);
    }

    /** It needs one if the first payment had details. */
    public Return withDeadline(long time) {
      return new Return(payment, account, amount, part, reference, payer, time, details);
    }

    public Return(String payment, long account) {
      this(payment, account, null, null, null, null);
    }

    public Return(String payment, long account, long amount, int part) {
      this(payment, account, amount, part, null, null);
    }
  }

  /** The payer is ALIAS@BANK. The account and the name are the payee's. */
  public record Request(
      String id, long account, String payer, long amount, long expires, String reference,
      String name) {}

  /** All that a payee learns of its request. */
  public enum RequestState {
    @JsonProperty("open")
    OPEN,
    @JsonProperty("paid")
    PAID,
    @JsonProperty("declined")
    DECLINED,
    @JsonProperty("failed")
    FAILED,
    @JsonProperty("expired")
    EXPIRED
  }

  /** A request that this bank has made. */
  public record RequestStatus(RequestState state, Request terms) {}

  /** It has either a payment or a request. */
  public record Notice(long number, long at, Payment payment, RequestStatus request) {}

  /** Its next never ends. After a restore, the rows after the number lastShared come anew. */
  public record Notices(
      List<Notice> rows, String next, boolean more, @JsonProperty("last_shared") Long lastShared) {}

  /** Either end may be null. */
  public record Period(Long since, Long before) {}

  /** Lines before wholeSince may have been pruned. */
  public record Statement(
      List<Ledger.Entry> rows, String next, @JsonProperty("whole_since") Long wholeSince) {}

  /** What one settlement adds to this bank's position. */
  public record Netted(String id, Ledger.Party payer, BigInteger amount) {}

  /** Part of a listing. Pass next back for the rest. */
  public record WindowPayments(List<Netted> rows, Long next) {}

  public Reply<Void> join(String hub) {
    return client.call(Void.class, ref, "join", hub);
  }

  public Reply<Void> useCore(long account) {
    return client.call(Void.class, ref, "use_core", account);
  }

  /** For a Core. */
  public Reply<Ref> core() {
    return client.call(Ref.class, ref, "core");
  }

  /** It has only pay. Each range is {first, last}. Unless holders is null, only those pay. */
  public Reply<Ref> payer(List<long[]> accounts, List<String> holders) {
    return client.call(Ref.class, ref, "payer", accounts, holders);
  }

  public Reply<Void> revokeGiven(Ref given) {
    return client.call(Void.class, ref, "revoke_given", given);
  }

  public Reply<Void> setAliases(List<Alias> aliases) {
    return client.call(Void.class, ref, "set_aliases", aliases);
  }

  public Reply<Void> removeAliases(List<String> aliases) {
    return client.call(Void.class, ref, "remove_aliases", aliases);
  }

  public Reply<Checked> checkPayee(String to, String name) {
    return client.read(Checked.class, ref, "check_payee", to, name);
  }

  public Reply<Payment> pay(Order order) {
    return client.repeatable().call(Payment.class, ref, "pay", order);
  }

  /** Gives null for an unknown ID. With wait, it waits up to 20 s for an open one to end. */
  public Reply<Payment> payment(long account, String id, boolean wait) {
    return client.read(Payment.class, ref, "payment", account, id, wait);
  }

  public Reply<Payments> queued(long account, String after) {
    return client.read(Payments.class, ref, "queued", account, after);
  }

  public Reply<Payment> cancel(long account, String id) {
    return client.repeatable().call(Payment.class, ref, "cancel", account, id);
  }

  public Reply<Payment> returnPayment(Return terms) {
    return client.repeatable().call(Payment.class, ref, "return_payment", terms);
  }

  /** A repeat says how it stands. */
  public Reply<RequestStatus> request(Request request) {
    return client.repeatable().call(RequestStatus.class, ref, "request", request);
  }

  public Reply<Payments> requests(long account, String after) {
    return client.read(Payments.class, ref, "requests", account, after);
  }

  public Reply<Payment> accept(long account, String id) {
    return client.repeatable().call(Payment.class, ref, "accept", account, id);
  }

  public Reply<Payment> decline(long account, String id) {
    return client.repeatable().call(Payment.class, ref, "decline", account, id);
  }

  public Reply<Statement> statement(long account, Period period, String after) {
    return client.read(Statement.class, ref, "statement", account, period, after);
  }

  public Reply<Long> balanceAt(long account, long time) {
    return client.read(Long.class, ref, "balance_at", account, time);
  }

  public Reply<String> currency() {
    return client.read(String.class, ref, "currency");
  }

  /** It waits up to 20 s for a notice. */
  public Reply<Notices> follow(String after) {
    return client.read(Notices.class, ref, "follow", after);
  }

  /** With null, the open one. */
  public Reply<Hub.Window> window(Long number) {
    return client.read(Hub.Window.class, ref, "window", number);
  }

  public Reply<WindowPayments> windowPayments(long number, Long after) {
    return client.read(WindowPayments.class, ref, "window_payments", number, after);
  }
}
