# A stop of one plan or zone counted no gate as unheard

- **How it showed:** `ebb stop --plan P --wait --json` always gave `unheard: 0`, even with gates that were frozen, or that ran 0.3 and so cannot say which plan a handler belongs to. The text had a fixed caveat instead.
- **First try:** Count the gates whose record is not usable. The new test showed that a frozen gate stays usable while its pool has no share, which is just what such a stop brings about.
- **Fix:** Such a stop calls the roll, as a full stop does. A gate is heard once it has applied a later grant and named no running handler. Its record says whether it can name them.
- **Test:** `TestAPlansStopCountsGatesThatCannotSayWhatTheyRunAsUnheard`.
- **Later:** [A zone's stop](bug-zone-stop-misses-borrowed-replicas.md) hears from every gate too.
