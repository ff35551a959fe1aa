# Bursts pass the safe start

**Open.** No fix has been tried.

**Found by** a tester, which is a model.

**How it showed.** At 100 requests/s, with one second of 1,500 in every six, a new plan overloaded a store that has no gate and is 15% full. p99 doubled in 13 of 14 windows, with no cut. At a steady 1,500/s, 1 window of 14 broke. 48a21cb fails alike.

**Cause, by reading.** Between bursts the rate falls under 200/s, and `grow` in `policy/growth.go` then forgets its reference, its trial and its setbacks. The next burst is over before a toll arrives. A toll also admits a share and not a rate, so any step in load passes at once.

**Test.** `bench/cases/bursts-bypass-safe-start` exits 1. `CONTROL=1` leaves the trigger out.
