import io.github.lanternfeed.ebb.EbbClient;
import io.github.lanternfeed.ebb.Plan;
import io.github.lanternfeed.ebb.Request;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** What the Java client adds to a request with no plan. speed.py runs it, with the agent's address. */
final class Speed {
  private static final int TIMES = 3000;
  private static final List<String> SHARDS = IntStream.range(0, 64).mapToObj(String::valueOf).toList();

  public static void main(String[] args) throws InterruptedException {
    try (EbbClient client = new EbbClient(args[0])) {
      if (!client.awaitAgent(Duration.ofSeconds(5))) {
        throw new IllegalStateException("no agent");
      }
      report("small, in a new JVM", client, false);
      report("large", client, true);
      report("small", client, false);
    }
  }

  private static CompletableFuture<Long> baseline() {
    long began = System.nanoTime();
    LockSupport.parkNanos(1_000_000);
    return CompletableFuture.completedFuture(System.nanoTime() - began);
  }

  private static void report(String what, EbbClient client, boolean large) {
    Map<String, Plan<Long>> plans = new HashMap<>();
    IntStream.range(0, large ? 16 : 1).forEach(i -> plans.put("plan" + i, scope -> null));
    long[] added = new long[TIMES];
    for (int user = 0; user < TIMES; user++) {
      long began = System.nanoTime();
      Request request = new Request("home").user(String.valueOf(user));
      if (large) {
        request.segment("new").shards(SHARDS);
        plans.keySet().forEach(plan -> request.hint(plan, 0.5));
      }
      long own = client.run(request, Speed::baseline, plans).join().value();
      added[user] = (System.nanoTime() - began - own) / 1000;
    }
    Arrays.sort(added);
    long p99 = added[TIMES * 99 / 100];
    System.out.printf("java, %s adds %d us to the median and %d at p99%n", what, added[TIMES / 2], p99);
  }
}
