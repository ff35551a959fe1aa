package io.github.lanternfeed.ebb;

import java.util.Optional;

/**
 * A reply, and how it came about.
 *
 * @param value exactly what baseline returned, or exactly what the plan did
 * @param reason one of the SDK's reasons, such as "enhanced" or "late", or "no_agent"
 * @param plan the plan that was attempted, served or not, or empty
 * @param token names this reply to {@link EbbClient#record}; it is empty if the reply was not sampled
 * @param error why the plan failed, or why the request could have none; the request itself has not failed
 * @param version that of the model which served an enhanced reply, or empty if its hosts state none
 * @param explanation where the time went
 */
public record Result<T>(
    T value, String reason, String plan, String token, Optional<Throwable> error, String version,
    Explanation explanation) {

  /** Returns "enhanced" or "baseline". */
  public String label() {
    return "enhanced".equals(reason) ? "enhanced" : "baseline";
  }
}
