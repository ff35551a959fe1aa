package io.github.lanternfeed.ebb;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/** Ebb's client, which works through {@code ebb agent} on the same machine. A process needs one. It is thread-safe. */
public final class EbbClient implements AutoCloseable {
  private static final long REDIAL_MILLIS = 250;

  private final Agent agent;
  private final Outcomes outcomes;
  private final Map<List<String>, Stragglers> stragglers = new ConcurrentHashMap<>();
  /** It is complete while there is a session. */
  private volatile CompletableFuture<Session> connected = new CompletableFuture<>();
  private volatile Session latest;
  private volatile boolean closed;

  /** Uses the agent at EBB_AGENT, or else at 127.0.0.1:7440. */
  public EbbClient() {
    this(Optional.ofNullable(System.getenv("EBB_AGENT")).filter(text -> !text.isBlank()).orElse("127.0.0.1:7440"));
  }

  /** Connects to HOST:PORT in the background. Until then, requests get baseline with the reason "no_agent". */
  public EbbClient(String address) {
    agent = new Agent(address.strip());
    outcomes = new Outcomes(agent, SpoolFolder.fromEnvironment());
    latest = new Session(agent, stragglers);
    Background.thread("ebb-agent", this::keepConnected).start();
  }

  /**
   * Calls baseline on this thread, and runs at most one plan at a time beside it.
   *
   * <p>The future completes when baseline is done and the plan has finished, failed or reached the cutoff.
   * It fails only with baseline's error. Cancelling it ends the plan.
   */
  public <T> CompletableFuture<Result<T>> run(
      Request request, Callable<? extends CompletionStage<T>> baseline, Map<String, Plan<T>> plans) {
    return new Race<>(plans).run(connected.getNow(null), request, baseline);
  }

  /** Reports how the reply that carried the token turned out. It never waits for the ledger. */
  public void record(String token, double outcome) {
    outcomes.add(token, "", outcome);
  }

  /** Reports a further outcome of the same reply, such as "complaints". Each name counts once for a token. */
  public void record(String token, String name, double outcome) {
    outcomes.add(token, Objects.requireNonNullElse(name, ""), outcome);
  }

  /** Returns the key of a token's row in the ledger's export, for joins with your own logs. It is empty for none. */
  public static String tokenKey(String token) {
    if (token == null || token.isEmpty()) {
      return "";
    }
    try {
      ByteBuffer raw = ByteBuffer.wrap(Base64.getUrlDecoder().decode(token)).order(ByteOrder.LITTLE_ENDIAN);
      raw.position((raw.get(1) & 8) == 0 ? 32 : 36);
      long sequence = 0;
      byte next = -1;
      for (int shift = 0; next < 0; shift += 7) {
        next = raw.get();
        sequence |= (next & 0x7fL) << shift;
      }
      return HexFormat.of().toHexDigits(raw.getLong(2)) + "-" + Long.toUnsignedString(sequence);
    } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException error) {
      throw new IllegalArgumentException("ebb: that is not a reply's token", error);
    }
  }

  /** Returns whether the agent was reached in time. No request needs this. */
  public boolean awaitAgent(Duration timeout) throws InterruptedException {
    try {
      return connected.get(timeout.toMillis(), TimeUnit.MILLISECONDS) != null;
    } catch (ExecutionException | TimeoutException late) {
      return false;
    }
  }

  /** Waits for the ledger, and returns whether it has answered for every outcome so far. */
  public boolean flush(Duration timeout) throws InterruptedException {
    return outcomes.flush(timeout);
  }

  /** Waits up to 10 s for the ledger, and leaves the rest in the spool. Requests then get baseline only. */
  @Override
  public void close() {
    closed = true;
    try {
      try {
        outcomes.close();
      } finally {
        latest.close();
      }
    } catch (InterruptedException hurried) {
      Thread.currentThread().interrupt();
    }
  }

  private void keepConnected() {
    boolean told = false;
    while (!closed) {
      Session session = latest;
      try {
        session.serve(() -> {
          connected.complete(session);
          outcomes.sendSavedSoon();
        });
      } catch (IOException | RuntimeException error) {
        if (connected.isDone()) {
          connected = new CompletableFuture<>();
          told = false;
        }
        if (!told && !closed) {
          Background.LOG.log(Level.WARNING, "ebb: no agent at {0}, so requests get baseline: {1}", agent, error);
        }
        told = true;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(REDIAL_MILLIS));
      latest = new Session(agent, stragglers);
    }
  }
}
