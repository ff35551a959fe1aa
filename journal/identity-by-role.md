# Peers are known by role, not by host name

## Problem

Replicas come and go by the hundred, at addresses that nobody knew when their certificate was made. A client has to know that an address is a gate and that a lease came from a server. Which host it is does not matter.

## Options

| Option | Outcome |
|---|---|
| Go's usual check of the host name | Needs a certificate for each pod's address, and cannot reload its roots. It also lets any holder with the right name pose as a relay. Not built. |
| Roles as URI names, checked with the chain in `VerifyConnection` at both ends | Chosen. One folder serves a whole pool. |

The price is that one gate can pose as another, which `docs/security.md` states.

TLS sits above the connection whose `Write` never blocks, so a stalled peer still cannot hold up a sender. `tls.Conn.Close` sets a write deadline of now, which would have cut off that
connection's backlog, so it ignores write deadlines.

Measured on loopback, three runs (`go test ./transport -run '^$' -bench Connection`):

| | Plain | Mutual TLS 1.3 |
|---|---|---|
| Connect and echo | 0.21 to 0.22 ms | 2.0 to 2.1 ms |
| Echo of 2 KiB | 15 to 17 µs | 22 µs |

So a reconnecting herd, not the request path, is where TLS costs. Session tickets would shorten a reconnect, but do not survive the restart that causes the herd. They are off.

## What went wrong

Each gRPC method checked its caller's role, and a test that calls every method in the protocol passed at once. But relays append to the ledger as `server`, on behalf of any client.
A certificate with `client` and without `recorder` could therefore record outcomes. Only the end-to-end test found it: it records the same token rightfully afterwards, and got "duplicate".
Relays now check `recorder` for outcomes. Wherever a process forwards for others, it has to check for them.
