# A long token took a head past nginx's 4 KiB

- **Found by:** a developer, which is a model, by reading.
- **How it showed:** In a test only. With the longest token and plan name, an answer with a header of 3,285 bytes left the front at over 4 KiB, [which nginx fails](bug-front-labels-fail-baseline-at-nginx.md).
- **Cause:** The front kept 512 bytes for its labels. Long names of segments, plans and versions make a token alone longer than that.
- **Fix:** A head that is within the limit gets no label that would take it past, unless baseline's own head has shown that the caller takes more. The token goes first.
- **Test:** `TestTheLongestTokenTakesNoHeadPastNginxsLimit` in `internal/client/front`, and `TestLongNamesTakeNoHeadPastNginxsLimit` in `cmd/ebb`.
- **Cost:** Such an answer's outcome cannot be recorded. A token's length can differ by arm, so over a narrow range of heads only one arm loses its tokens. To keep room for the longest token would avoid that, but would cost every service its plans and tokens over [a wider range](bug-large-heads-lose-labels-and-tokens.md).
