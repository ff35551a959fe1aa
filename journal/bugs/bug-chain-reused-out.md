# A chain whose steps shared an `Out` served the first step's answer

**Found by:** Two testers, which are models, at 48a21cb: as `chain-reused-out` and as `chain-shared-out-gets-first-answer`.

**How it showed:** Every enhanced reply of fetch, filter and rank into one list was the unfiltered list. `ebbtest` gave the right one, so a service's tests passed.

**Cause:** Each step ran inside the call of the one before, so replies were decoded last to first. `ebbtest` had a second implementation.

**Fix:** A call has a beginning and an end that can be apart (`lanewire.Outgoing`). A chain begins all its steps, sends one part, and ends them in order, each with its `Check`. `ebbtest` uses the same code as a client with interceptors, and carries fields with the gates' own function.

**Test:** `TestExtraWorkThroughADispatcher`, "a chain gives the same on every kind of client". It runs each chain on a plain client, on one with an interceptor, and on `ebbtest`.

**Elsewhere:** An `In` that is an earlier `Out`, or holds one, was sent empty. Such a chain is made call by call. Stats handlers see steps end in order. What a `Check` changed reached later steps under `ebbtest` only, and reaches them nowhere.

**Cost:** A chain walks the messages inside each later `In`. One that finds an `Out` there takes a round trip for each step.
