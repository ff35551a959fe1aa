//go:build linux

package main

import (
	"archive/zip"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// released is what a cluster of an earlier version left on disk, and what that build said of it. See make.go beside it.
type released struct {
	*testing.T
	files fs.FS
}

func (r released) read(name string) []byte { return must(fs.ReadFile(r.files, name)) }

// start runs a single node on dir.
func (r released) start(dir string) *server.Server {
	return r.startWith(server.Config{Bootstrap: true, DataDir: dir})
}

// startWith runs a server with every role, and with its clock at the time of the release's last write.
func (r released) startWith(cfg server.Config) *server.Server {
	var then time.Time
	must(0, then.UnmarshalText(r.read("time")))
	began := time.Now()
	cfg.Controller, cfg.Ledger, cfg.Relay, cfg.Logger = true, true, true, quiet
	cfg.WallClock = func() time.Time { return then.Add(time.Since(began)) }
	// A child that another test has forked holds every listener, even one closed since, until it has started its program.
	var s *server.Server
	var err error
	eventually(r, "the address to be free", func() bool {
		s, err = server.Start(cfg)
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	must(0, err)
	r.Cleanup(func() { s.Close() })
	return s
}

func (r released) ledger(addr string) *ledgerclient.Client {
	as := transport.Config{Cluster: expect(r, 0, "", "id", "--server", addr)}
	client := must(ledgerclient.New(ledgerclient.Config{Addrs: []string{addr}, Transport: as}))
	r.Cleanup(func() { client.Close() })
	return client
}

// project returns an export's rows, sorted, with only the given columns. Numbers are spelled as version 0.3 spelled them.
func project(export string, columns []string) (rows []string) {
	table := must(csv.NewReader(strings.NewReader(export)).ReadAll())
	for _, row := range table[1:] {
		var cells []string
		for _, column := range columns {
			cell := strings.TrimSuffix(row[slices.Index(table[0], column)], ".0")
			if signed, err := strconv.ParseInt(cell, 10, 64); err == nil && column == "source" {
				cell = strconv.FormatUint(uint64(signed), 10)
			}
			cells = append(cells, cell)
		}
		rows = append(rows, strings.Join(cells, ","))
	}
	return slices.Sorted(slices.Values(rows))
}

func (r released) checkRecords(addr string) {
	export := string(r.read("export.csv"))
	columns := must(csv.NewReader(strings.NewReader(export)).Read())
	got, want := project(expect(r, 0, "", "ledger", "export", "-", "--server", addr, "--timeout", patience.String()), columns), project(export, columns)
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

// unpack returns a copy of one of the release's folders.
func (r released) unpack(folder string) string {
	dir := r.TempDir()
	must(0, os.CopyFS(dir, must(fs.Sub(r.files, folder))))
	return dir
}

// claimAddrs returns the addresses that the folders hold, once no other run of this test is using them.
func (r released) claimAddrs() []string {
	addrs := strings.Split(string(r.read("addrs")), ",")
	first := netip.MustParseAddrPort(addrs[0])
	eventually(r, "the stored addresses to be free", func() bool {
		lock, err := net.Listen("tcp", netip.AddrPortFrom(first.Addr(), first.Port()+5).String())
		if err == nil {
			r.Cleanup(func() { lock.Close() })
		}
		return err == nil
	})
	return addrs
}

// checkGroups starts the folders with the flags that they had, and then with their id and flags that name five nodes.
func (r released) checkGroups() {
	addrs := r.claimAddrs()
	cfg, dirs, servers := server.Config{Controllers: addrs, Ledgers: addrs}, map[string]string{}, map[string]*server.Server{}
	for i, addr := range addrs {
		dirs[addr] = r.unpack(fmt.Sprint("node", i))
	}
	for range 2 {
		for _, s := range servers {
			must(0, s.Close())
		}
		for cfg.Listen, cfg.DataDir = range dirs {
			servers[cfg.Listen] = r.startWith(cfg)
		}
		r.checkRecords(addrs[0])
		r.checkEstimates(addrs[0])
		r.checkController(addrs[0])
		cfg.Transport.Cluster = expect(r, 0, fmt.Sprintf("c%d-", len(addrs)), "id", "--cluster="+cfg.Transport.Cluster, "--server", strings.Join(addrs, ","))
		for len(cfg.Ledgers) < 5 {
			cfg.Ledgers = append(slices.Clip(cfg.Ledgers), freeAddr())
		}
		cfg.Controllers = cfg.Ledgers
	}
	r.checkTokens(servers[addrs[0]])
	if _, err := fs.Stat(r.files, "before-resizing"); err == nil {
		expect(r, exitFailed, "belongs to the cluster", "server", "--cluster", cfg.Transport.Cluster,
			"--data", r.unpack("before-resizing"), "--listen", freeAddr(), "--http", "127.0.0.1:0")
	}
}

// checkImport moves the first node's folder into a new cluster, and restores the backup into another.
func (r released) checkImport() {
	s, folder := r.start(r.TempDir()), r.unpack("node0")
	expect(r, 0, "Extra work is stopped", "import", "--folder", folder, "--server", s.Addr())
	expect(r, 0, string(r.read("second.yaml")), "config", "show", "--server", s.Addr())
	r.checkRecords(s.Addr())
	r.checkEstimates(s.Addr())
	r.checkTokens(s)
	expect(r, 0, "The limit of 40% still holds", "resume", "--server", s.Addr())
	if again := expect(r, 0, "Imported 0 rows", "import", "--folder", folder, "--server", s.Addr()); strings.Contains(again, "stopped") {
		r.Errorf("a second import undid the resume:\n%s", again)
	}

	addr := r.start(r.TempDir()).Addr()
	expect(r, 0, "The estimates are the backup's", "ledger", "restore", writeFile(r, "backup", string(r.read("backup"))), "--server", addr)
	r.checkRecords(addr)
	r.checkEstimates(addr)
}

func TestGroupsOfEverySizeThatEarlierVersionsMadeOpenWhole(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, version := range []string{"0.2", "0.3", "0.4"} {
		archive := must(zip.OpenReader("testdata/groups/" + version + ".zip"))
		t.Cleanup(func() { archive.Close() })
		for _, shape := range must(fs.ReadDir(archive, ".")) {
			t.Run(version+"/"+shape.Name(), func(t *testing.T) {
				t.Parallel()
				r := released{t, must(fs.Sub(archive, shape.Name()))}
				if r.checkGroups(); strings.HasSuffix(shape.Name(), "-to-1") || shape.Name() == "3-to-3" {
					r.checkImport()
				}
			})
		}
	}
}

// Each node is asked as early as it can answer, with its log still to be applied.
func TestALedgerOf03KeepsItsFormatUnasked(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	archive := must(zip.OpenReader("testdata/groups/0.3.zip"))
	defer archive.Close()
	r := released{t, must(fs.Sub(archive, "1-to-1"))}
	dir := r.unpack("node0")
	for range 3 {
		s := r.start(dir)
		if must(r.ledger(s.Addr()).Estimates(t.Context(), false)).SharesControls {
			t.Fatal("it has changed its format")
		}
		must(0, s.Close())
	}
}
