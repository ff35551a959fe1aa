package io.github.lanternfeed.ebb;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** What Ebb knows of a request when it decides. Every field is optional, and a null text counts as empty. */
public final class Request {
  private static final Duration LONGEST = Duration.ofDays(1);

  private final String endpoint;
  private final Map<String, Double> hints = new LinkedHashMap<>();
  private final Map<String, Consumer<Frame>> features = new LinkedHashMap<>();
  private String user;
  private String segment;
  private String shard;
  private String traceparent;
  private List<String> shards = List.of();
  private List<String> stores = List.of();
  private double size = 1;
  private Long start;
  private Duration deadline;
  private boolean exclude;

  /** An endpoint groups requests whose baseline takes about as long. The cutoff is measured for each. */
  public Request(String endpoint) {
    this.endpoint = Objects.requireNonNullElse(endpoint, "");
  }

  /** Keeps a person in or out of roll-outs and the holdout. */
  public Request user(String id) {
    user = id;
    return this;
  }

  /** Groups requests whose value is measured together. */
  public Request segment(String name) {
    segment = name;
    return this;
  }

  /** Says where the request's work goes in a sharded pool. */
  public Request shard(String name) {
    shard = name;
    return this;
  }

  /** Names the shards that {@link Scope#fanOut} calls. */
  public Request shards(List<String> names) {
    shards = names;
    return this;
  }

  /** Names the store of each round trip that baseline makes, so that plans' reads are held to its latency. */
  public Request reads(String... storeNames) {
    stores = Arrays.asList(storeNames.clone());
    return this;
  }

  /** Scales the plans' configured costs. */
  public Request size(double factor) {
    size = factor;
    return this;
  }

  /** States the outcome that a plan is expected to add. */
  public Request hint(String plan, double value) {
    hints.put(plan, value);
    return this;
  }

  /** States a number from which Ebb learns what each plan is worth, if there are no hints. NaN means none. */
  public Request feature(String name, double number) {
    features.put(name, frame -> frame.flag(false).number(number));
    return this;
  }

  /** States a feature whose values have no order, such as a country. */
  public Request feature(String name, String category) {
    features.put(name, frame -> frame.flag(true).text(category));
    return this;
  }

  /** Says when the request arrived, by {@link System#nanoTime}, if that was earlier. */
  public Request start(long nanoTime) {
    start = nanoTime;
    return this;
  }

  /** Says how long after the start a plan's result is useless. If your caller has a timeout, give half of it. */
  public Request deadline(Duration fromStart) {
    deadline = fromStart;
    return this;
  }

  /** Keeps the request out of extra work and its measurement. */
  public Request exclude(boolean excluded) {
    exclude = excluded;
    return this;
  }

  /** Names the present span, as the W3C header does. The agent's span becomes its child. */
  public Request traceparent(String header) {
    traceparent = header;
    return this;
  }

  String endpoint() {
    return endpoint;
  }

  List<String> stores() {
    return stores;
  }

  long startOr(long now) {
    if (start != null && Math.abs(now - start) > LONGEST.toNanos()) {
      throw new IllegalArgumentException("ebb: a request's start must come from System.nanoTime()");
    }
    return start == null || start - now > 0 ? now : start;
  }

  /** Returns 0 for none. */
  long deadlineNanos() {
    if (deadline == null || deadline.compareTo(LONGEST) > 0) {
      return 0;
    }
    return deadline.isNegative() ? 1 : Math.max(deadline.toNanos(), 1);
  }

  Frame begin(long id, long age, Collection<String> plans) {
    Frame frame = new Frame(Frame.BEGIN, id).integer(age).integer(deadlineNanos()).number(size).flag(exclude);
    frame.text(endpoint).text(user).text(segment).text(shard).texts(plans).texts(shards).count(hints.size());
    hints.forEach((plan, value) -> frame.text(plan).number(value));
    frame.text(traceparent).count(features.size());
    features.forEach((name, value) -> value.accept(frame.text(name)));
    if (frame.size() > 1 << 20) {
      throw new IllegalArgumentException("ebb: the request's fields are over 1 MiB");
    }
    return frame;
  }
}
