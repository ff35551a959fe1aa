package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/transport"
)

// serve is one node. It ends when its input closes, so it cannot outlive its parent.
func serve(ctx context.Context, o *options) error {
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return server.Run(ctx, server.Config{Ledger: true, Listen: o.Serve, Ledgers: o.Peers, DataDir: o.Dir, Logger: logger})
}

type nodes struct {
	dir   string
	addrs []string

	mu      sync.Mutex
	running [3]*exec.Cmd
}

// startNodes returns nodes to close even with an error.
func startNodes(ctx context.Context, parent string) (n *nodes, err error) {
	n = &nodes{}
	if n.dir, err = os.MkdirTemp(parent, "ledgerload-"); err != nil {
		return n, err
	}
	for range n.running {
		port, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return n, err
		}
		n.addrs = append(n.addrs, port.Addr().String())
		port.Close()
	}
	for i := range n.running {
		if err := n.start(i); err != nil {
			return n, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return n, server.Bootstrap(ctx, transport.Config{}, nil, n.addrs)
}

func (n *nodes) folder(i int) string { return filepath.Join(n.dir, strconv.Itoa(i)) }

func (n *nodes) start(i int) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, "--serve", n.addrs[i], "--peers", strings.Join(n.addrs, ","), "--dir", n.folder(i))
	cmd.Stderr = os.Stderr
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err = cmd.Start(); err == nil {
		n.running[i] = cmd
	}
	return err
}

func (n *nodes) kill(i int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if cmd := n.running[i]; cmd != nil {
		_ = cmd.Process.Kill()
		_ = cmd.Wait() // It was killed.
		n.running[i] = nil
	}
}

func (n *nodes) close() {
	for i := range n.running {
		n.kill(i)
	}
	os.RemoveAll(n.dir)
}

func (n *nodes) wipeLeader(ctx context.Context, client *ledgerclient.Client, at time.Duration) error {
	if err := sleep(ctx, at); err != nil {
		return err
	}
	leader, err := client.Leader(ctx)
	if err != nil {
		return err
	}
	i := slices.Index(n.addrs, leader)
	n.kill(i)
	if err := os.RemoveAll(n.folder(i)); err != nil {
		return err
	}
	if err := sleep(ctx, 2*time.Second); err != nil {
		return err
	}
	started := time.Now()
	for err = n.start(i); err == nil; err = sleep(ctx, 100*time.Millisecond) {
		members, _ := quorum.Admin{Group: admin.LedgerGroup, Addrs: n.addrs}.Members(ctx)
		if slices.ContainsFunc(members, func(m quorum.Member) bool { return m.Addr == leader && (m.State == "follower" || m.State == "leader") }) {
			info, err := client.Describe(ctx, leader)
			fmt.Printf("the empty node votes again after %.1f s, with %d records\n", time.Since(started).Seconds(), info.GetRows())
			return err
		}
	}
	return err
}

// watchMemory prints the largest node's resident memory, ten times over the run. It needs Linux.
func (n *nodes) watchMemory(ctx context.Context, length time.Duration) error {
	var largest [10]int
	for sample := range largest {
		if err := sleep(ctx, length/time.Duration(len(largest))); err != nil {
			return err
		}
		n.mu.Lock()
		for _, cmd := range n.running {
			if cmd != nil {
				var size, resident int
				stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", cmd.Process.Pid))
				_, _ = fmt.Sscan(string(stat), &size, &resident)
				largest[sample] = max(largest[sample], resident*os.Getpagesize()>>20)
			}
		}
		n.mu.Unlock()
	}
	fmt.Println("largest node's memory over the run, MiB:", largest)
	return nil
}
