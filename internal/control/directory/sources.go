package directory

import (
	"slices"
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Source is one stream of news, which loses nothing while it lasts. A stream that is
// made anew is a new source, and begins with every record that its sender keeps.
type Source struct{ heard time.Duration }

// Open returns a new source.
func (d *Directory) Open() *Source { return &Source{heard: d.age} }

// Lapsed reports whether a source has been silent for so long that its records may be gone. Its stream must then be closed.
func (d *Directory) Lapsed(s *Source) bool { return d.age-s.heard > lapse }

// HearFrom takes in a message of a source, whose news may be nil, and returns the records that
// others have yet to hear. A nil source is a server of 0.3, which repeats every record.
func (d *Directory) HearFrom(s *Source, news *ebbv1.GateNews) (fresh []*ebbv1.GateRecord) {
	if s != nil {
		s.heard = d.age
	}
	for _, id := range news.GetLapsed() {
		if e := d.gates[id]; e != nil {
			e.sources = slices.DeleteFunc(e.sources, func(other *Source) bool { return other == s })
		}
	}
	for _, r := range news.GetGates() {
		e, changed := d.hear(r)
		if e != nil && (changed || !r.GetKept()) {
			fresh = append(fresh, r)
		}
		if e != nil && s != nil && r.GetKept() && !slices.Contains(e.sources, s) {
			e.sources = append(slices.DeleteFunc(e.sources, d.Lapsed), s)
		}
	}
	return fresh
}

// stands reports whether a record was heard lately, or is kept by a source that was.
func (d *Directory) stands(e *entry) bool {
	return d.age-e.heard <= lapse || slices.ContainsFunc(e.sources, func(s *Source) bool { return !d.Lapsed(s) })
}
