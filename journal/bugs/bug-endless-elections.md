# Groups that were short of CPU held elections without end

**Found by:** A full `go test -race` on a loaded machine. It is K24's second half, and what K46's tests were serialised for.

**How it showed:** Terms rose several times a second, and nothing was acknowledged.

**Cause:** The election timeout was fixed. Once a round trip took about as long, each vote or check of the quorum timed out. A leaderless group also probes six times as often, which starved it further.

**Fix:** The timeout is at least eight slow round trips of the probes, to the quicker half of the peers, and a probe waits a round trip after the last. An estimate at most doubles with each sample, so one pause
delays no failover. Heartbeats keep nearly their pace, since a follower's estimate may be lower than its leader's.

**Test:** `TestRoundTripsLongerThanTheElectionTimeout` and `TestOnlyALastingDelayOfAMajorityStretchesElections`.

**Measured:** groups of three and five in turn, under the tests' load, `-race` and 5 ms ticks, all on one core of a busy machine for 25 s. Each entry is one run's mean final term, and its acknowledged writes. Term 2 is the first election.

| Groups | 48a21cb | Before the fix | After |
|---|---|---|---|
| 2 | 12, 1191; 6, 1716 | 14, 1475; 12, 1483; 13, 1575 | 2, 2100; 2, 1577; 2, 1864 |
| 3 | 39, 837; 20, 1567 | 19, 1434; 38, 866 | 2, 1662; 2, 1223 |
| 4 | 72, 80 | 81, 3 | 2, 1165 |
| 8 | 3, 0 | 2, 0 | 4, 130 |

So this round's earlier changes had not made it worse, within the noise. At eight groups, the old code hardly finished an election.

**Not built:** backing off after each failed election. It acts only once leadership is lost, and cannot tell a slow group from a rolling restart.

**Cost:** failover is slower while round trips are over 37 ms.

**Left:** round trips of over 2 s still count as silence. The whole package under `-race`, with `-parallel 32` on one shared core, failed that way while a group was being created. With `-parallel 8` on two cores it passed.
