# A ledger outage inflated the running estimate

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** An uplift of 0.10 read as up to 0.64 for some seconds.

**Cause:** Under `zero`, the outage's clicks came without its other requests, whose notices were lost.

**Fix:** An outcome that comes first, and over 2 s from the latest notice, is held until its own notice comes, as named ones already were. The estimate then stayed within 0.11.

**Test:** `TestTheRunningEstimateCountsAClickOnlyWithItsNotice`.

**Rejected on paper:** dropping such outcomes. A relay keeps some of an outage's notices, and those would count as zeros.

**A weak first test** looked only after 10 s, and passed on the old code. Looking every second showed 0.72 there, and 0.26 with the first fix, which let the outage's last 2 s through. Outcomes from before the notices resumed are now held too.
