# A list of servers with spaces worked only while its first was up

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** `EBB_SERVERS="a:7400, b:7400"` made `ebb stop` fail once `a` was down.

**Cause:** Lists were split at commas and not trimmed.

**Fix:** One type, `addrList`, reads every list of addresses as the SDK reads `EBB_RELAYS`.

**Test:** `TestSpacesInAListOfServersAreIgnored` in cmd/ebb.

**Tried first:** one decoder for every `[]string`. It broke positional arguments.
