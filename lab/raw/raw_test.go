package raw

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

func collect[T any](t *testing.T, rows Rows[T]) (all []T) {
	t.Helper()
	if err := rows.Each(func(row *T) { all = append(all, *row) }); err != nil {
		t.Fatal(err)
	}
	return all
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPartsJoinIntoOrdinaryCSV(t *testing.T) {
	dir := t.TempDir()
	rows := make([]Request, 20_000)
	for i := range rows {
		rows[i] = Request{ID: uint64(i), Segment: "常連, \"fans\"", Latency: time.Duration(i) * time.Microsecond, Status: OK, Plan: scenario.Plan(i % 4), TrueValue: -0.25, Digest: ^uint64(i), Zone: "us-east-1a", Hosts: Hosts("").With(i).With(7)}
	}
	rows[0].Status = "=cmd()\nsecond line"
	for part := range slices.Chunk(rows, 7000) {
		must(t, Save(Requests, dir, Slice(part)))
	}
	must(t, Seal(dir, Run{}))

	got := collect(t, Read(Requests, dir))
	slices.SortFunc(got, func(a, b Request) int { return int(a.ID) - int(b.ID) })
	if rows[0].Status = "'=cmd() second line"; !slices.Equal(got, rows) {
		t.Errorf("read back %d rows, starting %+v", len(got), got[0])
	}
	packed, _ := os.ReadFile(filepath.Join(dir, "requests.csv.gz"))
	zip, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	table, err := csv.NewReader(zip).ReadAll()
	must(t, err)
	if header := strings.Join(table[0], ","); len(table) != len(rows)+1 || !strings.HasPrefix(header, "id,client,user,segment,scheduled_us,latency_us,status,label,plan,true_value,digest") {
		t.Errorf("%d lines under %s", len(table), header)
	}
	if err := Seal(dir, Run{}); err == nil || len(collect(t, Read(Requests, dir))) != len(rows) {
		t.Errorf("sealing again must fail and lose nothing: %v", err)
	}
}

func gatesFile(t testing.TB, text []byte) (dir string) {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	_, _ = zip.Write(text)
	must(t, zip.Close())
	dir = t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "gates.csv.gz"), packed.Bytes(), 0o644))
	return dir
}

func TestReadingEditedFiles(t *testing.T) {
	got := collect(t, Read(GateChanges, gatesFile(t, []byte("\ufeffat_us,note,usable,host,client\r\n5,x,True,2,1\r\n\r\n6,y,False,2,1"))))
	if !slices.Equal(got, []GateChange{{1, 2, true, 5 * time.Microsecond}, {1, 2, false, 6 * time.Microsecond}}) {
		t.Errorf("%+v", got)
	}
	const header = "client,host,usable,at_us\n"
	many := header + strings.Repeat("1,2,true,3\n", 100_000)
	for text, want := range map[string]string{
		"client,host\n":                       `line 1: no column "usable"`,
		many + "1,2,true,soon\n" + many:       "line 100002: at_us:",
		many + "1,2\n":                        "line 100002: wrong number of fields",
		header + strings.Repeat("1", 300_000): "line 2 is longer",
	} {
		if err := Read(GateChanges, gatesFile(t, []byte(text))).Each(func(*GateChange) {}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	dir := gatesFile(t, []byte(many))
	must(t, os.Truncate(filepath.Join(dir, "gates.csv.gz"), 1000))
	if err := Read(GateChanges, dir).Each(func(*GateChange) {}); err == nil {
		t.Error("a cut-off file was read as whole")
	}
}

func TestOpenPassesOverUnfinishedPairs(t *testing.T) {
	out := t.TempDir()
	if _, err := Open(out); err == nil {
		t.Error("an empty folder was opened")
	}
	for _, run := range []Run{{Pair: 10, Arm: Control}, {Pair: 10, Arm: Treated}, {Pair: 2, Arm: Control}, {Pair: 2, Arm: Bare}, {Pair: 11, Arm: Control}} {
		must(t, (&Recording{Run: run}).Save(out))
	}
	if pairs, err := Open(out); err != nil || len(pairs) != 2 || pairs[0].Bare == nil || pairs[1].Treated.Run.Pair != 10 {
		t.Errorf("%+v, %v", pairs, err)
	}
	must(t, os.WriteFile(filepath.Join(Dir(out, 2, Bare), runFile), []byte(`{"format": 2}`), 0o644))
	if _, err := Open(out); err == nil || !strings.Contains(err.Error(), "format") {
		t.Errorf("a later format: %v", err)
	}
}

func TestPairsAreAddedOnlyToTheirLike(t *testing.T) {
	out := t.TempDir()
	for _, run := range []Run{{Seed: 7, Arm: Control}, {Seed: 7, Arm: Treated}, {Pair: 1, Seed: 8, Arm: Control}} {
		must(t, (&Recording{Run: run}).Save(out))
	}
	if next, err := NextPair(out, Run{Seed: 7, Arm: Treated}); next != 2 || err != nil {
		t.Errorf("after a pair and a half, the next is %d (%v)", next, err)
	}
	for _, other := range []Run{
		{Seed: 8, Arm: Treated}, {Seed: 7, Arm: Bare}, {Seed: 7, Arm: Treated, Null: true},
		{Seed: 7, Arm: Treated, Mode: Timed}, {Seed: 7, Arm: Treated, Notes: []string{"Failure detection is off."}},
	} {
		if _, err := NextPair(out, other); err == nil {
			t.Errorf("%+v was let in", other)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("client,host,usable,at_us\n1,2,true,3\n\"4\",5,false,-6"))
	f.Fuzz(func(t *testing.T, text []byte) {
		rows := 0
		_ = Read(GateChanges, gatesFile(t, text)).Each(func(*GateChange) { rows++ })
		if lines := bytes.Count(text, []byte{'\n'}); rows > lines {
			t.Errorf("%d rows from %d lines", rows, lines)
		}
	})
}

func BenchmarkWriteRequest(b *testing.B) {
	w, err := Create(Requests, b.TempDir())
	must(b, err)
	row := Request{Segment: "daily", Status: OK, Label: Baseline, Reason: "no_plan"}
	for b.Loop() {
		row.ID, row.Digest, row.Scheduled = row.ID+1, row.Digest*6364136223846793005+1, row.Scheduled+time.Millisecond
		w.Write(&row)
	}
	must(b, w.Close())
}
