//go:build linux

package main

import (
	"archive/zip"
	"encoding/csv"
	"encoding/json"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// released is what a pilot built at e6f8121 left on disk, and what that build said of it. See make.go beside it.
type released struct {
	*testing.T
	files fs.FS
}

func (r released) read(name string) []byte { return must(fs.ReadFile(r.files, name)) }

// start runs a server on dir, with its clock at the time of the release's last write.
func (r released) start(dir string) *server.Server {
	var then time.Time
	must(0, then.UnmarshalText(r.read("time")))
	began := time.Now()
	s := must(server.Start(server.Config{
		Controller: true, Ledger: true, Relay: true, Bootstrap: true, DataDir: dir, Logger: quiet,
		WallClock: func() time.Time { return then.Add(time.Since(began)) },
	}))
	r.Cleanup(func() { s.Close() })
	return s
}

func (r released) ledger(addr string) *ledgerclient.Client {
	client := must(ledgerclient.New(ledgerclient.Config{Addrs: []string{addr}}))
	r.Cleanup(func() { client.Close() })
	return client
}

// project returns an export's rows, sorted, with only the given columns.
func project(export string, columns []string) (rows []string) {
	table := must(csv.NewReader(strings.NewReader(export)).ReadAll())
	for _, row := range table[1:] {
		var cells []string
		for _, column := range columns {
			cells = append(cells, row[slices.Index(table[0], column)])
		}
		rows = append(rows, strings.Join(cells, ","))
	}
	return slices.Sorted(slices.Values(rows))
}

func (r released) checkRecords(addr string) {
	export := string(r.read("export.csv"))
	header, _, _ := strings.Cut(export, "\n")
	columns := strings.Split(strings.TrimSpace(header), ",")
	got, want := project(expect(r, 0, "", "ledger", "export", "-", "--server", addr), columns), project(export, columns)
	if !slices.Equal(got, want) || len(want) != 801 {
		r.Errorf("exported %d rows, which are not the release's %d", len(got), len(want))
	}
}

// checkEstimates lets a later estimator differ by a tenth of the interval, but forget no record.
func (r released) checkEstimates(addr string) {
	for missing, zero := range map[string]bool{"zero": true, "unknown": false} {
		var want pb.Estimates
		must(0, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(r.read("estimates-"+missing+".json"), &want))
		got := must(r.ledger(addr).Estimates(r.Context(), zero))
		if len(want.Estimates) != 6 || !slices.EqualFunc(got.Estimates, want.Estimates, func(g, w *pb.Estimate) bool {
			near := func(a, b float64) bool { return math.Abs(a-b) <= (w.High-w.Low)/10 }
			return g.Segment == w.Segment && g.Plan == w.Plan && g.Version == w.Version && near(g.Uplift, w.Uplift) && near(g.Low, w.Low) && near(g.High, w.High) &&
				g.Treated == w.Treated && g.Delivered == w.Delivered && g.Untreated == w.Untreated
		}) {
			r.Errorf("with a missing outcome %s, the estimates are\n%v\nwant\n%v", missing, got, &want)
		}
	}
	var want valueReport
	must(0, json.Unmarshal(r.read("value.json"), &want))
	got := valueOf(r.T, addr, "--missing", "zero")
	for i, w := range want.Uplift {
		if g := got.Uplift[i]; g.Segment != w.Segment || g.Replies != w.Replies ||
			w.Uplift != nil && (g.Uplift == nil || math.Abs(g.Uplift.Estimate-w.Uplift.Estimate) > (w.Uplift.High-w.Uplift.Low)/10) {
			r.Errorf("ebb value gives %+v with %v, want %+v with %v", g, g.Uplift, w, w.Uplift)
		}
	}
}

func (r released) checkController(addr string) {
	cluster := must(admin.Dial(transport.Config{}, []string{addr}))
	defer cluster.Close()
	var kinds []string
	for _, change := range must(cluster.History(r.Context(), 0, 10)) {
		kinds = append(kinds, strings.TrimPrefix(change.Kind.String(), "CHANGE_KIND_")+" by "+change.Who)
	}
	if got := strings.Join(kinds, ", "); got != "STOP by operator, LIMIT by operator, CONFIG by operator, CONFIG by operator" {
		r.Errorf("the history is %s", got)
	}
	if controls := must(cluster.Status(r.Context())).Controls; controls.Limit != 0.4 || controls.Stop.GetWhy() != "upgrade" {
		r.Errorf("the controls are %v", controls)
	}
	expect(r, 0, string(r.read("second.yaml")), "config", "show", "--server", addr)
	if first := must(cluster.Config(r.Context(), 1)).Config; string(first) != string(r.read("first.yaml")) {
		r.Errorf("the first configuration is %s", first)
	}
}

func (r released) checkTokens(s *server.Server) {
	var tokens map[string]string
	must(0, json.Unmarshal(r.read("tokens.json"), &tokens))
	for name, want := range map[string]pb.EntryStatus{
		"pruned": pb.EntryStatus_ENTRY_STATUS_PAST_HORIZON, "answered": pb.EntryStatus_ENTRY_STATUS_DUPLICATE, "waiting": pb.EntryStatus_ENTRY_STATUS_RECORDED,
	} {
		must(token.Parse(tokens[name])) // As the SDK does before it sends one.
		if got := must(r.ledger(s.Addr()).Append(r.Context(), []*pb.LedgerEntry{{Token: tokens[name], Outcome: new(1.0)}})); got[0] != want {
			r.Errorf("the %s token is %v, want %v", name, got[0], want)
		}
	}
}

func TestWhatTheReleaseWroteOpensWhole(t *testing.T) {
	t.Parallel()
	archive := must(zip.OpenReader("testdata/e6f8121/data.zip"))
	t.Cleanup(func() { archive.Close() })
	for _, folder := range []string{"stopped", "killed"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			r, dir := released{t, archive}, t.TempDir()
			must(0, os.CopyFS(dir, must(fs.Sub(archive, folder))))
			var s *server.Server
			for restart := range 2 { // The second start reads what this build has made of it.
				if restart > 0 {
					must(0, s.Close())
				}
				s = r.start(dir)
				r.checkRecords(s.Addr())
				r.checkEstimates(s.Addr())
				r.checkController(s.Addr())
			}
			r.checkTokens(s)
		})
	}
	t.Run("backup", func(t *testing.T) {
		t.Parallel()
		r := released{t, archive}
		addr, file := r.start(t.TempDir()).Addr(), filepath.Join(t.TempDir(), "backup")
		must(0, os.WriteFile(file, r.read("backup"), 0o600))
		expect(t, 0, "The estimates are the backup's", "ledger", "restore", file, "--server", addr)
		r.checkRecords(addr)
		r.checkEstimates(addr)
	})
}
