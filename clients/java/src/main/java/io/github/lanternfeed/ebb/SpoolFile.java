package io.github.lanternfeed.ebb;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** An open spool file. A writer locks all of its file, and a sender locks the first byte of a left-over one. */
final class SpoolFile implements Closeable {
  /** A line of the file, and where it begins. */
  record Line(long at, String text) {}

  /** So much is read or written at a time, since a file may not fit in the heap. No outcome's line is as long. */
  private static final int BLOCK = 1 << 16;

  private final Path path;
  private FileChannel channel;
  private long readTo;

  private SpoolFile(Path path) {
    this.path = path;
  }

  /**
   * Closing any channel to a file ends the process's lock on it, so none is opened twice. A system property says that
   * it is open, since each class loader would have its own copy of a static field.
   */
  private static String markOf(Path path) {
    return "ebb.spool.".concat(path.getFileName().toString());
  }

  /** Makes a file, which gets its name once it is locked. */
  static SpoolFile create(Path path, FileAttribute<?>... attributes) throws IOException {
    System.setProperty(markOf(path), "open");
    SpoolFile file = new SpoolFile(path);
    Path part = path.resolveSibling(path.getFileName().toString().concat(".part"));
    try {
      Set<StandardOpenOption> anew = Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      file.channel = FileChannel.open(part, anew, attributes);
      file.tryLock(0, Long.MAX_VALUE, false);
      Files.move(part, path);
      return file;
    } catch (IOException error) {
      file.close();
      throw error;
    }
  }

  /** Returns null if this process has the file open already. */
  static SpoolFile open(Path path) throws IOException {
    if (System.getProperties().putIfAbsent(markOf(path), "open") != null) {
      return null;
    }
    SpoolFile file = new SpoolFile(path);
    try {
      file.channel =
          FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
      return file;
    } catch (IOException error) {
      file.close();
      throw error;
    }
  }

  Path path() {
    return path;
  }

  long size() throws IOException {
    return channel.size();
  }

  /** Returns whether the file is left over, and if so keeps other processes from sending it. */
  boolean claim() throws IOException {
    return tryLock(0, 1, false);
  }

  /** Returns whether the file has no writer. Another process may be sending it. */
  boolean isLeftOver() throws IOException {
    return tryLock(1, 1, true);
  }

  private boolean tryLock(long start, long length, boolean shared) throws IOException {
    try {
      return channel.tryLock(start, length, shared) != null;
    } catch (OverlappingFileLockException byThisProcess) { // A host may have replaced the system properties.
      return false;
    }
  }

  /** Returns the next whole lines that are not struck out, or none at the end. A kill may have cut the last. */
  List<Line> nextBatch() throws IOException {
    List<Line> lines = new ArrayList<>();
    while (lines.size() < Outcomes.BATCH) {
      String block = blockAt(readTo);
      int end = block.indexOf('\n');
      if (end < 0 && block.length() < BLOCK) {
        break;
      } else if (end < 0) { // It is damage.
        lines.add(new Line(readTo, block));
        readTo += BLOCK;
      }
      for (int at = 0; end >= 0 && lines.size() < Outcomes.BATCH; at = end + 1, end = block.indexOf('\n', at)) {
        String line = block.substring(at, end);
        if (!line.isBlank()) {
          lines.add(new Line(readTo, line));
        }
        readTo += line.length() + 1;
      }
    }
    return lines;
  }

  /** Leaves out the lines that are damaged. */
  static List<Outcome> outcomesIn(List<Line> lines) {
    return lines.stream().map(line -> Outcome.parse(line.text().strip())).flatMap(Optional::stream).toList();
  }

  private String blockAt(long at) throws IOException {
    byte[] block = Channels.newInputStream(channel.position(at)).readNBytes(BLOCK);
    return new String(block, StandardCharsets.ISO_8859_1);
  }

  /** Puts spaces over lines that have been answered, so that the next process goes on where this one ends. */
  void strikeOut(List<Line> lines) throws IOException {
    if (!path.toString().endsWith(".outcomes")) { // Version 0.4 may yet read its own files.
      return;
    }
    long lastRecord = Files.getLastModifiedTime(path).toMillis();
    for (Line line : lines) {
      channel.position(line.at());
      append(" ".repeat(line.text().length()));
    }
    path.toFile().setLastModified(lastRecord); // Files are ordered by it. The method of Files would end the lock.
  }

  /** Returns how many it has written. */
  int appendAll(Iterable<Outcome> outcomes) throws IOException {
    StringBuilder text = new StringBuilder();
    int count = 0;
    for (Outcome outcome : outcomes) {
      count++;
      if (text.append(outcome.line()).length() >= BLOCK) {
        append(text);
        text.setLength(0);
      }
    }
    append(text);
    return count;
  }

  void append(CharSequence lines) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(lines.toString().getBytes(StandardCharsets.US_ASCII));
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      if (channel != null) {
        channel.close();
      }
    } finally {
      System.clearProperty(markOf(path));
    }
  }
}
