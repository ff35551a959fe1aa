package io.github.lanternfeed.ebb;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A client's outcomes, from {@code record} until the ledger has answered for them. */
final class Outcomes {
  static final int BATCH = 1000;
  static final int MOST_WAITING = 100 * BATCH;
  /** New outcomes that earn a backlog one batch, so that it goes four times as fast as they come. */
  private static final int EARN_A_BATCH = BATCH / 4;
  /** The most for the tokens and names in one post. A server takes a body of 4 MiB. */
  private static final int MOST_BYTES = 3 << 20;
  /** The ledger refuses a larger value, which must not keep out a later one meanwhile. */
  private static final double LARGEST = 1e15;
  private static final long GATHER = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RETRY = TimeUnit.SECONDS.toNanos(1);
  /** After so long, sending and closing go on without the disk. */
  private static final long DISK_WITHIN = TimeUnit.SECONDS.toNanos(1);
  /** After so long with no batch back, other processes' outcomes are not worth waiting for. */
  private static final long STALL = TimeUnit.SECONDS.toNanos(1);

  private final Agent agent;
  /** The first value of each. */
  private final Map<String, Outcome> waiting = new ConcurrentHashMap<>();
  private final Spool spool;
  private final Leftovers leftovers;
  private final FirstValues firstValues;
  private final Thread atExit = new Thread(this::hurryAtExit, "ebb-exit");
  private final Mutex mutex = new Mutex();

  // These are guarded by the mutex. One that is to be sent again never holds up a new one.
  private final Deque<Outcome> fresh = new ArrayDeque<>();
  private final Deque<Outcome> again = new ArrayDeque<>();
  private long retryDue = System.nanoTime();
  private volatile long dropped;
  private int sinceBatch;
  private int flushing;
  private boolean sending;
  private volatile boolean closed;

  Outcomes(Agent agent, SpoolFolder folder) {
    this.agent = agent;
    firstValues = folder.firstValues();
    firstValues.follow(waiting);
    spool = new Spool(folder::newFile, waiting.values());
    leftovers = new Leftovers(folder, batch -> send(batch).isEmpty());
    Background.thread("ebb-leftovers", leftovers::keepLooking).start();
    if (!Background.isExiting()) {
      Runtime.getRuntime().addShutdownHook(atExit);
    }
  }

  void add(String token, String name, double value) {
    if (token == null || token.isEmpty()) {
      return;
    }
    Outcome outcome = Outcome.of(token, name, value);
    if (Math.abs(value) > LARGEST) {
      Background.LOG.log(Level.ERROR, "ebb: the outcome " + value + " is refused, since it is beyond " + LARGEST);
    } else if (mutex.get(() -> enqueue(outcome))) {
      spool.keep(outcome);
    }
  }

  private boolean enqueue(Outcome outcome) {
    if (waiting.containsKey(outcome.key())) {
      return false;
    }
    if (++sinceBatch == EARN_A_BATCH) {
      mutex.signal();
    }
    if (waiting.size() >= MOST_WAITING) {
      if (dropped++ % BATCH == 0) {
        logDropped();
      }
      if (again.isEmpty()) {
        return false;
      }
      waiting.remove(again.remove().key()); // The ledger may never take it, as when its cluster is gone.
    }
    waiting.put(outcome.key(), outcome);
    fresh.add(outcome);
    if (!sending) {
      sending = true;
      Background.start(this::sendAll, noThread -> stopSending()); // Then the next record sends it.
    }
    return true;
  }

  private void logDropped() {
    Background.logToTheEnd(Level.ERROR,
        "ebb: " + dropped + " outcomes were dropped, since " + MOST_WAITING + " awaited the ledger");
  }

  void sendSavedSoon() {
    leftovers.lookSoon();
  }

  boolean flush(Duration timeout) throws InterruptedException {
    mutex.run(() -> flushing++);
    mutex.signal();
    try {
      mutex.await(waiting::isEmpty, timeout.toNanos());
    } finally {
      mutex.run(() -> flushing--);
    }
    return waiting.isEmpty() && dropped == 0;
  }

  void close() throws InterruptedException {
    try {
      awaitLedger(Duration.ofSeconds(10));
    } finally {
      closed = true;
      leftovers.close();
      spool.release();
      reportWhatIsLeft();
      firstValues.forget(waiting);
      try {
        Runtime.getRuntime().removeShutdownHook(atExit);
      } catch (IllegalStateException ignored) {
        // The JVM is ending already.
      }
    }
  }

