# CI starved its own tests on a shared VM (fixed in part)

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

Alone they were not the whole cause: with them gone, the first test failed again. `perf` showed page faults and interrupts between cores, since the race detector maps its shadow memory anew for each large allocation. With that cleared in place, the test's large cases took 0.7 to 1.5 s, and not 2.9 to 5.1.

**Fix:** CI sets `clear_shadow_mmap_threshold`. The computations run last, and alone, with 45 minutes allowed for each package in place of 30. Three other packages run at once under the race detector, and not four. No test was changed.

**Cost:** CI takes longer, by that stage. Its longest package took 14 minutes on eight cores, before that setting.

**What remains:** With both changes, and 45 to 57% of the time still stolen, those four tests passed under the race detector, and these failed:

| Test | Failure |
|---|---|
| `TestAcknowledgedRecordsSurviveFaultsUnderLoadAndCountOnce` | It gave up waiting for more records to be acknowledged. |
| `TestABlockWithVeryManyNamesIsRestored` | 2,000 of 8,000 rows were counted as already present, probably after a retry. |
| `TestServicesShareAPoolAndOnePlanOrZoneStopsAlone` | The leader knew no zone yet, and refused the zone's stop. |
| `TestAReplyComesFromOneVersionDuringARollOut` | A forwarded call was late. [A change to its helper](../tests-changed-for-0.5.md#the-bug-round) was undone. |

The tests of `cmd/ebb` also assume that Linux's ports for outgoing connections begin above 30,000, as they do by default. Where those began at 16,384, four failed to bind a port, and then passed with the default.
