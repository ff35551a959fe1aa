package io.github.lanternfeed.ebb;

import java.lang.System.Logger.Level;
import java.util.concurrent.atomic.AtomicBoolean;

/** Remembers that a plan has begun a step after it returned, which proves that it returns partial results. */
final class Stragglers {
  private final String why;
  private final AtomicBoolean seen = new AtomicBoolean();

  Stragglers(String plan) {
    why = "ebb: the plan " + plan + " is stopped, since it returned before a thread of its own had begun a step";
  }

  void note() {
    if (!seen.getAndSet(true)) {
      Background.LOG.log(Level.ERROR, why, new Throwable("the step"));
    }
  }

  void check() {
    if (seen.get()) {
      throw new PlanException(PlanException.UNKNOWN, why);
    }
  }
}
