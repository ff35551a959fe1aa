package scenario

import "time"

// KillsClients reports whether the occurrence ends clients' processes without letting them drain.
func (o *Occurrence) KillsClients() bool {
	return o.Kind == Crash && o.How != Graceful && len(o.On.Clients) > 0
}

// Kill returns the first occurrence that kills a client, or has killed it and not yet ended, after a time. It may be nil.
func (t Timeline) Kill(client int, after time.Duration) *Occurrence {
	for i := range t {
		if o := &t[i]; o.End > after && o.KillsClients() && o.On.HasClient(client) {
			return o
		}
	}
	return nil
}
