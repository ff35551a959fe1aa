schema: 1
name: rolling-restart
story: Controllers, ledger nodes, relays, hosts and clients are restarted in turn, off peak.
seed: 2018
duration_s: 96
warmup_s: 12
groups:
  serving-part-1: {pool: serving, fraction: 0.125}
  serving-part-2: {pool: serving, fraction: 0.125}
  serving-part-3: {pool: serving, fraction: 0.125}
  serving-part-4: {pool: serving, fraction: 0.125}
  serving-part-5: {pool: serving, fraction: 0.125}
  serving-part-6: {pool: serving, fraction: 0.125}
  serving-part-7: {pool: serving, fraction: 0.125}
  serving-part-8: {pool: serving, fraction: 0.125}
  feature-part-1: {pool: feature, fraction: 0.25}
  feature-part-2: {pool: feature, fraction: 0.25}
  feature-part-3: {pool: feature, fraction: 0.25}
  feature-part-4: {pool: feature, fraction: 0.25}
  opportunistic-part-1: {pool: opportunistic, fraction: 0.5}
  opportunistic-part-2: {pool: opportunistic, fraction: 0.5}
  clients-part-1: {pool: clients, fraction: 0.25}
  clients-part-2: {pool: clients, fraction: 0.25}
  clients-part-3: {pool: clients, fraction: 0.25}
  clients-part-4: {pool: clients, fraction: 0.25}
traffic: {load: 0.45}
events:
  - {at_s: 14, kind: crash, how: graceful, target: [controller_leader], for_s: 1.5, repeat: {every_s: 6, times: 3}}
  - {at_s: 16, kind: crash, how: graceful, target: [value_store_leader], for_s: 1.5, repeat: {every_s: 6, times: 3}}
  - {at_s: 31, kind: crash, how: graceful, target: [one_relay], for_s: 1.5, repeat: {every_s: 4, times: 2}}
  - {at_s: 39, kind: crash, how: graceful, target: [serving-part-1], for_s: 1.5}
  - {at_s: 42, kind: crash, how: graceful, target: [serving-part-2], for_s: 1.5}
  - {at_s: 45, kind: crash, how: graceful, target: [serving-part-3], for_s: 1.5}
  - {at_s: 48, kind: crash, how: graceful, target: [serving-part-4], for_s: 1.5}
  - {at_s: 51, kind: crash, how: graceful, target: [serving-part-5], for_s: 1.5}
  - {at_s: 54, kind: crash, how: graceful, target: [serving-part-6], for_s: 1.5}
  - {at_s: 57, kind: crash, how: graceful, target: [serving-part-7], for_s: 1.5}
  - {at_s: 60, kind: crash, how: graceful, target: [serving-part-8], for_s: 1.5}
  - {at_s: 63, kind: crash, how: graceful, target: [feature-part-1], for_s: 1.5}
  - {at_s: 66, kind: crash, how: graceful, target: [feature-part-2], for_s: 1.5}
  - {at_s: 69, kind: crash, how: graceful, target: [feature-part-3], for_s: 1.5}
  - {at_s: 72, kind: crash, how: graceful, target: [feature-part-4], for_s: 1.5}
  - {at_s: 75, kind: crash, how: graceful, target: [opportunistic-part-1], for_s: 1.5}
  - {at_s: 78, kind: crash, how: graceful, target: [opportunistic-part-2], for_s: 1.5}
  - {at_s: 81, kind: crash, how: graceful, target: [clients-part-1], for_s: 1.5}
  - {at_s: 84, kind: crash, how: graceful, target: [clients-part-2], for_s: 1.5}
  - {at_s: 87, kind: crash, how: graceful, target: [clients-part-3], for_s: 1.5}
  - {at_s: 90, kind: crash, how: graceful, target: [clients-part-4], for_s: 1.5}
