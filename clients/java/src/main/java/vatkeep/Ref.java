package vatkeep;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A reference to an object or promise. It is good at every copy of the kernel that gave it.
 *
 * <p>The token is a secret, so {@code toString} leaves it out.
 */
public record Ref(String token) {
  private static final Pattern URL = Pattern.compile("(?:.*/v1/refs/)?(\\p{XDigit}{32})");

  /** Takes a capability URL, or its token. */
  public Ref {
    Matcher match = URL.matcher(token.strip());
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "a reference is a capability URL, or its token of 32 hex digits");
    }
    token = match.group(1).toLowerCase(Locale.ROOT);
  }

  @Override
  public String toString() {
    return "Ref[...]";
  }
}
