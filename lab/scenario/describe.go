package scenario

import (
	"fmt"
	"strings"
)

// Describe says what the event does, in a short sentence for people.
func (e *Event) Describe() string {
	list := func(names []string) string { return strings.Join(names, ", ") }
	target := list(e.Target)
	switch e.Kind {
	case Reclaim:
		notice := "no notice"
		if e.NoticeMs > 0 {
			notice = fmt.Sprintf("%g ms of notice", e.NoticeMs)
		}
		return fmt.Sprintf("Reclaim of %s with %s (%s)", target, notice, e.How)
	case FalseNotice:
		return "Notice to " + target + ", then withdrawn"
	case Stall:
		return "Stall of " + target + " with connections open"
	case Slow:
		return fmt.Sprintf("Speed of %s times %g", target, e.Speed)
	case Misreply:
		return fmt.Sprintf("Wrong replies from %s, %.3g%% of the time (%s)", target, 100*e.Probability, e.How)
	case Hot:
		return fmt.Sprintf("%.3g%% of the pool's requests go to %s", 100*e.Share, target)
	case Cost:
		return fmt.Sprintf("Cost of the %s stage times %g for %v, unannounced", e.Resource, e.Factor, e.Plans)
	case Budget:
		return fmt.Sprintf("The operator limits extra work to %.3g%% of spare capacity", 100*e.Share)
	case Network:
		return fmt.Sprintf("Links of %s get %g ms of delay, %g ms of jitter and %.3g%% loss", target, e.DelayMs, e.JitterMs, 100*e.Loss)
	case Partition:
		if e.BothWays {
			return "Partition between " + list(e.From) + " and " + list(e.To)
		}
		return "One-way partition from " + list(e.From) + " to " + list(e.To)
	case Crash:
		return fmt.Sprintf("Crash of %s (%s)", target, e.How)
	case Clock:
		return fmt.Sprintf("Wall clock of %s steps by %g s", target, e.StepS)
	default:
		if e.Full {
			return "Disk of " + target + " is full"
		}
		return fmt.Sprintf("Disk of %s takes %g ms more to sync", target, e.FsyncMs)
	}
}
