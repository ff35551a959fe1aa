package io.github.lanternfeed.ebb;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** One attempt of a plan, which its parts share. */
final class Run {
  private static final ThreadLocal<Boolean> IN_PLAN = ThreadLocal.withInitial(() -> false);

  private final Session session;
  private final long id;
  private final long deadline;
  private final Stragglers stragglers;
  private final AtomicReference<Throwable> error = new AtomicReference<>();
  private final Set<Session.Listener> exchanges = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  Run(Session session, long id, long deadline, Stragglers stragglers) {
    this.session = session;
    this.id = id;
    this.deadline = deadline;
    this.stragglers = stragglers;
    Future<?> cutoff = Background.after(deadline - System.nanoTime(), this::cancel); // The agent may be frozen.
    ended.thenRun(() -> cutoff.cancel(false));
  }

  /** Is {@link Background#attempt} for a plan's own code. */
  static <T> CompletionStage<T> asPlan(Callable<? extends CompletionStage<T>> code) {
    boolean outer = IN_PLAN.get();
    IN_PLAN.set(true);
    try {
      return Background.attempt(code);
    } finally {
      IN_PLAN.set(outer);
    }
  }

  static boolean isInPlan() {
    return IN_PLAN.get();
  }

  Session session() {
    return session;
  }

  long id() {
    return id;
  }

  Stragglers stragglers() {
    return stragglers;
  }

  /** Returns the first error, or null. */
  Throwable error() {
    return error.get();
  }

  long nanosLeft() {
    return ended.isDone() ? 0 : Math.max(deadline - System.nanoTime(), 0);
  }

  void check() {
    if (nanosLeft() == 0) {
      throw PlanException.ended();
    }
  }

  /** Does nothing for null, or after the plan's end, from which later errors follow. */
  void blame(Throwable cause) {
    if (cause != null && !ended.isDone()) {
      error.compareAndSet(null, Background.unwrap(cause));
    }
  }

  void cancel() {
    ended.complete(null);
    exchanges.forEach(Session.Listener::lose);
  }

  /** Returns a future that fails at the plan's end, even if the agent is frozen. */
  <T> CompletableFuture<T> whileWanted() {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    ended.thenRun(() -> outcome.completeExceptionally(PlanException.ended()));
    return outcome;
  }

  /** Sends a frame, and gives each of its answers to reader until that returns something other than null. */
  <T> CompletableFuture<T> exchange(long frameId, Frame frame, Function<Fields, T> reader) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    Session.Listener listener = new Session.Listener() {
      @Override
      public void hear(Fields fields) {
        try {
          Optional.ofNullable(reader.apply(fields)).ifPresent(answer::complete);
        } catch (PlanException failure) {
          answer.completeExceptionally(failure);
        }
      }

      @Override
      public void lose() {
        answer.completeExceptionally(PlanException.ended());
      }
    };
    exchanges.add(listener);
    session.listen(frameId, listener);
    answer.whenComplete((value, failure) -> {
      exchanges.remove(listener);
      session.forget(frameId);
    });
    if (ended.isDone()) {
      listener.lose();
    } else {
      session.send(frame);
    }
    return answer;
  }
}
