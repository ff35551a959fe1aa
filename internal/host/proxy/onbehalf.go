package proxy

import (
	"net"
	"slices"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/lanternfeed/ebb/internal/host/conduit"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// userAgentKey carries a caller's user agent through grpc-go, which always states its own.
const userAgentKey = "ebb-user-agent"

// asCaller makes a call that was passed on for another caller look like that caller's. It changes md.
func asCaller(md metadata.MD) grpc.CallOption {
	caller, passedOn := lanewire.CallerOf(md)
	if !passedOn {
		return grpc.EmptyCallOption{}
	}
	md.Set(userAgentKey, caller.UserAgent)
	return grpc.CallAuthority(caller.Authority)
}

// withCallersUserAgents puts the value of userAgentKey in the place of grpc-go's.
func withCallersUserAgents(backend net.Conn) net.Conn {
	return conduit.Edited(backend, func(fields []hpack.HeaderField) []hpack.HeaderField {
		i := slices.IndexFunc(fields, func(f hpack.HeaderField) bool { return f.Name == userAgentKey })
		if i < 0 {
			return fields
		}
		stated := hpack.HeaderField{Name: "user-agent", Value: fields[i].Value}
		fields = slices.DeleteFunc(fields, func(f hpack.HeaderField) bool { return f.Name == userAgentKey || f.Name == stated.Name })
		if stated.Value == "" {
			return fields
		}
		return append(fields, stated)
	})
}
