package main

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/ebbredis"
)

const shards, stored = 2, 20_000

// sumKeys reads a run of keys, each of which holds its own number. The work is done in a script so that
// two cores can keep both shards busy, and a sum so that every answer can be checked.
//
// The script holds its shard for 5 µs a key by the clock, which is about three times what it needs. A virtual core's speed
// drifts by a quarter within seconds, and baseline alone would otherwise overload a shard that is meant to be 80% busy.
var sumKeys = redis.NewScript(`local function now() local t = redis.call('TIME') return t[1] * 1e6 + t[2] end
local sum, first, done = 0, tonumber(ARGV[1]), now() + 5 * ARGV[2]
for k = first, first + ARGV[2] - 1 do sum = sum + redis.call('GET', 'f' .. k) end
for _ = 1, 1e5 do if now() >= done then return sum end end
return redis.error_reply('this benchmark needs a Redis whose TIME moves within a script, such as 7.0')`)

// store is a client for each shard.
type store [shards]*redis.Client

// startShards starts the servers, which end with ctx or with this process.
func startShards(ctx context.Context, core, port int) (addrs []string, wait func(), err error) {
	var servers errgroup.Group
	for i := range shards {
		addr := fmt.Sprint("127.0.0.1:", port+i)
		free, err := net.Listen("tcp", addr) // Never write to a server that is someone else's.
		if err != nil {
			return nil, nil, err
		}
		_ = free.Close()
		cmd := exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(core+i), "redis-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(port+i), "--save", "")
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			return nil, nil, err
		}
		servers.Go(cmd.Wait)
		if err := fill(ctx, addr); err != nil {
			return nil, nil, err
		}
		addrs = append(addrs, addr)
	}
	return addrs, func() { _ = servers.Wait() }, nil
}

func fill(ctx context.Context, addr string) error {
	c := redis.NewClient(&redis.Options{Addr: addr, DialerRetries: 200, DialerRetryTimeout: 20 * time.Millisecond})
	defer c.Close()
	var pairs []any
	for k := range stored {
		pairs = append(pairs, fmt.Sprint("f", k), k)
	}
	return c.MSet(ctx, pairs...).Err()
}

func dial(addrs []string) (s, forPlans store) {
	for i, addr := range addrs {
		s[i] = redis.NewClient(&redis.Options{Addr: addr, PoolSize: 64, MinIdleConns: 64})
		forPlans[i] = redis.NewClient(&redis.Options{Addr: addr})
		ebbredis.Store("features", s[i], forPlans[i])
	}
	return s, forPlans
}

// read reads so many keys on each shard at once, and checks the answers.
func (s store) read(ctx context.Context, first int, keys [shards]int) error {
	var all errgroup.Group
	for i, n := range keys {
		all.Go(func() error {
			sum, err := sumKeys.Run(ctx, s[i], nil, first, n).Int()
			if want := n*first + n*(n-1)/2; err == nil && sum != want {
				return fmt.Errorf("%w: the sum of %d keys from %d is %d", errWrong, n, first, sum)
			}
			return err
		})
	}
	return all.Wait()
}

// preempted is how long the shards have waited for their cores, or zero if the kernel does not say.
func (s store) preempted(ctx context.Context, proc procfs.FS) (sum time.Duration) {
	for _, shard := range s {
		pid, _ := strconv.Atoi(shard.InfoMap(ctx, "server").Item("Server", "process_id"))
		if p, err := proc.Proc(pid); err == nil {
			stat, _ := p.Schedstat()
			sum += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return sum
}

// cpu is the first shard's, in seconds.
func (s store) cpu(ctx context.Context) (sum float64) {
	info := s[0].InfoMap(ctx, "cpu")
	for _, key := range []string{"used_cpu_sys", "used_cpu_user"} {
		seconds, _ := strconv.ParseFloat(info.Item("CPU", key), 64)
		sum += seconds
	}
	return sum
}
