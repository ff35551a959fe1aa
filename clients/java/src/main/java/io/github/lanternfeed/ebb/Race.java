package io.github.lanternfeed.ebb;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** One request's part in the protocol. The agent decides; this only keeps its latest word, and the time. */
final class Race<T> implements Session.Listener {
  private static final int SERVED_BASELINE = 0;
  private static final int SERVED_PLAN = 1;
  private static final int BASELINE_FAILED = 2;

  /** When the thread's last request ended, by System.nanoTime, or 0 if it has not. */
  private static final ThreadLocal<AtomicLong> LAST_END = new ThreadLocal<>();

  private final AtomicLong ended = new AtomicLong();
  private final Mutex mutex = new Mutex();
  private final CompletableFuture<Result<T>> reply = new CompletableFuture<>();

  // These are set before the agent is told. The session stays null if it is not.
  private Map<String, Plan<T>> plans;
  private Session session;
  private long id;
  private long start = System.nanoTime();
  private long deadline;
  private String endpoint;
  private List<String> stores;

  // The rest is guarded by the mutex. First comes what to reply with if no more is heard.
  private int words;
  private boolean settled;
  private String reason = "no_agent";
  private String plan = "";
  private String token = "";
  private String hosts = "";
  private String version = "";
  private Throwable error;
  private long cutoff;
  private long maxWait;
  private long queued;
  private double chance;

  private Run run;
  private T planValue;
  private T baselineValue;
  private boolean baselineEnded;
  private long baselineEnd;
  private boolean toldDone;
  private boolean over;
  private Future<?> timer;

  Race(Map<String, Plan<T>> plans) {
    this.plans = plans;
  }

  /** Takes null for no session. */
  CompletableFuture<Result<T>> run(Session current, Request request, Callable<? extends CompletionStage<T>> baseline) {
    if (Run.isInPlan()) { // It would pass for a real request.
      reason = "excluded";
    } else if (current != null) {
      begin(current, request);
    }
    Background.attempt(baseline).whenComplete(this::endBaseline);
    reply.whenComplete((result, failure) -> mutex.run(this::abandon));
    return reply;
  }

  private void begin(Session current, Request request) {
    long now = start;
    Frame frame;
    try {
      id = current.nextId();
      start = request.startOr(now);
      deadline = request.deadlineNanos();
      endpoint = request.endpoint();
      stores = request.stores();
      plans = new LinkedHashMap<>(plans); // The caller may fill its map again for the next request.
      frame = request.begin(id, now - start, plans.keySet()).integer(away(now));
    } catch (RuntimeException badField) {
      reason = "excluded";
      error = badField;
      return;
    }
    if (current.isResponsive(now)) {
      session = current;
      session.listen(id, this);
      session.send(frame);
    }
  }

  /** Returns how long ago this thread's last request ended. One that does not wait for its requests is never away. */
  private long away(long now) {
    AtomicLong last = LAST_END.get();
    LAST_END.set(ended);
    if (last == null) {
      return 0;
    }
    return last.get() == 0 ? 1 : Math.max(now - last.get(), 1);
  }

  private void endBaseline(T value, Throwable failure) {
    if (failure != null) {
      mutex.run(this::abandon);
      reply.completeExceptionally(failure);
      return;
    }
    Result<T> result = mutex.get(() -> {
      baselineEnded = true;
      baselineEnd = System.nanoTime();
      baselineValue = value;
      return resultIfDue();
    });
    if (result != null) {
      reply.complete(result);
    }
  }

  @Override
  public void hear(Fields frame) {
    switch (frame.kind()) {
      case Frame.HOLD -> mutex.run(() -> hold(frame));
      case Frame.RUN -> startPlan(frame.integer(), frame.text());
      case Frame.RESULT -> mutex.run(() -> settle(frame));
      case Frame.TRAIL -> mutex.run(() -> noteTrail(frame));
      default -> { }
    }
    replyIfDue();
  }

  @Override
  public void lose() {
    mutex.run(this::cancelPlan);
    replyIfDue();
  }

  private void hold(Fields frame) {
    cancelPlan();
    words++;
    reason = "late";
    queued = 0;
    hosts = "";
    cutoff = frame.integer();
    maxWait = frame.integer();
    plan = frame.text();
    token = frame.text();
    chance = frame.number();
  }

