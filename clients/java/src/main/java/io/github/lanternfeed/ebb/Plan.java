package io.github.lanternfeed.ebb;

/**
 * An enhanced computation, which gives a whole result as baseline does.
 *
 * <p>It runs on a thread of its own, which it may block. It may outlive its request, so it must have no side effects
 * that matter.
 */
@FunctionalInterface
public interface Plan<T> {
  /** Makes every call through the scope. A plan that returns null fails, though a part of one may do so. */
  T run(Scope scope) throws Exception;
}
