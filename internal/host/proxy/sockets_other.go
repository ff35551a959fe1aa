//go:build !linux

package proxy

import "net"

func socketsOnPort(uint16) ([]socket, error) { return nil, nil }

func acknowledgeAtOnce(net.Conn) {}
