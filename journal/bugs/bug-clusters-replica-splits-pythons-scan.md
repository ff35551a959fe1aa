# On a Redis Cluster whose plans read from replicas, a shared Python scan returned part of a set

**Found by:** A tester, which is a model, trying [the fix for plain clients](bug-pythons-shared-scan-changes-server.md).

**How it showed:** With no fault. Baseline's `RedisCluster` read from the primary, and the plans' from the one replica. Baseline joined a shielded `sscan_iter`, and 115 of 1,600 replies saw only part of 400 members.

**Cause:** `server_of` took any two cluster clients for the same servers, so nothing kept a scan on one of them.

**Fix:** It compares their startup nodes, `read_from_replicas` and `load_balancing_strategy`. In one run of the tester's script, all 1,600 replies then saw the whole set.

**Cost:** Such clients now pay what plain ones with two servers do. A joined scan stays on the plans' connections, and gets their error. So does one of two asyncio clients that start from different nodes of one cluster.

**Limit, from the code:** A client that spreads its own reads over several nodes splits a scan with or without Ebb.

**Tests:** `test_a_scan_stays_with_a_clusters_client_that_reads_from_replicas`, whose case with replicas fails without the fix, and `test_clients_that_start_from_other_nodes_may_have_other_clusters`.
