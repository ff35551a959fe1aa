package main

import (
	"strings"

	"github.com/lanternfeed/ebb/transport"
)

// securityFlags say how a command proves who it is, and which cluster it means. Embed them with `embed:""`.
type securityFlags struct {
	Certs    string `env:"EBB_CERTS" placeholder:"DIR" help:"Folder with ca.crt, tls.crt and tls.key. Turns on mutual TLS."`
	Cluster  string `env:"EBB_CLUSTER" placeholder:"ID" help:"The cluster's id, as ebb id prints it. Servers of any other cluster are refused."`
	Insecure bool   `env:"EBB_INSECURE" help:"Allow plain text off loopback. Whoever can connect then has every role."`
}

func (f securityFlags) transport() transport.Config {
	return transport.Config{CertDir: f.Certs, Insecure: f.Insecure, Cluster: strings.TrimSpace(f.Cluster)}
}

// clusterFlags say how a command reaches a running cluster. Embed them with `embed:""`.
type clusterFlags struct {
	Servers addrList `name:"server" env:"EBB_SERVERS" default:"127.0.0.1:7400" placeholder:"ADDR" help:"Servers to try, separated by commas (default ${default})."`
	securityFlags
}

// addrList is a flag's addresses, without the space around them or any empty one.
type addrList []string

func (l *addrList) UnmarshalText(text []byte) error {
	*l = append(*l, strings.Fields(strings.ReplaceAll(string(text), ",", " "))...)
	return nil
}
