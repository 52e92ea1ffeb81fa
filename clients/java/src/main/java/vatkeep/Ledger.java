package vatkeep;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.List;

/** Typed methods for the shipped ledger's root, or one of its readers. */
public record Ledger(Client client, Ref ref) {
  /** The balance less what is held can be spent. */
  public record Balance(long account, long balance, long held, long incoming) {}

  /** One line of a statement. An opening balance has no ID. */
  public record Entry(
      long number, Long at, long account, long amount, long balance, String id,
      Party payer, Party payee, String reference) {}

  /** An account at a named ledger. */
  public record Party(String ledger, long account) {}

  /** Part of a statement. Pass next back for the rest. */
  public record Statement(List<Entry> rows, String next, boolean more) {}

  /** Accounts, with both ends included. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"first", "last"})
  public record Range(long first, long last) {}

  /** With null for credit, any account may receive. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record MandateTerms(List<Range> debit, List<Range> credit, long limit) {}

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

  public Reply<Ref> mandate(String name, MandateTerms terms) {
    return client.call(Ref.class, ref, "mandate", name, terms);
  }
}
