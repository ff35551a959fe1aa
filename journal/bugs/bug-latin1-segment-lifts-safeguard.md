# A segment sent as ISO-8859-1 escaped its `max_coverage: 0%`

- **Found by:** a tester, which is a model.
- **How it showed:** `Ebb-Segment: niños` from Python got the plan in 255 of 300 requests.
- **Cause:** The header's bytes were taken as the name. They matched no configured one, so the segment counted as unlisted.
- **Fix:** Any `Ebb-` value that is not UTF-8 is bad: the request gets baseline, and `Ebb-Error` says why. That covers `Ebb-User`, `Ebb-Shard` and `Ebb-Hints`. To guess ISO-8859-1 would let any third encoding escape in the same way.
- **Test:** `TestWhatMustStayBaseline` in `internal/client/front`.
- **Cost:** such callers get no plan until they send UTF-8.
