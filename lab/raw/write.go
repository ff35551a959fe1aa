package raw

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

const (
	tableSuffix = ".csv.gz"
	// blockBytes is how much text a Writer compresses at a time. It is small, so
	// that a client process is never held for long.
	blockBytes = 32 << 10
)

// Table is one kind of row and its file, which is gzipped CSV with a header.
// It has no methods, since Go would compile them again, for each kind of row, in every package that names a table.
type Table[T any] struct {
	name    string
	columns []column[T]
	// An optional table is missing from the runs of earlier releases.
	optional bool
}

// Writer writes one part of a table. It is safe for concurrent use. Rows reach
// the file in blocks, each a whole gzip member, so a killed process leaves a
// readable file that lacks only the rows since its last Flush.
type Writer[T any] struct {
	table *Table[T]

	mu     sync.Mutex
	file   *os.File
	lines  []byte
	packed bytes.Buffer
	zip    *gzip.Writer
	err    error
}

// Create starts a new part of the table in a run's folder. Any number of
// processes and goroutines may each write their own; Seal joins them.
func Create[T any](t *Table[T], dir string) (*Writer[T], error) {
	file, err := createPart(dir, t.name+".*.part")
	if err != nil {
		return nil, err
	}
	zip, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	return &Writer[T]{table: t, file: file, zip: zip}, nil
}

func createPart(dir, pattern string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	return os.CreateTemp(dir, pattern)
}

// Write adds a row. Errors wait for Flush or Close.
func (w *Writer[T]) Write(row *T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range w.table.columns {
		w.lines = append(w.table.columns[i].format(w.lines, row), ',')
	}
	w.lines[len(w.lines)-1] = '\n'
	if len(w.lines) >= blockBytes {
		w.flushLocked()
	}
}

// Flush hands the rows so far to the kernel.
func (w *Writer[T]) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flushLocked()
	return w.err
}

func (w *Writer[T]) flushLocked() {
	if len(w.lines) > 0 && w.err == nil {
		w.packed.Reset()
		w.zip.Reset(&w.packed)
		_, _ = w.zip.Write(w.lines) // a bytes.Buffer cannot fail
		_ = w.zip.Close()
		_, w.err = w.file.Write(w.packed.Bytes())
	}
	w.lines = w.lines[:0]
}

// Close flushes, and returns the first error of any write.
func (w *Writer[T]) Close() error { return errors.Join(w.Flush(), w.file.Close()) }

// Save writes rows as one part of the table.
func Save[T any](t *Table[T], dir string, rows Rows[T]) error {
	w, err := Create(t, dir)
	if err != nil {
		return err
	}
	return errors.Join(rows.Each(w.Write), w.Close())
}

// layout is what sealing needs to know of a table.
type layout struct {
	name   string
	header []string
}

func layoutOf[T any](t *Table[T]) layout {
	header := make([]string, len(t.columns))
	for i, c := range t.columns {
		header[i] = c.name
	}
	return layout{t.name, header}
}

// seal joins the parts under a header. Gzip members join by concatenation.
func (t layout) seal(dir string) error {
	parts, err := filesIn(dir, t.name+".", ".part")
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, t.name+tableSuffix), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	zip := gzip.NewWriter(buffered)
	_, err = fmt.Fprintln(zip, strings.Join(t.header, ","))
	err = errors.Join(err, zip.Close(), buffered.Flush())
	for _, part := range parts {
		if err == nil {
			err = moveInto(file, part)
		}
	}
	return errors.Join(err, file.Close())
}

func moveInto(dst *os.File, path string) error {
	src, err := os.Open(path)
	if err != nil {
		return err
	}
	defer src.Close()
	if _, err := io.Copy(dst, src); err != nil {
		return err
	}
	return os.Remove(path)
}

// filesIn lists a folder's files by the ends of their names, in order.
func filesIn(dir, prefix, suffix string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), prefix) && strings.HasSuffix(e.Name(), suffix) {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths, err
}
