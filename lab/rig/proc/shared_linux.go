package proc

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewShared makes a zero T, which must hold no pointers, in memory that children can open at path. It lasts until release.
func NewShared[T any]() (shared *T, path string, release func(), err error) {
	fd, err := unix.MemfdCreate("ebb-lab-shared", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, "", nil, os.NewSyscallError("memfd_create", err)
	}
	size := unsafe.Sizeof(*shared)
	if err = unix.Ftruncate(fd, int64(size)); err == nil {
		shared, err = mapShared[T](fd)
	}
	if err != nil {
		_ = unix.Close(fd)
		return nil, "", nil, err
	}
	return shared, fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd), func() {
		_ = unix.MunmapPtr(unsafe.Pointer(shared), size) // It is what was mapped.
		_ = unix.Close(fd)
	}, nil
}

// OpenShared maps what NewShared made, for the rest of the process's life.
func OpenShared[T any](path string) (*T, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return mapShared[T](int(f.Fd()))
}

func mapShared[T any](fd int) (*T, error) {
	at, err := unix.MmapPtr(fd, 0, nil, unsafe.Sizeof(*new(T)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return (*T)(at), os.NewSyscallError("mmap", err)
}
