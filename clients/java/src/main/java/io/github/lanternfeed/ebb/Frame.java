package io.github.lanternfeed.ebb;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;

/** A frame that is being written. clients/PROTOCOL.md defines the protocol. */
final class Frame {
  static final int BEGIN = 1;
  static final int DONE = 2;
  static final int END = 3;
  static final int CALL = 4;
  static final int SPLIT = 5;
  static final int WORK = 6;
  static final int WORKED = 7;
  static final int RETURN = 8;
  static final int LOAD = 9;
  static final int SPENT = 10;

  static final int HOLD = 65;
  static final int RUN = 66;
  static final int RESULT = 67;
  static final int PART = 68;
  static final int REPLY = 69;
  static final int TRAIL = 70;

  static final int MAX_SIZE = 32 << 20;
  private static final int HEADER = 5;
  private static final int LONGEST_ERROR = 1000;

  private ByteBuffer data = ByteBuffer.allocate(256).order(ByteOrder.LITTLE_ENDIAN);

  Frame(int kind, long id) {
    data.putInt(0).put((byte) kind).putLong(id);
  }

  private ByteBuffer room(int bytes) {
    if (data.remaining() < bytes) {
      data = ByteBuffer.allocate(2 * data.position() + bytes).order(ByteOrder.LITTLE_ENDIAN).put(data.flip());
    }
    return data;
  }

  Frame integer(long value) {
    room(Long.BYTES).putLong(value);
    return this;
  }

  Frame flag(boolean value) {
    return integer(value ? 1 : 0);
  }

  Frame number(double value) {
    return integer(Double.doubleToLongBits(value));
  }

  Frame count(int items) {
    room(Integer.BYTES).putInt(items);
    return this;
  }

  Frame bytes(byte[] value) {
    room(Integer.BYTES + value.length).putInt(value.length).put(value);
    return this;
  }

  /** Writes null as an empty text. */
  Frame text(String value) {
    return value == null ? count(0) : bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  Frame texts(Collection<String> values) {
    count(values.size());
    values.forEach(this::text);
    return this;
  }

  Frame error(Throwable error) {
    String text = error == null ? "" : error.getClass().getName() + ": " + error.getMessage();
    return text(text.substring(0, Math.min(text.length(), LONGEST_ERROR)));
  }

  int size() {
    return data.position() - HEADER;
  }

  void writeTo(OutputStream out) throws IOException {
    out.write(data.putInt(0, size()).array(), 0, data.position());
  }
}
