package io.github.lanternfeed.ebb;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The earliest values of some outcomes. It keeps a digest in place of each token, to spare the service's heap. */
final class Earliest {
  private record Digest(long high, long low) {}

  private record Value(long micros, String text) {}

  private final Map<Digest, Value> values = new ConcurrentHashMap<>();

  void note(Outcome outcome) {
    Value value = new Value(outcome.micros(), outcome.value().intern());
    values.merge(digestOf(outcome), value, (known, other) -> known.micros <= other.micros ? known : other);
  }

  /** Returns the outcome, with an earlier value if one is known. */
  Outcome of(Outcome outcome) {
    Value known = values.isEmpty() ? null : values.get(digestOf(outcome));
    boolean earlier = known != null && known.micros <= outcome.micros();
    return earlier ? new Outcome(known.micros, outcome.key(), known.text) : outcome;
  }

  int size() {
    return values.size();
  }

  void clear() {
    values.clear();
  }

  private static Digest digestOf(Outcome outcome) {
    try {
      byte[] key = outcome.key().getBytes(StandardCharsets.ISO_8859_1);
      ByteBuffer digest = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(key));
      return new Digest(digest.getLong(), digest.getLong());
    } catch (NoSuchAlgorithmException impossible) { // Every JVM must have it.
      throw new IllegalStateException(impossible);
    }
  }
}