  /** The spool may end with the container. This ends nothing, since other hooks may still be finishing requests. */
  private void hurryAtExit() {
    mutex.run(() -> flushing++);
    try {
      awaitLedger(Duration.ofSeconds(1));
    } catch (InterruptedException hurried) {
      Thread.currentThread().interrupt();
    }
    reportWhatIsLeft();
  }

  private void awaitLedger(Duration patience) throws InterruptedException {
    long leftoversDue = System.nanoTime() + patience.toNanos();
    flush(patience);
    leftovers.hurry(leftoversDue, STALL); // Or processes that are all brief would never send any.
  }

  private void reportWhatIsLeft() {
    Optional<Path> file = spool.settle();
    int left = waiting.size();
    if (left > 0 && file.isPresent()) {
      Background.logToTheEnd(Level.WARNING, "ebb: " + left + " outcomes still await the ledger, in " + file.get());
    } else if (left > 0) {
      Background.logToTheEnd(Level.ERROR, "ebb: " + left + " outcomes could be neither sent nor saved");
    }
    if (dropped > 0) {
      logDropped();
    }
  }

  private void sendAll() {
    try {
      leftovers.awaitKnown(DISK_WITHIN);
      BooleanSupplier isDue = this::isNewBatchDue;
      while (mutex.get(this::keepsSending)) {
        mutex.await(isDue, GATHER);
        List<Outcome> batch = mutex.get(this::takeBatch);
        leftovers.catchUp(batch, DISK_WITHIN);
        List<Outcome> left = batch.isEmpty() ? batch : send(batch);
        mutex.run(() -> settle(batch, left));
        isDue = batch.size() == BATCH ? this::isBacklogDue : this::isNewBatchDue;
        if (!left.isEmpty() && left.size() == batch.size()) {
          mutex.await(() -> fresh.size() >= BATCH, RETRY);
        }
      }
    } catch (InterruptedException unloading) {
      mutex.run(this::stopSending);
    }
  }

  /** A closed client tries each outcome once, and leaves the rest to others. */
  private boolean keepsSending() {
    sending = !fresh.isEmpty() || !closed && !again.isEmpty();
    return sending;
  }

  private void stopSending() {
    sending = false;
  }

  private boolean isNewBatchDue() {
    return fresh.size() >= (flushing > 0 ? 1 : BATCH);
  }

  /** The batches of a backlog are spaced, so that it does not crowd out baseline, unless someone waits for it. */
  private boolean isBacklogDue() {
    return flushing > 0 || sinceBatch >= EARN_A_BATCH;
  }

  private List<Outcome> takeBatch() {
    sinceBatch = 0;
    List<Outcome> batch = new ArrayList<>();
    while (batch.size() < BATCH && !fresh.isEmpty()) {
      batch.add(fresh.remove());
    }
    while (batch.size() < BATCH && !again.isEmpty() && System.nanoTime() - retryDue >= 0) {
      batch.add(again.remove());
    }
    return batch;
  }

  private void settle(List<Outcome> batch, List<Outcome> left) {
    if (again.addAll(left)) {
      retryDue = System.nanoTime() + RETRY;
    }
    Set<Outcome> unanswered = new HashSet<>(left);
    batch.stream().filter(outcome -> !unanswered.contains(outcome)).forEach(outcome -> waiting.remove(outcome.key()));
    mutex.signal();
  }

  /** Returns the outcomes to send again. That is safe: an outcome counts once. */
  private List<Outcome> send(List<Outcome> outcomes) {
    if (outcomes.size() > 1 && outcomes.stream().mapToInt(outcome -> outcome.key().length()).sum() > MOST_BYTES) {
      List<Outcome> left = new ArrayList<>(send(outcomes.subList(0, outcomes.size() / 2)));
      left.addAll(send(outcomes.subList(outcomes.size() / 2, outcomes.size())));
      return left;
    }
    List<String> objects = outcomes.stream().map(leftovers::firstValue).map(Outcome::json).toList();
    HttpRequest.Builder request = HttpRequest.newBuilder().timeout(Duration.ofSeconds(15))
        .header("Content-Type", "application/json").header("Ebb-Session", "1")
        .POST(HttpRequest.BodyPublishers.ofString("{\"outcomes\":[" + String.join(",", objects) + "]}"));
    try {
      HttpResponse<byte[]> answer = agent.send("/v1/outcomes", request);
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
    } catch (IOException | InterruptedException | RuntimeException error) {
      Background.LOG.log(Level.WARNING, "ebb: the ledger has not taken {0} outcomes: {1}", outcomes.size(), error);
      return outcomes;
    }
  }
}
