# HTTP extra work travels in an envelope

## Problem

Many model servers speak only HTTP. Extra work has to be placed by tickets, admitted by a gate, and kept off baseline's connections, whatever it speaks.

## Options

| Option | What it needs |
|---|---|
| Real HTTP to the replica, marked by a header | A second way to place work, since a ticket's answer and its payload would be on different connections. The header would have to be authenticated at every edge. Not built. |
| One protobuf message for the request and one for the response, over the lane | About 200 lines. Placement, refusal, notices and roles are the lane's. Chosen. |

## Consequences

A header can never mark a request as extra work, so there is nothing for an outside caller to forge. `Ebb-Extra` exists only to tell a backend, and is dropped from baseline.
Bodies are whole and at most 1 MiB. A plan's result is all or nothing, so streaming would buy it little.

On real processes, the example with its Python model server had 83% of 187 requests/s enhanced, 16% held out for measurement, and no failure in 3,821 requests.

## A trap for new users

A keyword match alone takes microseconds. The cutoff is under baseline's p99, so beside it no model could ever be served. The example's baseline
includes an account lookup of 40 to 80 ms for that reason, and the integration guide warns of it at the step where a new user would meet it.
