package vatkeep;

/** A kernel has lost the keys that were first used between these milliseconds since 1970. */
public record Restored(long from, long at) {}
