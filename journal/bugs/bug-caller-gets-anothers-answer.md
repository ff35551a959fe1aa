# Through the front, callers got each other's answers

- **Found by:** a tester, which is a model.
- **How it showed:** A backend left one caller's body unread, and that body held a request. Four other callers then got somebody else's answer, with status 200, to 981 of 1,217 requests.
- **Cause:** The front lent idle backend connections to other callers, even that of a caller that had asked for a close. Whatever was left on one became part of the next request.
- **Fix:** Lending is gone. `backends` keeps each connection under its caller's, and can hand it to no other. [Holds are kept from adding connections](bug-holds-get-other-posts-refused.md) in another way.
- **Tests:** `TestNoBackendConnectionCarriesTwoCallersRequests` and `TestWhatOneCallerLeavesOnAConnectionReachesNoOther` in `internal/client/front`.
- **Cost:** While dials fail, a caller with no backend connection fails, [even one that only a hold made connect](bug-hold-needs-connection-that-backend-refuses.md). Before, it waited for another's. A failed dial now ends the holds, so that pools get their working connections back (`TestWhileDialsFailNoHoldKeepsAWorkingConnectionFromItsPool`).
- **Time for each call:** No change shows, with all of this release's fixes to the front. It adds 314, 297 and 325 µs to the median over HTTP/1, against 322, 316 and 350 for 0.4, and 356, 316 and 308 over gRPC, against 366, 322 and 320.
  That is 1 KiB, interleaved on three cores of a busy machine (`go test ./cmd/ebb -run '^$' -bench FrontOverhead -benchtime 1500x -count 3 -front-before OLD_EBB`). The proxy was not timed.
