# A ledger outage inflated the uplift of clicks

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Under `missing_outcome: zero`, an outage of half the period turned 0.10 into 0.17, with a narrow interval.

**Cause:** Notices of the outage were lost and its clicks were not. All the extra clicks were divided by only the replies that were known.

**Fix:** A client issues each block of 64 IDs in order. An outcome with no notice counts only if it is in an unbroken run of IDs that has a notice, or that starts its block. Others are left out, and a note gives their share. This also mends ledgers that already hold an outage.

**Test:** `TestLostNoticesDoNotInflateUplift` in internal/value/uplift.

**Not chosen:** keeping notices in relays, whose queue holds 25 s at 2,000 requests/s, and which would bias the other way if callers gave up on outcomes. Withholding would have cost a whole report for one outage.

**Left:** a click on the first ID of a block passes, so 1 in 64 of an outage's clicks still counts. The running estimate takes such a time as it comes. That enlarges an effect and keeps its sign, so it withdraws no good plan (read, not run).

One existing test numbered its tokens from 0, which no signer does. It starts at 1.
