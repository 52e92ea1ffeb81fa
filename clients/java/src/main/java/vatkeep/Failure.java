package vatkeep;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;

/** How one try failed, in the gateway's form. */
record Failure(
    String code,
    Effect effect,
    String message,
    boolean retry,
    JsonNode data,
    @JsonProperty("state_lost") Boolean stateLost,
    String leader) {

  private static final Set<String> OUTCOMES = Set.of(
      "Threw", "Trapped", "OutOfFuel", "OutOfMemory", "NoSuchMethod", "BadArguments",
      "NoSuchObject", "BadTarget", "Revoked", "VatTerminated", "Overdue", "Abandoned", "Cycle",
      "PeerRestarted", "PeerRetired", "OutboxFull", "QueueFull", "BadResult");
  private static final Set<String> TURNED_AWAY = Set.of(
      "NotLeader", "Unavailable", "UnknownUrl", "UrlRevoked", "BadRequest", "TooLarge", "TooDeep",
      "NoSuchRoute");
  private static final Set<String> FULL = Set.of("Busy", "OutboxFull", "QueueFull");

  /** The library's own refusal of a try that it never wrote. It is known by its identity. */
  static final Failure SHED = of("Busy", Effect.DID_NOT_RUN,
      "the kernel is not reading requests as fast as they are made", true);

  Failure {
    if (code == null || effect == null || message == null) {
      throw new IllegalArgumentException("it is not a kernel's error");
    }
  }

  static Failure of(String code, Effect effect, String message, boolean retry) {
    return new Failure(code, effect, message, retry, null, null, null);
  }

  static Failure unavailable(String message, boolean retry) {
    return of("Unavailable", Effect.DID_NOT_RUN, message, retry);
  }

  boolean isOutcome() {
    return !retry && OUTCOMES.contains(code);
  }

  /** Such a try changed nothing, but an earlier one may have. */
  boolean isTurnedAway() {
    return this == SHED || TURNED_AWAY.contains(code);
  }

  boolean isBackpressure() {
    return retry && FULL.contains(code);
  }
}
