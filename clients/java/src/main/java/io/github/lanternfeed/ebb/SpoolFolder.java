package io.github.lanternfeed.ebb;

import io.github.lanternfeed.ebb.SpoolPlace.Kind;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * EBB_SPOOL, or else the first of the user's state folder, /var/tmp and the temporary folder that can be written.
 * Files in any of them are sent, whichever is in use.
 */
final class SpoolFolder {
  private static final SpoolFolder OF_THIS_PROCESS =
      of(System.getenv(), Path.of("/var/tmp"), Path.of(System.getProperty("java.io.tmpdir")));

  private final List<SpoolPlace> toWrite;
  private final List<SpoolPlace> toRead;
  private final AtomicBoolean warned = new AtomicBoolean();
  private final FirstValues firstValues = new FirstValues();

  SpoolFolder(Path path, boolean stated) {
    toWrite = List.of(new SpoolPlace(path, stated ? Kind.STATED : Kind.PUBLIC));
    toRead = toWrite;
  }

  private SpoolFolder(List<SpoolPlace> toWrite, List<SpoolPlace> toRead) {
    this.toWrite = toWrite;
    this.toRead = toRead;
  }

  /** All of a process's clients get the same one, and so share what they know of its files. */
  static SpoolFolder fromEnvironment() {
    return OF_THIS_PROCESS;
  }

  static SpoolFolder of(Map<String, String> environment, Path varTmp, Path temporary) {
    String own = "ebb-outcomes-" + System.getProperty("user.name").replaceAll("\\W", "_");
    SpoolPlace old = new SpoolPlace(temporary.resolve(own), Kind.PUBLIC);
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    String state = environment.getOrDefault("XDG_STATE_HOME", "");
    List<SpoolPlace> places = new ArrayList<>();
    try {
      Path inState = (state.isEmpty() ? Path.of(home, ".local", "state") : Path.of(state)).resolve("ebb/outcomes");
      if (inState.isAbsolute()) {
        places.add(new SpoolPlace(inState, Kind.HOME));
      }
    } catch (InvalidPathException ignored) {
      // The locale cannot spell it.
    }
    places.add(new SpoolPlace(varTmp.resolve(own), Kind.PUBLIC));
    places.add(old);
    String setting = environment.getOrDefault("EBB_SPOOL", "");
    if (setting.isBlank()) {
      return new SpoolFolder(places, places);
    }
    SpoolPlace stated = new SpoolPlace(Path.of(setting), Kind.STATED);
    places.add(0, stated);
    return new SpoolFolder(List.of(stated), places);
  }

  FirstValues firstValues() {
    return firstValues;
  }

  SpoolFile newFile() throws IOException {
    int last = toWrite.size() - 1;
    for (SpoolPlace better : toWrite.subList(0, last)) {
      try {
        return better.newFile();
      } catch (IOException error) {
        if (better.isThere() && !warned.getAndSet(true)) {
          Background.LOG.log(Level.WARNING, "ebb: outcomes wait elsewhere, after " + error + ". Set EBB_SPOOL");
        }
      }
    }
    SpoolFile file = toWrite.get(last).newFile();
    if (last > 0 && !warned.getAndSet(true)) {
      Background.LOG.log(Level.WARNING,
          "ebb: outcomes wait in " + file.path().getParent() + ", which a restart may empty. Set EBB_SPOOL");
    }
    return file;
  }

  /** Lists the files by their last records. */
  List<Path> files() throws IOException {
    Map<Path, FileTime> found = new TreeMap<>();
    for (SpoolPlace place : toRead) {
      place.addFiles(found);
    }
    return found.keySet().stream().sorted(Comparator.comparing(found::get)).toList();
  }
}
