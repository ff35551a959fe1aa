# A plan's gRPC answer of over 4 MiB failed the call, again

- **Found by:** a tester, which is a model.
- **How it showed:** 35 of 50 calls from grpcio ended in `RESOURCE_EXHAUSTED`, though baseline had answered.
- **Cause:** [The first fix](bug-front-answer-over-grpc-default-limit.md) was a default of the SDK's, with no test at the front. That default was later raised.
- **Fix:** The front has the rule itself. It serves a larger message only if baseline's is at least as large, since a caller that cannot take it would fail anyway.
- **What failed:** A flat 4 MiB broke `TestAPlansCallOf12MBPassesEveryClientAndTheFront`.
- **Tests:** `TestAPlansAnswerOverGRPCsDefaultLimitIsNotServed` in `internal/client/front`.
- **Cost:** A caller that has raised its limit gets no such answer while baseline's is small.
