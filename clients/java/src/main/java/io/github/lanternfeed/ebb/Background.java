package io.github.lanternfeed.ebb;

import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The threads that all clients share. None keeps the JVM from ending. */
final class Background {
  static final System.Logger LOG = System.getLogger("ebb");
  static final ExecutorService WORKERS = Executors.newCachedThreadPool(code -> thread("ebb-worker", code));

  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, code -> thread("ebb-timer", code));

  static {
    TIMER.setRemoveOnCancelPolicy(true);
    TIMER.prestartCoreThread();
  }

  private Background() {}

  /** It inherits no thread-locals, which would be those of whichever request happened to need it first. */
  static Thread thread(String name, Runnable code) {
    Thread thread = new Thread(null, code, name, 0, false);
    thread.setDaemon(true);
    return thread;
  }

  /** Runs code that may block on a thread of its own. If there is none to be had, it tells onFailure. */
  static void start(Runnable code, Consumer<Throwable> onFailure) {
    try {
      WORKERS.execute(code);
    } catch (OutOfMemoryError noThread) {
      onFailure.accept(noThread);
    }
  }

  /** Gives the result of code that may block. */
  static <T> CompletionStage<T> supply(Callable<T> code) {
    return CompletableFuture.completedFuture(code)
        .thenComposeAsync(same -> attempt(() -> CompletableFuture.completedFuture(same.call())), WORKERS);
  }

  static boolean isExiting() {
    try {
      return Runtime.getRuntime().removeShutdownHook(new Thread());
    } catch (IllegalStateException exiting) {
      return true;
    }
  }

  /** Uses the standard error once the JVM is exiting, since loggers close in hooks of their own. */
  static void logToTheEnd(System.Logger.Level level, String message) {
    if (isExiting()) {
      System.err.println(message);
    } else {
      LOG.log(level, message);
    }
  }

  /** Completes a future of the application's, whose dependents must not hold up the calling thread. */
  static void deliver(Runnable completion) {
    start(completion, noThread -> completion.run());
  }

  /** Runs code that does not block. */
  static Future<?> after(long nanos, Runnable code) {
    return TIMER.schedule(code, nanos, TimeUnit.NANOSECONDS);
  }

  /** Calls code, and turns whatever it throws into a failed stage. */
  static <T> CompletionStage<T> attempt(Callable<? extends CompletionStage<T>> code) {
    try {
      return Objects.requireNonNull(code.call(), "a function returned null in place of a CompletionStage");
    } catch (Throwable error) {
      if (error instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      return CompletableFuture.failedFuture(error);
    }
  }

  static Throwable unwrap(Throwable error) {
    boolean wrapped = error instanceof CompletionException || error instanceof ExecutionException;
    return wrapped && error.getCause() != null ? error.getCause() : error;
  }
}
