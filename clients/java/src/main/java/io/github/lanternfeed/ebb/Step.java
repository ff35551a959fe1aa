package io.github.lanternfeed.ebb;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of a plan's step, or of one that depends on it. A plan that stops waiting for it fails,
 * since it would go on with only a part of its answers.
 */
final class Step<T> extends CompletableFuture<T> {
  private final Run run;

  Step(Run run) {
    this.run = run;
  }

  void settle(T value, Throwable error) {
    if (error == null) {
      super.complete(value);
    } else {
      super.completeExceptionally(Background.unwrap(error));
    }
  }

  private void giveUp() {
    run.blame(new PlanException(PlanException.CANCELLED, "ebb: the plan stopped waiting for one of its steps"));
  }

  private void giveUpUnlessDone() {
    if (!isDone()) {
      giveUp();
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new Step<>(run);
  }

  /** This is how completeOnTimeout ends a future. */
  @Override
  public boolean complete(T value) {
    giveUpUnlessDone();
    return super.complete(value);
  }

  /** This is how orTimeout ends a future. */
  @Override
  public boolean completeExceptionally(Throwable error) {
    giveUpUnlessDone();
    return super.completeExceptionally(error);
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    giveUpUnlessDone();
    return super.cancel(mayInterrupt);
  }

  @Override
  public T getNow(T ifAbsent) {
    giveUpUnlessDone();
    return super.getNow(ifAbsent);
  }

  @Override
  public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (TimeoutException | InterruptedException impatient) {
      giveUp();
      throw impatient;
    }
  }
}
