//go:build !linux

package proxy

func socketsOnPort(uint16) ([]socket, error) { return nil, nil }
