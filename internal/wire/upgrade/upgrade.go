// Package upgrade tells the HTTP requests that take their connection over from ordinary ones.
package upgrade

import (
	"net/http"
	"strings"
)

// Asked is true of a request for a tunnel or another protocol. It is false for the offers of HTTP/2 and of TLS that some clients make with every request.
func Asked(method string, header http.Header) bool {
	protocol := strings.ToLower(header.Get("Upgrade"))
	return method == http.MethodConnect || protocol != "" && protocol != "h2c" && !strings.HasPrefix(protocol, "tls/")
}
