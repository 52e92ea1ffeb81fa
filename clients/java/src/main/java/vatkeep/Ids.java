package vatkeep;

import java.util.UUID;

/** Dated IDs, for settlements and idempotency keys. */
public final class Ids {
  private Ids() {}

  /** A version 7 UUID. */
  public static String next() {
    UUID random = UUID.randomUUID();
    long high = System.currentTimeMillis() << 16 | 0x7000 | random.getMostSignificantBits() & 0xfff;
    return new UUID(high, random.getLeastSignificantBits()).toString();
  }

  /** A fresh idempotency key. A repeat under it says how old it is, even in another process. */
  public static String newKey() {
    return next().replace("-", "");
  }
}
