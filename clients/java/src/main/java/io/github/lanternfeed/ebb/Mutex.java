package io.github.lanternfeed.ebb;

import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Stands in for a monitor. Before JDK 24, virtual threads that wait inside monitors can take every carrier. */
final class Mutex {
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();

  void run(Runnable code) {
    get(() -> {
      code.run();
      return null;
    });
  }

  <T> T get(Supplier<T> code) {
    lock.lock();
    try {
      return code.get();
    } finally {
      lock.unlock();
    }
  }

  /** Has those that await a condition look at it again. */
  void signal() {
    run(changed::signalAll);
  }

  void await(BooleanSupplier condition, long nanos) throws InterruptedException {
    lock.lock();
    try {
      for (long left = nanos; left > 0 && !condition.getAsBoolean(); ) {
        left = changed.awaitNanos(left);
      }
    } finally {
      lock.unlock();
    }
  }
}
