# A plan's HTTP call had headers that baseline's would not

**Found by:** A new test.

**How it showed:** Seeded calls were made as baseline and as a plan. The plan's had padded values and a `Transfer-Encoding` from its header map.

**Cause:** `ebbhttp.Stage` copied the map. net/http trims values, sends one `User-Agent`, ignores the names that it sets itself, and drops the type of a 304.

**Fix:** The tunnel does the same.

**Tests:** `TestVariedCallsAreTheSameForAPlanAsForBaseline` in ebbhttp. Its twin in ebbgrpc found no difference, apart from what a connection adds.
