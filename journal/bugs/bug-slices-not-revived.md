# After an outage, only the quickest gates got their slices back

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A gate that claimed over 200 ms after the election held a slice of zero for 3 s.

**Cause:** A new leader stored its own horizon at once, and then sent it, which put every earlier grant behind it.

**Fix:** While it may only extend, a leader sends the horizon that it inherited. It stores its own a second before that time ends, so a second failover inherits the old one too.

**Test:** `TestSlicesAreBackAtOnceForGatesThatClaimLate` in internal/control/lease. `TestSlicesNeverExceedTheCap` still passes on its 300 seeds.
