# Reaching every process of a gRPC server

**Problem.** Python gRPC servers use several cores by running several processes on one port. The kernel deals out connections, and the proxy had one. A tester, which is a model, got 81 and 95 enhanced answers of 1,000 from four processes, all from the same one. The same four workers in one process gave 835 and 856.

**Options.** Each new connection goes to a random process, and the proxy cannot see which: in a pod it has its own process namespace. So four designs were compared in a model, with calls of 60 ms offered at 75% of the workers' rate.
The table has the share of calls that waited for a worker in the second half of a minute, as the mean of 20 seeds (`go test ./internal/host/proxy -run WorkersOfTheirOwn -v`).

| Workers | Spread of call times (sigma) | One connection | One for each slot | One for each call | One for each slot, replaced if it queues |
|---|---|---|---|---|---|
| 4 | 0.05 | 1.00 | 0.48 | 0.45 | 0.00 |
| 4 | 0.5 | 1.00 | 0.46 | 0.46 | 0.03 |
| 16 | 0.05 | 1.00 | 0.45 | 0.54 | 0.00 |
| 16 | 0.5 | 1.00 | 0.44 | 0.53 | 0.03 |

The last was chosen. With four real grpcio processes it enhanced 848 of 1,000 answers in one run, and the other 152 were the holdout. Each process served between 205 and 218.

**What failed.** The first rule compared a connection only with calls that had the backend to themselves. With 8 or more busy workers there are none, so 38 to 45% of calls still waited. The quickest other connection is now a reference too.

**Cost.** A backend that is slower under load for another reason, such as batching, gets up to five new connections a second for no gain. Warm-up calls and probes use all the connections, but may miss a process before the first load has sorted them out.
