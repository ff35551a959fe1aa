package nodelog

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	rowBytes = 128
	rowEvery = 200 * time.Microsecond
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func create(b *testing.B) *os.File {
	f := must(os.Create(filepath.Join(b.TempDir(), "log")))
	b.Cleanup(func() { f.Close() })
	return f
}

// mapped appends to a shared mapping of a file, which grows in steps.
type mapped struct {
	b    *testing.B
	file *os.File
	size int64
	free []byte
}

func (m *mapped) Write(row []byte) (int, error) {
	const step = 64 << 10
	if len(m.free) < len(row) {
		must(m.file.Write(make([]byte, step)))
		region := must(unix.Mmap(int(m.file.Fd()), m.size, step, unix.PROT_WRITE, unix.MAP_SHARED))
		m.b.Cleanup(func() { _ = unix.Munmap(region) })
		m.free, m.size = region, m.size+step
	}
	m.free = m.free[copy(m.free, row):]
	return len(row), nil
}

func BenchmarkRow(b *testing.B) {
	for _, way := range []struct {
		name string
		open func(*testing.B) io.Writer
	}{
		{"file", func(b *testing.B) io.Writer { return create(b) }},
		{"mapped-file", func(b *testing.B) io.Writer { return &mapped{b: b, file: create(b)} }},
		{"pipe", func(b *testing.B) io.Writer {
			r, w, err := os.Pipe()
			b.Cleanup(func() { must(w, err).Close() })
			go func() { must(io.Copy(io.Discard, r)); r.Close() }()
			return w
		}},
		{"memory-file", func(b *testing.B) io.Writer {
			f := os.NewFile(uintptr(must(unix.MemfdCreate("log", 0))), "log")
			b.Cleanup(func() { f.Close() })
			return f
		}},
	} {
		b.Run(way.name, func(b *testing.B) {
			var ledgers sync.WaitGroup
			b.Cleanup(ledgers.Wait)
			for range 3 {
				wal := create(b)
				ledgers.Go(func() {
					for b.Context().Err() == nil {
						_, _ = wal.Write(make([]byte, 512)) // It may have been closed.
						_ = wal.Sync()
					}
				})
			}
			log, row := way.open(b), make([]byte, rowBytes)
			var took []time.Duration
			for b.Loop() {
				start := time.Now()
				must(log.Write(row))
				took = append(took, time.Since(start))
				for time.Since(start) < rowEvery {
				}
			}
			slices.Sort(took)
			for unit, i := range map[string]int{"p50-us": len(took) / 2, "p99.9-us": len(took) * 999 / 1000, "max-us": len(took) - 1} {
				b.ReportMetric(took[i].Seconds()*1e6, unit)
			}
		})
	}
}
