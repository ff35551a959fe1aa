# Inside the stated limits, large reports ended leases

**Found by:** A model, which ran a cluster with all of the configuration's maxima at once.

**How it showed:** With 256 busy services on one relay, its requests had 5 to 9 MB. The controller refused each, and after 8 s every request ended `no_lease`. With names of 128 bytes, one busy client's report passed 1 MiB, and it never held a lease again.

**Cause:** Each list in a report was bounded, but not their sum. A controller takes 4 MiB and a relay 1 MiB, and a refused message ends the connection.

**Fix:** A report on clients is kept under 1 MiB. Its sample of offers is thinned first, with their weights raised, and then shards and endings are dropped as at their own limits.
A relay sends the services' reports that fit, the longest unheard first, and the others go on merging. Older controllers take that too.

Gates' reports name each stage with its plan, and aliases let a small file have 4,096 long ones. `ebb config check` refuses over 512 KiB of such names, and a stored configuration still loads. That limit comes from adding up sizes, and no run showed it.

**Not chosen:** A larger limit on the controller. Its port is also the ledger's, whose memory is bounded by that limit.

**Cost:** A relay passes on about 10 MB of reports a second. Past that, each service is heard less often: with 256 services and 400,000 requests a second on one relay, cutoffs took 20 to 30 s to appear.

**Tests:** `TestAClientsFullReportFitsAFrame`, `TestOffersThatDoNotFitAreThinnedAndKeepTheirWeight`, `TestReportsThatAControllerWouldRefuseTakeTurnsAndNoneIsLost` and `TestStagesWhoseNamesFitNoReportAreRefusedButStillLoad`.
`TestAClusterWorksWithAllOfItsLimitsAtOnce` serves a plan with every list full, once with the most services and once with the longest names. Without the fix only the second fails. Under the race detector the first took over a minute on four cores, so it runs alone and without that. It has no gates or guardrails.
