package io.github.lanternfeed.ebb;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The driver for the conformance suite, which cmd/ebb/conformance_test.go describes. */
final class Conformance {
  private final String script;
  private final String user;
  private final long baselineMicros;
  private final byte[] message;
  private volatile String began = "";

  private Conformance(String line) {
    script = line.split(" ")[0];
    user = line.split(" ")[1];
    baselineMicros = Long.parseLong(user.split(":")[1]);
    message = (user + " ".repeat(Integer.parseInt(user.split(":")[2]))).getBytes(StandardCharsets.UTF_8);
  }

  public static void main(String[] args) {
    ExecutorService threads = Executors.newCachedThreadPool(code -> Background.thread("request", code));
    try (EbbClient client = new EbbClient()) {
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines()
          .forEach(line -> threads.execute(() -> new Conformance(line).serve(client)));
    }
  }

  private void serve(EbbClient client) {
    Request request = new Request(script).user(user).shard("c").shards(List.of("a", "b"));
    request.feature("age", 31).feature("device", "tv").feature("new", 1).feature("income", Double.NaN);
    if (user.startsWith("prized")) {
      request.hint("first", 500).hint("second", 400).hint("refused", 500).hint("deep", 500);
    }
    Map<String, Plan<String>> plans = Stream.of(script.split(",")).collect(Collectors.toMap(name -> name, this::plan));
    long start = System.nanoTime();
    client.run(request, this::baseline, plans).whenComplete((result, failure) -> {
      List<Object> fields = new ArrayList<>(List.of(user, System.nanoTime() - start));
      if (failure != null) {
        fields.addAll(List.of("", "error", "", "", "", "", 0, 0, 0, 0, "", 0, ""));
      } else {
        client.record(result.token(), "enhanced".equals(result.label()) ? 1 : 0);
        Explanation e = result.explanation();
        fields.addAll(List.of(result.label(), result.reason(), result.plan(), result.token(), result.value()));
        fields.add(result.version());
        Stream.of(e.cutoff(), e.baseline(), e.held(), e.queued()).forEach(time -> fields.add(time.toNanos()));
        fields.addAll(List.of(String.join(",", e.hosts()), e.chance(), EbbClient.tokenKey(result.token())));
      }
      System.out.println(fields.stream().map(Object::toString).collect(Collectors.joining("\t")));
    });
  }

  private CompletionStage<String> baseline() {
    long until = System.nanoTime() + baselineMicros * 1000;
    while (until - System.nanoTime() > 0) {
      LockSupport.parkNanos(until - System.nanoTime());
    }
    if ("broken".equals(script)) {
      throw new IllegalStateException("broken");
    }
    return CompletableFuture.completedFuture("base:" + user);
  }

  private CompletableFuture<String> call(Scope scope, String stage) {
    return scope.call(stage, "test.Model/Score", message).thenApply(reply -> new String(reply, StandardCharsets.UTF_8));
  }

  private Plan<String> plan(String name) {
    return switch (name) {
      case "http" -> scope -> scope
          .http("web", "/a%2Fb?c=d", HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(user)))
          .thenApply(answer -> new String(answer.body(), StandardCharsets.UTF_8));
      case "split" -> scope -> scope.split(2, part -> call(part, "wide").thenApply(score -> part.part() + score))
          .thenApply(parts -> String.join("+", parts));
      case "shards" -> scope -> scope.fanOut(part -> call(part, "index").thenApply(part.shard()::concat))
          .thenApply(parts -> String.join("+", parts));
      case "deep" -> this::deep;
      case "feed" -> this::feed;
      case "late" -> scope -> call(scope, "slow");
      case "failed" -> scope -> null;
      case "partial" -> scope -> call(scope, "flaky").exceptionally(ignored -> "partial");
      case "unawaited" -> scope -> call(scope, "slow").completeOnTimeout("partial", 5, TimeUnit.MILLISECONDS);
      case "refused" -> scope -> call(scope, "narrow");
      case "first" -> this::first;
      case "second" -> scope -> call(scope, "model").thenApply(score -> began + score);
      default -> scope -> call(scope, "model");
    };
  }

  private CompletionStage<String> first(Scope scope) {
    began = "after ";
    return call(scope, "booked");
  }

  private CompletionStage<String> deep(Scope scope) {
    scope.read("features", () -> new CompletableFuture<>().completeOnTimeout(0, 1, TimeUnit.MILLISECONDS)).join();
    scope.local("here", Executors.callable(scope::pause)).join();
    return call(scope, "model");
  }

  private CompletionStage<String> feed(Scope scope) {
    List<CompletableFuture<String>> calls = Stream.generate(() -> call(scope, "patchy")).limit(24).toList();
    Stream<String> scores = calls.stream().map(call -> call.exceptionally(ignored -> "").join());
    return CompletableFuture.completedFuture(scores.distinct().collect(Collectors.joining("+")));
  }
}
