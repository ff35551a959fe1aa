// Package export writes the ledger's records as CSV or Parquet, one row for each assignment.
package export

import (
	"bufio"
	"encoding/csv"
	"errors"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A Writer streams records out in bounded memory. Its output is whole only after Close.
type Writer interface {
	Write(*uplift.Record) error
	Close() error
}

// Row is the schema of both formats. An assignment is named by Source and Seq together.
//
// Many warehouses have no unsigned integers, and not every reader supports the delta encoding, so neither is used.
type Row struct {
	Source      int64    `parquet:"source"`
	Seq         int64    `parquet:"seq"`
	Issued      int64    `parquet:"issued,timestamp(millisecond)"`
	User        int64    `parquet:"user_hash"`
	Segment     string   `parquet:"segment,dict"`
	Plan        string   `parquet:"plan,dict"`
	Version     string   `parquet:"version,dict"`
	Treated     bool     `parquet:"treated"`
	Delivered   bool     `parquet:"delivered"`
	Sticky      bool     `parquet:"sticky_holdout"`
	Probability float32  `parquet:"probability"`
	SampleRate  float32  `parquet:"sample_rate"`
	Hint        float32  `parquet:"hint"`
	Peer        float32  `parquet:"peer_hint"`
	Level       float32  `parquet:"hint_level"`
	Outcome     *float64 `parquet:"outcome,optional"`
	// The plan that was assigned first and refused, if Plan is a second choice.
	RefusedPlan        string  `parquet:"refused_plan,dict"`
	RefusedVersion     string  `parquet:"refused_version,dict"`
	RefusedProbability float32 `parquet:"refused_probability"`
	RefusedHint        float32 `parquet:"refused_hint"`
	// What the hosts of an enhanced reply stated. Version is the configuration's.
	ServedVersion string `parquet:"served_version,dict"`
	// Key is Source and Seq as one text, which ebb.TokenKey gives for a token.
	Key string `parquet:"key,plain"`
}

const (
	batchRows = 4096
	// groupRows bounds memory: a Parquet row group is held until it is full.
	groupRows = 1 << 19
)

type parquetWriter struct {
	out      *parquet.GenericWriter[Row]
	rows     []Row
	outcomes [batchRows]float64 // What rows point into.
}

// NewParquet returns a Writer of Parquet.
func NewParquet(w io.Writer) Writer {
	return &parquetWriter{out: parquet.NewGenericWriter[Row](w, parquet.MaxRowsPerRowGroup(groupRows), parquet.Compression(&parquet.Snappy))}
}

func (w *parquetWriter) Write(r *uplift.Record) error {
	row := Row{
		Source: int64(r.ID.Source), Seq: int64(r.ID.Seq), Issued: r.Issued * 1000, User: int64(r.User),
		Segment: valid(r.Segment), Plan: valid(r.Plan), Version: valid(r.Version),
		Treated: r.Treated, Delivered: r.Delivered, Sticky: r.Sticky,
		Probability: float32(r.Probability), SampleRate: float32(r.SampleRate), Hint: float32(r.Hint), Peer: float32(r.Hint + r.Shift), Level: float32(r.Level),
		RefusedPlan: valid(r.Refused.Plan), RefusedVersion: valid(r.Refused.Version), RefusedProbability: float32(r.Refused.Probability), RefusedHint: float32(r.Refused.Hint),
		ServedVersion: valid(r.Served), Key: r.ID.String(),
	}
	if r.HasOutcome {
		row.Outcome = &w.outcomes[len(w.rows)]
		*row.Outcome = r.Outcome
	}
	if w.rows = append(w.rows, row); len(w.rows) < batchRows {
		return nil
	}
	return w.flush()
}

func (w *parquetWriter) flush() error {
	_, err := w.out.Write(w.rows)
	w.rows = w.rows[:0]
	return err
}

func (w *parquetWriter) Close() error { return errors.Join(w.flush(), w.out.Close()) }

func valid(name string) string { return strings.ToValidUTF8(name, "\uFFFD") }

type csvWriter struct {
	out    *csv.Writer
	fields []string
}

// NewCSV returns a Writer of CSV with a header row. A missing outcome is an empty field.
func NewCSV(w io.Writer) Writer {
	var names []string
	for _, field := range parquet.SchemaOf(Row{}).Fields() {
		names = append(names, field.Name())
	}
	// DuckDB takes a file with no quote in its first rows for one that has no quoting.
	names[len(names)-1] = strconv.Quote(names[len(names)-1])
	buffered := bufio.NewWriter(w) // The csv.Writer adopts it, so Close reports any error.
	_, _ = buffered.WriteString(strings.Join(names, ",") + "\n")
	c := &csvWriter{out: csv.NewWriter(buffered)}
	return c
}

func (w *csvWriter) Write(r *uplift.Record) error {
	short := func(f float64) string { return decimal(f, 32) }
	var outcome string
	if r.HasOutcome {
		outcome = decimal(r.Outcome, 64)
	}
	w.fields = append(w.fields[:0],
		strconv.FormatInt(int64(r.ID.Source), 10), strconv.FormatUint(r.ID.Seq, 10),
		time.Unix(r.Issued, 0).UTC().Format(time.RFC3339), strconv.FormatUint(r.User, 10),
		inert(r.Segment), inert(r.Plan), inert(r.Version),
		strconv.FormatBool(r.Treated), strconv.FormatBool(r.Delivered), strconv.FormatBool(r.Sticky),
		short(r.Probability), short(r.SampleRate), short(r.Hint), short(r.Hint+r.Shift), short(r.Level), outcome,
		inert(r.Refused.Plan), inert(r.Refused.Version), short(r.Refused.Probability), short(r.Refused.Hint), inert(r.Served), r.ID.String())
	return w.out.Write(w.fields)
}

func (w *csvWriter) Close() error {
	w.out.Flush()
	return w.out.Error()
}

// decimal never looks like an integer. Readers guess a column's type from its first rows, and would round the rest.
func decimal(f float64, bits int) string {
	text := strconv.FormatFloat(f, 'g', -1, bits)
	if strings.ContainsAny(text, ".e") {
		return text
	}
	return text + ".0"
}

// inert puts an apostrophe before a name that a spreadsheet would run as a formula, and before one
// that already starts with an apostrophe, so that taking the first one off always gives the name back.
func inert(name string) string {
	if name != "" && strings.IndexByte("=+-@\t\r'", name[0]) >= 0 {
		name = "'" + name
	}
	return valid(name)
}
