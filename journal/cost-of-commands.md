# What each command costs, on large and bad input

[Speed](../docs/speed.md#commands) has the summary. One `ebb server` with every role, on an 8-core AMD EPYC VM, over loopback without TLS, under traffic. Each answer is checked.

```sh
go build -o bin/ ./cmd/ebb && go run -C bench ./commands $PWD/bin/ebb
```

| | Plans, pools | Endpoints | Segments | Gates, each its own shard | Changes in the history | Outcomes, and a batch |
|---|---|---|---|---|---|---|
| Small | 1 | 1 | 1 | 1 | 2 | 5; 1 |
| Large | 16 | 64 | 128 | 1,024 | 10,001 | 100,000; 10,000 |

A cell is the median time and the peak memory, of five runs (one for `stop` and `prune`). For an HTTP address, memory is the server's peak so far.

| Command | Small | Large |
|---|---|---|
| `ebb version`, which is the cost of starting | 25 ms, 38 MiB | 24 ms, 38 MiB |
| `ebb status` | 29 ms, 39 MiB | 45 ms, 41 MiB |
| `ebb status --json` | 28 ms, 39 MiB | 91 ms, 47 MiB |
| `ebb explain` | 27 ms, 39 MiB | 32 ms, 39 MiB |
| `ebb members` | 29 ms, 40 MiB | 25 ms, 40 MiB |
| `ebb config check` | 24 ms, 38 MiB | 29 ms, 39 MiB |
| `ebb config show` | 27 ms, 39 MiB | 25 ms, 39 MiB |
| `ebb config history --last 1000` | 29 ms, 39 MiB | 38 ms, 39 MiB |
| `ebb config apply` | 31 ms, 39 MiB | 46 ms, 41 MiB |
| `ebb config rollback 1` | 28 ms, 39 MiB | 37 ms, 39 MiB |
| `ebb limit` | 28 ms, 39 MiB | 30 ms, 39 MiB |
| `ebb stop --wait` | 310 ms, 39 MiB | 298 ms, 39 MiB |
| `ebb resume` | 25 ms, 39 MiB | 30 ms, 39 MiB |
| `ebb certs` | 29 ms, 38 MiB | 30 ms, 39 MiB |
| `ebb ledger` | 27 ms, 39 MiB | 30 ms, 39 MiB |
| `ebb value` | 40 ms, 41 MiB | 328 ms, 68 MiB |
| `ebb ledger export` to CSV | 48 ms, 42 MiB | 365 ms, 58 MiB |
| `ebb ledger export` to Parquet | 46 ms, 43 MiB | 228 ms, 68 MiB |
| `ebb ledger backup` | 37 ms, 41 MiB | 169 ms, 57 MiB |
| `ebb ledger restore`, of records already there | 42 ms, 41 MiB | 450 ms, 55 MiB |
| `ebb ledger prune` | 36 ms, 39 MiB | 89 ms, 40 MiB |
| `GET /`, the status page | 1 ms, 51 MiB | 1 ms, 157 MiB |
| `GET /live.json`, its data | 1 ms, 51 MiB | 2 ms, 157 MiB |
| `GET /metrics` | 3 ms, 53 MiB | 38 ms, 160 MiB |
| `GET /readyz` | under 1 ms, 53 MiB | under 1 ms, 160 MiB |
| `POST /v1/outcomes` | 2 ms, 54 MiB | 49 ms, 188 MiB |

Only the commands that read records grow without limit; [the ledger](../docs/ledger.md) has their rates on millions. `bootstrap` and the commands that
change members are not in this table.

### Bad input

Each is refused, and the configuration in force stays. Files are tried once, and outcomes five times.

| Input | Result |
|---|---|
| A configuration of 100 MiB | 18 ms, 38 MiB |
| 64 KiB of `[` | 48 ms, 53 MiB |
| 64 KiB of `{a: ` | 42 ms, 49 MiB |
| 64 KiB of `- ` | 38 ms, 45 MiB |
| 64 KiB of bad caps | 182 ms, 63 MiB |
| A key of 32 KiB over a long list | 38 ms, 46 MiB |
| Aliases nested 40 deep | 22 ms, 38 MiB |
| Thousands of aliases to plans, stages and draws | 97 ms, 63 MiB |
| A backup that is not one | 23 ms, 37 MiB |
| Outcomes of 100 MiB | 80 ms, 64 MiB |
| Outcomes of 4 MiB of `[` | 7 ms, 64 MiB |
| Outcomes of 4 MiB of `{},` | 4 ms, 64 MiB |
| One token of 4 MB | 57 ms, 64 MiB |
