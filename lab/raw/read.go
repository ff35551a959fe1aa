package raw

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/klauspost/compress/gzip"
)

// Rows passes rows to a function one at a time. The function must copy what it
// keeps. Nil is no rows.
type Rows[T any] func(each func(*T)) error

// Each passes every row to each.
func (r Rows[T]) Each(each func(*T)) error {
	if r == nil {
		return nil
	}
	return r(each)
}

// Slice gives rows that are in memory, from any number of slices.
func Slice[T any](chunks ...[]T) Rows[T] {
	return func(each func(*T)) error {
		for _, rows := range chunks {
			for i := range rows {
				each(&rows[i])
			}
		}
		return nil
	}
}

// Read gives the table's rows in the sealed folders of one run. Columns are
// found by name, and unknown ones are skipped.
func Read[T any](t *Table[T], dirs ...string) Rows[T] {
	return func(each func(*T)) error {
		for _, dir := range dirs {
			path := filepath.Join(dir, t.name+tableSuffix)
			if err := readFile(t, path, each); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		return nil
	}
}

// chunkBytes is how much text one goroutine parses. No line may be longer.
const chunkBytes = 256 << 10

type parsed[T any] struct {
	rows []T
	err  error
}

// readFile unzips on one goroutine, parses chunks on several, and delivers the
// rows in order on the caller's.
func readFile[T any](t *Table[T], path string, each func(*T)) error {
	file, err := os.Open(path)
	if t.optional && errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return errors.Unwrap(err)
	}
	defer file.Close()
	zip, err := gzip.NewReader(bufio.NewReaderSize(file, chunkBytes))
	if err != nil {
		return err
	}
	lines := bufio.NewReaderSize(zip, chunkBytes)
	positions, width, err := readHeader(t, lines)
	if err != nil {
		return err
	}
	results := make(chan chan parsed[T], min(8, runtime.GOMAXPROCS(0)))
	var readErr error
	go func() {
		defer close(results)
		readErr = cutChunks(lines, func(chunk []byte, line int) {
			result := make(chan parsed[T], 1)
			results <- result
			go func() { result <- parseChunk(t, chunk, line, positions, width) }()
		})
	}()
	for result := range results {
		if p := <-result; err == nil {
			if err = p.err; err != nil {
				_ = file.Close() // which stops the reader early
			}
			_ = Slice(p.rows)(each)
		}
	}
	if err != nil {
		return err
	}
	return readErr
}

func readHeader[T any](t *Table[T], lines *bufio.Reader) (positions []int, width int, err error) {
	line, err := lines.ReadSlice('\n')
	if err != nil {
		return nil, 0, fmt.Errorf("no header row: %w", err)
	}
	header, err := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(line, []byte("\ufeff")))).Read()
	if err != nil {
		return nil, 0, fmt.Errorf("header row: %w", err)
	}
	for _, c := range t.columns {
		i := slices.Index(header, c.name)
		if i < 0 && !c.optional {
			return nil, 0, fmt.Errorf("line 1: no column %q", c.name)
		}
		positions = append(positions, i)
	}
	return positions, len(header), nil
}

// cutChunks passes on whole lines, with the number of the first.
func cutChunks(lines *bufio.Reader, each func(chunk []byte, line int)) error {
	for line := 2; ; {
		chunk, err := lines.Peek(chunkBytes)
		last := errors.Is(err, io.EOF)
		if err != nil && !last {
			return err
		}
		if !last {
			if chunk = chunk[:bytes.LastIndexByte(chunk, '\n')+1]; len(chunk) == 0 {
				return fmt.Errorf("line %d is longer than %d bytes", line, chunkBytes)
			}
		}
		each(bytes.Clone(chunk), line)
		if last {
			return nil
		}
		line += bytes.Count(chunk, []byte{'\n'})
		_, _ = lines.Discard(len(chunk)) // they are in the buffer
	}
}

func parseChunk[T any](t *Table[T], chunk []byte, firstLine int, positions []int, width int) parsed[T] {
	reader := csv.NewReader(bytes.NewReader(chunk))
	reader.ReuseRecord, reader.FieldsPerRecord = true, width
	rows := make([]T, bytes.Count(chunk, []byte{'\n'})+1)
	for n := 0; ; n++ {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return parsed[T]{rows: rows[:n]}
		} else if err != nil {
			bad, _ := errors.AsType[*csv.ParseError](err) // memory cannot fail to read
			return parsed[T]{err: fmt.Errorf("line %d: %w", firstLine+bad.Line-1, bad.Err)}
		}
		for i := range t.columns {
			if positions[i] < 0 {
				continue
			}
			if err := t.columns[i].parse(fields[positions[i]], &rows[n]); err != nil {
				line, _ := reader.FieldPos(0)
				return parsed[T]{err: fmt.Errorf("line %d: %s: %w", firstLine+line-1, t.columns[i].name, err)}
			}
		}
	}
}
