package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// console is an operator's terminal.
type console struct {
	diary
	Ebb         string   `default:"ebb" help:"The ebb command."`
	Controllers []string `required:"" help:"The controllers' addresses."`
	Ledgers     []string `required:"" help:"The ledger nodes' addresses."`
}

func (c console) ebb(ctx context.Context, args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, c.Ebb, append(args, "--server", strings.Join(c.Controllers, ","), "--timeout", "30s")...)
	cmd.Stderr = &complaint
	printed, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("ebb %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(complaint.Bytes()))
	}
	return printed, err
}

// outcomes reads one node's own copy of the ledger.
func (c console) outcomes(ctx context.Context, node string) ([]row, error) {
	printed, err := c.ebb(ctx, "ledger", "export", "-", "--node", node)
	if err != nil {
		return nil, err
	}
	table := csv.NewReader(bytes.NewReader(printed))
	header, err := table.Read()
	if err != nil {
		return nil, err
	}
	source, seq, delivered, outcome := slices.Index(header, "source"), slices.Index(header, "seq"), slices.Index(header, "delivered"), slices.Index(header, "outcome")
	if min(source, seq, delivered, outcome) < 0 {
		return nil, fmt.Errorf("the export lacks a column: %q", header)
	}
	var rows []row
	for {
		fields, err := table.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		if fields[outcome] == "" {
			continue
		}
		value, err := strconv.ParseFloat(fields[outcome], 64)
		if err != nil {
			return nil, err
		}
		rows = append(rows, row{fields[source] + "-" + fields[seq], fields[delivered] == "true", value})
	}
}

type readbackCmd struct{ console }

// Run writes nothing unless every node answers.
func (c *readbackCmd) Run(ctx context.Context) error {
	var read []readback
	for _, node := range c.Ledgers {
		rows, err := c.outcomes(ctx, node)
		if err != nil {
			return err
		}
		read = append(read, readback{node, rows})
	}
	out, err := c.open()
	if err != nil {
		return err
	}
	for _, r := range read {
		out.write(event{Readback: &r})
	}
	return out.close()
}

type operatorCmd struct {
	console
	StopEvery time.Duration `default:"20s" help:"About how long extra work runs between stops."`
	StopFor   time.Duration `default:"3s" help:"About how long a stop lasts."`
	ReadEvery time.Duration `default:"2s" help:"How often to read each ledger node."`
}

func (c *operatorCmd) Run(ctx context.Context) error {
	out, err := c.open()
	if err != nil {
		return err
	}
	var loops sync.WaitGroup
	repeat := func(every time.Duration, step func() error) {
		loops.Go(func() {
			for sleep(ctx, about(every)) {
				if err := step(); err != nil && ctx.Err() == nil {
					slog.Warn("a command failed", "error", err)
				}
			}
		})
	}
	repeat(c.StopEvery, func() error { return c.stopAndResume(ctx, out, about(c.StopFor)) })
	repeat(time.Second, func() error { return c.noteLeaders(ctx, out) })
	for _, node := range c.Ledgers {
		repeat(c.ReadEvery, func() error { return c.countOutcomes(ctx, out, node) })
	}
	loops.Wait()
	return out.close()
}

func about(d time.Duration) time.Duration { return d/2 + rand.N(max(d, 1)) }

// stopAndResume records the time from a stop's confirmation to the first try at ending it.
func (c console) stopAndResume(ctx context.Context, out *recorder, hold time.Duration) error {
	_, stopErr := c.ebb(ctx, "stop", "--wait", "--reason", "audit")
	if stopErr == nil {
		confirmed := now()
		sleep(ctx, hold)
		out.write(event{Stop: &span{confirmed, now()}})
	}
	for {
		_, err := c.ebb(context.WithoutCancel(ctx), "resume", "--reason", "audit")
		if err == nil || !sleep(ctx, time.Second) {
			return errors.Join(stopErr, err)
		}
	}
}

func (c console) countOutcomes(ctx context.Context, out *recorder, node string) error {
	began := now()
	rows, err := c.outcomes(ctx, node)
	if err == nil {
		out.write(event{Count: &count{node, began, len(rows)}})
	}
	return err
}

func (c console) noteLeaders(ctx context.Context, out *recorder) error {
	printed, failed := c.ebb(ctx, "members", "--json")
	var groups []struct {
		Group   string
		Members []struct {
			Addr, State string
			Term        uint64
		}
	}
	if err := json.Unmarshal(printed, &groups); err != nil {
		return errors.Join(failed, err)
	}
	for _, group := range groups {
		for _, m := range group.Members {
			if m.State == "leader" {
				out.write(event{Leader: &leader{group.Group, m.Addr, m.Term, now()}})
			}
		}
	}
	return nil
}
