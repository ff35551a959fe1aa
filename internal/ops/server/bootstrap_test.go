package server_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/ops/server"
)

// startThree returns a whole cluster of three servers that have cfg's roles.
func startThree(t *testing.T, cfg server.Config) (nodes []*node) {
	addrs := freeAddrs(t, 3)
	if cfg.Controller {
		cfg.Controllers = addrs
	}
	if cfg.Ledger {
		cfg.Ledgers = addrs
	}
	for _, cfg.Listen = range addrs {
		nodes = append(nodes, start(t, cfg))
	}
	must(0, server.Bootstrap(within(t), cfg.Transport, cfg.Controllers, cfg.Ledgers))(t)
	for _, n := range nodes {
		for group := range n.Stats().Members {
			await(t, "the group is whole", func() bool {
				state := n.Stats().Members[group].State
				return state == "leader" || state == "follower"
			})
		}
	}
	return nodes
}

func TestTheBootstrapFlagIsRefusedBesideAnIDAPeerOrAGroupsFolder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		member := startThree(t, server.Config{Ledger: true})[0]
		must(0, member.Close())(t)
		for want, change := range map[string]func(*server.Config){
			"cannot go with --cluster": func(c *server.Config) { c.FS, c.Ledgers, c.Transport.Cluster = vfs.NewMem(), nil, member.ID().String() },
			"is for a single node":     func(c *server.Config) { c.FS = vfs.NewMem() },
			"belongs to a group of 3":  func(c *server.Config) { c.Ledgers = nil },
		} {
			cfg := member.cfg
			cfg.Bootstrap = true
			change(&cfg)
			if _, err := server.Start(cfg); err == nil || !strings.Contains(err.Error(), want) {
				t.Fatalf("got %v, want an error with %q", err, want)
			}
		}
	})
}

func TestBootstrapFoundsNoSecondGroupOnAWipedMemberWhoseListNamesNobodyElse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		nodes := startThree(t, server.Config{Controller: true, Ledger: true})
		wiped, all := nodes[0], nodes[0].cfg.Ledgers
		must(0, wiped.Close())(t)
		wiped.cfg.FS, wiped.cfg.Controllers, wiped.cfg.Ledgers = vfs.NewMem(), nil, nil
		wiped.restart(t)
		must(0, server.Bootstrap(within(t), plain, all, all))(t)
		for group, member := range wiped.Stats().Members {
			if member.State != "empty" || wiped.ID().Known() {
				t.Errorf("its %s is %+v, in the cluster %v", group, member, wiped.ID())
			}
		}
	})
}
