package vatkeep;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.math.BigInteger;
import java.util.List;

/** Typed methods for the shipped ledger's root, or one of its readers. */
public record Ledger(Client client, Ref ref) implements Recovering {
  /** The balance less what is held can be spent. */
  public record Balance(long account, long balance, long held, long incoming) {}

  /**
   * One line of a statement. An opening balance has no ID. A line that a recovery wrote has no
   * balance, and if its time is a guess, between has the earliest and the latest that it can be.
   */
  public record Entry(
      long number, Long at, long account, long amount, Long balance, String id,
      Party payer, Party payee, String reference, List<Long> between) {}

  /** An account at a named ledger. Another bank's may be past the range of a long. */
  public record Party(String ledger, BigInteger account) {
    public Party(String ledger, long account) {
      this(ledger, BigInteger.valueOf(account));
    }
  }

  /** Part of a statement. Pass next back for the rest. */
  public record Statement(List<Entry> rows, String next, boolean more) {}

  /** Accounts, with both ends included. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"first", "last"})
  public record Range(long first, long last) {}

  /** With null for credit, any account may receive. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record MandateTerms(List<Range> debit, List<Range> credit, long limit) {}

  /** Which of an account's legs are declined. */
  public enum Freeze {
    @JsonProperty("all")
    ALL,
    @JsonProperty("debits")
    DEBITS,
    @JsonProperty("credits")
    CREDITS
  }

  /** Null is no limit. The account's day begins so long after midnight in UTC. */
  public record Limits(Long payment, Long day, @JsonProperty("day_starts_ms") int dayStartsMs) {}

  /** Frozen is null unless the account is. */
  public record Controls(
      Freeze frozen, boolean closed, Limits limits, @JsonProperty("paid_today") long paidToday,
      Long doubtful) {}

  /** The hook is a vat's address. With nulls it is asked about every credit, and no debit. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Screening(String hook, List<Range> credits, List<Range> debits) {}

  /** Part of a listing. Pass next back for the rest. */
  public record Conflicts(List<String> rows, String next) {}

  /** Gives how many were new. */
  public Reply<Long> openAccounts(long first, int count, long balance) {
    return client.call(Long.class, ref, "open_accounts", first, count, balance);
  }

  public Reply<Balance> balance(long account) {
    return client.read(Balance.class, ref, "balance", account);
  }

  /** With null, it begins at the first line. */
  public Reply<Statement> statement(String after) {
    return client.read(Statement.class, ref, "statement", after);
  }

  public Reply<Controls> freeze(long account, Freeze what) {
    return client.call(Controls.class, ref, "freeze", account, what);
  }

  public Reply<Controls> unfreeze(long account) {
    return client.call(Controls.class, ref, "unfreeze", account);
  }

  public Reply<Controls> closeAccount(long account) {
    return client.call(Controls.class, ref, "close_account", account);
  }

  public Reply<Controls> limitAccount(long account, Limits limits) {
    return client.call(Controls.class, ref, "limit_account", account, limits);
  }

  public Reply<Controls> controls(long account) {
    return client.read(Controls.class, ref, "controls", account);
  }

  public Reply<Void> screen(Screening screening) {
    return client.call(Void.class, ref, "screen", screening);
  }

  public Reply<Void> endScreening() {
    return client.call(Void.class, ref, "end_screening");
  }

  public Reply<Conflicts> conflicts(String after) {
    return client.read(Conflicts.class, ref, "conflicts", after);
  }

  public Reply<Void> dismiss(String conflict) {
    return client.call(Void.class, ref, "dismiss", conflict);
  }

  public Reply<Ref> mandate(String name, MandateTerms terms) {
    return client.call(Ref.class, ref, "mandate", name, terms);
  }
}
