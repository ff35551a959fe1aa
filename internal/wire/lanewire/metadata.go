package lanewire

import (
	"crypto/tls"
	"net"
	"strings"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
)

const (
	contentType = "application/grpc"
	userAgent   = "ebb-lane"
)

// reserved reports whether a key is the transport's own, which gRPC does not let metadata set.
func reserved(key string) bool {
	switch key {
	case "content-type", "user-agent", "te", "grpc-message-type", "grpc-encoding", "grpc-accept-encoding",
		"grpc-message", "grpc-status", "grpc-status-details-bin", "grpc-timeout":
		return true
	}
	return strings.HasPrefix(key, ":")
}

func pack(md metadata.MD) (packed [][]byte) {
	for key, values := range md {
		if reserved(key) {
			continue
		}
		for _, v := range values {
			packed = append(packed, []byte(key), []byte(v))
		}
	}
	return packed
}

func unpack(packed [][]byte) metadata.MD {
	md := metadata.MD{}
	for i := 1; i < len(packed); i += 2 {
		md.Append(string(packed[i-1]), string(packed[i]))
	}
	return md
}

func contentTypeOf(codec string) string {
	if codec == "" {
		return contentType
	}
	return contentType + "+" + codec
}

// CodecOf returns the codec with which a call keeps its content type.
func CodecOf(contentType string) RawCodec {
	_, name, _ := strings.Cut(contentType, "+")
	return RawCodec(name)
}

// PeerOf describes, for handlers, the connection that their calls come by. Its TLS handshake must be over.
func PeerOf(conn net.Conn) *peer.Peer {
	p := &peer.Peer{Addr: conn.RemoteAddr(), LocalAddr: conn.LocalAddr()}
	if secure, ok := conn.(*tls.Conn); ok {
		p.AuthInfo = tlsInfo(secure.ConnectionState())
	}
	return p
}

func tlsInfo(state tls.ConnectionState) credentials.TLSInfo {
	return credentials.TLSInfo{State: state, CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity}}
}

// name is the address of a server that the caller does not dial itself, or knows only by name.
type name string

func (name) Network() string  { return "lane" }
func (n name) String() string { return string(n) }
