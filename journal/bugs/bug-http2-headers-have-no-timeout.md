# Over HTTP/2, the limit of 5 s on headers did not hold

- **Found by:** a tester, which is a model.
- **How it showed:** A HEADERS frame with no end kept its connection for over 40 s, on the HTTP port and the gRPC port. HTTP/1 took 34,000 bytes of headers against a limit of 32 KiB.
- **Cause:** Neither net/http's HTTP/2 nor gRPC has such a limit, and net/http adds 4 KiB of slack.
- **Fix:** A reader follows the frames' headers, and closes a connection whose block takes over 5 s. Under TLS that needs x/net's HTTP/2 server, since net/http's takes only a `*tls.Conn`. The size is checked again after parsing, and gRPC has the same limit. Pings or a short idle timeout would have closed sound connections too.
- **Test:** `TestHTTP2HeadersHaveATimeLimit`, `TestHTTPPortsRefuseAReboundHostAndLongHeaders` in `transport`.
- **Cost:** a timer for each block.
