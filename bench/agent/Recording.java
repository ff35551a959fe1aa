import io.github.lanternfeed.ebb.EbbClient;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;

/** What the Java client's record adds to a request. record.py runs it. */
final class Recording {
  private static final int TIMES = 3000;

  public static void main(String[] args) throws InterruptedException {
    EbbClient client = new EbbClient();
    Thread.sleep(1000);
    long[] took = new long[TIMES];
    for (int number = 0; number < TIMES; number++) {
      String token = String.format("%070d", number);
      long began = System.nanoTime();
      client.record(token, 1);
      took[number] = (System.nanoTime() - began) / 1000;
      LockSupport.parkNanos(1_000_000);
    }
    long first = took[0];
    Arrays.sort(took);
    long p99 = took[TIMES * 99 / 100];
    System.out.printf("java: %d us at the median, %d at p99, and %d for the first%n", took[TIMES / 2], p99, first);
  }
}
