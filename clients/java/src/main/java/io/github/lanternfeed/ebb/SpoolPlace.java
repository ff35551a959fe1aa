package io.github.lanternfeed.ebb;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/** One place for spool files. */
final class SpoolPlace {
  /** The user has chosen what a stated name or one at home leads to. A public one must be the user's own folder. */
  enum Kind { STATED, HOME, PUBLIC }

  /** The second kind is that of 0.4. */
  private static final Pattern SPOOL_FILE = Pattern.compile("\\d+-[0-9a-f]+\\.outcomes|\\w+_\\d+-\\d+\\.jsonl");
  private static final boolean POSIX = FileSystems.getDefault().supportedFileAttributeViews().contains("posix");

  private final Path path;
  private final Kind kind;
  private volatile UserPrincipal self;

  SpoolPlace(Path path, Kind kind) {
    this.path = path.toAbsolutePath();
    this.kind = kind;
  }

  boolean isThere() {
    return Files.exists(path, LinkOption.NOFOLLOW_LINKS);
  }

  SpoolFile newFile() throws IOException {
    return SpoolFile.create(makePlace().resolve(uniqueName().concat(".outcomes")), permitting("rw-------"));
  }

  private static String uniqueName() {
    String random = Long.toHexString(ThreadLocalRandom.current().nextLong());
    return String.join("-", Long.toString(System.currentTimeMillis() * 1000), random);
  }

  private static FileAttribute<?>[] permitting(String mode) {
    FileAttribute<?> permissions = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
    return POSIX ? new FileAttribute<?>[] {permissions} : new FileAttribute<?>[0];
  }

  /** Any user can take a name in a temporary folder, so there are further ones. */
  private Path place(int taken) {
    return taken == 0 ? path : path.resolveSibling(path.getFileName() + "." + taken);
  }

  private Path makePlace() throws IOException {
    if (kind != Kind.PUBLIC) {
      return Files.isDirectory(path) ? path : Files.createDirectories(path, permitting("rwx------"));
    }
    if (!Files.isDirectory(path.getParent())) {
      Files.createDirectories(path.getParent(), permitting("rwx------"));
    }
    for (int taken = 0; ; taken++) {
      try {
        return Files.createDirectory(place(taken), permitting("rwx------"));
      } catch (FileAlreadyExistsException there) {
        if (isOwnFolder(place(taken))) {
          return place(taken);
        }
      }
    }
  }

  private boolean isOwnFolder(Path folder) throws IOException {
    return Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS) && isOwn(folder);
  }

  private boolean isOwn(Path file) throws IOException {
    if (self == null) { // A container's user may have no name.
      Path probe = Files.createFile(file.resolveSibling(uniqueName()));
      self = Files.getOwner(probe);
      Files.delete(probe);
    }
    return Files.getOwner(file, LinkOption.NOFOLLOW_LINKS).equals(self);
  }

  /** Adds each file with the time of its last record. Where anyone may write, it takes only this user's. */
  void addFiles(Map<Path, FileTime> found) throws IOException {
    try {
      if (kind != Kind.PUBLIC && Files.exists(path)) {
        list(path, found);
      }
      for (int taken = 0; kind == Kind.PUBLIC && Files.exists(place(taken), LinkOption.NOFOLLOW_LINKS); taken++) {
        if (isOwnFolder(place(taken))) {
          list(place(taken), found);
        }
      }
    } catch (IOException error) {
      if (kind == Kind.STATED) { // A default that cannot be used must not hide the others.
        throw error;
      }
    }
  }

  private void list(Path link, Map<Path, FileTime> found) throws IOException {
    Path folder = link.toRealPath(); // Two places may be one folder.
    boolean open = POSIX && Files.getPosixFilePermissions(folder).contains(PosixFilePermission.OTHERS_WRITE);
    DirectoryStream.Filter<Path> named = file -> SPOOL_FILE.matcher(file.getFileName().toString()).matches();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, named)) {
      for (Path file : files) {
        try {
          if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) && (!open || isOwn(file))) {
            found.put(file, Files.getLastModifiedTime(file));
          }
        } catch (NoSuchFileException ignored) {
          // It has been sent.
        }
      }
    } catch (DirectoryIteratorException error) {
      throw error.getCause();
    }
  }
}
