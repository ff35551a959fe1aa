package io.github.lanternfeed.ebb;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** The first value of each outcome that is in a left-over file, or waits in any client of one spool's folder. */
final class FirstValues {
  /** A file can be open only once, so learning must not hide it from sending. */
  private final Mutex opening = new Mutex();
  /** The size of each file when it was read, and the earliest of their values. */
  private final Map<Path, Long> learned = new HashMap<>();
  private final Earliest earliest = new Earliest();
  private final List<Map<String, Outcome>> waiting = new CopyOnWriteArrayList<>();
  private volatile long readAt = System.nanoTime();

  void follow(Map<String, Outcome> ofAClient) {
    waiting.add(ofAClient);
  }

  void forget(Map<String, Outcome> ofAClient) {
    waiting.removeIf(each -> each == ofAClient);
  }

  /** Returns the outcome, with an earlier value if one is known. */
  Outcome of(Outcome outcome) {
    Outcome first = earliest.of(outcome);
    for (Map<String, Outcome> ofAClient : waiting) {
      Outcome other = ofAClient.get(outcome.key());
      first = other != null && other.micros() < first.micros() ? other : first;
    }
    return first;
  }

  /** Says when a batch was last read. */
  long readAt() {
    return readAt;
  }

  /** Reads the files that are new or have grown. Files overlap in time, so no order of sending them would do. */
  void learn(Supplier<List<Path>> files, boolean onlyIfLeftOver) {
    opening.run(() -> files.get().forEach(path -> learn(path, onlyIfLeftOver)));
  }

  private void learn(Path path, boolean onlyIfLeftOver) {
    try (SpoolFile file = SpoolFile.open(path)) {
      if (file == null || onlyIfLeftOver && !file.isLeftOver() || learned.getOrDefault(path, -1L) == file.size()) {
        return;
      }
      learned.put(path, file.size());
      while (earliest.size() < Outcomes.MOST_WAITING) {
        List<SpoolFile.Line> batch = file.nextBatch();
        if (batch.isEmpty()) {
          return;
        }
        SpoolFile.outcomesIn(batch).forEach(earliest::note);
        readAt = System.nanoTime();
      }
    } catch (IOException | OutOfMemoryError ignored) {
      // Sending it reports that.
    }
  }

  /** Forgets the files that have gone, learns the rest, and returns those. */
  List<Path> bringUpToDate(Supplier<List<Path>> files) {
    return opening.get(() -> {
      List<Path> paths = files.get();
      if (learned.keySet().retainAll(Set.copyOf(paths)) && earliest.size() >= Outcomes.MOST_WAITING) {
        learned.clear(); // Or one file that stays would keep the room that the others have taken.
      }
      if (learned.isEmpty()) {
        earliest.clear();
      }
      paths.forEach(path -> learn(path, true));
      return paths;
    });
  }

  /** Opens a file to send it, once it is known, since no other client of the process can then read it. */
  SpoolFile open(Path path) throws IOException {
    try {
      return opening.get(() -> {
        try {
          learn(path, true);
          return SpoolFile.open(path);
        } catch (IOException error) {
          throw new UncheckedIOException(error);
        }
      });
    } catch (UncheckedIOException wrapped) {
      throw wrapped.getCause();
    }
  }
}
