package io.github.lanternfeed.ebb;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps a client's unanswered outcomes in a file, so that they outlive the process however it ends.
 *
 * <p>Only its own thread touches the disk, so one that is slow or hangs holds a caller briefly, and then no more.
 */
final class Spool {
  /** Makes the spool's next file. */
  interface Maker {
    SpoolFile newFile() throws IOException;
  }

  /** A line to write. An empty one asks for the file to be brought up to date. */
  private record Note(String line, CountDownLatch written) {}

  /** A sound disk takes a write in this time. Only tests change these two. */
  private static volatile long usualWait = TimeUnit.MILLISECONDS.toNanos(1);
  private static volatile long longestWait = TimeUnit.MILLISECONDS.toNanos(50);
  /** All waits beyond the usual share this much, which returns at a thousandth of the time that passes. */
  private static final long MOST_CREDIT = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int TIME_PER_CREDIT = 1000;
  /** A file with nothing left is deleted after so long, and a disk that fails is tried again. */
  private static final long IDLE = TimeUnit.SECONDS.toNanos(1);
  /** A file is not written anew for so few answered lines. */
  private static final int STALE_LINES = 2000;

  private final Maker maker;
  private final Collection<Outcome> waiting;
  private final BlockingQueue<Note> inbox = new LinkedBlockingQueue<>();
  private final AtomicBoolean writing = new AtomicBoolean();
  /** The last write that a caller gave up. */
  private volatile CountDownLatch overdue = new CountDownLatch(0);
  private volatile long credit = MOST_CREDIT;
  private volatile long credited = System.nanoTime();
  private volatile boolean released;

  // Only the writer sets these.
  private volatile Path wholeIn;
  private SpoolFile file;
  private int lines;
  private boolean failing;
  private long failedAt;

  Spool(Maker maker, Collection<Outcome> waiting) {
    this.maker = maker;
    this.waiting = waiting;
  }

  /** Returns once the kernel has an outcome that waits, or when that takes too long. */
  void keep(Outcome outcome) {
    CountDownLatch written = submit(outcome.line());
    long began = System.nanoTime();
    long allowed = Math.min(credit + (began - credited) / TIME_PER_CREDIT, MOST_CREDIT);
    if (allowed <= 0 || overdue.getCount() > 0) {
      return;
    }
    if (!await(written, longestWait)) {
      overdue = written;
    }
    long waited = Math.min(System.nanoTime() - began, longestWait);
    credited = began;
    credit = allowed - Math.max(waited - usualWait, 0);
  }

  /** Brings the file up to date, and returns it if it has all that waits. */
  Optional<Path> settle() {
    boolean inUse = writing.get() || !waiting.isEmpty();
    return inUse && await(submit(""), IDLE) ? Optional.ofNullable(wholeIn) : Optional.empty();
  }

  /** From now on, a file that is up to date is left for other clients to send. */
  void release() {
    released = true;
  }

  /** An earlier interrupt does not shorten it, since a pool that is shut down interrupts its last requests. */
  private static boolean await(CountDownLatch latch, long nanos) {
    boolean interrupted = Thread.interrupted();
    try {
      return latch.await(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException hurried) {
      interrupted = true;
      return false;
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private CountDownLatch submit(String line) {
    Note note = new Note(line, new CountDownLatch(1));
    inbox.add(note);
    if (writing.compareAndSet(false, true)) {
      Background.start(this::writeAll, noThread -> writing.set(false));
    }
    return note.written;
  }

  private void writeAll() {
    do {
      try {
        do {
          writeNext();
        } while (file != null || failing);
      } catch (InterruptedException ignored) {
        // The next outcome starts another writer.
      } finally {
        writing.set(false);
      }
    } while (!inbox.isEmpty() && writing.compareAndSet(false, true));
  }

  private void writeNext() throws InterruptedException {
    List<Note> notes = new ArrayList<>();
    Note first = inbox.poll(IDLE, TimeUnit.NANOSECONDS);
    if (first != null) {
      notes.add(first);
      inbox.drainTo(notes);
    }
    boolean tidy = notes.isEmpty();
    StringBuilder text = new StringBuilder();
    for (Note note : notes) {
      text.append(note.line);
      tidy |= note.line.isEmpty();
    }
    try {
      lines += notes.size();
      update(text, tidy);
    } catch (IOException error) {
      noteFailure(error);
    } finally {
      if (tidy && released) {
        letGo();
      }
      for (Note note : notes) {
        note.written.countDown();
      }
    }
  }

  private void noteFailure(IOException error) {
    if (!failing) {
      Background.LOG.log(Level.ERROR, "ebb: outcomes are only in memory, as EBB_SPOOL cannot be written: " + error);
    }
    wholeIn = null;
    failing = true;
    failedAt = System.nanoTime();
  }

  private void update(CharSequence text, boolean tidy) throws IOException {
    if (file != null && !failing) {
      file.append(text);
      if (lines > 2 * waiting.size() + STALE_LINES || tidy && waiting.isEmpty() || !Files.exists(file.path())) {
        replaceFile();
      }
    } else if (!failing || tidy || System.nanoTime() - failedAt >= IDLE) {
      replaceFile();
    }
  }

  private void replaceFile() throws IOException {
    lines = 0;
    SpoolFile fresh = waiting.isEmpty() ? null : maker.newFile();
    SpoolFile unwanted = fresh;
    try {
      if (fresh != null) {
        lines = fresh.appendAll(waiting);
        wholeIn = fresh.path();
      }
      unwanted = file;
      file = fresh;
      failing = false;
    } finally {
      try (SpoolFile closing = unwanted) {
        if (closing != null) {
          Files.deleteIfExists(closing.path());
        }
      }
    }
  }

  private void letGo() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException error) {
      noteFailure(error);
    }
    file = null;
    failing = false;
  }
}
