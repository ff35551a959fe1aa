package io.github.lanternfeed.ebb;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A call, a read or a split that a plan has begun. The plan is served only if it has joined every one.
 *
 * <p>It is not a Future, since a plan that could stop waiting would go on with only some of its answers.
 */
public final class Step<T> {
  private final CompletableFuture<T> outcome;
  private final Set<Step<?>> unjoined;

  Step(CompletableFuture<T> outcome, Set<Step<?>> unjoined) {
    this.outcome = outcome;
    this.unjoined = unjoined;
  }

  /**
   * Waits for the result, or throws a {@link PlanException} once the plan is no longer wanted. If a function of yours
   * has failed, it throws that exception, inside a {@link CompletionException} if it is a checked one.
   */
  public T join() {
    try {
      T value = outcome.join();
      unjoined.remove(this);
      return value;
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException unchecked ? unchecked : failure;
    }
  }
}
