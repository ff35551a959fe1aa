# The HTTP ports took any `Host`

- **Found by:** a tester, which is a model.
- **How it showed:** With `Host` and `Origin` both `page.example`, as after DNS rebinding, four writes of four succeeded under default settings.
- **Cause:** The check for other sites compares `Origin` with `Host`, and nothing checked `Host`.
- **Fix:** With neither certificates nor `--insecure`, a `Host` that is not `localhost` or an address gets 403, for reads too. The baseline ports pass any `Host`, since their backends may route by it.
- **Test:** `TestHTTPPortsRefuseAReboundHostAndLongHeaders` in `transport`.
- **Cost:** a local reverse proxy must send `Host: localhost`.
