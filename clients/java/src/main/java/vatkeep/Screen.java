package vatkeep;

import java.util.List;

/** Typed methods for the shipped screen's root. */
public record Screen(Client client, Ref ref) {
  /** A leg of an exchange, at a screened account. */
  public record Agreed(String currency, long account, long amount) {}

  public Reply<Void> agree(String id, List<Agreed> legs, long until) {
    return client.call(Void.class, ref, "agree", id, legs, until);
  }
}
