package io.github.lanternfeed.ebb;

import static io.github.lanternfeed.ebb.ClientTest.PATIENCE;
import static io.github.lanternfeed.ebb.ClientTest.check;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Tests of the way from {@code record} to the ledger. Each has a spool of its own. */
final class OutcomesTest {
  private final BlockingQueue<String> bodies = new LinkedBlockingQueue<>();
  private final Path folder;
  private HttpServer ledger;
  private Outcomes outcomes;

  private OutcomesTest(Path folder) throws IOException {
    this.folder = Files.createDirectory(folder);
  }

  public static void main(String[] args) throws Exception {
    System.setProperty("java.util.concurrent.ForkJoinPool.common.parallelism", "3");
    for (Method method : OutcomesTest.class.getDeclaredMethods()) {
      if (method.getName().startsWith("test")) {
        new OutcomesTest(Path.of(args[0], method.getName())).run(method);
      }
    }
  }

  private void run(Method test) throws Exception {
    try {
      test.invoke(this);
      if (outcomes != null) {
        outcomes.close();
      }
      System.out.println("ok " + test.getName());
    } finally {
      Optional.ofNullable(ledger).ifPresent(server -> server.stop(0));
    }
  }

  private String startLedger(String... firstAnswers) throws IOException {
    ledger = ClientTest.ledger(0, bodies, firstAnswers);
    return "127.0.0.1:" + ledger.getAddress().getPort();
  }

  private void start(String... firstAnswers) throws IOException {
    outcomes = new Outcomes(new Agent(startLedger(firstAnswers)), new SpoolFolder(folder, true));
  }

