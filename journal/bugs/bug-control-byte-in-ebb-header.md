# An `Ebb-` header with a control character reached the model server

- **Found by:** a tester, which is a model.
- **How it showed:** Node's server answered 400 to `Ebb-User: u-18\x1f41`. An `Ebb-` field in a chunked request's trailer reached it too.
- **Cause:** The lines were taken out only after net/http had accepted the head, and trailers were passed on as they came.
- **Fix:** `Ebb-` lines are taken out of a head or trailer before any parser sees it. A control character makes the value bad. A field in a trailer counts as a header, so that an `Ebb-Exclude` there is not ignored.
- **Test:** `TestEbbsLinesReachNoServerWhateverTheyHold` in `internal/client/front`.
- **Cost:** one more copy of each HTTP/1 head.
