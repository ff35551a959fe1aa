// Package rebinding tells which requests a web page could have sent to loopback, by having its own name lead there.
package rebinding

import (
	"net/netip"
	"net/url"
	"strings"
)

// Possible reports whether a DNS server has a say in where a request's Host leads.
func Possible(host string) bool {
	name := strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
	_, err := netip.ParseAddr(name)
	return err != nil && host != "" && name != "localhost" && !strings.HasSuffix(name, ".localhost")
}
