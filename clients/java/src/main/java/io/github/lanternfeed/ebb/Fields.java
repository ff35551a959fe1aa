package io.github.lanternfeed.ebb;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** A frame that has arrived, whose fields are taken in order. */
final class Fields {
  private final int kind;
  private final ByteBuffer data;

  Fields(DataInputStream in) throws IOException {
    int size = Integer.reverseBytes(in.readInt());
    if (size < Long.BYTES || size > Frame.MAX_SIZE) {
      throw new IOException("a frame has " + size + " bytes");
    }
    kind = in.readUnsignedByte();
    data = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    in.readFully(data.array());
  }

  int kind() {
    return kind;
  }

  long integer() {
    return data.getLong();
  }

  double number() {
    return data.getDouble();
  }

  byte[] bytes() {
    byte[] value = new byte[data.getInt()];
    data.get(value);
    return value;
  }

  String text() {
    return new String(bytes(), StandardCharsets.UTF_8);
  }
}
