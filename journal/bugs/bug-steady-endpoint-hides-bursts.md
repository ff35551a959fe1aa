# One service's requests hid another's bursts, or held its plan back

**Found by** a tester, which is a model, as `steady-endpoint-hides-bursts` and `other-services-burst-cuts-grown-plan`.

**How it showed.** An endpoint with 20 requests/s, and one second of 600 in ten, has a new plan that overloads a store. Beside an unrelated 400 requests/s, p99 was over 3 times its usual in 9 bursts of 9.
The other way round, one harmless burst on an endpoint with no plan took a grown plan from 85% of its requests to 30%, for 70 s.

**Cause.** [Lulls](bug-bursts-bypass-safe-start.md) were judged on the whole cluster's requests.

**Fix.** The crest is kept by endpoint. A plan whose endpoints' lulls differ from the cluster's grows apart (`policy/apart.go`): it has its own trials, which go by those endpoints' requests.
Its toll stands through a lull that leaves too few offers to set one by. The tester's script then had 1 burst of 9, as the plan first met the store's limit.

**A second cause** showed in a model, over lulls of 4 to 200 requests/s, with one service too. A burst's first step could stand as the calm before it, so a harmed burst counted as shown.
Or the harmed bursts became the reference, and the same harm was then no slowdown. The calm now leaves out the first steps. After an unforeseen burst that took a plan past its allowance and was not shown harmless, the plan goes on from half of what it had shown, and later bursts make the reference.

**Not built.** Skipping every step in which some growing plan has a lull. Two plans whose bursts never meet would stop all growth.

**Tests.** `apart_test.go`, and `TestAHarmedFirstBurstIsNeitherShownNorTheReference`, in `internal/control/policy`.

**Cost.** After such a first burst, a plan takes one to three more bursts to grow whole. The leader watches baseline once more for each plan that grows apart.

**Left.** Two services that give their endpoints one name count as one.
