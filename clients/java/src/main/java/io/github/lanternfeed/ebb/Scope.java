package io.github.lanternfeed.ebb;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A running plan, or one part of it. Any thread may use it.
 *
 * <p>If one of its steps fails, or is not joined before the plan ends, the request gets baseline, even if the plan has
 * handled the error. Once the plan is no longer wanted, its steps fail with a {@link PlanException}.
 */
public final class Scope {
  private static final int STORE_READ = 0;
  private static final int LOCAL_STAGE = 1;
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  /** Local stages leave one of several cores to baseline. */
  private static final Semaphore LOCAL_CORES = new Semaphore(Math.max(CORES - 1, 1));

  private final Run run;
  private final long id;
  private final int part;
  private final int parts;
  private final String shard;
  private final Set<Step<?>> unjoined = ConcurrentHashMap.newKeySet();
  private final AtomicInteger httpCalls = new AtomicInteger();
  private volatile boolean seemedWhole; // when it returned

  Scope(Run run, long id, int part, int parts, String shard) {
    this.run = run;
    this.id = id;
    this.part = part;
    this.parts = parts;
    this.shard = shard;
  }

  /** Returns which part of a split or a fan-out this is, from 0. */
  public int part() {
    return part;
  }

  /** Returns how many parts there are. It is 1 for a whole plan. */
  public int parts() {
    return parts;
  }

  /** Returns the shard of a fan-out's part, and otherwise an empty string. */
  public String shard() {
    return shard;
  }

  /** Returns the time until the cutoff, as a limit for any other wait. It is zero once the plan is not wanted. */
  public Duration timeLeft() {
    return Duration.ofNanos(run.nanosLeft());
  }

  /** Makes a unary gRPC call to a stage. The method is named as "package.Service/Method". */
  public Step<byte[]> call(String stage, String method, byte[] message) {
    return call(stage, method, message, Map.of());
  }

  /** Makes a unary gRPC call with metadata. */
  public Step<byte[]> call(String stage, String method, byte[] message, Map<String, String> metadata) {
    return step(() -> {
      long call = run.session().nextId();
      Frame frame = new Frame(Frame.CALL, call).integer(id).text(stage).text(rooted(method)).count(2 * metadata.size());
      metadata.forEach((key, value) -> frame.text(key).text(value));
      if (message.length > Frame.MAX_SIZE - frame.size() - Integer.BYTES) {
        String why = "ebb: the call has " + message.length + " bytes, and the limit is " + Frame.MAX_SIZE / 2;
        throw new PlanException(PlanException.RESOURCE_EXHAUSTED, why);
      }
      return run.exchange(call, frame.bytes(message), Scope::readReply);
    });
  }

  private static byte[] readReply(Fields reply) {
    int code = (int) reply.integer();
    String why = reply.text();
    if (code != 0) {
      throw new PlanException(code, why);
    }
    return reply.bytes();
  }

  private static String rooted(String path) {
    return path.startsWith("/") ? path : "/" + path;
  }

  /** Makes an HTTP call to a stage. The request needs no URI. An answer of 429 or 5xx fails the plan. */
  public Step<HttpResponse<byte[]>> http(String stage, String path, HttpRequest.Builder request) {
    return step(() -> {
      httpCalls.incrementAndGet();
      String name = URLEncoder.encode(stage, StandardCharsets.UTF_8).replace("+", "%20");
      HttpRequest.Builder own = request.copy();
      return Background.supply(() -> run.session().agent().send("/v1/calls/" + id + "/" + name + rooted(path), own));
    });
  }

  /** Runs as many parts at once as fit the time left, from 1 to most, and gives their results in order. */
  public <T> Step<List<T>> split(int most, Plan<T> each) {
    return inParts(Math.max(most, 1), each);
  }

  /** Runs a part for each of the request's shards at once, and gives their results in order. */
  public <T> Step<List<T>> fanOut(Plan<T> each) {
    return inParts(0, each);
  }

  private <T> Step<List<T>> inParts(int most, Plan<T> each) {
    long split = run.session().nextId();
    Map<Integer, CompletableFuture<T>> begun = new TreeMap<>();
    Function<Fields, CompletableFuture<Void>> beginPart = frame -> {
      if (frame.kind() == Frame.REPLY) {
        readReply(frame);
      }
      Scope scope = new Scope(run, frame.integer(), (int) frame.integer(), (int) frame.integer(), frame.text());
      begun.put(scope.part, scope.start(each, value -> {}));
      return begun.size() < scope.parts
          ? null : CompletableFuture.allOf(begun.values().toArray(new CompletableFuture<?>[0]));
    };
    return step(() -> run.exchange(split, new Frame(Frame.SPLIT, split).integer(id).integer(most), beginPart)
        .thenCompose(all -> all.thenApply(none -> begun.values().stream().map(CompletableFuture::join).toList())));
  }

