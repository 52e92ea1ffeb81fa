package vatkeep;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/** Typed methods for the shipped escrow's root, or one of its desks. */
public record Escrow(Client client, Ref ref) {
  /** The ledger is a teller. A negative amount pays, and a positive one receives. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Leg(Ref ledger, long account, long amount, byte[] memo, String currency) {
    public Leg(Ref ledger, long account, long amount) {
      this(ledger, account, amount, null, null);
    }
  }

  /** Take its ID from Ids, and save it first: a repeat under that ID never pays twice. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Settlement(
      String id, List<Leg> legs, String reference, @JsonProperty("timeout_ms") Long timeoutMs,
      Ref when, byte[] note, @JsonProperty("wait_until") String waitUntil) {
    public Settlement(String id, Leg... legs) {
      this(id, List.of(legs), null, null, null, null, null);
    }

    /** Adds text for both parties' statements. */
    public Settlement withReference(String text) {
      return new Settlement(id, legs, text, timeoutMs, when, note, waitUntil);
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

  /** Only a refund has a code and a reason. */
  public record Status(String id, Outcome outcome, boolean applied, String code, String reason) {}

  /** A repeat gets the present status. */
  public Reply<Status> settle(Settlement settlement) {
    return client.call(Status.class, ref, "settle", settlement);
  }

  /** With a saved idempotency key, a repeat waits for the first call's answer. */
  public Reply<Status> settle(Settlement settlement, String key) {
    return client.callWithKey(key, Status.class, ref, "settle", settlement);
  }

  /** Gives null for an ID that this escrow does not know. */
  public Reply<Status> status(String id) {
    return client.read(Status.class, ref, "status", id);
  }

  /** Gives the ledger's teller. */
  public Reply<Ref> connect(String ledger, Ref mandate) {
    return client.call(Ref.class, ref, "connect", ledger, mandate);
  }

  public Reply<Ref> teller(String ledger, List<Ledger.Range> debit) {
    return client.call(Ref.class, ref, "teller", ledger, debit);
  }
}
