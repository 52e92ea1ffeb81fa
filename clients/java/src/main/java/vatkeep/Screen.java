package vatkeep;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/** Typed methods for the shipped screen's root. */
public record Screen(Client client, Ref ref) {
  /** A leg of an exchange, at a screened account. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Agreed(String ledger, String currency, long account, long amount) {
    public Agreed(String currency, long account, long amount) {
      this(null, currency, account, amount);
    }
  }

  public Reply<Void> agree(String id, List<Agreed> legs, long until) {
    return client.call(Void.class, ref, "agree", id, legs, until);
  }
}
