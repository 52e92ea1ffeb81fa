package vatkeep;

import java.math.BigInteger;
import java.util.List;

/** Typed methods for the shipped hub's root, or one of its readers. */
public record Hub(Client client, Ref ref) {
  /** The net is what the other members owe that one. */
  public record Position(String ledger, String currency, BigInteger net) {}

  /** While it is open, closed is null. */
  public record Window(long number, Long closed, List<Position> positions) {}

  /** The bank is that vat's address. */
  public Reply<Void> admit(String ledger, String bank) {
    return client.call(Void.class, ref, "admit", ledger, bank);
  }

  public Reply<Void> expel(String ledger) {
    return client.call(Void.class, ref, "expel", ledger);
  }

  public Reply<Window> closeWindow(long number) {
    return client.call(Window.class, ref, "close_window", number);
  }

  /** With null, the open one. */
  public Reply<Window> window(Long number) {
    return client.read(Window.class, ref, "window", number);
  }

  /** Gives null unless the hub's escrow has committed the ID. Its only payer may be null. */
  public Reply<Long> windowOf(String id, Ledger.Party payer) {
    return client.read(Long.class, ref, "window_of", id, payer);
  }
}
