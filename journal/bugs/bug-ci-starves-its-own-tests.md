# CI starved its own tests on a shared VM

**Found by:** An author, which is a model, in a run of CI at 22160867, beside other work.

**How it showed:** Four tests failed under the race detector, while the hypervisor took 40 to 60% of the machine's time.

| Test | Failure |
|---|---|
| `TestNeitherEndCanTell/grpc/large_messages_at_once` | A call took over 20 s. The whole test takes 6 s on two free cores. |
| `TestASlowSnapshotHoldsUpNoProbeAndDoesNotStartOver` | The group was not whole in time, after several elections. |
| `TestACopyThatOutlastsTheLogFiveTimesEndsThroughAKillOfEachEnd` | 6.8% of the database was sent twice, where 5% may be. |
| `TestTalliesOutliveTheirRecordsInBackupsAndImports` | The ledger's leader gave no answer in time. |

**Cause:** The simulator's and the policy's tests ran beside the others, at the lowest priority, and had used 220 minutes of CPU when the run was stopped. But a hypervisor knows nothing of that priority. Spinning on 8 or 16 of the VM's 32 cores lost one or two cores to it, and spinning on all lost 13.
That the four failures have no other cause is inferred.

**Fix:** Those computations run last, and alone, with 45 minutes allowed for each package in place of 30. Three other packages run at once under the race detector, and not four. No test was changed.

**Cost:** CI takes longer, by about the length of that stage.
