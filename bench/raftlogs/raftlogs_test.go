package raftlogs

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
)

const (
	entrySize = 20_000
	perSync   = 16
	retain    = 128 << 20
)

// measure appends groups of entries, and asks for all but the last 128 MiB to be dropped.
func measure(b *testing.B, write func([]*raftpb.Entry) error, compact func(index uint64) error) {
	data := make([]byte, perSync*entrySize)
	_, _ = rand.Read(data)
	var index uint64
	var times []time.Duration
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		var entries []*raftpb.Entry
		for part := range slices.Chunk(data, entrySize) {
			index++
			entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(index), Data: part})
		}
		from := time.Now()
		err := write(entries)
		if kept := uint64(retain / entrySize); err == nil && len(times)%50 == 0 && index > kept {
			err = compact(index - kept)
		}
		if err != nil {
			b.Fatal(err)
		}
		times = append(times, time.Since(from))
	}
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	slices.Sort(times)
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(times[len(times)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(cpu)/1e6/float64(b.N), "cpu-ms/op")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(b.N*len(data)), "written/byte")
}

func BenchmarkSegments(b *testing.B) {
	log, err := raftlog.Open(vfs.Default, b.TempDir(), retain/8)
	if err != nil {
		b.Fatal(err)
	}
	defer log.Close()
	measure(b,
		func(entries []*raftpb.Entry) error { return log.Append(raftlog.HardState{Term: 1}, entries) },
		func(index uint64) error { return log.Compact(index, 0) })
}

func BenchmarkPebble(b *testing.B) {
	db, err := pebble.Open(b.TempDir(), &pebble.Options{MemTableSize: 64 << 20})
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	key := func(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }
	write := func(entries []*raftpb.Entry) error {
		batch := db.NewBatch()
		defer batch.Close()
		for _, e := range entries {
			if err := batch.Set(key(e.GetIndex()), e.Data, nil); err != nil {
				return err
			}
		}
		return batch.Commit(pebble.Sync)
	}
	measure(b, write, func(index uint64) error { return db.DeleteRange(key(0), key(index), pebble.NoSync) })
}
