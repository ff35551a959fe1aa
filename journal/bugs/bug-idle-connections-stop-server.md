# Idle connections used up a server's files

- **Found by:** a tester, which is a model.
- **How it showed:** With 1,024 files, 980 open probes of `/healthz` made `ebb stop` fail while extra work went on.
- **Cause:** The HTTP and gRPC ports took connections without limit.
- **Fix:** Each keeps to a quarter of the files. One more closes the connection that has gone longest without a write. To refuse the new one instead would let a leak shut the kubelet and recorders out of that port. Baseline ports must not refuse, and under TLS they, lanes and gates close a caller with no certificate within 5 s, so a leak cannot build up there.
- **Test:** `TestAPortKeepsToAQuarterOfTheFilesAndClosesItsStalestConnection` in `transport`.
- **Cost:** at the limit, a call that has long been silent can lose its connection.