  /**
   * Wraps one round trip to a store. It begins on a thread of the client's, once the plan has its turn there. With a
   * store client that blocks, return a completed future.
   */
  public <T> Step<T> read(String store, Callable<? extends CompletionStage<T>> roundTrip) {
    return step(() -> {
      long work = run.session().nextId();
      AtomicLong began = new AtomicLong();
      return run.exchange(work, workFrame(work, STORE_READ, store), Scope::readReply)
          .thenComposeAsync(leave -> {
            run.check();
            began.set(System.nanoTime());
            return Run.<T>asPlan(roundTrip);
          }, Background.WORKERS)
          .whenComplete((v, error) -> endWork(work, began.get() == 0 ? 0 : System.nanoTime() - began.get(), error));
    });
  }

  /** Computes a local stage on this thread. Call {@link #pause} in its loops, and wait for nothing else. */
  public <T> T local(String stage, Callable<T> compute) {
    return this.<T>step(() -> {
      if (!LOCAL_CORES.tryAcquire(run.nanosLeft(), TimeUnit.NANOSECONDS)) {
        throw PlanException.ended();
      }
      long work = run.session().nextId();
      run.session().send(workFrame(work, LOCAL_STAGE, stage));
      ThreadMXBean threads = ManagementFactory.getThreadMXBean();
      long began = threads.getCurrentThreadCpuTime();
      return Run.asPlan(() -> CompletableFuture.completedFuture(compute.call())).whenComplete((v, error) -> {
        LOCAL_CORES.release();
        long cpu = threads.getCurrentThreadCpuTime() - began;
        if (CORES == 1) { // Then it was baseline's core, which the agent rations.
          run.session().send(new Frame(Frame.SPENT, run.id()).integer(cpu));
        }
        endWork(work, cpu, error);
      });
    }).join();
  }

  /** Lets other threads run, and throws a {@link PlanException} once the plan is not wanted. */
  public void pause() {
    run.check();
    Thread.yield();
  }

  private Frame workFrame(long work, int kind, String name) {
    return new Frame(Frame.WORK, work).integer(id).integer(kind).text(name);
  }

  private void endWork(long work, long nanos, Throwable error) {
    run.blame(error);
    run.session().send(new Frame(Frame.WORKED, work).integer(nanos).error(Background.unwrap(error)));
  }

  /** Counts work as unfinished from before it begins until the plan has taken its result. */
  private <T> Step<T> step(Callable<CompletionStage<T>> work) {
    CompletableFuture<T> outcome = run.whileWanted();
    Step<T> step = new Step<>(outcome, unjoined);
    unjoined.add(step);
    if (seemedWhole) {
      run.stragglers().note();
    }
    Background.attempt(() -> {
      run.check();
      return work.call();
    }).whenComplete((value, error) -> {
      run.blame(error);
      settle(outcome, value, error);
    });
    return step;
  }

  private static <T> void settle(CompletableFuture<T> future, T value, Throwable error) {
    if (error == null) {
      future.complete(value);
    } else {
      future.completeExceptionally(error);
    }
  }

  /** Runs code as this scope. keep gets its result before the agent is told. */
  <T> CompletableFuture<T> start(Plan<T> code, Consumer<T> keep) {
    CompletableFuture<T> ended = new CompletableFuture<>();
    BiConsumer<T, Throwable> finish = (value, error) -> {
      keep.accept(value);
      run.blame(error);
      seemedWhole = error == null && run.error() == null && unjoined.isEmpty() && run.nanosLeft() > 0;
      Frame frame = new Frame(Frame.RETURN, id).integer(unjoined.size()).error(run.error());
      run.session().send(frame.flag(run.nanosLeft() == 0).integer(httpCalls.get()));
      settle(ended, value, error);
    };
    Background.start(() -> Run.asPlan(() -> {
      run.check();
      run.stragglers().check();
      return CompletableFuture.completedFuture(code.run(this));
    }).whenComplete(finish), noThread -> finish.accept(null, noThread));
    return ended;
  }
}
