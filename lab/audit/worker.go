package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/transport"
)

type workerCmd struct {
	diary
	link
	Pool      string `required:"" enum:"store,index,model" help:"store and index are reserved, and have baseline calls of their own. model is opportunistic."`
	Shard     string `help:"a or b, in the pool index."`
	Listen    string `help:"The gate's address (default: a free port on loopback)."`
	Advertise string `help:"The address that relays dial, if not that one."`
}

func (c *workerCmd) Validate() error {
	if (c.Pool == "index") != (c.Shard == "a" || c.Shard == "b") {
		return errors.New("--shard must be a or b in the pool index, and is for no other pool")
	}
	return nil
}

func (c *workerCmd) Run(ctx context.Context) error {
	return c.witness(c.diary, func(out *recorder) error {
		g, err := gate.New(gate.Config{
			Pool: c.Pool, Shard: c.Shard, Listen: c.Listen, Advertise: c.Advertise, Relays: c.Relays,
			Transport: transport.FromEnv(), Cores: 1, NoInterceptors: true, Logger: slog.Default(),
		})
		if err != nil {
			return err
		}
		g.HandleOpaque(func(ctx context.Context, _ string, in []byte) ([]byte, error) { return c.serve(ctx, out, in) })
		for sleep(ctx, rand.N(20*time.Millisecond)) {
			if c.Pool != "model" {
				call := g.Baseline()
				time.Sleep(time.Millisecond)
				call.End()
			}
		}
		return g.Close()
	})
}

// serve computes one part. A few parts fail, panic or never finish, as real ones do.
func (c *workerCmd) serve(ctx context.Context, out *recorder, in []byte) ([]byte, error) {
	var call anypb.Any
	var r run
	if err := errors.Join(proto.Unmarshal(in, &call), json.Unmarshal([]byte(call.TypeUrl), &r.part)); err != nil {
		return nil, err
	}
	r.Stage = onShard(r.Stage, c.Shard)
	defer func() {
		if r.From != 0 {
			out.write(event{Run: &r})
		}
	}()
	fate := rand.N(1000)
	endless := fate < 3
	for item := r.Low; item < r.High || endless; item++ {
		// The time is read first, so a delay here cannot make the gate look late.
		asked := now()
		if err := gate.Yield(ctx); err != nil {
			return nil, err
		}
		if r.To = asked; r.From == 0 {
			r.From = asked
		}
		for began := time.Now(); time.Since(began) < itemCost*time.Duration(sizeOf(r.ID)); {
			_ = r.sum()
		}
	}
	switch fate {
	case 3:
		panic("a bug in extra work")
	case 4, 5, 6:
		return nil, errors.New("a failure in extra work")
	}
	r.Finished = true
	return proto.Marshal(wrapperspb.Bytes(binary.BigEndian.AppendUint32(nil, sumIn(call.Value)+r.sum())))
}
