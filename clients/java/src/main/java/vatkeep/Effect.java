package vatkeep;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What became of a call. */
public enum Effect {
  /** It did not run, by any try. */
  @JsonProperty("did_not_run")
  DID_NOT_RUN,
  /** At least one of its cranks committed. */
  @JsonProperty("ran")
  RAN,
  /** It may have run. Never undo it on a guess. */
  @JsonProperty("in_doubt")
  IN_DOUBT
}
