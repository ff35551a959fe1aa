//go:build !linux

package proc

import (
	"errors"
	"io"
	"os"
	"os/exec"
)

var errNeedsLinux = errors.New("real processes need Linux, to pin them to cores; `ebb lab sim` runs anywhere")

// Cores fails, and so nothing else here is reached.
func Cores() ([]int, error) { return nil, errNeedsLinux }

// PinSelf does nothing.
func PinSelf([]int) (unpin func()) { return func() {} }

// Freeze has no child to stop.
func (*Process) Freeze() {}

// Thaw has no child to wake.
func (*Process) Thaw() {}

// Footprint fails.
func (*Process) Footprint() (Footprint, error) { return Footprint{}, errNeedsLinux }

func command([]string) *exec.Cmd     { return new(exec.Cmd) }
func startOn(*exec.Cmd, []int) error { return errNeedsLinux }
func newSpool() (*Spool, error)      { return nil, errNeedsLinux }
func release(*os.File, int64, int64) {}

// RunOnlyWhenIdle needs Linux.
func RunOnlyWhenIdle() error { return errors.ErrUnsupported }

// GiveWay does nothing here.
func GiveWay() {}

// LowerPriority needs Linux.
func LowerPriority() {}

// PushInOn needs Linux.
func PushInOn(int) error { return errors.ErrUnsupported }

// Output is a child's standard output.
var Output io.Writer = os.Stdout

// NewShared needs Linux.
func NewShared[T any]() (shared *T, path string, release func(), err error) {
	return nil, "", nil, errors.ErrUnsupported
}

// OpenShared needs Linux.
func OpenShared[T any](string) (*T, error) { return nil, errors.ErrUnsupported }
