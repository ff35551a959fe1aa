// This program wrote data.zip, by driving a real pilot. It builds only at commit e6f8121:
// copy it into a folder of a checkout of that commit, and there run
//
//	go build ./cmd/ebb && go run ./FOLDER ./ebb data.zip
package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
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
	addr, relay = "127.0.0.1:27400", "127.0.0.1:27410"
	first       = `pools: {ranker: {kind: opportunistic, cost_per_hour: 0.9}}
plans: {heavy: {version: v7, uses: {ranker: 13ms}, mode: live}}
`
	second = first + "measure: {missing_outcome: zero}\n"
)

var (
	ctx   = context.Background()
	out   = must(os.MkdirTemp("", "fixture"))
	data  = filepath.Join(out, "stopped")
	world = upliftest.NewWorld(1)
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func save(name string, content []byte) string {
	path := filepath.Join(out, name)
	return must(path, os.WriteFile(path, content, 0o600))
}

func ebb(args ...string) []byte {
	cmd := exec.Command(os.Args[1], append(args, "--server", addr)...)
	cmd.Stderr = os.Stderr
	return must(cmd.Output())
}

func serve() (stop func(syscall.Signal)) {
	cmd := exec.Command(os.Args[1], "server", "--bootstrap", "--data", data, "--listen", addr, "--relay-listen", relay, "--http", "127.0.0.1:0")
	must(0, cmd.Start())
	time.Sleep(2 * time.Second)
	return func(with syscall.Signal) {
		must(0, cmd.Process.Signal(with))
		_ = cmd.Wait()
	}
}

// record sends the notices of n requests, with their outcomes if asked, and returns the last token.
func record(ledger *ledgerclient.Client, signer *token.Signer, n int, age time.Duration, outcomes bool) (last string) {
	var entries []*pb.LedgerEntry
	for i := range n {
		r := world.Request(&upliftest.Segment{Name: []string{"daily", "=rare"}[i%4/3], Base: 5, Hinted: [3]float64{5}, Uplift: [3]float64{2}})
		r.Issued, r.Version = time.Now().Add(-age).Unix(), "v7"
		last = signer.Sign(r.Assignment)
		if entries = append(entries, &pb.LedgerEntry{Token: last}); outcomes {
			entries = append(entries, &pb.LedgerEntry{Token: last, Outcome: &r.Outcome})
		}
	}
	for _, status := range must(ledger.Append(ctx, entries)) {
		must(0, ledgerclient.Refusal(status))
	}
	return last
}

func main() {
	defer os.RemoveAll(out)
	world.Users, world.Sticky, world.Holdout, world.Missing, world.Noise = 100_000, 0.05, 0.3, 0, 1
	stop := serve()
	ebb("config", "apply", save("first.yaml", []byte(first)), "--who", "operator")
	client := peer.StartClient(peer.ClientConfig{Relays: []string{relay}, Chooser: choose.NewChooser(1), Meter: meter.NewClient(1)})
	time.Sleep(3 * time.Second)
	signer := client.Signer()
	client.Close()
	ledger := must(ledgerclient.New(ledgerclient.Config{Addrs: []string{addr}}))
	tokens := map[string]string{"pruned": record(ledger, signer, 50, 2*time.Hour, true)}
	record(ledger, signer, 500, time.Minute, true)
	ebb("ledger", "prune", "--before", "1h", "--yes")
	stop(syscall.SIGTERM)

	// All that follows is only in the log when the process is killed.
	stop = serve()
	ebb("config", "apply", save("second.yaml", []byte(second)), "--who", "operator")
	ebb("limit", "40%", "--who", "operator")
	ebb("stop", "--who", "operator", "--reason", "upgrade")
	tokens["answered"], tokens["waiting"] = record(ledger, signer, 300, 0, true), record(ledger, signer, 1, 0, false)
	ebb("ledger", "backup", filepath.Join(out, "backup"))
	ebb("ledger", "restore", filepath.Join(out, "backup"))
	save("export.csv", ebb("ledger", "export", "-"))
	save("history.json", ebb("config", "history", "--json"))
	save("value.json", ebb("value", "--json"))
	save("estimates-zero.json", must(protojson.Marshal(must(ledger.Estimates(ctx, true)))))
	save("estimates-unknown.json", must(protojson.Marshal(must(ledger.Estimates(ctx, false)))))
	save("tokens.json", must(json.Marshal(tokens)))
	save("time", must(time.Now().UTC().MarshalText()))
	stop(syscall.SIGKILL)
	must(0, os.CopyFS(filepath.Join(out, "killed"), os.DirFS(data)))
	serve()(syscall.SIGTERM)

	file := must(os.Create(os.Args[2]))
	archive := zip.NewWriter(file)
	must(0, archive.AddFS(os.DirFS(out)))
	must(0, archive.Close())
	must(0, file.Close())
}
