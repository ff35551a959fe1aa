# One pause of the backend ended extra work for 200 times as long

**Found by** a tester, which is a model.

**How it showed.** The backend was stopped for 3 s with a call of extra work in hand. Extra work came back after 577 s.

**Cause.** Each of the 150 calls that piled up was blamed on extra work, at 200 calls each.

**Fix.** One spell of waits rests extra work for at most 400 calls, and the rest of its debt is put off, to be paid by calm times while work goes on. Until it is paid, each such spell makes the next rest four times
as long. So harm that repeats soon pays in full, and one stall does not. Work was back 10 s after the same pause.

**Rejected on paper.** A plain floor on the debt breaks the bound of one in 200. Charging no call that baseline alone would have queued misses a long call of extra work that blocks the only worker,
which looks just like a stall. Only repetition tells them apart.

**Test.** `TestOneStallRestsBrieflyAndRepeatedOnesPayInFull` in `internal/host/ration`, and `TestExtraWorkIsSoonBackAfterOneStallOfTheBackend` in `internal/host/proxy`.

**Cost.** Harm that repeats gets a few more spells before the full ration applies: four, at 150 waits each. Stalls that come close together rest extra work for 400 calls, then 1,600, then 6,400.
