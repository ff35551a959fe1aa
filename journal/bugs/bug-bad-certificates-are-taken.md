# A bad set of certificates replaced the good one

- **Found by:** a tester, which is a model.
- **How it showed:** An expired certificate, one from another CA, and a `ca.crt` cut off in its second CA each shut every new connection out, with nothing logged.
- **Cause:** Loading checked only that the key fitted and that `ca.crt` held one block. The PEM parsers skip a broken one.
- **Fix:** A set must be whole PEM and pass against its own `ca.crt` to replace a good one. `Config.Validate` refuses a flawed set, so a server does not start with it. Clients and gates call `Config.Load`, which only warns: an expired certificate of Ebb's must not keep baseline's process from starting.
- **Test:** `TestOnlyASetThatPeersWouldTakeReplacesAGoodOne` in `transport`.
- **Cost:** a folder whose `ca.crt` lacks its own certificate's CA is refused by servers. A file that is cut exactly between two blocks looks whole, and is caught only if the holder's own chain needs the rest.
