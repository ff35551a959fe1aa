package proxy

import (
	"errors"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// markPrefix begins the name of an empty file that stands for a hung call. The backend's listener follows it.
const markPrefix = "ebb-hung-"

// mark tells the next proxy of a call that hangs, or may. The kernel would not, if the backend closes a connection while its handler goes on.
type mark struct {
	p    *Proxy
	file string
}

// leave does nothing the second time.
func (m *mark) leave() {
	if m.file != "" || m.p.cfg.Marks == "" {
		return
	}
	s, err := m.p.sockets()
	if len(s.listeners) > 0 {
		var f *os.File
		if f, err = os.CreateTemp(m.p.cfg.Marks, markPrefix+s.listeners[0]+"-"); err == nil {
			m.file, _ = f.Name(), f.Close()
		}
	}
	if err != nil {
		m.p.cfg.Gate.Logger.Warn("a call that may hang cannot be noted for the next proxy", "error", err)
	}
}

// remove is for a call that has ended, unless it was this proxy's closing that ended it.
func (m *mark) remove() {
	if m.file != "" && m.p.open.Err() == nil {
		_ = os.Remove(m.file)
	}
}

// sockets names a backend whose sockets the kernel does not show by its address. Only a refused connection shows that such a one has ended.
func (p *Proxy) sockets() (sockets, error) {
	s, err := socketsOf(p.addr)
	if err != nil || len(s.listeners) > 0 {
		return s, err
	}
	s.listeners = []string{url.QueryEscape(p.addr)}
	conn, err := (&net.Dialer{Timeout: probeEvery}).DialContext(p.open, "tcp", p.addr)
	if err == nil {
		_ = conn.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		for _, mark := range p.marksOf(s) {
			_ = os.Remove(mark)
		}
		s.listeners = nil
	}
	return s, nil
}

// marksOf lists the marks that stand for calls in this run of the backend.
func (p *Proxy) marksOf(s sockets) (marks []string) {
	if p.cfg.Marks == "" {
		return nil
	}
	for _, listener := range s.listeners {
		found, _ := filepath.Glob(filepath.Join(p.cfg.Marks, markPrefix+listener+"-*"))
		marks = append(marks, slices.DeleteFunc(found, isForeign)...)
	}
	return marks
}

// isForeign reports whether a file is not one that this user has made. Anyone may write to the folder.
func isForeign(file string) bool {
	info, err := os.Lstat(file)
	return err != nil || !info.Mode().IsRegular() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()
}

// inherit keeps a slot for each call that an earlier proxy left in the backend: until the
// backend closes it, or until the backend is restarted if only a mark shows it.
func (p *Proxy) inherit() {
	s, err := p.sockets()
	if err != nil {
		p.cfg.Gate.Logger.Warn("calls that an earlier proxy left in the backend cannot be seen", "error", err)
	}
	open, marks := s.forsaken, p.marksOf(s)
	left := max(len(open), len(marks))
	if left == 0 {
		return
	}
	p.cfg.Gate.Logger.Warn("the backend still has calls whose callers have gone, so each keeps a slot: restart the backend to end them", "backend", p.cfg.Backend, "calls", left, "marks", marks)
	var releases []func()
	for range min(left, p.cfg.Gate.Slots-p.cfg.Gate.KeepFree) {
		releases = append(releases, p.holdSlot())
	}
	p.inherited.Store(len(marks) > 0 || !p.isShared()) // Otherwise a call with no mark may be baseline's.
	go func() {
		defer p.inherited.Store(false)
		for len(releases) > 0 && wait.Sleep(p.open, 4*probeEvery) {
			s, err := p.sockets()
			if err != nil {
				continue
			}
			before := len(open)
			open = slices.DeleteFunc(open, func(c uint64) bool { return !slices.Contains(s.forsaken, c) })
			// A call that has ended may have been baseline's, so each that is still open keeps a mark.
			ended, standing := min(before, len(marks))-len(open), p.marksOf(s)
			marks = slices.DeleteFunc(marks, func(mark string) bool {
				if slices.Contains(standing, mark) {
					if ended--; ended < 0 {
						return false
					}
				}
				_ = os.Remove(mark)
				return true
			})
			for ; len(releases) > max(len(open), len(marks)); releases = releases[1:] {
				releases[0]()
			}
		}
	}()
}
