package memdisk

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADiskIsCopiedWhileItsFilesAreLockedLinkedAndReused(t *testing.T) {
	mem := vfs.NewCrashableMem()
	disk := InUse{FS: mem}
	var copies sync.WaitGroup
	copies.Go(func() {
		for range 20000 {
			Image(mem)
		}
	})
	for range 20000 {
		lock, err := disk.Lock("a")
		if err = errors.Join(err, disk.Link("a", "b")); err != nil {
			t.Fatal(err)
		}
		file, err := disk.ReuseForWrite("b", "c", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(file.Close(), lock.Close()); err != nil {
			t.Fatal(err)
		}
	}
	copies.Wait()
}