  private void noteTrail(Fields frame) {
    queued = frame.integer();
    hosts = frame.text();
  }

  private void settle(Fields frame) {
    words++;
    settled = true;
    reason = frame.text();
    plan = frame.text();
    String why = frame.text();
    if (!why.isEmpty()) {
      error = run != null && run.error() != null ? run.error() : new PlanException(PlanException.UNKNOWN, why);
    }
    token = frame.text();
    cutoff = frame.integer();
    queued = frame.integer();
    chance = frame.number();
    hosts = frame.text();
    version = frame.text();
    cancelPlan();
  }

  private void startPlan(long scope, String name) {
    Run started = mutex.get(() -> {
      run = new Run(session, scope, start + cutoff, session.stragglers(endpoint, name));
      if (over) {
        cancelPlan();
      }
      return run;
    });
    Plan<T> plan = whole -> Objects.requireNonNull(plans.get(name).run(whole), "ebb: the plan returned null");
    new Scope(started, scope, 0, 1, "").start(plan, value -> mutex.run(() -> keep(started, value)));
  }

  private void keep(Run from, T value) {
    if (from == run) {
      planValue = value;
    }
  }

  private void cancelPlan() {
    if (run != null) {
      run.cancel();
    }
  }

  private void replyIfDue() {
    Result<T> result = mutex.get(this::resultIfDue);
    if (result != null) {
      Background.deliver(() -> reply.complete(result));
    }
  }

  /** Ends the request if it may wait no longer. Otherwise it returns null, and is called again in time. */
  private Result<T> resultIfDue() {
    if (over || !baselineEnded) {
      return null;
    }
    long left = nanosLeft();
    if (left <= 0) {
      return finish();
    }
    if (words > 0 && !toldDone) {
      toldDone = true;
      session.send(new Frame(Frame.DONE, id));
    }
    stopTimer();
    timer = Background.after(left, this::replyIfDue);
    return null;
  }

  private long nanosLeft() {
    if (session == null || settled || !session.isAlive()) {
      return 0;
    }
    long now = System.nanoTime();
    if (words > 0) {
      return maxWait == 0 ? start + cutoff - now : Math.min(start + cutoff - now, baselineEnd + maxWait - now);
    }
    long patience = session.patience(endpoint);
    if (start + patience - now <= 0 && timer != null) { // It has waited in vain, and the next request should not.
      session.setPatience(endpoint, 0);
    }
    return deadline == 0 || deadline > patience ? start + patience - now : 0;
  }

  private Result<T> finish() {
    boolean enhanced = "enhanced".equals(reason);
    end(enhanced ? SERVED_PLAN : SERVED_BASELINE, words);
    Explanation explanation = new Explanation(
        Duration.ofNanos(cutoff), Duration.ofNanos(baselineEnd - start), Duration.ofNanos(held()),
        Duration.ofNanos(queued), hosts.isEmpty() ? List.of() : List.of(hosts.split(",")), chance);
    // The ledger would not hear of a token whose agent has gone.
    String valid = session != null && session.isAlive() ? token : "";
    T value = enhanced ? planValue : baselineValue;
    return new Result<>(value, reason, plan, valid, Optional.ofNullable(error), version, explanation);
  }

  /** Ends a request whose baseline has failed, or whose caller has stopped waiting. */
  private void abandon() {
    if (!over) {
      end(baselineEnded ? SERVED_BASELINE : BASELINE_FAILED, 0);
    }
  }

  private long held() {
    return timer == null ? 0 : System.nanoTime() - baselineEnd;
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void end(int served, int tokenNumber) {
    over = true;
    ended.set(System.nanoTime());
    stopTimer();
    if (session != null) {
      long took = (baselineEnded ? baselineEnd : System.nanoTime()) - start;
      Frame frame = new Frame(Frame.END, id).integer(served).integer(tokenNumber);
      frame.integer(took).integer(held()).texts(stores.stream().distinct().toList());
      session.send(frame.integer(stores.size()).count(0));
      session.forget(id);
      cancelPlan();
    }
  }
}
