schema: 1
name: ledger-down
story: Every ledger node is dead for 10 minutes. Memory, goroutines and connections must stay flat, and the records must arrive afterwards.
seed: 2002
duration_s: 680
warmup_s: 30
events:
  - {at_s: 40, kind: crash, how: kill, target: [value_store], for_s: 600}
expect:
  catches: records and retries that pile up in clients and relays