  private void expect(String... objects) throws InterruptedException {
    check(bodies.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS), "{\"outcomes\":[" + String.join(",", objects) + "]}");
  }

  private static String one(String token) {
    return "{\"token\":\"" + token + "\",\"outcome\":1.0}";
  }

  void testTheSpoolFileOf04IsSentWholeToAnotherAddressUntilItIsTaken() throws Exception {
    Path old = Path.of("../testdata/spool-0.4/127_0_0_1_7440-13702810253941677996.jsonl");
    Files.copy(old, folder.resolve(old.getFileName()));
    start("away");
    for (int tries = 0; tries < 2; tries++) {
      expect(Files.readAllLines(old).toArray(String[]::new));
    }
  }

  private void save(String name, int count) throws IOException {
    Files.write(folder.resolve(name), IntStream.range(0, count).mapToObj(at -> "1 " + one(name + at)).toList());
  }

  /** Is one process's whole try at the folder, in which the ledger answers as told. It gives each batch's first key. */
  private List<String> batchesSent(Predicate<Integer> isAnswered) throws InterruptedException {
    List<String> sent = new CopyOnWriteArrayList<>();
    Leftovers leftovers = new Leftovers(
        new SpoolFolder(folder, true), batch -> sent.add(batch.get(0).json()) && isAnswered.test(sent.size() - 1));
    Thread looking = new Thread(leftovers::keepLooking);
    looking.start();
    leftovers.hurry(System.nanoTime() + PATIENCE.toNanos(), PATIENCE.toNanos());
    leftovers.close();
    looking.join();
    return sent.stream().distinct().toList(); // A second try may have begun.
  }

  void testASavedBacklogGoesOnWhereTheLastProcessHasLeftIt() throws Exception {
    save("1-a.outcomes", 3 * Outcomes.BATCH + 1);
    save("2-a.outcomes", 1);
    check(batchesSent(batch -> batch == 0 || batch == 2).size(), 5);
    check(batchesSent(batch -> true), List.of(one("1-a.outcomes1000"), one("1-a.outcomes3000"), one("2-a.outcomes0")));
    check(new SpoolFolder(folder, true).files(), List.of());
  }

  void testFilesGoInTheOrderOfTheirLastRecordsAlsoOnceOneIsPartlySent() throws Exception {
    save("2-a.outcomes", 2 * Outcomes.BATCH);
    save("1-a.outcomes", 1);
    Path brief = Files.setLastModifiedTime(folder.resolve("2-a.outcomes"), FileTime.fromMillis(3000));
    Path longLived = Files.setLastModifiedTime(folder.resolve("1-a.outcomes"), FileTime.fromMillis(4000));
    batchesSent(batch -> batch == 0);
    check(new SpoolFolder(folder, true).files(), List.of(brief, longLived));
  }

  void testARunningProcessSendsTheFirstValueInFilesThatOthersLeave() throws Exception {
    Path first = Files.writeString(folder.resolve("1-a.outcomes"), "");
    Path later = folder.resolve("2-a.outcomes");
    List<Outcome> sent = new CopyOnWriteArrayList<>();
    Leftovers leftovers = new Leftovers(new SpoolFolder(folder, true), sent::addAll);
    leftovers.learn();
    Files.writeString(first, "1 {\"token\":\"t\",\"outcome\":1}\n");
    Files.writeString(later, "2 {\"token\":\"t\",\"outcome\":2}\n");
    Files.setLastModifiedTime(later, FileTime.fromMillis(3000));
    check(leftovers.sendAll(), true);
    check(sent.stream().map(leftovers::firstValue).map(Outcome::value).toList(), List.of("1", "1"));
  }

  /** Writes a first value, and holds its file as its writer or as a sender until its input ends. */
  static final class Holder {
    public static void main(String[] args) throws IOException {
      Path path = Path.of(args[0]);
      SpoolFile file = SpoolFile.create(path);
      file.append("1 {\"token\":\"t\",\"outcome\":1}\n");
      if (args[1].equals("sends")) {
        file.close();
        file = SpoolFile.open(path);
        check(file.claim(), true);
      }
      System.out.println("held");
      System.in.read();
      file.close();
    }
  }

  private List<String> valuesSentBesideAProcessThat(String does) throws Exception {
    List<Outcome> sent = new CopyOnWriteArrayList<>();
    Leftovers leftovers = new Leftovers(new SpoolFolder(folder, true), sent::addAll);
    leftovers.learn();
    Process other = java(Holder.class.getName(), folder.resolve("1-a.outcomes").toString(), does).start();
    try {
      check(other.inputReader().lines().anyMatch("held"::equals), true);
      Files.writeString(folder.resolve("2-a.outcomes"), "2 {\"token\":\"t\",\"outcome\":2}\n");
      check(leftovers.sendAll(), true);
    } finally {
      other.destroyForcibly().waitFor();
    }
    return sent.stream().map(leftovers::firstValue).map(Outcome::value).toList();
  }

  void testTheFirstValueIsReadFromAFileThatAnotherProcessIsSending() throws Exception {
    check(valuesSentBesideAProcessThat("sends"), List.of("1"));
  }

  void testTheFirstValueIsReadFromAFileThatAnotherClientOfTheProcessIsSending() throws Exception {
    SpoolFolder shared = new SpoolFolder(folder, true);
    List<Outcome> sent = new CopyOnWriteArrayList<>();
    Leftovers second = new Leftovers(shared, sent::addAll);
    second.learn();
    leave("1-a.outcomes", one("t"));
    List<String> values = new CopyOnWriteArrayList<>();
    new Leftovers(shared, batch -> {
      try {
        Files.writeString(folder.resolve("2-a.outcomes"), "2 {\"token\":\"t\",\"outcome\":2}\n");
        second.sendAll();
      } catch (IOException | InterruptedException error) {
        throw new IllegalStateException(error);
      }
      return values.addAll(sent.stream().map(second::firstValue).map(Outcome::value).toList());
    }).sendAll();
    check(values, List.of("1.0"));
    check(SpoolFolder.fromEnvironment() == SpoolFolder.fromEnvironment(), true);
  }

  void testALaterValueDoesNotOvertakeOneThatWaitsInAnotherClientOfTheProcess() throws Exception {
    SpoolFolder shared = new SpoolFolder(folder, true);
    CompletableFuture<Void> back = new CompletableFuture<>();
    HttpServer away = ClientTest.ledger(0, new LinkedBlockingQueue<>() {
      @Override
      public boolean offer(String body) {
        return back.join() == null;
      }
    });
    Outcomes first = new Outcomes(new Agent("127.0.0.1:" + away.getAddress().getPort()), shared);
    try {
      outcomes = new Outcomes(new Agent(startLedger()), shared);
      first.add("t", "", 1);
      outcomes.add("t", "", 2);
      expect(one("t"));
    } finally {
      back.complete(null);
      first.close();
      away.stop(0);
    }
  }

  private SpoolFolder defaults(Map<String, String> environment) {
    return SpoolFolder.of(environment, folder.resolve("var-tmp"), folder.resolve("tmp"));
  }

  void testTheDefaultSpoolOutlastsTheTemporaryFolder() throws Exception {
    Files.createFile(folder.resolve("unusable"));
    for (var each : Map.of("home", "home/.local/state/ebb/outcomes", "unusable", "var-tmp").entrySet()) {
      Map<String, String> environment = Map.of("HOME", folder.resolve(each.getKey()).toString());
      try (SpoolFile file = defaults(environment).newFile()) {
        check(file.path().startsWith(folder.resolve(each.getValue())), true);
        check(defaults(environment).files().contains(file.path()), true);
      }
    }
    check(Files.exists(folder.resolve("tmp")), false);
  }

  void testTheDefaultSpoolMayBeALinkAndIsSentOnceAnotherIsStated() throws Exception {
    Path volume = Files.createDirectory(folder.resolve("volume")).toRealPath();
    Files.createSymbolicLink(Files.createDirectories(folder.resolve("state/ebb")).resolve("outcomes"), volume);
    String state = folder.resolve("state").toString();
    try (SpoolFile file = defaults(Map.of("XDG_STATE_HOME", state)).newFile()) {
      for (Path stated : List.of(folder.resolve("new"), volume)) {
        check(defaults(Map.of("XDG_STATE_HOME", state, "EBB_SPOOL", stated.toString())).files(),
            List.of(volume.resolve(file.path().getFileName())));
      }
    }
  }

  void testWhat05LeftInTheTemporaryFolderIsSent() throws Exception {
    String old = "tmp/ebb-outcomes-" + System.getProperty("user.name").replaceAll("\\W", "_");
    Files.createDirectories(folder.resolve(old));
    String agent = startLedger();
    for (String setting : List.of("HOME", "EBB_SPOOL")) {
      leave(old + "/" + setting.length() + "-a.outcomes", one(setting));
      outcomes = new Outcomes(new Agent(agent), defaults(
          Map.of(setting, folder.resolve("new").toString(), "XDG_STATE_HOME", folder.resolve("state").toString())));
      expect(one(setting));
      outcomes.close();
    }
  }

  void testARunningWritersFileIsNeitherReadAgainNorSent() throws Exception {
    check(valuesSentBesideAProcessThat("writes"), List.of("2"));
  }

  void testCloseSendsWhatOthersHaveLeftSinceTheLastLook() throws Exception {
    save("1-a.outcomes", 1);
    Leftovers leftovers = new Leftovers(new SpoolFolder(folder, true), batch -> true);
    Background.thread("leftovers", leftovers::keepLooking).start();
    for (String name : List.of("2-a.outcomes", "3-a.outcomes")) {
      leftovers.hurry(System.nanoTime() + PATIENCE.toNanos(), PATIENCE.toNanos());
      check(new SpoolFolder(folder, true).files(), List.of());
      leave(name, one(name));
    }
    leftovers.close();
  }

  /** The file appears whole, since a look may be under way. */
  private void leave(String name, String outcome) throws IOException {
    Files.move(Files.writeString(folder.resolve("part"), "1 " + outcome + "\n"), folder.resolve(name));
  }

  void testALaterValueDoesNotOvertakeOneThatWasLeftSinceTheLastLook() throws Exception {
    Leftovers leftovers = new Leftovers(new SpoolFolder(folder, true), batch -> true);
    leftovers.learn();
    leave("1-a.outcomes", one("t"));
    Outcome later = Outcome.of("t", "", 2);
    leftovers.catchUp(List.of(later), PATIENCE.toNanos());
    check(leftovers.firstValue(later).json(), one("t"));
  }

  /** Another thread reads files one by one, for three times as long as a stall. */
  void testCatchingUpWaitsForAsLongAsReadingGoesOn() throws Exception {
    long stall = TimeUnit.SECONDS.toNanos(1);
    int files = 300;
    SpoolFolder spool = new SpoolFolder(folder, true);
    Leftovers leftovers = new Leftovers(spool, batch -> true);
    leftovers.learn();
    for (int at = 0; at < files; at++) {
      leave(at + "-a.outcomes", one("t" + at));
    }
    CompletableFuture<Void> reading = new CompletableFuture<>();
    List<Path> slowly = new AbstractList<>() {
      @Override
      public Path get(int at) {
        reading.complete(null);
        LockSupport.parkNanos(3 * stall / files);
        return folder.resolve(at + "-a.outcomes");
      }

      @Override
      public int size() {
        return files;
      }
    };
    Background.thread("slow disk", () -> spool.firstValues().learn(() -> slowly, true)).start();
    reading.join();
    Outcome later = Outcome.of("t" + (files - 1), "", 2);
    leftovers.catchUp(List.of(later), stall);
    boolean stalled = System.nanoTime() - leftovers.moved() >= stall; // The machine has frozen, and giving up is right.
    check(stalled || leftovers.firstValue(later).json().equals(one("t" + (files - 1))), true);
  }

  void testAFileThatStaysLeavesRoomForLaterFirstValues() throws Exception {
    Leftovers leftovers = new Leftovers(new SpoolFolder(folder, true), batch -> false);
    leave("1-a.outcomes", one("foreign"));
    save("2-a.outcomes", Outcomes.MOST_WAITING);
    leftovers.learn();
    Files.delete(folder.resolve("2-a.outcomes"));
    leave("3-a.outcomes", one("t"));
    leftovers.sendAll();
    check(leftovers.firstValue(Outcome.of("t", "", 2)).json(), one("t"));
  }

  void testReadingSavedValuesIsNoStall() throws Exception {
    save("1-a.outcomes", 1);
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    Leftovers leftovers = new Leftovers(new SpoolFolder(folder, true), batch -> answer.join());
    long before = System.nanoTime();
    Background.thread("leftovers", leftovers::keepLooking).start();
    leftovers.awaitKnown(PATIENCE.toNanos());
    check(leftovers.moved() - before > 0, true);
    leftovers.close();
    answer.complete(true);
  }

  /** Spools as many outcomes as may wait, and sends them as the next process would. */
  static final class Backlog {
    public static void main(String[] args) throws Exception {
      SpoolFolder folder = new SpoolFolder(Path.of(args[0]), true);
      Spool spool = new Spool(folder::newFile, new AbstractList<Outcome>() {
        @Override
        public Outcome get(int at) {
          return Outcome.of("t".repeat(400) + at, "", 1);
        }

        @Override
        public int size() {
          return Outcomes.MOST_WAITING;
        }
      });
      spool.release();
      spool.settle();
      LongAdder sent = new LongAdder();
      long giveUp = System.nanoTime() + 6 * PATIENCE.toNanos();
      while (sent.sum() == 0 && giveUp - System.nanoTime() > 0) { // The file may still be its writer's.
        Leftovers leftovers = new Leftovers(folder, batch -> {
          sent.add(batch.size());
          return true;
        });
        Background.thread("leftovers", leftovers::keepLooking).start();
        leftovers.hurry(giveUp, 6 * PATIENCE.toNanos());
        leftovers.close();
      }
      check(sent.intValue(), Outcomes.MOST_WAITING);
    }
  }

  void testAFileLargerThanTheHeapIsWrittenAndSent() throws Exception {
    check(runJava("-Xmx32m", "-XX:+ExitOnOutOfMemoryError", Backlog.class.getName(), folder.toString()), 0);
  }

  void testAnotherClassLoadersClientDoesNotOpenALiveFile() throws Exception {
    URL[] classes = {SpoolFile.class.getProtectionDomain().getCodeSource().getLocation()};
    try (SpoolFile live = new SpoolFolder(folder, true).newFile();
        URLClassLoader other = new URLClassLoader(classes, null)) {
      Method open = other.loadClass(SpoolFile.class.getName()).getDeclaredMethod("open", Path.class);
      open.setAccessible(true);
      check(open.invoke(null, live.path()) == null, true);
    }
  }

  void testALaterValueDoesNotOvertakeOneThatIsToBeSentAgain() throws Exception {
    start("away");
    outcomes.add("t", "", 1);
    expect(one("t"));
    outcomes.add("t", "", 2);
    expect(one("t"));
  }

  void testOutcomesThatTheLedgerNeverTakesMakeRoomForNewOnes() throws Exception {
    start(Collections.nCopies(2 * Outcomes.MOST_WAITING / Outcomes.BATCH, "foreign").toArray(String[]::new));
    for (int token = 0; token < Outcomes.MOST_WAITING; token++) {
      outcomes.add("t" + token, "", 1);
    }
    bodies.take();
    bodies.take();
    outcomes.add("own", "", 1);
    long giveUp = System.nanoTime() + 3 * PATIENCE.toNanos();
    while (!bodies.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS).contains("own")) {
      check(giveUp - System.nanoTime() > 0, true);
    }
  }

  void testLongJunkTokensAreSentInPostsThatAServerTakes() throws Exception {
    Files.writeString(folder.resolve("1-a.outcomes"), Outcome.of("\0".repeat(2000), "", 1).line().repeat(400));
    start();
    check(bodies.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS).length() < 4 << 20, true);
  }

  void testAValueThatIsTooLargeKeepsOutNoLaterOne() throws Exception {
    start();
    outcomes.add("t", "", 1e300);
    outcomes.add("t", "", 1);
    expect(one("t"));
  }

  void testADamagedOrCutLineCostsOnlyItself() throws Exception {
    Files.writeString(folder.resolve("1-a.outcomes"), "1 " + one("a") + "\n2 " + one("\0") + "\n3 " + one("b") + "\n4");
    start();
    expect(one("a"), one("b"));
  }

  void testALongStretchOfDamageCostsOnlyItself() throws Exception {
    Files.writeString(folder.resolve("1-a.outcomes"), "\0".repeat(200_000) + "\n1 " + one("a") + "\n");
    start();
    expect(one("a"));
  }

  void testANameThatIsTakenInTheTemporaryFolderIsPassedOver() throws Exception {
    Path planted = Files.createDirectory(folder.resolve("planted"));
    Files.writeString(planted.resolve("1-a.outcomes"), "1 " + one("planted") + "\n");
    SpoolFolder usual = new SpoolFolder(Files.createSymbolicLink(folder.resolve("usual"), planted), false);
    try (SpoolFile left = usual.newFile()) {
      check(new ProcessBuilder("mkfifo", folder + "/usual.1/0-a.outcomes").start().waitFor(), 0);
      left.append("1 " + one("own") + "\n");
    }
    outcomes = new Outcomes(new Agent(startLedger()), usual);
    expect(one("own"));
  }

  void testOutcomesAreSentWhileTheCommonPoolIsTaken() throws Exception {
    Semaphore mayEnd = new Semaphore(0);
    for (int thread = 0; thread < ForkJoinPool.getCommonPoolParallelism(); thread++) {
      ForkJoinPool.commonPool().execute(mayEnd::acquireUninterruptibly);
    }
    start();
    outcomes.add("t", "", 1);
    check(outcomes.flush(PATIENCE), true);
    mayEnd.release(ForkJoinPool.getCommonPoolParallelism());
  }

  void testADiskThatHangsAndThenFailsHoldsUpNoRecordAndIsUsedAgain() throws Exception {
    CompletableFuture<Void> hang = new CompletableFuture<>();
    Semaphore failures = new Semaphore(1);
    Collection<Outcome> waiting = new ConcurrentLinkedQueue<>();
    Spool spool = new Spool(() -> {
      hang.join();
      if (failures.tryAcquire()) {
        throw new IOException("full");
      }
      return new SpoolFolder(folder, true).newFile();
    }, waiting);
    long giveUp = System.nanoTime() + PATIENCE.toNanos();
    for (int token = 0; token < 1000; token++) {
      Outcome outcome = Outcome.of("t" + token, "", 1);
      waiting.add(outcome);
      spool.keep(outcome);
    }
    hang.complete(null);
    Optional<Path> file = Optional.empty();
    while (file.isEmpty() && giveUp - System.nanoTime() > 0) {
      file = spool.settle();
    }
    check(Files.readAllLines(file.orElseThrow()).stream().distinct().count(), 1000L);
  }

  /** A service whose shutdown hook outlasts the client's. */
  static final class Draining {
    public static void main(String[] args) throws ReflectiveOperationException {
      EbbClient client = new EbbClient(args[0]);
      ClientTest.afterTheClientsHook(client, () -> {
        client.record("drained", 1);
        client.close();
      });
    }
  }

  void testCloseSendsWhatIsRecordedWhileTheJvmExits() throws Exception {
    check(runJava(Draining.class.getName(), startLedger()), 0);
    expect(one("drained"));
  }

  private int runJava(String... arguments) throws IOException, InterruptedException {
    return java(arguments).inheritIO().start().waitFor();
  }

  private ProcessBuilder java(String... arguments) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder service = new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"));
    service.command().add("-Djava.io.tmpdir=" + folder);
    service.command().addAll(List.of(arguments));
    service.environment().put("EBB_SPOOL", folder.toString());
    return service;
  }
}
