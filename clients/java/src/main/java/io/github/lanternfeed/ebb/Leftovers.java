package io.github.lanternfeed.ebb;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Sends the outcomes that other processes have left in the spool's folder, on a thread of its own. */
final class Leftovers {
  /** Batches are spaced, so that a backlog does not crowd out baseline. */
  private static final long MILLIS_A_BATCH = 100;
  private static final long LOOK_EVERY_SECONDS = 10;

  private final SpoolFolder folder;
  private final Predicate<List<Outcome>> sendWhole;
  private final FirstValues firstValues;
  private final CountDownLatch known = new CountDownLatch(1);
  private final Semaphore lookNow = new Semaphore(0);
  private volatile boolean closed;
  private volatile CountDownLatch nextTry = new CountDownLatch(1);
  private volatile CountDownLatch caughtUp = new CountDownLatch(0);
  private volatile long catchingUpToMicros;
  private volatile CountDownLatch hurried = new CountDownLatch(1);
  /** When a batch last came back. */
  private volatile long moved = System.nanoTime();

  Leftovers(SpoolFolder folder, Predicate<List<Outcome>> sendWhole) {
    this.folder = folder;
    this.sendWhole = sendWhole;
    firstValues = folder.firstValues();
  }

  /** Keeps an outcome from overtaking an earlier value for it. */
  Outcome firstValue(Outcome outcome) {
    return firstValues.of(outcome);
  }

  /** Waits until earlier processes' values are known, unless no batch is read for stall nanoseconds. */
  void awaitKnown(long stall) throws InterruptedException {
    awaitReading(known, stall);
    known.countDown(); // Nobody waits twice for a disk that hangs.
  }

  private void awaitReading(CountDownLatch done, long stall) throws InterruptedException {
    for (long wait = stall; wait > 0 && !done.await(wait, TimeUnit.NANOSECONDS); ) {
      wait = moved() + stall - System.nanoTime();
    }
  }

  /** Reads what others had left when a batch was recorded. Nobody waits twice for a disk that hangs. */
  void catchUp(List<Outcome> batch, long stall) throws InterruptedException {
    if (caughtUp.getCount() > 0 || batch.stream().allMatch(outcome -> outcome.micros() < catchingUpToMicros)) {
      return;
    }
    CountDownLatch done = new CountDownLatch(1);
    caughtUp = done;
    catchingUpToMicros = Outcome.nowMicros();
    Background.start(() -> {
      try {
        firstValues.learn(this::files, true);
      } finally {
        done.countDown();
      }
    }, noThread -> done.countDown());
    awaitReading(done, stall);
  }

  /** Lifts the pace, and waits for a new try of all files, unless no batch comes back for stall nanoseconds. */
  void hurry(long giveUp, long stall) throws InterruptedException {
    moved = System.nanoTime();
    CountDownLatch tried = nextTry;
    hurried.countDown();
    lookSoon();
    try {
      long wait;
      do {
        wait = Math.min(giveUp - System.nanoTime(), moved() + stall - System.nanoTime());
      } while (wait > 0 && !closed && !tried.await(wait, TimeUnit.NANOSECONDS));
    } finally {
      hurried = new CountDownLatch(1);
    }
  }

  /** Says when a batch was last read, or came back. */
  long moved() {
    long read = firstValues.readAt();
    return read - moved > 0 ? read : moved;
  }

  void lookSoon() {
    lookNow.release();
  }

  void close() {
    closed = true;
    lookSoon();
  }

  void keepLooking() {
    learn();
    try {
      for (long retry = 1; !closed; lookNow.drainPermits()) {
        CountDownLatch tried = nextTry;
        nextTry = new CountDownLatch(1);
        boolean noneLeft = sendAll();
        tried.countDown();
        lookNow.tryAcquire(noneLeft ? LOOK_EVERY_SECONDS : retry, TimeUnit.SECONDS);
        retry = noneLeft ? 1 : Math.min(2 * retry, LOOK_EVERY_SECONDS);
      }
    } catch (InterruptedException ignored) {
      // Only a host that unloads the client interrupts its threads.
    }
  }

  /** Reads every file that is there when this client begins. */
  void learn() {
    firstValues.learn(this::files, false);
    known.countDown();
  }

  private List<Path> files() {
    try {
      return folder.files();
    } catch (IOException error) {
      if (known.getCount() > 0) {
        Background.LOG.log(Level.ERROR, "ebb: cannot look for saved outcomes in EBB_SPOOL: " + error);
      }
      return List.of();
    }
  }

  /** Tries each file once, and returns whether none is left. One stays until the ledger has answered for all of it. */
  boolean sendAll() throws InterruptedException {
    boolean left = false;
    for (Path path : firstValues.bringUpToDate(this::files)) {
      try (SpoolFile file = firstValues.open(path)) {
        left |= file != null && file.claim() && !send(file);
      } catch (NoSuchFileException ignored) {
        // Another process has sent it.
      } catch (IOException | OutOfMemoryError error) {
        Background.LOG.log(Level.ERROR, "ebb: cannot send the outcomes in {0}: {1}", path, error);
      }
    }
    return !left;
  }

  private boolean send(SpoolFile file) throws IOException, InterruptedException {
    boolean whole = true;
    for (List<SpoolFile.Line> batch = file.nextBatch(); !batch.isEmpty(); batch = file.nextBatch()) {
      whole &= !closed && sendBatch(file, batch);
      moved = System.nanoTime();
      hurried.await(MILLIS_A_BATCH * batch.size() / Outcomes.BATCH, TimeUnit.MILLISECONDS);
    }
    if (whole) {
      Files.deleteIfExists(file.path());
    }
    return whole;
  }

  private boolean sendBatch(SpoolFile file, List<SpoolFile.Line> lines) {
    List<Outcome> outcomes = SpoolFile.outcomesIn(lines);
    if (!outcomes.isEmpty() && !sendWhole.test(outcomes)) {
      return false;
    }
    if (outcomes.size() < lines.size()) {
      int damaged = lines.size() - outcomes.size();
      Background.LOG.log(Level.ERROR, "ebb: {0} outcomes in {1} are damaged, and lost", damaged, file.path());
    }
    try {
      file.strikeOut(lines);
    } catch (IOException ignored) {
      // They are then sent again, which is safe.
    }
    return true;
  }
}
