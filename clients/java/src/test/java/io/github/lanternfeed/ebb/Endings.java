package io.github.lanternfeed.ebb;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;

/** The service for cmd/ebb/endings_test.go, which describes it. */
final class Endings {
  private Endings() {}

  public static void main(String[] args) {
    EbbClient client = new EbbClient();
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines().forEach(line -> {
      String[] words = line.split(" ");
      client.record(words[0], Double.parseDouble(words[1]));
      if (words.length > 2) {
        Runtime.getRuntime().halt(0);
      }
      System.out.println();
    });
  }
}
