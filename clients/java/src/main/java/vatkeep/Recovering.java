package vatkeep;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/** The methods by which an escrow's or a ledger's root recovers. */
public interface Recovering {
  /** The party is an address, or "directory". */
  record Awaited(String party, String name, String why) {}

  /** It has fetched so many settlements since its last restore. */
  record Recovery(
      boolean open, String directory, long fetched,
      @JsonProperty("waits_for") List<Awaited> waitsFor) {}

  Client client();

  Ref ref();

  default Reply<Recovery> recovery() {
    return client().read(Recovery.class, ref(), "recovery");
  }

  /** The key is null, unless it takes a lost party's place. */
  default Reply<Void> enrol(String directory, String key) {
    return client().call(Void.class, ref(), "enrol", directory, key);
  }

  default Reply<String> recoveryKey() {
    return client().read(String.class, ref(), "recovery_key");
  }

  default Reply<Void> openWithout(String party) {
    return client().call(Void.class, ref(), "open_without", party);
  }

  default Reply<Void> gone(String party) {
    return client().call(Void.class, ref(), "gone", party);
  }
}
