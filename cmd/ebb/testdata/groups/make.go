// This program wrote the archives beside it, by driving real clusters of each shape. It builds only at
// commits 48a21cb (0.2), 54a4774 (0.3) and 8d8512fb (0.4): copy it into a folder of such a checkout, and there run
//
//	go build ./cmd/ebb && go run ./FOLDER ./ebb VERSION.zip FIRST_PORT
//
// A group's folders hold its addresses, so each cluster has ports of its own: from 21810 for 0.2, 21910 for 0.3 and 22010 for 0.4.
package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	first = `pools: {ranker: {kind: opportunistic, cost_per_hour: 0.9}}
plans: {heavy: {version: v7, uses: {ranker: 13ms}, mode: live}}
`
	second = first + "measure: {missing_outcome: zero}\n"
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type cluster struct {
	out     string
	port    int
	size    int
	running map[int]*exec.Cmd
	world   *upliftest.World
	signer  *token.Signer
}

func (c *cluster) addr(i int) string { return fmt.Sprint("127.0.3.1:", c.port+i) }

func (c *cluster) dir(i int) string { return filepath.Join(c.out, fmt.Sprint("node", i)) }

func (c *cluster) list() string {
	var addrs []string
	for i := range c.size {
		addrs = append(addrs, c.addr(i))
	}
	return strings.Join(addrs, ",")
}

func (c *cluster) save(name string, content []byte) string {
	path := filepath.Join(c.out, name)
	return must(path, os.WriteFile(path, content, 0o600))
}

func (c *cluster) ebb(args ...string) []byte {
	cmd := exec.Command(os.Args[1], args...)
	cmd.Stderr, cmd.Env = os.Stderr, []string{"EBB_SERVERS=" + c.addr(0)}
	return must(cmd.Output())
}

func (c *cluster) start(i int) {
	c.running[i] = exec.Command(os.Args[1], "server", "--data", c.dir(i), "--listen", c.addr(i), "--relay-listen", c.addr(i+5),
		"--http", "127.0.0.1:0", "--controllers", c.list(), "--ledgers", c.list())
	must(0, c.running[i].Start())
}

func (c *cluster) kill(i int) {
	must(0, c.running[i].Process.Kill())
	_ = c.running[i].Wait()
}

func (c *cluster) awaitWhole() {
	for strings.Count(string(c.ebb("members")), "follower") != 2*(c.size-1) {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(2 * time.Second)
}

func (c *cluster) resize(to int) {
	for c.size != to {
		verb, i := "remove", c.size-1
		if to > c.size {
			verb, i = "add", c.size
			c.size++
			c.start(i)
		}
		c.ebb("members", verb, c.addr(i), "--group", "controller")
		c.ebb("members", verb, c.addr(i), "--group", "ledger")
		if verb == "remove" {
			c.size--
			c.kill(i)
			must(0, os.RemoveAll(c.dir(i)))
		}
		c.awaitWhole()
	}
}

func (c *cluster) ledger() *ledgerclient.Client {
	return must(ledgerclient.New(ledgerclient.Config{Addrs: []string{c.addr(0)}}))
}

// record sends the notices of n requests, with their outcomes if asked, and returns the last token.
func (c *cluster) record(n int, age time.Duration, outcomes bool) (last string) {
	var entries []*pb.LedgerEntry
	for i := range n {
		r := c.world.Request(&upliftest.Segment{Name: []string{"daily", "=rare"}[i%4/3], Base: 5, Hinted: [3]float64{5}, Uplift: [3]float64{2}})
		r.Issued, r.Version = time.Now().Add(-age).Unix(), "v7"
		last = c.signer.Sign(r.Assignment)
		if entries = append(entries, &pb.LedgerEntry{Token: last}); outcomes {
			entries = append(entries, &pb.LedgerEntry{Token: last, Outcome: &r.Outcome})
		}
	}
	for _, status := range must(c.ledger().Append(ctx, entries)) {
		must(0, ledgerclient.Refusal(status))
	}
	return last
}

func (c *cluster) write(finalSize int) {
	must(0, os.Mkdir(c.out, 0o700))
	for i := range c.size {
		c.start(i)
	}
	c.ebb("bootstrap", "--controllers", c.list(), "--ledgers", c.list())
	c.awaitWhole()
	c.ebb("config", "apply", c.save("first.yaml", []byte(first)), "--who", "operator")
	client := peer.StartClient(peer.ClientConfig{Relays: []string{c.addr(5)}, Chooser: choose.NewChooser(1), Meter: meter.NewClient(1)})
	time.Sleep(3 * time.Second)
	c.signer = client.Signer()
	client.Close()
	tokens := map[string]string{"pruned": c.record(50, 2*time.Hour, true)}
	c.record(500, time.Minute, true)
	c.ebb("ledger", "prune", "--before", "1h", "--yes")
	if finalSize != c.size {
		must(0, c.running[0].Process.Signal(syscall.SIGSTOP))
		time.Sleep(100 * time.Millisecond)
		must(0, os.CopyFS(filepath.Join(c.out, "before-resizing"), os.DirFS(c.dir(0))))
		must(0, c.running[0].Process.Signal(syscall.SIGCONT))
		c.resize(finalSize)
	}

	c.ebb("config", "apply", c.save("second.yaml", []byte(second)), "--who", "operator")
	c.ebb("limit", "40%", "--who", "operator")
	c.ebb("stop", "--who", "operator", "--reason", "upgrade")
	tokens["answered"], tokens["waiting"] = c.record(300, 0, true), c.record(1, 0, false)
	c.ebb("ledger", "backup", filepath.Join(c.out, "backup"))
	c.save("export.csv", c.ebb("ledger", "export", "-"))
	c.save("value.json", c.ebb("value", "--json"))
	c.save("estimates-zero.json", must(protojson.Marshal(must(c.ledger().Estimates(ctx, true)))))
	c.save("estimates-unknown.json", must(protojson.Marshal(must(c.ledger().Estimates(ctx, false)))))
	c.save("tokens.json", must(json.Marshal(tokens)))
	c.save("time", must(time.Now().UTC().MarshalText()))
	c.save("addrs", []byte(c.list()))
	for i := range c.size {
		c.kill(i)
	}
}

func main() {
	out, port := must(os.MkdirTemp("", "fixture")), must(strconv.Atoi(os.Args[3]))
	defer os.RemoveAll(out)
	var all sync.WaitGroup
	for i, sizes := range [][2]int{{1, 1}, {3, 3}, {1, 3}, {3, 1}, {1, 2}, {3, 5}, {5, 3}} {
		if sizes[0] != sizes[1] && filepath.Base(os.Args[2]) == "0.4.zip" { // Its groups keep their size.
			continue
		}
		c := &cluster{
			out: filepath.Join(out, fmt.Sprintf("%d-to-%d", sizes[0], sizes[1])), port: port + 10*i, size: sizes[0],
			running: map[int]*exec.Cmd{}, world: upliftest.NewWorld(1),
		}
		c.world.Users, c.world.Sticky, c.world.Holdout, c.world.Missing, c.world.Noise = 100_000, 0.05, 0.3, 0, 1
		all.Go(func() { c.write(sizes[1]) })
	}
	all.Wait()

	for _, ballast := range must(filepath.Glob(filepath.Join(out, "*", "*", "ledger", "BALLAST"))) { // It only holds room on the disk.
		must(0, os.Remove(ballast))
	}
	file := must(os.Create(os.Args[2]))
	archive := zip.NewWriter(file)
	must(0, archive.AddFS(os.DirFS(out)))
	must(0, archive.Close())
	must(0, file.Close())
}
