package io.github.lanternfeed.ebb;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The little of JSON that outcomes need, since the JDK has none. */
final class Json {
  private static final String STRING = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
  private static final Pattern FIELD = Pattern.compile("\"(\\w+)\"\\s*:\\s*(" + STRING + "|[\\w.+-]+)");
  private static final Pattern NEXT_OBJECT = Pattern.compile("\\G[\\s,]*(?:]|(\\{(?:[^\"{}]++|" + STRING + ")*+}))");

  private Json() {}

  static String quote(String text) {
    StringBuilder quoted = new StringBuilder(text.length() + 2).append('"');
    for (char c : text.toCharArray()) {
      if (c < ' ' || c > '~' || c == '"' || c == '\\') {
        quoted.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        quoted.append(c);
      }
    }
    return quoted.append('"').toString();
  }

  /** Returns the objects of the array with this key, which must not nest. Their values stay as they were spelled. */
  static List<Map<String, String>> objectsAt(String key, String json) {
    Matcher start = Pattern.compile("\"" + key + "\"\\s*:\\s*\\[").matcher(json);
    Matcher next = NEXT_OBJECT.matcher(start.find() ? json.substring(start.end()) : "");
    List<Map<String, String>> objects = new ArrayList<>();
    while (next.find()) {
      if (next.group(1) == null) {
        return objects;
      }
      objects.add(FIELD.matcher(next.group(1)).results().collect(Collectors.toMap(f -> f.group(1), f -> f.group(2))));
    }
    throw new IllegalArgumentException("the answer has no list \"" + key + "\"");
  }
}
