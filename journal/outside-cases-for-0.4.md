# Testers' cases, run again during 0.4

Models that wrote none of the code left scripts for the bugs that they had found in 0.2 and 0.3. On 2027-01-08 we ran 136 of them, on wrong answers, records,
replies, decisions and recovery, and six on deployment. All held except those below. The five on latency and the 13 older scripts all held at 569c773, where those on deployment ran again with the same results.

| Case | Result | Why |
|---|---|---|
| `reason-hides-dropped-plan` | Reports its bug | Its list of reasons that may follow work predates `capped`. It did show that the docs listed `capped` and `store_busy` as "nothing was attempted", which is corrected. |
| `bootstrap-founds-second-group` | Cannot test | It needs `ebb members add`. |
| `rollback-forgets-cost` | Cannot test | Its 64 slots now cost one core, so the cost is under its floor. It holds at 64 times the price. |
| `upgrade-order-not-kept` | Cannot test | It edits the tag `latest`, which the manifests no longer use. |
| `extra-cut-short-served-enhanced` | Cannot test | Nor could it on 0.3. |

[The review of changed tests](tests-changed-for-0.4.md) covers the replacements for the middle three.

## The promises under faults

Another such model recorded nine runs at a6816ec, with 363,302 requests and 248,504 acknowledged records, while nodes were killed, paused, cut off, and brought back with old or empty disks.
No request failed, no reply was wrong and no record was lost. Decay, caps and stops held. It found one breach, which is a known issue: under a tight cap, a relay's loss stops capped plans for about 6 s.
It did not cover latency, power loss, the sidecars, Python or stores, and the governor, the withdrawals and the adapters changed a little afterwards.
