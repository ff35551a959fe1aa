package ebb

import (
	"cmp"
	"log/slog"
	"os"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"

	"github.com/lanternfeed/ebb/internal/client/script"
	"github.com/lanternfeed/ebb/transport"
)

// Config says how a client reaches Ebb. The zero value runs baseline only.
type Config struct {
	// Relays are the addresses of Ebb's relays. Give several, or a DNS name that stands for several.
	Relays    []string
	Transport transport.Config
	// Cell, if set, limits the client to gates of the same cell.
	Cell string
	// Zone is where the client runs, such as us-east-1a. It then prefers the relays and gates of that zone.
	Zone string
	// Service is the `service` of the plans that the client offers. It is not needed if they name none.
	Service string
	// Off starts the client with its local switch off; see Client.SetOff.
	Off bool
	// MaxHeld is how many replies may wait for their plans at once. State it if the process has that many workers, connections
	// and places under its limits beyond what baseline needs at its peak. With zero, Ebb holds only what it can see to be safe.
	MaxHeld int

	// Interceptors, outermost first, and StatsHandlers apply to the gRPC calls of Stage, Chain and
	// Forward, as those of a grpc.ClientConn would. OpenTelemetry's otelgrpc is a stats handler.
	Interceptors  []grpc.UnaryClientInterceptor
	StatsHandlers []stats.Handler

	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// OnGate, if set, is told when one of the gates that the client hears of becomes usable or unusable. It must not block.
	OnGate func(addr string, usable bool)
	// Seed picks the client's relay and its first cell, where Ebb forms them. Zero draws one.
	Seed uint64

	// Script is set by package ebbtest.
	Script script.Script
}

// FromEnv reads EBB_RELAYS (addresses, separated by commas), EBB_CELL, EBB_ZONE, EBB_SERVICE, EBB_CERTS,
// EBB_INSECURE, EBB_MAX_HELD and EBB_OFF. Any EBB_OFF but "", "0" and "false" turns extra work off.
func FromEnv() Config {
	maxHeld, err := strconv.Atoi(cmp.Or(strings.TrimSpace(os.Getenv("EBB_MAX_HELD")), "0"))
	if err != nil {
		maxHeld = -1 // which New refuses
	}
	off := strings.ToLower(os.Getenv("EBB_OFF"))
	return Config{
		Relays:    strings.Fields(strings.ReplaceAll(os.Getenv("EBB_RELAYS"), ",", " ")),
		Transport: transport.FromEnv(),
		Cell:      os.Getenv("EBB_CELL"),
		Zone:      os.Getenv("EBB_ZONE"),
		Service:   os.Getenv("EBB_SERVICE"),
		MaxHeld:   maxHeld,
		Off:       off != "" && off != "0" && off != "false",
	}
}
