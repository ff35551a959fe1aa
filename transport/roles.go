package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// Role is what a certificate allows its holder to do. A certificate may hold several, and none
// implies another.
type Role string

// The roles.
const (
	Client   Role = "client"   // holds leases and sends extra work to dispatchers
	Gate     Role = "gate"     // announces capacity and reclaims
	Recorder Role = "recorder" // records outcomes
	Viewer   Role = "viewer"   // reads status and metrics
	Operator Role = "operator" // changes things
	Server   Role = "server"   // a controller, ledger node or relay; sends extra work to gates
)

// URI is the subject alternative name that grants the role, such as ebb://role/gate.
func (r Role) URI() *url.URL { return &url.URL{Scheme: "ebb", Host: "role", Path: "/" + string(r)} }

// Check fails unless the peer has one of the roles. conn must be just as Accept returned it.
// Without TLS every peer has every role.
func Check(conn net.Conn, roles ...Role) error {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return nil
	}
	if err := handshake(context.Background(), secure); err != nil {
		return err
	}
	return checkRoles(secure.ConnectionState(), roles)
}

// CheckContext is Check for the caller of a gRPC method. Its error is a PermissionDenied status.
func CheckContext(ctx context.Context, roles ...Role) error {
	state, ok := callerState(ctx)
	if !ok {
		return nil
	}
	if err := checkRoles(state, roles); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// Name is the name on the certificate of a gRPC method's caller. It is "" only without TLS.
func Name(ctx context.Context) string {
	state, _ := callerState(ctx)
	if len(state.PeerCertificates) == 0 {
		return ""
	}
	return nameOn(state.PeerCertificates[0])
}

// nameOn is the common name, which many CAs leave out, or the next best.
func nameOn(cert *x509.Certificate) string {
	names := slices.Concat([]string{strings.TrimSpace(cert.Subject.CommonName)}, cert.EmailAddresses, cert.DNSNames)
	return cmp.Or(append(names, fmt.Sprintf("serial %X", cert.SerialNumber))...)
}

func callerState(ctx context.Context) (tls.ConnectionState, bool) {
	caller, ok := peer.FromContext(ctx)
	if !ok {
		return tls.ConnectionState{}, false
	}
	info, ok := caller.AuthInfo.(credentials.TLSInfo)
	return info.State, ok
}

// checkRoles trusts that the certificate's chain was verified. No roles means any certificate.
func checkRoles(state tls.ConnectionState, roles []Role) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("a client certificate is needed")
	}
	leaf := state.PeerCertificates[0]
	held := func(r Role) bool {
		grant := r.URI().String()
		return slices.ContainsFunc(leaf.URIs, func(u *url.URL) bool { return u.String() == grant })
	}
	if len(roles) == 0 || slices.ContainsFunc(roles, held) {
		return nil
	}
	return fmt.Errorf("certificate %q has none of the roles %v", nameOn(leaf), roles)
}
