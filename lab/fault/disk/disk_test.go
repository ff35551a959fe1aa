package disk_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/lab/fault/disk"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// write leaves a file open, with its first part synced.
func write(fs vfs.FS, path, synced, unsynced string) vfs.File {
	file := must(fs.Create(path, vfs.WriteCategoryUnspecified))
	must(file.Write([]byte(synced)))
	check(file.SyncData())
	must(file.Write([]byte(unsynced)))
	return file
}

func wantFiles(t *testing.T, dir string, want map[string]string) {
	t.Helper()
	for name, content := range want {
		if got, err := os.ReadFile(filepath.Join(dir, name)); err != nil || string(got) != content {
			t.Errorf("%s holds %q (%v), want %q", name, got, err, content)
		}
	}
}

const victimDir = "EBB_TEST_DISK_VICTIM"

func TestMain(m *testing.M) {
	if dir := os.Getenv(victimDir); dir != "" {
		fs := must(disk.Open(dir))
		write(fs, filepath.Join(dir, "open"), "safe", " lost")
		check(write(fs, filepath.Join(dir, "closed"), "", "lost").Close())
		check(write(fs, filepath.Join(dir, "old name"), "safe", " lost").Close())
		check(fs.Rename(filepath.Join(dir, "old name"), filepath.Join(dir, "renamed")))
		write(fs, filepath.Join(dir, "synced later"), "safe", " too")
		fmt.Println("written")
		time.Sleep(time.Minute)
		return
	}
	os.Exit(m.Run())
}

func TestKillKeepsUnsyncedWritesAndPowerLossDropsThem(t *testing.T) {
	dir := t.TempDir()
	victim := exec.CommandContext(t.Context(), must(os.Executable()))
	victim.Env = append(os.Environ(), victimDir+"="+dir)
	out := must(victim.StdoutPipe())
	check(victim.Start())
	must(bufio.NewReader(out).ReadString('\n'))
	check(victim.Process.Kill())
	_ = victim.Wait()
	wantFiles(t, dir, map[string]string{"open": "safe lost", "closed": "lost", "renamed": "safe lost"})

	later := must(must(disk.Open(dir)).OpenReadWrite(filepath.Join(dir, "synced later"), vfs.WriteCategoryUnspecified))
	check(errors.Join(later.Sync(), later.Close()))
	check(disk.PowerLoss(dir))
	wantFiles(t, dir, map[string]string{"open": "safe", "closed": "", "renamed": "safe", "synced later": "safe too"})
}

func TestCopyIsUntouchedByLaterWrites(t *testing.T) {
	dir, saved := t.TempDir(), filepath.Join(t.TempDir(), "saved")
	fs := must(disk.Open(dir))
	growing := write(fs, filepath.Join(dir, "growing"), "then", " and")
	check(write(fs, filepath.Join(dir, "replaced"), "then", "").Close())
	check(fs.CopyTo(saved))
	must(growing.Write([]byte(" now")))
	check(errors.Join(growing.Sync(), growing.Close()))
	check(write(fs, filepath.Join(dir, "replaced"), "now", "").Close())
	check(write(fs, filepath.Join(dir, "new"), "now", "").Close())

	check(disk.Restore(dir, saved))
	wantFiles(t, dir, map[string]string{"growing": "then", "replaced": "then"})
	if _, err := os.Stat(filepath.Join(dir, "new")); err == nil {
		t.Error("a later file survived")
	}
}

func TestCopiesOfABusyDatabaseOpenWithAllThatWasSynced(t *testing.T) {
	dir, saved := t.TempDir(), filepath.Join(t.TempDir(), "saved")
	fs := must(disk.Open(dir))
	db := must(pebble.Open(dir, &pebble.Options{FS: fs, MemTableSize: 64 << 10}))
	defer db.Close()
	done := make(chan struct{})
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(done)
	writer.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-done:
				return
			default:
				check(db.Set(fmt.Append(nil, "noise", i%500), make([]byte, 1000), pebble.NoSync))
			}
		}
	})
	for round := range 5 {
		key := fmt.Append(nil, "round", round)
		check(db.Set(key, nil, pebble.Sync))
		check(fs.CopyTo(saved))
		old := must(pebble.Open(saved, &pebble.Options{ReadOnly: true}))
		_, value, err := old.Get(key)
		if err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		check(errors.Join(value.Close(), old.Close()))
	}
}

func TestFullAndSlowDisk(t *testing.T) {
	dir := t.TempDir()
	fs := must(disk.Open(dir))
	file := write(fs, filepath.Join(dir, "file"), "", "")
	defer file.Close()

	fs.SetFull(true)
	_, writeErr := file.Write([]byte("x"))
	_, createErr := fs.Create(filepath.Join(dir, "other"), vfs.WriteCategoryUnspecified)
	if free := must(fs.GetDiskUsage(dir)).AvailBytes; free != 0 || !errors.Is(writeErr, syscall.ENOSPC) || !errors.Is(createErr, syscall.ENOSPC) {
		t.Errorf("%d bytes free; write: %v; create: %v", free, writeErr, createErr)
	}
	fs.SetFull(false)
	must(file.Write([]byte("y")))

	const delay = 20 * time.Millisecond
	fs.SetSyncDelay(delay)
	from := time.Now()
	if check(file.Sync()); time.Since(from) < delay {
		t.Error("the sync was not delayed")
	}
	wantFiles(t, dir, map[string]string{"file": "y"})
}
