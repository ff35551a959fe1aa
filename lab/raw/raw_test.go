package raw

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	victimEnv   = "RAW_TEST_VICTIM"
	victimWorks = 5000
)

func TestMain(m *testing.M) {
	if dir := os.Getenv(victimEnv); dir != "" {
		logWorkAndDie(dir)
	}
	goleak.VerifyTestMain(m)
}

func someWork(i int) Work {
	return Work{Request: uint64(i), Host: 7, Plan: scenario.Deep, Stage: scenario.StageLight, Start: time.Duration(i-9) * time.Millisecond, Candidates: i}
}

func logWorkAndDie(dir string) {
	log, err := CreateWorkLog(dir)
	if err != nil {
		panic(err)
	}
	for i := range victimWorks {
		log.Add(someWork(i)).SetCPU(time.Millisecond)
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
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

func TestWorkLogSurvivesSIGKILL(t *testing.T) {
	dir := t.TempDir()
	victim := exec.CommandContext(t.Context(), os.Args[0])
	victim.Env = append(os.Environ(), victimEnv+"="+dir)
	if out, err := victim.CombinedOutput(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("%v: %s", err, out)
	}
	must(t, Seal(dir, Run{}))
	works := collect(t, Works.Read(dir))
	if len(works) != victimWorks {
		t.Fatalf("%d entries survived", len(works))
	}
	for i, got := range works {
		want := someWork(i)
		if want.CPU = time.Millisecond; got != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
}

func TestPartsJoinIntoOrdinaryCSV(t *testing.T) {
	dir := t.TempDir()
	rows := make([]Request, 20_000)
	for i := range rows {
		rows[i] = Request{ID: uint64(i), Segment: "常連, \"fans\"", Latency: time.Duration(i) * time.Microsecond, Status: OK, Plan: scenario.Plan(i % 4), TrueValue: -0.25, Digest: ^uint64(i)}
	}
	rows[0].Status = "=cmd()\nsecond line"
	for part := range slices.Chunk(rows, 7000) {
		must(t, Requests.Save(dir, Slice(part)))
	}
	must(t, Seal(dir, Run{}))

	got := collect(t, Requests.Read(dir))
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
	if err := Seal(dir, Run{}); err == nil || len(collect(t, Requests.Read(dir))) != len(rows) {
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
	got := collect(t, GateChanges.Read(gatesFile(t, []byte("\ufeffat_us,note,usable,host,client\r\n5,x,True,2,1\r\n\r\n6,y,False,2,1"))))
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
		if err := GateChanges.Read(gatesFile(t, []byte(text))).Each(func(*GateChange) {}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	dir := gatesFile(t, []byte(many))
	must(t, os.Truncate(filepath.Join(dir, "gates.csv.gz"), 1000))
	if err := GateChanges.Read(dir).Each(func(*GateChange) {}); err == nil {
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

func FuzzRead(f *testing.F) {
	f.Add([]byte("client,host,usable,at_us\n1,2,true,3\n\"4\",5,false,-6"))
	f.Fuzz(func(t *testing.T, text []byte) {
		rows := 0
		_ = GateChanges.Read(gatesFile(t, text)).Each(func(*GateChange) { rows++ })
		if lines := bytes.Count(text, []byte{'\n'}); rows > lines {
			t.Errorf("%d rows from %d lines", rows, lines)
		}
	})
}

func BenchmarkWorkLog(b *testing.B) {
	log, err := CreateWorkLog(b.TempDir())
	must(b, err)
	for b.Loop() {
		log.Add(someWork(1))
	}
	must(b, log.Close())
}

// BenchmarkWorkLogByWrite is the other way to survive SIGKILL: a system call an entry.
func BenchmarkWorkLogByWrite(b *testing.B) {
	file, err := createPart(b.TempDir(), "log")
	must(b, err)
	entry := make([]byte, workEntryBytes)
	for b.Loop() {
		_, err := file.Write(entry)
		must(b, err)
	}
	must(b, file.Close())
}

func BenchmarkWriteRequest(b *testing.B) {
	w, err := Requests.Create(b.TempDir())
	must(b, err)
	row := Request{Segment: "daily", Status: OK, Label: Baseline, Reason: "no_plan"}
	for b.Loop() {
		row.ID, row.Digest, row.Scheduled = row.ID+1, row.Digest*6364136223846793005+1, row.Scheduled+time.Millisecond
		w.Write(&row)
	}
	must(b, w.Close())
}
