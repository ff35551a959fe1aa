# A comma at the end of `OTEL_RESOURCE_ATTRIBUTES` kept the agent from starting

**Found by:** A tester, which is a model.

**How it showed:** It exited with 2.

**Cause:** Every error in setting up traces was fatal.

**Fix:** None is. Each is logged, and `OTEL_SDK_DISABLED` is heeded.

**Tests:** `TestTheAgentOutlivesItsLogsReaderAndBadVariablesOfOpenTelemetry`.
