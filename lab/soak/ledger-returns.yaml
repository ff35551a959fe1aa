schema: 1
name: ledger-returns
story: Every ledger node is dead for a minute. Recording the backlog must not slow baseline.
seed: 2004
duration_s: 80
warmup_s: 30
events:
  - {at_s: 5, kind: crash, how: kill, target: [value_store], for_s: 60}
expect:
  catches: a backlog that is sent, and answered, all at once
