package io.github.lanternfeed.ebb;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;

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

  /** A plan that takes the first of two futures gives up on the other. */
  private <S> S racing(S other) {
    giveUp();
    return other;
  }

  @Override
  public <U> CompletableFuture<U> applyToEither(CompletionStage<? extends T> other, Function<? super T, U> then) {
    return super.applyToEither(racing(other), then);
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(CompletionStage<? extends T> other, Function<? super T, U> then) {
    return super.applyToEitherAsync(racing(other), then);
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> then, Executor on) {
    return super.applyToEitherAsync(racing(other), then, on);
  }

  @Override
  public CompletableFuture<Void> acceptEither(CompletionStage<? extends T> other, Consumer<? super T> then) {
    return super.acceptEither(racing(other), then);
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(CompletionStage<? extends T> other, Consumer<? super T> then) {
    return super.acceptEitherAsync(racing(other), then);
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> then, Executor on) {
    return super.acceptEitherAsync(racing(other), then, on);
  }

  @Override
  public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable then) {
    return super.runAfterEither(racing(other), then);
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable then) {
    return super.runAfterEitherAsync(racing(other), then);
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable then, Executor on) {
    return super.runAfterEitherAsync(racing(other), then, on);
  }
}
