package io.github.lanternfeed.ebb;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One outcome, as it is sent and as it is saved. clients/PROTOCOL.md defines both.
 *
 * @param micros when it was recorded, by the wall clock
 * @param key its JSON up to the value, which is the same for all values of one token and name
 */
record Outcome(long micros, String key, String value) {
  private static final Pattern NAME = Pattern.compile("([a-z][a-z0-9_]{0,63})?");
  /** The lines of 0.4 have no times. */
  private static final Pattern SAVED = Pattern.compile(
      "(?:(\\d{1,18}) )?(\\{\"token\":\"(?:[ !#-\\[\\]-~]++|\\\\(?:[\"\\\\bfnrt]|u[0-9a-f]{4}))*+\","
      + "(?:\"outcome\"|\"name\":\"\\w+\",\"value\"):)(-?(?:0|[1-9]\\d*)(?:\\.\\d+)?(?:[eE][-+]?\\d+)?)}");

  static Outcome of(String token, String name, double value) {
    if (token.length() > 2048) {
      throw new IllegalArgumentException("ebb: a token is a reply's own, and this has the length " + token.length());
    } else if (!Double.isFinite(value)) {
      throw new IllegalArgumentException("ebb: an outcome must be a finite number, not " + value);
    } else if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("ebb: an outcome's name must match [a-z][a-z0-9_]{0,63}, unlike " + name);
    }
    String field = name.isEmpty() ? ",\"outcome\":" : ",\"name\":" + Json.quote(name) + ",\"value\":";
    return new Outcome(nowMicros(), "{\"token\":" + Json.quote(token) + field, Double.toString(value));
  }

  static Optional<Outcome> parse(String line) {
    return Optional.of(SAVED.matcher(line)).filter(Matcher::matches)
        .map(m -> new Outcome(m.group(1) == null ? 0 : Long.parseLong(m.group(1)), m.group(2), m.group(3)));
  }

  String json() {
    return key + value + "}";
  }

  static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  String line() {
    return micros + " " + json() + "\n";
  }
}
