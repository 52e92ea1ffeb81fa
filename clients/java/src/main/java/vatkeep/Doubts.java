package vatkeep;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * When each key was first tried, so that a kernel restored since does not take its repeat for a
 * first try. A key from {@link Ids#newKey} says when it was made. Of other keys a client knows only
 * the latest that it left in doubt.
 */
final class Doubts {
  private static final int MOST_KEYS = 100_000;
  /** A key that is younger was made for this call. */
  private static final long NEW_MS = 100;
  private static final Pattern DATED = Pattern.compile("[0-9a-f]{12}7[0-9a-f]{19}");

  private final Map<String, Long> firstTries = new LinkedHashMap<>();

  static long nowMs() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  /** Null if none is known. */
  Long firstTry(String token, String key) {
    if (DATED.matcher(key).matches()) {
      long ageMs = System.currentTimeMillis() - Long.parseLong(key.substring(0, 12), 16);
      if (ageMs > NEW_MS) {
        return nowMs() - ageMs;
      }
    }
    return firstTries.get(token + key);
  }

  void note(String token, String key, long firstMs) {
    firstTries.putIfAbsent(token + key, firstMs);
    if (firstTries.size() > MOST_KEYS) {
      firstTries.remove(firstTries.keySet().iterator().next());
    }
  }
}
