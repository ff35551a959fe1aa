package io.github.lanternfeed.ebb;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a ledger has said of a batch.
 *
 * @param again the outcomes to send again, which is safe: an outcome counts once
 * @param tooOld whether some were past the horizon, which a ledger says of other clusters' tokens too
 */
record Answer(List<Outcome> again, boolean tooOld) {
  Answer and(Answer other) {
    return new Answer(Stream.concat(again.stream(), other.again.stream()).toList(), tooOld || other.tooOld);
  }
}
