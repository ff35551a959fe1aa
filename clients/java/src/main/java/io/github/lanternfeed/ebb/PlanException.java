package io.github.lanternfeed.ebb;

/** A plan cannot go on, and its request gets baseline. */
public final class PlanException extends RuntimeException {
  static final int CANCELLED = 1;
  static final int UNKNOWN = 2;
  static final int RESOURCE_EXHAUSTED = 8;
  private static final long serialVersionUID = 1;

  private final int code;

  PlanException(int code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  static PlanException ended() {
    return new PlanException(CANCELLED, "ebb: the plan has ended");
  }

  /** Returns the number of a gRPC status. It is 1, for CANCELLED, if the plan's result is no longer wanted. */
  public int code() {
    return code;
  }
}
