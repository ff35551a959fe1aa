package patch

import (
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// remembered is how many versions a History has. A client may be four seconds behind, at two a second.
const remembered = 8

// History has the last few versions of a text, for holders that are at different ones. The zero value has none.
type History[K comparable] struct {
	versions []version[K] // the latest last
}

type version[K comparable] struct {
	key  K
	text *Text
	// toLatest is set once diffed is.
	toLatest *pb.TermsPatch
	diffed   bool
}

// Add makes a text the latest.
func (h *History[K]) Add(key K, t *Text) {
	h.versions = slices.DeleteFunc(h.versions, func(v version[K]) bool { return v.key == key })
	h.versions = slices.Delete(h.versions, 0, max(len(h.versions)+1-remembered, 0))
	for i := range h.versions {
		v := &h.versions[i]
		v.toLatest, v.diffed, v.text.whole = nil, false, nil
	}
	h.versions = append(h.versions, version[K]{key: key, text: t})
}

// Latest returns nil if there is none.
func (h *History[K]) Latest() *Text {
	if len(h.versions) == 0 {
		return nil
	}
	return h.versions[len(h.versions)-1].text
}

// From returns the patch from a version to the latest, or nil if that should be sent whole. The caller must not change it.
func (h *History[K]) From(key K) *pb.TermsPatch {
	i := slices.IndexFunc(h.versions, func(v version[K]) bool { return v.key == key })
	if i < 0 {
		return nil
	}
	v := &h.versions[i]
	if !v.diffed {
		v.toLatest, v.diffed = Diff(v.text, h.Latest()), true
	}
	return v.toLatest
}

// Apply returns what a patch makes of any of the versions.
func (h *History[K]) Apply(p *pb.TermsPatch) (*Text, error) {
	bases := make([]*Text, 0, remembered)
	for _, v := range h.versions {
		bases = append(bases, v.text)
	}
	return Apply(p, bases...)
}
