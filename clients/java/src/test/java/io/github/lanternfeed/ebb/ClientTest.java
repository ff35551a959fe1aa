package io.github.lanternfeed.ebb;

import com.sun.net.httpserver.HttpServer;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tests against an agent that each plays by hand, for moments that a real one cannot be made to meet. */
final class ClientTest {
  /** It only ends a test that has failed. */
  static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final byte[] EMPTY = new byte[0];

  private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final EbbClient client = new EbbClient("127.0.0.1:" + listener.getLocalPort());
  private final CompletableFuture<String> baseline = new CompletableFuture<>();
  private Socket socket;
  private DataInputStream frames;
  private long request;

  private ClientTest() throws IOException, InterruptedException {
    listener.setSoTimeout((int) PATIENCE.toMillis());
    accept();
    check(client.awaitAgent(PATIENCE), true);
  }

  /** Changes one of the client's limits, since a test's machine may be as slow as a disk or an agent that hangs. */
  private static void setLimit(Class<?> owner, String name, Object value) throws ReflectiveOperationException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    field.set(null, value);
  }

  /** Runs code in a shutdown hook, once the client's own has ended. */
  static void afterTheClientsHook(EbbClient client, Runnable code) throws ReflectiveOperationException {
    Thread clients = (Thread) fieldOf(fieldOf(client, "outcomes"), "atExit");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      while (clients.getState() != Thread.State.TERMINATED) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
      code.run();
    }));
  }

  private static Object fieldOf(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  public static void main(String[] args) throws Exception {
    if (args.length > 0) {
      setLimit(Spool.class, "usualWait", PATIENCE.toNanos());
      setLimit(Spool.class, "longestWait", PATIENCE.toNanos());
      recordAndExit(args[0]);
      return;
    }
    for (Method method : ClientTest.class.getDeclaredMethods()) {
      if (method.getName().startsWith("test")) {
        setLimit(Session.class, "silenceMillis", (int) PATIENCE.toMillis());
        ClientTest test = new ClientTest();
        method.invoke(test);
        test.client.close();
        System.out.println("ok " + method.getName());
      }
    }
  }

  static void check(Object got, Object want) {
    if (!want.equals(got)) {
      throw new AssertionError("got " + got + ", want " + want);
    }
  }

  private static <T> T await(Future<T> future) throws Exception {
    return future.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  private static void checkReply(Future<Result<String>> reply, String... want) throws Exception {
    Result<String> result = await(reply);
    check(List.of(result.value(), result.reason(), result.token()), List.of(want));
  }

  private void accept() throws IOException {
    socket = listener.accept();
    socket.setSoTimeout((int) PATIENCE.toMillis());
    socket.setTcpNoDelay(true);
    frames = new DataInputStream(socket.getInputStream());
    check(frames.read(new byte[1024]) > 0, true);
    socket.getOutputStream().write("HTTP/1.1 101 OK\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
  }

  private Fields expect(int kind) throws IOException {
    Fields frame = new Fields(frames);
    return frame.kind() == kind ? frame : expect(kind);
  }

  private void send(Frame frame) throws IOException {
    frame.writeTo(socket.getOutputStream());
  }

  private void startPlan(Duration cutoff, Duration maxWait) throws IOException {
    Frame hold = new Frame(Frame.HOLD, request).integer(cutoff.toNanos()).integer(maxWait.toNanos());
    send(hold.text("heavy").text("held").number(1));
    send(new Frame(Frame.RUN, request).integer(7).text("heavy"));
  }

  void testAThreadSaysHowLongItWasAwayFromItsLastRequest() throws Exception {
    Duration rest = Duration.ofMillis(50);
    baseline.complete("base");
    await(client.run(new Request("home"), () -> baseline, Map.of()));
    Thread.sleep(rest.toMillis());
    await(client.run(new Request("home"), () -> baseline, Map.of()));
    expect(Frame.BEGIN);
    Fields begin = expect(Frame.BEGIN);
    IntStream.range(0, 5).forEach(number -> begin.integer());
    IntStream.range(0, 9).forEach(textOrEmptyList -> begin.text());
    check(begin.integer() >= rest.toNanos(), true);
  }

  private CompletableFuture<Result<String>> begin(Plan<String> plan) throws IOException {
    CompletableFuture<Result<String>> reply = client.run(new Request("home"), () -> baseline, Map.of("heavy", plan));
    request = expect(Frame.BEGIN).integer();
    return reply;
  }

  private void settle(String reason) throws IOException {
    Frame result = new Frame(Frame.RESULT, request).integer(0).text("home").text(reason).text("heavy").text("");
    send(result.text("last").integer(0).integer(0).number(1).text("").text(""));
  }

  private static String call(Scope scope) {
    scope.call("model", "m", EMPTY).join();
    return "scores";
  }

  /** Returns a reply that is held for a plan whose call is unanswered. */
  private CompletableFuture<Result<String>> held(Duration cutoff, Duration maxWait) throws IOException {
    CompletableFuture<Result<String>> reply = begin(ClientTest::call);
    startPlan(cutoff, maxWait);
    expect(Frame.CALL);
    baseline.complete("base");
    return reply;
  }

  void testEachReadWaitsForItsTurn() throws Exception {
    BlockingQueue<String> made = new LinkedBlockingQueue<>();
    begin(scope -> "" + scope.read("features", () -> CompletableFuture.completedFuture(made.add("a"))).join()
        + scope.read("features", () -> CompletableFuture.completedFuture(made.add("b"))).join());
    startPlan(PATIENCE, Duration.ZERO);
    for (int code = 0; code < 2; code++) {
      long work = expect(Frame.WORK).integer();
      check(made.size(), code);
      send(new Frame(Frame.REPLY, work).integer(code).text("").bytes(EMPTY));
      check(expect(Frame.WORKED).integer(), work);
    }
    Fields returned = expect(Frame.RETURN);
    check(List.of(returned.integer(), returned.integer(), List.copyOf(made)), List.of(7L, 1L, List.of("a")));
  }

  void testAFrozenAgentHoldsNoReplyPastItsCutoff() throws Exception {
    CompletableFuture<Result<String>> reply = begin(ClientTest::call);
    startPlan(Duration.ofSeconds(1), Duration.ZERO);
    int first;
    do { // On a slow machine the cutoff passes before the plan has called.
      first = new Fields(frames).kind();
    } while (first != Frame.CALL && first != Frame.RETURN);
    baseline.complete("base");
    checkReply(reply, "base", "late", "held");
    if (first == Frame.CALL) {
      expect(Frame.RETURN);
    }
  }

  void testAFrozenAgentHoldsNoJoinPastTheCutoffWhileBaselineRuns() throws Exception {
    begin(ClientTest::call);
    startPlan(Duration.ofMillis(500), Duration.ZERO);
    check(expect(Frame.RETURN).integer(), 7L);
  }

  void testAMapThatIsFilledAgainChangesNoEarlierRequestsPlan() throws Exception {
    CompletableFuture<String> ran = new CompletableFuture<>();
    Map<String, Plan<String>> plans = new HashMap<>(Map.of("heavy", scope -> "" + ran.complete("own")));
    client.run(new Request("home"), () -> baseline, plans);
    plans.put("heavy", scope -> "" + ran.complete("another's"));
    request = expect(Frame.BEGIN).integer();
    startPlan(PATIENCE, Duration.ZERO);
    check(await(ran), "own");
  }

  void testTheClientsThreadsInheritNoThreadLocals() throws Exception {
    ThreadLocal<String> user = new InheritableThreadLocal<>();
    user.set("first");
    FutureTask<String> seen = new FutureTask<>(() -> "" + user.get());
    Background.thread("test", seen).start();
    check(await(seen), "null");
  }

  void testARunInsideAPlanIsExcluded() throws Exception {
    CompletableFuture<Result<String>> inner = new CompletableFuture<>();
    begin(scope -> "" + inner.complete(
        client.run(new Request("inner"), () -> CompletableFuture.completedFuture("base"), Map.of()).join()));
    startPlan(PATIENCE, Duration.ZERO);
    checkReply(inner, "base", "excluded", "");
  }

  void testAFrozenAgentHoldsNoReplyPastItsLongestWait() throws Exception {
    checkReply(held(Duration.ofHours(1), Duration.ofMillis(10)), "base", "late", "held");
  }

  void testALateResultNamesTheHostsThatHadAnswered() throws Exception {
    CompletableFuture<Result<String>> reply = begin(scope -> call(scope) + call(scope));
    startPlan(Duration.ofHours(1), Duration.ofMillis(10));
    long first = expect(Frame.CALL).integer();
    send(new Frame(Frame.TRAIL, request).integer(5).text("a,b"));
    send(new Frame(Frame.REPLY, first).integer(0).text("").bytes(EMPTY));
    expect(Frame.CALL);
    baseline.complete("base");
    Explanation why = await(reply).explanation();
    check(List.of(why.queued().toNanos(), why.hosts()), List.of(5L, List.of("a", "b")));
  }

  void testAFrozenAgentHoldsNoHttpCallPastItsPlansEnd() throws Exception {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    begin(scope -> {
      try {
        return "" + scope.http("model", "/", HttpRequest.newBuilder()).join();
      } catch (RuntimeException e) {
        return "" + failure.complete(e);
      }
    });
    startPlan(Duration.ofHours(1), Duration.ofMillis(10));
    Socket call = listener.accept();
    baseline.complete("base");
    check(await(failure) instanceof PlanException, true);
    call.close();
  }

  void testAnAgentThatDiesEndsTheHoldAndVoidsTheToken() throws Exception {
    CompletableFuture<Result<String>> reply = held(Duration.ofHours(1), Duration.ZERO);
    socket.close();
    checkReply(reply, "base", "late", "");
  }

  void testCancellingAReplyEndsItsPlan() throws Exception {
    held(Duration.ofHours(1), Duration.ZERO).cancel(false);
    Fields end = expect(Frame.END);
    check(List.of(end.integer(), end.integer(), end.integer()), List.of(request, 0L, 0L));
    expect(Frame.RETURN);
  }

  void testAnAgentThatReadsNothingBlocksNoRequestAndIsGivenUp() throws Exception {
    setLimit(Session.class, "silenceMillis", 2000);
    baseline.complete("base");
    FutureTask<Socket> redial = new FutureTask<>(listener::accept);
    new Thread(redial).start();
    while (!redial.isDone()) {
      Request large = new Request("").user("u".repeat(50_000));
      checkReply(client.run(large, () -> baseline, Map.of()), "base", "no_agent", "");
      Thread.sleep(2);
    }
    redial.get().close();
  }

  void testAStepCanOnlyBeJoined() {
    Stream<Method> own = Stream.of(Step.class.getMethods()).filter(each -> each.getDeclaringClass() != Object.class);
    check(own.map(each -> each.getName() + each.getParameterCount()).toList(), List.of("join0"));
  }

  void testAStepThatIsNotJoinedIsUnfinishedEvenIfItsAnswerCameInTime() throws Exception {
    begin(scope -> {
      scope.call("model", "m", EMPTY);
      Step<byte[]> second = scope.call("model", "m", EMPTY);
      return "" + second.join().length + second.join().length;
    });
    startPlan(PATIENCE, Duration.ZERO);
    for (int call = 0; call < 2; call++) {
      send(new Frame(Frame.REPLY, expect(Frame.CALL).integer()).integer(0).text("").bytes(EMPTY));
    }
    Fields returned = expect(Frame.RETURN);
    check(List.of(returned.integer(), returned.integer()), List.of(7L, 1L));
  }

  /** Runs a plan that hands its scope to a job and returns, and gives whether the agent was told that it is whole. */
  private boolean isWholeThoughItLeavesAJob(BlockingQueue<Scope> jobs) throws IOException {
    begin(scope -> "" + jobs.add(scope));
    startPlan(PATIENCE, Duration.ZERO);
    Fields returned = expect(Frame.RETURN);
    return List.of(returned.integer(), returned.integer(), returned.text()).equals(List.of(7L, 0L, ""));
  }

  void testAPlanWhoseJobHasBegunAStepAfterItsReturnIsNotServedAgain() throws Exception {
    BlockingQueue<Scope> jobs = new LinkedBlockingQueue<>();
    isWholeThoughItLeavesAJob(jobs);
    jobs.take().call("model", "m", EMPTY);
    check(isWholeThoughItLeavesAJob(jobs), false);
    socket.close();
    accept();
    check(client.awaitAgent(PATIENCE), true);
    check(isWholeThoughItLeavesAJob(jobs), false);
  }

  /** Is expected to fail: see journal/bugs/bug-java-plan-gives-up-on-its-own-job.md. */
  void testAPlanThatGivesUpOnAQueuedJobIsNotServed() throws Exception {
    if (!isWholeThoughItLeavesAJob(new LinkedBlockingQueue<>())) {
      throw new AssertionError(
          "the known bug is gone: make this an ordinary test, and delete its row in docs/known-issues.md");
    }
  }

  void testALocalStageIsChargedOnAThreadWithNoCpuClock() throws Exception {
    ManagementFactory.getThreadMXBean().setThreadCpuTimeEnabled(false); // as on a virtual thread
    try {
      begin(scope -> scope.local("here", () -> "" + IntStream.range(0, 100_000).sum()));
      startPlan(PATIENCE, Duration.ZERO);
      Fields worked = expect(Frame.WORKED);
      worked.integer();
      check(worked.integer() > 0, true);
    } finally {
      ManagementFactory.getThreadMXBean().setThreadCpuTimeEnabled(true);
    }
  }

  void testAPlanThatThrowsOrReturnsNullFails() throws Exception {
    for (Plan<String> plan : List.<Plan<String>>of(scope -> List.<String>of().get(0), scope -> null)) {
      begin(plan);
      startPlan(PATIENCE, Duration.ZERO);
      Fields returned = expect(Frame.RETURN);
      check(List.of(returned.integer(), returned.integer(), returned.text().isEmpty()), List.of(7L, 0L, false));
    }
  }

  void testAFirstChoiceThatEndsLateDoesNotReplaceTheSecond() throws Exception {
    BlockingQueue<CompletableFuture<String>> runs = new LinkedBlockingQueue<>();
    final CompletableFuture<Result<String>> reply = begin(scope -> {
      CompletableFuture<String> run = new CompletableFuture<>();
      runs.add(run);
      return run.join();
    });
    startPlan(PATIENCE, Duration.ZERO);
    final CompletableFuture<String> first = runs.take();
    startPlan(PATIENCE, Duration.ZERO);
    runs.take().complete("second");
    expect(Frame.RETURN);
    first.complete("first");
    expect(Frame.RETURN);
    baseline.complete("base");
    settle("enhanced");
    checkReply(reply, "second", "enhanced", "last");
  }

  void testABadFieldCostsOnlyThePlan() throws Exception {
    baseline.complete("base");
    for (Request bad : Arrays.asList(null, new Request("").shards(null), new Request("").start(Long.MAX_VALUE / 2))) {
      checkReply(client.run(bad, () -> baseline, Map.of()), "base", "excluded", "");
    }
  }

  void testCloseTellsTheAgentOfTheLastReply() throws Exception {
    begin(ClientTest::call);
    baseline.complete("base");
    client.close();
    expect(Frame.END);
  }

  static HttpServer ledger(int port, BlockingQueue<String> bodies, String... firstAnswers) throws IOException {
    Deque<String> answers = new ArrayDeque<>(List.of(firstAnswers));
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    server.createContext("/v1/outcomes", exchange -> {
      bodies.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
      exchange.sendResponseHeaders(200, 0);
      String answer = answers.isEmpty() ? "{\"refused\": []}" : answers.remove();
      exchange.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
      exchange.close();
    });
    server.start();
    return server;
  }

  void testAnOutcomeIsSentUntilTheLedgerHasGivenItsLastWord() throws Exception {
    BlockingQueue<String> bodies = new LinkedBlockingQueue<>();
    String refusal = "{\"refused\":[{\"index\":0,\"error\":\"a \\\"}]\"";
    HttpServer server = ledger(0, bodies, "a proxy's page", refusal + ",\"retry\":true}]}", refusal + "}]}");
    try (EbbClient recorder = new EbbClient("127.0.0.1:" + server.getAddress().getPort())) {
      recorder.record("t\"", 1);
      check(recorder.flush(PATIENCE), true);
      check(List.copyOf(bodies), Collections.nCopies(3, "{\"outcomes\":[{\"token\":\"t\\u0022\",\"outcome\":1.0}]}"));
      bodies.clear();
      recorder.record("t", "clicks", 1);
      check(recorder.flush(PATIENCE), true);
      check(bodies.poll(), "{\"outcomes\":[{\"token\":\"t\",\"name\":\"clicks\",\"value\":1.0}]}");
    } finally {
      server.stop(0);
    }
  }

  void testABacklogIsSentAtTenBatchesPerSecond() throws Exception {
    BlockingQueue<String> bodies = new LinkedBlockingQueue<>();
    HttpServer server = ledger(0, bodies);
    try (EbbClient recorder = new EbbClient("127.0.0.1:" + server.getAddress().getPort())) {
      IntStream.range(0, 20_000).forEach(token -> recorder.record("t" + token, 1));
      long began = System.nanoTime();
      int left = 20 - bodies.drainTo(new ArrayDeque<>());
      for (int batch = 0; batch < left; batch++) {
        check(bodies.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS) != null, true);
      }
      check(System.nanoTime() - began > TimeUnit.MILLISECONDS.toNanos(100L * (left - 3)), true);
    } finally {
      server.stop(0);
    }
  }

  private static void recordAndExit(String agent) throws ReflectiveOperationException {
    EbbClient recorder = new EbbClient(agent);
    recorder.record("early", 1);
    afterTheClientsHook(recorder, () -> recorder.record("last", 1));
  }

  void testOutcomesOutliveAProcessThatEndsWithNoAgent() throws Exception {
    client.close();
    listener.close();
    String agent = "127.0.0.1:" + listener.getLocalPort();
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    check(new ProcessBuilder(java, "-cp", classes, getClass().getName(), agent).start().waitFor(), 0);
    BlockingQueue<String> bodies = new LinkedBlockingQueue<>();
    HttpServer server = ledger(listener.getLocalPort(), bodies);
    Outcomes next = new Outcomes(new Agent(agent), SpoolFolder.fromEnvironment());
    try {
      String sent = bodies.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS);
      check(sent, "{\"outcomes\":[{\"token\":\"early\",\"outcome\":1.0},{\"token\":\"last\",\"outcome\":1.0}]}");
    } finally {
      next.close();
      server.stop(0);
    }
  }
}
