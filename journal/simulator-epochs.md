# Simulating 3,000 hosts in minutes

## The problem

A full-size scenario is about 60 million treated requests, and has five minutes. One 25-host cell costs about 40 µs a request, spread evenly over the shipped code, so the cells must run in parallel.
They share one control plane, and one seed must still give one result.

## Options

One treated run, the first 8 s of `steady` at 3,000 hosts, on a shared 32-core VM.

| Design | Wall | CPU | CPU a request |
|---|---|---|---|
| A barrier every 1 ms, with 1 ms between cells and the control plane | 22.8 s | 234 s | 163 µs |
| **Barriers every 50 ms, and every 1 ms round each event; the control plane one epoch behind** | 5.8 s | 92 s | 64 µs |

The first is exact, and was expected to be limited by its barriers. It was not: they were about 4% of the profile. In 1 ms a cell handles one and a half requests, so nearly every pointer that it followed missed the cache,
and the same code ran four times slower than in a lone cell. Three pairs of 12 s took 142 s.

Long epochs delay messages between loops, which would spoil `shed_ms` and every heartbeat. Running the control plane one epoch behind makes all that is sent to it exact. What it sends is late by up to 100 ms,
which only shortens leases, and news matters only just after a fault, whose time the scenario gives. `mass-reclaim` sheds in 75 ms at 3,000 hosts, and shed in 77 ms at 25.
The epoch depends on the scenario alone, so the result does not depend on the number of cores.

## Calibration

The first model guessed 30 µs a call. Its control had a p99 of 44 ms where real processes had 55, and `steady` harvested 0.55 against 0.52 to 0.55.
Real hosts were 0.667 busy at a nominal 0.60, and parts took 1.12 times their burn on replicas and 1.2 on serving hosts, where they are shorter. A fixed 160 µs a call and 5% of all time fit those three.
The control's p99 then came out at 55.3 ms, its median at 19.2 against 21, and harvest at 0.515.

## Speed before the dispatcher

On a 32-core AMD EPYC VM that had other work on it, with the memory limit at 10 GiB. The raw files of `mass-reclaim --hosts 3000` took 3 GB.

| Command | Requests in treated runs | Wall time | CPU | Memory |
|---|---|---|---|---|
| `steady` | 0.34 million | 8.5 s | 30 s | not measured |
| `mass-reclaim --hosts 3000` | 57 million | 167 s | 3,500 s | 10.5 GB |
| `synchronized-raise --hosts 3000 --pairs 1` (50,000 clients) | 18 million | 120 s | 1,400 s | 10.2 GB |
| `steady --random-faults 250 --pairs 1` | 15 million | 40 to 49 s | 1,000 s | 8.8 GB |
