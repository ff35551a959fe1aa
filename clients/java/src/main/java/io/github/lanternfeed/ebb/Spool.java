package io.github.lanternfeed.ebb;

import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Files of the outcomes that processes could not send before they ended. A file is locked while it may still grow. */
final class Spool {
  /** A second channel to one of this JVM's own files would undo its lock. */
  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  private final String prefix;
  private final Path folder;
  private final boolean stated;
  private Path path;
  private FileOutputStream file;

  Spool(String destination) {
    prefix = destination.replaceAll("\\W", "_") + "-";
    String setting = System.getenv().getOrDefault("EBB_SPOOL", "");
    stated = !setting.isBlank();
    String own = "ebb-outcomes-" + System.getProperty("user.name").replaceAll("\\W", "_");
    folder = stated ? Path.of(setting) : Path.of(System.getProperty("java.io.tmpdir"), own);
  }

  synchronized void save(List<String> outcomes) {
    try {
      if (file == null) {
        open();
      }
      file.write((String.join("\n", outcomes) + "\n").getBytes(StandardCharsets.US_ASCII));
    } catch (IOException error) {
      Background.LOG.log(Level.ERROR, "ebb: {0} outcomes could be neither sent nor saved: {1}", outcomes.size(), error);
    }
  }

  private void open() throws IOException {
    Path part = Files.createTempFile(Files.createDirectories(folder), prefix, ".part");
    if (!stated && !Files.getOwner(part).equals(Files.getOwner(folder, LinkOption.NOFOLLOW_LINKS))) {
      throw new IOException(folder + " belongs to another user; set EBB_SPOOL");
    }
    path = folder.resolve(part.getFileName().toString().replace(".part", ".jsonl"));
    OPEN.add(path);
    FileOutputStream opened = new FileOutputStream(part.toFile());
    opened.getChannel().tryLock();
    Files.move(part, path);
    file = opened;
    Background.LOG.log(Level.WARNING, "ebb: leaving outcomes in {0}, for the next process to send", path);
  }

  /** Lets others send what has been saved. The end of the process does the same. */
  synchronized void release() {
    if (file != null) {
      try {
        file.close();
      } catch (IOException error) {
        Background.LOG.log(Level.ERROR, "ebb: cannot close {0}: {1}", path, error);
      }
      file = null;
      OPEN.remove(path);
    }
  }

  /** Gives each finished file's outcomes to send, and deletes the file if that returns true. */
  void drain(Predicate<List<String>> send) {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, prefix + "*.jsonl")) {
      for (Path each : files) {
        if (OPEN.add(each)) {
          drain(each, send);
          OPEN.remove(each);
        }
      }
    } catch (IOException | DirectoryIteratorException ignored) {
      // Nothing has been saved there.
    }
  }

  private static void drain(Path saved, Predicate<List<String>> send) {
    try (FileChannel in = FileChannel.open(saved, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      if (in.tryLock() != null) {
        String text = new String(Channels.newInputStream(in).readAllBytes(), StandardCharsets.US_ASCII);
        if (send.test(text.substring(0, text.lastIndexOf('\n') + 1).lines().toList())) { // A kill may cut a line.
          Files.delete(saved);
        }
      }
    } catch (NoSuchFileException ignored) {
      // Another process has sent it.
    } catch (IOException error) {
      Background.LOG.log(Level.ERROR, "ebb: cannot send the outcomes in {0}: {1}", saved, error);
    }
  }
}
