package vatkeep;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.math.BigInteger;
import java.util.List;

/** Typed methods for what a bank's core method gives. What its payer gives has only pay. */
public record Core(Client client, Ref ref) {
  /** The account is text, such as an IBAN. */
  public record Holder(String account, String name) {}

  /** Up to 8,192 bytes in all. The fields after the payee may be null. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Details(
      Holder payer, Holder payee, @JsonProperty("end_to_end_id") String endToEndId,
      String remittance, byte[] data, @JsonProperty("return_of") String returnOf) {
    public Details(Holder payer, Holder payee, String endToEndId, String remittance) {
      this(payer, payee, endToEndId, remittance, null, null);
    }
  }

  /** Whether this bank is paid, or pays. */
  public enum Direction {
    @JsonProperty("in")
    IN,
    @JsonProperty("out")
    OUT
  }

  /** A row's event is OFFERED, COMMITTED or RELEASED. */
  public enum State {
    @JsonProperty("offered")
    OFFERED,
    @JsonProperty("accepted")
    ACCEPTED,
    @JsonProperty("declined")
    DECLINED,
    @JsonProperty("committed")
    COMMITTED,
    @JsonProperty("released")
    RELEASED,
    @JsonProperty("too_old")
    TOO_OLD,
    @JsonProperty("unknown")
    UNKNOWN
  }

  /** The bank is the other one, and the account is the ledger's that pays. */
  public record Payment(
      String key, Direction direction, State state, String id, String bank, BigInteger account,
      long amount, @JsonDeserialize(using = Deadline.class) long deadline, String code,
      String reason, Details details) {}

  /** Its key and event may come again. With no deadline, it is money that moved with no offer. */
  public record Row(
      long number, long at, String key, Direction direction, State event, String id, String bank,
      BigInteger account, long amount, @JsonDeserialize(using = Deadline.class) Long deadline,
      String code, String reason, String reference, Details details) {}

  /** With lastShared, the bank has been restored: answer again each offer that has no end. */
  public record Page(
      List<Row> rows, String next, boolean more, @JsonProperty("last_shared") Long lastShared) {}

  /** With a null code, the offer is accepted. */
  public record Verdict(String key, String code, String reason) {}

  /** The settlement account, and its ledger's currency. */
  public record Terms(long account, String currency) {}

  public Reply<Terms> terms() {
    return client.read(Terms.class, ref, "terms");
  }

  public Reply<Bank.Payment> pay(Bank.Order order) {
    return new Bank(client, ref).pay(order);
  }

  public Reply<Bank.Payment> returnPayment(Bank.Return terms) {
    return new Bank(client, ref).returnPayment(terms);
  }

  /** It waits up to 20 s for a row. An end has details only if whole is true. */
  public Reply<Page> follow(String after, Integer limit, boolean whole) {
    return client.read(Page.class, ref, "follow", after, limit, whole);
  }

  /** Up to 1,000. The first verdict on an offer stands. */
  public Reply<State[]> answer(List<Verdict> verdicts) {
    return client.repeatable().call(State[].class, ref, "answer", verdicts);
  }

  /** A bank's root and its readers have this too. */
  public Reply<Payment[]> lookUp(String id) {
    return client.read(Payment[].class, ref, "look_up", id);
  }
}
