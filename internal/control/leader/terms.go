package leader

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/services"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// obeyWithin is how long a service may take to price a new stop or limit, from the next Confirm. Its terms are then stopped until it has.
	obeyWithin = 400 * time.Millisecond
	// stoppedNumber sets such terms apart from those that they were made of.
	stoppedNumber = 1 << 62
)

// terms are one service's.
type terms struct {
	priced *ebbv1.ServiceTerms
	// sent is priced, unless they are stopped.
	sent         *ebbv1.ServiceTerms
	unsentShards int // those that they have no room for
	// expires is lease.Max after the start of the service's last turn under the settings then in force. No client holds them for longer.
	expires mono.Time
	// settings are those that they allow for. They must allow for later stops and limits by obeyBy, unless that is zero.
	settings Settings
	obeyBy   mono.Time
}

func (l *Leader) takeTerms(c services.Change) {
	t := l.terms[c.Service]
	if t == nil {
		t = &terms{settings: l.decided.settings}
		l.terms[c.Service] = t
	}
	stopped, commanded := t.sent != t.priced, !c.Settings.Same(t.settings)
	if c.Terms != nil {
		t.priced, t.unsentShards = &ebbv1.ServiceTerms{Name: c.Service, Number: c.Terms.Serial, Terms: c.Encoded}, c.UnsentShards
	}
	if t.settings = c.Settings; c.Settings.Same(l.settings) {
		t.expires = c.At.Add(lease.Max)
	}
	if !l.settings.Tightens(t.settings) {
		t.obeyBy = 0
	} else if stopped {
		return
	}
	if c.Terms != nil || stopped {
		t.priced = l.send(t, t.priced.Number, t.priced.Terms, c.Cut || commanded || stopped)
	}
}

func (l *Leader) send(t *terms, number uint64, encoded []byte, cut bool) *ebbv1.ServiceTerms {
	t.sent = &ebbv1.ServiceTerms{Name: t.priced.Name, Number: number, Terms: encoded, Cuts: t.sent.GetCuts()}
	if cut {
		l.cuts++
		t.sent.Cuts = l.cuts
	}
	return t.sent
}

// stopDisobedient stops the terms of the services that are slow to price a stop or a limit.
func (l *Leader) stopDisobedient(now mono.Time) {
	var late []string
	for name, t := range l.terms {
		switch {
		case t.sent != t.priced || !l.settings.Tightens(t.settings):
		case t.obeyBy == 0:
			t.obeyBy = now.Add(obeyWithin)
		case now >= t.obeyBy:
			late = append(late, name)
		}
	}
	slices.Sort(late)
	for _, name := range late {
		t := l.terms[name]
		stopped, _ := proto.MarshalOptions{}.MarshalAppend(slices.Clip(t.priced.Terms), &ebbv1.Terms{Stopped: true}) // A flag cannot fail.
		l.send(t, t.priced.Number|stoppedNumber, stopped, true)
	}
}

// termsExpire is when the first of the terms that a relay has clients of do.
func (l *Leader) termsExpire(req *ebbv1.RelayRequest) mono.Time {
	first := l.terms[""].expires
	for _, s := range req.GetServices() {
		if t := l.terms[s.GetName()]; t != nil {
			first = min(first, t.expires)
		}
	}
	return first
}

// writeTerms gives a relay the terms that it lacks, of the services that it has clients of, and says how long each lasts.
func (l *Leader) writeTerms(now mono.Time, grant *ebbv1.RelayGrant, req *ebbv1.RelayRequest) {
	lacks := func(t *terms, epoch, number uint64) bool { return epoch != l.epoch || number != t.sent.Number }
	first := l.terms[""]
	if grant.TermsNumber, grant.Cuts = first.sent.Number, first.sent.Cuts; lacks(first, req.GetTermsEpoch(), req.GetTermsNumber()) {
		grant.Terms = first.sent.Terms
	}
	grant.TermsLives = append(make([]*ebbv1.TermsLife, 0, 1+len(req.GetServices())), &ebbv1.TermsLife{LifeNs: int64(lease.Life(first.expires, now))})
	for _, s := range req.GetServices() {
		if t := l.terms[s.GetName()]; t != nil {
			grant.TermsLives = append(grant.TermsLives, &ebbv1.TermsLife{Service: s.GetName(), LifeNs: int64(lease.Life(t.expires, now))})
			if lacks(t, s.GetTermsEpoch(), s.GetTermsNumber()) {
				grant.Services = append(grant.Services, t.sent)
			}
		}
	}
}
