package vatkeep;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.math.BigInteger;
import java.util.List;

/** Typed methods for the shipped escrow's root, or one of its desks or readers. */
public record Escrow(Client client, Ref ref) implements Recovering {
  /** The ledger is a teller. A negative amount pays, and a positive one receives. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Leg(Ref ledger, BigInteger account, long amount, byte[] memo, String currency) {
    public Leg(Ref ledger, long account, long amount, byte[] memo, String currency) {
      this(ledger, BigInteger.valueOf(account), amount, memo, currency);
    }

    public Leg(Ref ledger, long account, long amount) {
      this(ledger, account, amount, null, null);
    }
  }

  /** Take its ID from Ids, and save it first: a repeat under that ID never pays twice. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Settlement(
      String id, List<Leg> legs, String reference, @JsonProperty("timeout_ms") Long timeoutMs,
      Ref when, byte[] note, @JsonProperty("wait_until") String waitUntil,
      @JsonProperty("may_wait") Boolean mayWait,
      @JsonProperty("id_per_payer") Boolean idPerPayer) {
    public Settlement(String id, Leg... legs) {
      this(id, List.of(legs), null, null, null, null, null, null, null);
    }

    /** Adds text for both parties' statements. */
    public Settlement withReference(String text) {
      return new Settlement(id, legs, text, timeoutMs, when, note, waitUntil, mayWait, idPerPayer);
    }
  }

  /** It never changes once it is decided. */
  public enum Outcome {
    @JsonProperty("pending")
    PENDING,
    @JsonProperty("committed")
    COMMITTED,
    @JsonProperty("refunded")
    REFUNDED
  }

  /** Only a refund has a code and a reason. It has a payer if the ID is that account's own. */
  public record Status(
      String id, Ledger.Party payer, Outcome outcome, boolean applied, String code,
      String reason) {}

  /** The ledger is a teller. */
  public record Payer(Ref ledger, long account) {}

  /** The ledger is a place in its file's ledgers. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"ledger", "account", "amount", "reference"})
  public record Item(int ledger, BigInteger account, long amount, String reference) {
    public Item(int ledger, long account, long amount, String reference) {
      this(ledger, BigInteger.valueOf(account), amount, reference);
    }
  }

  /** One account pays many. A part of a file gives the whole count, and its first item's place. */
  public record PaymentFile(
      String id, Payer payer, List<Ref> ledgers, List<Item> items, Integer count, int first,
      @JsonProperty("timeout_ms") Long timeoutMs) {
    public PaymentFile(String id, Payer payer, List<Ref> ledgers, List<Item> items) {
      this(id, payer, ledgers, items, null, 0, null);
    }
  }

  /** How many of a file's items have come, and how they have ended. */
  public record FileStatus(
      String id, int count, int received, int committed, int refunded, int refused, boolean done) {}

  /** Its outcome is null if it was refused. */
  public record ItemOutcome(int item, Outcome outcome, String code, String reason) {}

  /** Its next is null after the last item. */
  public record ItemOutcomes(List<ItemOutcome> rows, Integer next) {}

  /** The ledger is a name, or before version 0.6 perhaps a number. */
  public record Posting(int leg, Object ledger, BigInteger account, long amount) {}

  /** It has no legs if it was settled by another escrow. */
  public record Decided(
      long number, long at, String id, Ledger.Party payer, Outcome outcome, List<Posting> legs,
      @JsonProperty("settled_by") String settledBy, String code, String reason, String reference) {}

  /** Its next never ends. */
  public record Outcomes(List<Decided> rows, String next, boolean more) {}

  /** Either may be null. */
  public record Filter(String ledger, Long since) {}

  /** A repeat gets the present status. */
  public Reply<Status> settle(Settlement settlement) {
    return client.repeatable().call(Status.class, ref, "settle", settlement);
  }

  /** With a saved idempotency key, a repeat waits for the first call's answer. */
  public Reply<Status> settle(Settlement settlement, String key) {
    return client.repeatable().callWithKey(key, Status.class, ref, "settle", settlement);
  }

  /** Gives null for an ID that this escrow does not know. */
  public Reply<Status> status(String id) {
    return client.read(Status.class, ref, "status", id);
  }

  /** For a settlement whose ID is its payer's own, such as a bank's payment. */
  public Reply<Status> statusOf(String id, Ledger.Party payer) {
    return client.read(Status.class, ref, "status_of", id, payer);
  }

  /** It may be sent again, and pays nothing twice. */
  public Reply<FileStatus> submitFile(PaymentFile file) {
    return client.repeatable().call(FileStatus.class, ref, "submit_file", file);
  }

  public Reply<FileStatus> file(String id) {
    return client.read(FileStatus.class, ref, "file", id);
  }

  /** It waits up to 20 s for the next item to end. */
  public Reply<ItemOutcomes> fileOutcomes(String id, Integer after) {
    return client.read(ItemOutcomes.class, ref, "file_outcomes", id, after);
  }

  public Reply<Outcomes> outcomes(String after, Filter filter) {
    return client.read(Outcomes.class, ref, "outcomes", after, null, filter);
  }

  /** Gives the ledger's teller. */
  public Reply<Ref> connect(String ledger, Ref mandate) {
    return client.call(Ref.class, ref, "connect", ledger, mandate);
  }

  /** Gives a teller with which a leg can only pay into that member's ledger. */
  public Reply<Ref> payee(String member) {
    return client.call(Ref.class, ref, "payee", member);
  }

  public Reply<Ref> teller(String ledger, List<Ledger.Range> debit) {
    return client.call(Ref.class, ref, "teller", ledger, debit);
  }
}
