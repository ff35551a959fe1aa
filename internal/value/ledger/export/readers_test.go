package export_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/ledger/export"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// wanted is what a reader must make of a row.
type wanted struct {
	Source      int64    `json:"source"`
	Seq         uint64   `json:"seq"`
	Issued      int64    `json:"issued"`
	User        uint64   `json:"user_hash"`
	Segment     string   `json:"segment"`
	Plan        string   `json:"plan"`
	Treated     bool     `json:"treated"`
	Probability float64  `json:"probability"`
	SampleRate  float64  `json:"sample_rate"`
	Hint        float64  `json:"hint"`
	Outcome     *float64 `json:"outcome"`
	Key         string   `json:"key"`
}

// Readers guess types from the first 20,480 rows or fewer. Those are from shadow mode here, with
// whole numbers and plain names.
func TestDataToolsReadEveryValueBack(t *testing.T) {
	python := os.Getenv("EBB_TEST_READERS")
	if python == "" {
		t.Skip("set EBB_TEST_READERS to a Python that has duckdb, pandas, pyarrow, fastparquet and polars")
	}
	random := rand.New(rand.NewPCG(1, 1))
	var asCSV, asParquet, asJSON bytes.Buffer
	csv, parquet := export.NewCSV(&asCSV), export.NewParquet(&asParquet)
	var rows []wanted
	var err error
	for i := range 60_000 {
		r := uplift.Record{HasOutcome: i%3 == 0, Outcome: 1, Assignment: token.Assignment{
			ID: token.ID{Source: random.Uint64(), Seq: random.Uint64N(1 << 40)}, User: random.Uint64N(1 << 48),
			Issued: 1_800_000_000 + random.Int64N(1e7), Segment: "us", SampleRate: 1,
		}}
		if i > 40_000 {
			r.Segment, r.Plan = []string{"us", "a,b", `say "hi"`, "重い", "it's; #1"}[i%5], "heavy"
			r.Treated, r.Probability, r.SampleRate = random.IntN(2) == 0, 0.85, 0.25
			r.Hint, r.Outcome = []float64{1e-7, 2.5, 3e9}[i%3], 1e6*random.NormFloat64()
		}
		row := wanted{int64(r.ID.Source), r.ID.Seq, r.Issued, r.User, r.Segment, r.Plan, r.Treated, r.Probability, r.SampleRate, r.Hint, nil, r.ID.String()}
		if r.HasOutcome {
			row.Outcome = &r.Outcome
		}
		rows, err = append(rows, row), errors.Join(err, csv.Write(&r), parquet.Write(&r))
	}
	err = errors.Join(err, csv.Close(), parquet.Close(), json.NewEncoder(&asJSON).Encode(rows))
	dir := t.TempDir()
	for name, data := range map[string]*bytes.Buffer{"x.csv": &asCSV, "x.parquet": &asParquet, "want.json": &asJSON} {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), data.Bytes(), 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	if out, err := exec.CommandContext(t.Context(), python, "testdata/readers.py", dir).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
