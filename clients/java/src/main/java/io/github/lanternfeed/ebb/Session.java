package io.github.lanternfeed.ebb;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One connection to the agent. Only its own two threads ever wait for the agent. */
final class Session {
  /** A request or a call, which awaits the frames that carry its id. Neither method may block. */
  interface Listener {
    void hear(Fields frame);

    /** No more frames will come. */
    void lose();
  }

  /** An agent that has not answered for so long is given up. Only tests change it. */
  private static volatile int silenceMillis = 2000;
  private static final long LOAD_EVERY = TimeUnit.MILLISECONDS.toNanos(50);
  private static final String GREETING =
      "GET /v1/session HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: ebb/1\r\n\r\n";

  private final Agent agent;
  private final Socket socket = new Socket(Proxy.NO_PROXY);
  private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Long, Listener> listeners = new ConcurrentHashMap<>();
  private final Map<String, Long> patience = new ConcurrentHashMap<>();
  private final Map<List<String>, Stragglers> stragglers;
  private final BlockingQueue<Frame> unsent = new LinkedBlockingQueue<>();
  private final Thread writer = Background.thread("ebb-writer", this::write);
  private final AtomicLong unansweredSince = new AtomicLong();
  private volatile boolean alive = true;

  /** The stragglers are the client's, and outlast the connection. */
  Session(Agent agent, Map<List<String>, Stragglers> stragglers) {
    this.agent = agent;
    this.stragglers = stragglers;
  }

  Agent agent() {
    return agent;
  }

  boolean isAlive() {
    return alive;
  }

  /** Two endpoints may run different code under one plan's name. */
  Stragglers stragglers(String endpoint, String plan) {
    return stragglers.computeIfAbsent(List.of(String.valueOf(endpoint), plan), key -> new Stragglers(plan));
  }

  long nextId() {
    return lastId.incrementAndGet();
  }

  /** Connects, and acts on the agent's frames until the connection ends. */
  void serve(Runnable onConnected) throws IOException {
    try {
      socket.connect(agent.address(), silenceMillis);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(silenceMillis);
      socket.getOutputStream().write(GREETING.getBytes(StandardCharsets.US_ASCII));
      DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
      awaitWelcome(in);
      socket.setSoTimeout(0);
      writer.start();
      onConnected.run();
      while (true) {
        deliver(new Fields(in));
      }
    } finally {
      end();
    }
  }

  private static void awaitWelcome(DataInputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0 && head.length() < 1024) {
      head.append((char) in.readUnsignedByte());
    }
    if (head.indexOf("HTTP/1.1 101 ") != 0) {
      throw new IOException("it does not speak ebb/1, and answered " + head.toString().split("\r", 2)[0]);
    }
  }

  private void deliver(Fields frame) {
    unansweredSince.set(0);
    Listener listener = listeners.get(frame.integer());
    if (frame.kind() == Frame.RESULT) {
      long nanos = frame.integer();
      setPatience(frame.text(), nanos);
    }
    if (listener != null) {
      listener.hear(frame);
    } else if (frame.kind() == Frame.RUN) {
      send(new Frame(Frame.RETURN, frame.integer()).integer(0).error(null).flag(true).integer(0));
    }
  }

  /** Writes until it is interrupted with nothing left. */
  private void write() {
    try {
      OutputStream out = new BufferedOutputStream(socket.getOutputStream(), 1 << 16);
      long loadDue = System.nanoTime();
      while (true) {
        Frame frame = unsent.poll();
        if (frame == null) {
          out.flush();
          frame = awaitFrame();
        }
        if (System.nanoTime() - loadDue >= 0) {
          loadDue = System.nanoTime() + LOAD_EVERY;
          int cores = system.getAvailableProcessors();
          new Frame(Frame.LOAD, 0).integer(system.getProcessCpuTime()).integer(cores).writeTo(out);
        }
        frame.writeTo(out);
      }
    } catch (IOException | InterruptedException over) {
      end();
    }
  }

  private Frame awaitFrame() throws InterruptedException {
    try {
      return unsent.take();
    } catch (InterruptedException closing) {
      if (unsent.isEmpty()) {
        throw closing;
      }
      Thread.currentThread().interrupt();
      return unsent.remove();
    }
  }

  void send(Frame frame) {
    if (alive) {
      unsent.add(frame);
    }
  }

  void listen(long id, Listener listener) {
    listeners.put(id, listener);
    if (!alive) {
      listener.lose();
    }
  }

  void forget(long id) {
    listeners.remove(id);
  }

  /** Notes that a request begins, and returns whether the agent is worth telling. */
  boolean isResponsive(long now) {
    long since = unansweredSince.compareAndExchange(0, now);
    if (since != 0 && now - since > TimeUnit.MILLISECONDS.toNanos(silenceMillis)) {
      end();
    }
    return alive;
  }

  /** Returns how long after its start a request may wait for the agent's first answer. */
  long patience(String endpoint) {
    return patience.getOrDefault(endpoint, 0L);
  }

  void setPatience(String endpoint, long nanos) {
    if (nanos == 0) {
      patience.remove(endpoint);
    } else {
      patience.put(endpoint, nanos);
    }
  }

  /** Ends the session once the agent has been told of the last replies, or has failed to take that. */
  void close() throws InterruptedException {
    alive = false;
    writer.interrupt();
    try {
      writer.join(100);
    } finally {
      end();
    }
  }

  private void end() {
    alive = false;
    writer.interrupt();
    try {
      socket.close();
    } catch (IOException ignored) {
      // Nothing more is wanted of it.
    }
    listeners.values().forEach(Listener::lose);
  }
}
