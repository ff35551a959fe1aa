package ebbredis_test

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// losesAnswers is a connection that breaks once it has sent the named command.
type losesAnswers struct {
	net.Conn
	of   string
	sent bool
}

func (c *losesAnswers) Write(p []byte) (int, error) {
	c.sent = strings.Contains(string(p), c.of)
	return c.Conn.Write(p)
}

func (c *losesAnswers) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.sent {
		_ = c.Close()
		return 0, io.EOF
	}
	return n, err
}

// demote makes a server the replica of one that never answers.
func demote(t *testing.T, replica *redis.Client) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = silent.Close() })
	host, port, _ := net.SplitHostPort(silent.Addr().String())
	if err := replica.Do(t.Context(), "replicaof", host, port).Err(); err != nil {
		t.Fatal(err)
	}
}

type dialer = func(ctx context.Context, network, addr string) (net.Conn, error)

func dialing(server *redis.Client) dialer {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", server.Options().Addr)
	}
}

// losing dials connections that break once they have sent the named command.
func losing(server *redis.Client, command string) dialer {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := dialing(server)(ctx, "", "")
		return &losesAnswers{Conn: conn, of: command}, err
	}
}

const members = 2000

func fill(t *testing.T, server *redis.Client) {
	all := make([]any, members)
	for i := range all {
		all[i] = i
	}
	if err := server.SAdd(t.Context(), "set", all...).Err(); err != nil {
		t.Fatal(err)
	}
}

// scan counts the members that it is given.
func scan(ctx context.Context, rdb redis.Cmdable) (seen int, _ error) {
	found := map[string]bool{}
	for cursor := uint64(0); ; {
		page, next, err := rdb.SScan(ctx, "set", cursor, "", 100).Result()
		for _, member := range page {
			found[member] = true
		}
		if seen, cursor = len(found), next; cursor == 0 || err != nil {
			return seen, err
		}
	}
}

// watched is a connection that calls during while the named command has it.
type watched struct {
	net.Conn
	command string
	during  func()
}

func (c watched) Write(p []byte) (int, error) {
	if strings.Contains(string(p), c.command) {
		c.during()
	}
	return c.Conn.Write(p)
}
