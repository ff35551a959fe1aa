package io.github.lanternfeed.ebb;

import java.time.Duration;
import java.util.List;

/**
 * Where one request's time went.
 *
 * @param cutoff when the plan had to be whole, from the request's start; with no plan, the endpoint's cutoff, if any
 * @param baseline from the request's start to baseline's end
 * @param held how long the reply then waited
 * @param queued the longest that one of the plan's answered calls waited in the dispatcher for a host
 * @param hosts the addresses of the gates that answered the plan's calls
 * @param chance the probability with which the request was to attempt its candidate plan, or 0 if there was none
 */
public record Explanation(
    Duration cutoff, Duration baseline, Duration held, Duration queued, List<String> hosts, double chance) {}
