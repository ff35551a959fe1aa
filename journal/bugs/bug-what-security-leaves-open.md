# The documented limits of security (K26, K27)

**Found by:** A model that listed the known bugs. Each item was checked for being open under default settings, or for breaking a stated promise.

**Fixed:** [expired certificates and removed CAs](bug-expired-certificate-keeps-working.md), [floods of the gRPC and HTTP ports](bug-idle-connections-stop-server.md), [rebinding of the HTTP ports](bug-rebound-host-can-write.md) and [of the front](bug-front-takes-rebound-requests.md), and [backends off loopback](bug-backend-dialed-off-loopback.md).

| What stays | Why |
|---|---|
| No revocation | It is new machinery. Taking a CA out ends its connections within 5 s. |
| Every `client` holds the signing key | A request signs its own token, since none may wait on a server. Only a holder of that role can misuse it. |
| A `gate` may claim any pool, and relays dial what it advertises | Roles name no pools, and to add that is a feature. By default only loopback is dialed, and under TLS nothing is sent to a peer without the role. |
| Peers are known by CA and role | Servers are dialed by address, and gates by whatever they advertise. |
| Relays see payloads | They carry fields from one step's answer to the next call. |
| Disks and backups are not encrypted | It is new machinery. The folders that a server makes are its user's alone. |
| Without TLS every local process has every role | That is the setting, and it refuses any address off loopback. |
| Connections to gates, lanes and baseline ports are bounded only by open files | To refuse or close one would fail baseline. Under TLS a caller with no certificate is closed in 5 s. |
| The front is plain text on loopback | Its callers are unchanged programs with no certificate. |
| A rebound page gets baseline from a sidecar | Baseline must pass unchanged, and the page could reach the backend's own port as well. |
