# The agent died at its next log line once the reader had ended

**Found by:** A tester, which is a model.

**How it showed:** 80 of 80 later requests had no agent.

**Cause:** It was missing from [the commands that ignore SIGPIPE](bug-closed-log-pipe-kills-front-and-servers.md).

**Fix:** It is among them.

**Tests:** `TestTheAgentOutlivesItsLogsReaderAndBadVariablesOfOpenTelemetry`.
