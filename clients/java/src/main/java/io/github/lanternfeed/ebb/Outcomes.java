package io.github.lanternfeed.ebb;

import java.lang.System.Logger.Level;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Sends outcomes to the agent in batches, until the ledger has answered. Each is kept as its JSON object. */
final class Outcomes {
  private static final int BATCH = 1000;
  private static final int MOST_WAITING = 100 * BATCH;
  /** New outcomes that earn a backlog one batch, so that it goes four times as fast as they come. */
  private static final int EARN_A_BATCH = BATCH / 4;
  private static final long GATHER = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RETRY = TimeUnit.SECONDS.toNanos(1);
  private static final long RESEND = TimeUnit.SECONDS.toNanos(10);
  private static final Pattern NAME = Pattern.compile("([a-z][a-z0-9_]{0,63})?");

  private final Agent agent;
  private final Spool spool;
  private final Thread sender = Background.thread("ebb-outcomes", this::sendAll);
  private final Thread atExit = new Thread(this::endWithTheProcess, "ebb-exit");
  private volatile long resendDue = System.nanoTime() + RESEND;

  // These are guarded by this. One that is to be sent again never holds up a new one.
  private final Deque<String> fresh = new ArrayDeque<>();
  private final Deque<String> again = new ArrayDeque<>();
  private List<String> batch = List.of();
  private long retryDue = System.nanoTime();
  private long dropped;
  private int sinceBatch;
  private int flushing;
  private boolean saved;
  private volatile boolean ended;

  Outcomes(Agent agent) {
    this.agent = agent;
    spool = new Spool(agent.toString());
    Runtime.getRuntime().addShutdownHook(atExit);
    sender.start();
  }

  void add(String token, String name, double outcome) {
    if (token == null || token.isEmpty()) {
      return;
    } else if (token.length() > 2048) {
      throw new IllegalArgumentException("ebb: a token is a reply's own, and this has the length " + token.length());
    } else if (!Double.isFinite(outcome)) {
      throw new IllegalArgumentException("ebb: an outcome must be a finite number, not " + outcome);
    } else if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("ebb: an outcome's name must match [a-z][a-z0-9_]{0,63}, unlike " + name);
    }
    String fields = name.isEmpty() ? ",\"outcome\":" : ",\"name\":" + Json.quote(name) + ",\"value\":";
    enqueue("{\"token\":" + Json.quote(token) + fields + outcome + "}");
  }

  private synchronized void enqueue(String outcome) {
    if (++sinceBatch == EARN_A_BATCH) {
      notifyAll();
    }
    if (ended) { // Another shutdown hook may still be finishing requests.
      saved = true;
      spool.save(List.of(outcome));
    } else if (waiting() < MOST_WAITING) {
      fresh.add(outcome);
    } else if (dropped++ % BATCH == 0) {
      Background.LOG.log(Level.ERROR, "ebb: dropping outcomes, since {0} await the ledger", MOST_WAITING);
    }
  }

  private int waiting() {
    return fresh.size() + again.size() + batch.size();
  }

  void sendSavedSoon() {
    resendDue = System.nanoTime();
  }

  synchronized boolean flush(Duration timeout) throws InterruptedException {
    flushing++;
    notifyAll();
    try {
      await(() -> waiting() == 0, timeout.toNanos());
    } finally {
      flushing--;
    }
    return waiting() == 0 && dropped == 0 && !saved;
  }

  private synchronized void await(BooleanSupplier condition, long nanos) throws InterruptedException {
    long until = System.nanoTime() + nanos;
    while (!condition.getAsBoolean() && until - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, until - System.nanoTime());
    }
  }

  void close() throws InterruptedException {
    try {
      end(Duration.ofSeconds(10));
      Runtime.getRuntime().removeShutdownHook(atExit);
    } catch (IllegalStateException ignored) {
      // The JVM is ending already.
    } finally {
      spool.release();
    }
  }

  private void endWithTheProcess() {
    try {
      end(Duration.ofSeconds(1));
    } catch (InterruptedException hurried) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void end(Duration patience) throws InterruptedException {
    try {
      flush(patience);
    } finally {
      ended = true;
      if (waiting() > 0) {
        saved = true;
        spool.save(Stream.of(batch, fresh, again).flatMap(Collection::stream).toList());
        batch = List.of();
        fresh.clear();
        again.clear();
      }
    }
  }

  private void sendAll() {
    while (!ended) {
      sendNext();
      if (System.nanoTime() - resendDue >= 0) {
        resendDue = System.nanoTime() + RESEND;
        spool.drain(this::sendWhole);
      }
    }
  }

  /** Sends one batch, if any outcome waits, and returns when the next may go. */
  private void sendNext() {
    List<String> sending = takeBatch();
    List<String> left = sending.isEmpty() ? sending : send(sending);
    settle(left);
    if (!left.isEmpty() && left.size() == sending.size()) {
      LockSupport.parkNanos(RETRY);
    } else if (sending.size() < BATCH) {
      LockSupport.parkNanos(GATHER);
    } else {
      pace();
    }
  }

  /** Spaces the batches of a backlog, so that it does not crowd out baseline, unless someone waits for it. */
  private void pace() {
    try {
      await(() -> flushing > 0 || sinceBatch >= EARN_A_BATCH, GATHER);
    } catch (InterruptedException ignored) {
      // Nothing interrupts the sender.
    }
  }

  private synchronized List<String> takeBatch() {
    sinceBatch = 0;
    batch = new ArrayList<>();
    while (batch.size() < BATCH && !fresh.isEmpty()) {
      batch.add(fresh.remove());
    }
    while (batch.size() < BATCH && !again.isEmpty() && System.nanoTime() - retryDue >= 0) {
      batch.add(again.remove());
    }
    return batch;
  }

  private synchronized void settle(List<String> left) {
    if (!ended && again.addAll(left)) {
      retryDue = System.nanoTime() + RETRY;
    }
    batch = List.of();
    notifyAll();
  }

  private boolean sendWhole(List<String> outcomes) {
    boolean whole = true;
    for (int at = 0; at < outcomes.size(); at += BATCH) {
      whole &= send(outcomes.subList(at, Math.min(at + BATCH, outcomes.size()))).isEmpty();
      sendNext();
    }
    return whole;
  }

  /** Returns the outcomes to send again. That is safe: an outcome counts once. */
  private List<String> send(List<String> outcomes) {
    HttpRequest.Builder request = HttpRequest.newBuilder().timeout(Duration.ofSeconds(15))
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString("{\"outcomes\":[" + String.join(",", outcomes) + "]}"));
    try {
      HttpResponse<byte[]> answer = agent.send("/v1/outcomes", request).join();
      String text = new String(answer.body(), StandardCharsets.UTF_8);
      if (answer.statusCode() != 200) {
        throw new IllegalStateException("status " + answer.statusCode() + ": " + text.strip());
      }
      List<Map<String, String>> refusals = Json.objectsAt("refused", text);
      if (!refusals.isEmpty()) {
        String why = refusals.get(0).get("error");
        Background.LOG.log(Level.ERROR, "ebb: the ledger refused {0} outcomes: {1}", refusals.size(), why);
      }
      return refusals.stream().filter(refusal -> "true".equals(refusal.get("retry")))
          .map(refusal -> outcomes.get(Integer.parseInt(refusal.get("index")))).toList();
    } catch (RuntimeException error) {
      Background.LOG.log(Level.WARNING, "ebb: the ledger has not taken {0} outcomes: {1}", outcomes.size(), error);
      return outcomes;
    }
  }
}
