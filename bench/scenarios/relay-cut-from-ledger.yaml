schema: 1
name: relay-cut-from-ledger
story: One relay keeps granting leases, but cannot reach a healthy ledger. Its clients' records must go by the other.
seed: 2005
duration_s: 50
warmup_s: 5
events:
  - {at_s: 5, kind: partition, from: [one_relay], to: [value_store], both_ways: true, for_s: 42}
expect:
  catches: a client that stays with a relay for its leases alone
