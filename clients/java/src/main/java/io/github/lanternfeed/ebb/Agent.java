package io.github.lanternfeed.ebb;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Where the agent listens, and the HTTP client for it. */
final class Agent {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY).build();

  private final URI root;

  Agent(String hostAndPort) {
    if (!hostAndPort.matches("([\\w.-]+|\\[[\\p{XDigit}:]+]):\\d{1,5}")) {
      throw new IllegalArgumentException("ebb: the agent's address must be HOST:PORT, not \"" + hostAndPort + "\"");
    }
    root = URI.create("http://" + hostAndPort);
  }

  InetSocketAddress address() {
    return new InetSocketAddress(root.getHost(), root.getPort());
  }

  /** Blocks, since the JDK completes sendAsync on the common pool, which the application may have filled. */
  HttpResponse<byte[]> send(String path, HttpRequest.Builder request) throws IOException, InterruptedException {
    return HTTP.send(request.uri(URI.create(root + path)).build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  @Override
  public String toString() {
    return root.getAuthority();
  }
}
