package vatkeep;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.util.Objects;

/** A request's failure. Its class says what a caller may do next, and its code says why. */
public abstract class VatkeepException extends RuntimeException {
  private final String code;
  private final Effect effect;
  private final String key;
  private final boolean stateLost;
  private final transient JsonNode data;

  private VatkeepException(Failure failure, Effect effect, String key) {
    super(failure.code() + " (" + effect + "): " + failure.message());
    this.code = failure.code();
    this.effect = effect;
    this.key = key;
    this.stateLost = Boolean.TRUE.equals(failure.stateLost());
    this.data = Objects.requireNonNullElse(failure.data(), NullNode.instance);
  }

  public String code() {
    return code;
  }

  public Effect effect() {
    return effect;
  }

  /** The call's idempotency key, or null if the request had none. */
  public String key() {
    return key;
  }

  /** With PeerRestarted, whether that kernel's store was lost. */
  public boolean stateLost() {
    return stateLost;
  }

  /** What the vat threw besides its message, or null. */
  public <T> T data(Class<T> type) {
    return Values.decode(data, type);
  }

  /** The call's final outcome. Check its effect before undoing anything. */
  public static final class Rejected extends VatkeepException {
    Rejected(Failure failure, Effect effect, String key) {
      super(failure, effect, key);
    }
  }

  /** Nothing ran, by this request or by an earlier one for the same call under its key. */
  public static final class Refused extends VatkeepException {
    Refused(Failure failure, String key) {
      super(failure, Effect.DID_NOT_RUN, key);
    }
  }

  /** The call may have run, or may still. Repeat it under its key, or look that key up. */
  public static final class OutcomeUnknown extends VatkeepException {
    OutcomeUnknown(Failure failure, String key) {
      super(failure, Effect.IN_DOUBT, key);
    }
  }
}
