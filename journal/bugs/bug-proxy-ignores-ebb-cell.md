# Gates ignored `EBB_CELL`

**Found by** a tester, which is a model.

**How it showed.** A front and a proxy both had `EBB_CELL=east`. The front got no enhanced reply, and a front in no cell got the proxy's work.

**Cause.** The docs name the variable for gates and clients, but only `ebb.FromEnv` read it.

**Fix.** It is the default of `gate.Config.Cell`, which covers the proxy too.

**Not the same mistake.** `EBB_OFF` is a client's setting, and the proxy's page says so. A proxy that started off would never warm up, so its `/readyz` would keep baseline away.

**Test.** `TestTheEnvironmentNamesTheCellUnlessTheConfigDoes` in `gate`.

**Cost.** A gate that had the variable set moves to that cell. Nothing else was tried.
