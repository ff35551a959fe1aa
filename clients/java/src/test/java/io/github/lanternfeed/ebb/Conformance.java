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

  private Step<byte[]> send(Scope scope, String stage) {
    return scope.call(stage, "test.Model/Score", message);
  }

  private static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private String call(Scope scope, String stage) {
    return text(send(scope, stage).join());
  }

  private static String orPartial(Step<byte[]> call) {
    try {
      return text(call.join());
    } catch (PlanException ignored) {
      return "partial";
    }
  }

  private Plan<String> plan(String name) {
    return switch (name) {
      case "http" -> this::post;
      case "split" -> scope -> String.join("+", scope.split(2, part -> part.part() + call(part, "wide")).join());
      case "shards" -> scope -> String.join("+", scope.fanOut(part -> part.shard() + call(part, "index")).join());
      case "deep" -> this::deep;
      case "feed" -> this::feed;
      case "late" -> scope -> call(scope, "slow");
      case "halfway" -> scope -> call(scope, "model") + call(scope, "slow");
      case "failed" -> scope -> null;
      case "partial" -> scope -> orPartial(send(scope, "flaky"));
      case "unawaited" -> scope -> goOnWithout(scope, "slow", 5);
      case "impatient" -> scope -> goOnWithout(scope, "wide", 100);
      case "refused" -> scope -> call(scope, "narrow");
      case "first" -> this::first;
      case "second" -> this::second;
      default -> scope -> call(scope, "model");
    };
  }

  private String post(Scope scope) {
    HttpRequest.Builder request = HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(user));
    return text(scope.http("web", "/a%2Fb?c=d", request).join().body());
  }

  private String goOnWithout(Scope scope, String stage, long millis) throws InterruptedException {
    send(scope, stage);
    Thread.sleep(millis);
    return "partial";
  }

  private String first(Scope scope) {
    began = "after ";
    return call(scope, "booked");
  }

  private String second(Scope scope) {
    String score = call(scope, "model");
    return began + score;
  }

  private String deep(Scope scope) {
    scope.read("features", () -> new CompletableFuture<>().completeOnTimeout(0, 1, TimeUnit.MILLISECONDS)).join();
    scope.local("here", Executors.callable(scope::pause));
    return call(scope, "model");
  }

  private String feed(Scope scope) {
    List<Step<byte[]>> calls = Stream.generate(() -> send(scope, "patchy")).limit(24).toList();
    return calls.stream().map(Conformance::orPartial).distinct().collect(Collectors.joining("+"));
  }
}
