package scenario

import (
	"cmp"
	"fmt"
	"strings"
)

var targetWords = map[string]string{
	string(Serving): "all serving hosts", string(Feature): "all feature hosts", string(Opportunistic): "all replicas", string(Clients): "all clients",
	string(Controller): "all controllers", string(ControllerLeader): "the leading controller", string(Relay): "all relays", string(OneRelay): "one relay",
	string(Dispatcher): "all dispatchers", string(OneDispatcher): "one dispatcher",
	string(ValueStore): "all ledger nodes", string(ValueStoreLeader): "the ledger's leader", string(ValueStoreFollower): "one ledger follower",
}

func inWords(targets []string) string {
	words := make([]string, len(targets))
	for i, name := range targets {
		words[i] = cmp.Or(targetWords[name], "the group \""+name+"\"")
		if zone, ok := strings.CutPrefix(name, zonePrefix); ok {
			words[i] = "zone " + zone
		}
	}
	return strings.Join(words, ", ")
}

// Describe says what the event does, in a short sentence for people.
func (e *Event) Describe() string {
	target := inWords(e.Target)
	if e.Pick >= 1 {
		target = fmt.Sprintf("%g of %s", e.Pick, target)
	} else if e.Pick > 0 {
		target = fmt.Sprintf("%.3g%% of %s", 100*e.Pick, target)
	}
	switch e.Kind {
	case Neighbor:
		return fmt.Sprintf("A neighbor takes %.3g%% of the CPU of %s", 100*e.Share, target)
	case Steal:
		if e.Shares == nil {
			return fmt.Sprintf("Pauses take %.3g%% of the time of %s", 100*e.Share, target)
		}
		return "Pauses take a varying share of the time of " + target
	case Other:
		return fmt.Sprintf("The service %q takes %g times as long, and fails %.3g%% of the time", e.Name, e.Slow, 100*e.Probability)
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
			return "Partition between " + inWords(e.From) + " and " + inWords(e.To)
		}
		return "One-way partition from " + inWords(e.From) + " to " + inWords(e.To)
	case Crash:
		return fmt.Sprintf("Crash of %s (%s)", target, e.How)
	case Clock:
		return fmt.Sprintf("Wall clock of %s steps by %g s", target, e.StepS)
	default:
		if e.Full {
			return "Full disk on " + target
		}
		return fmt.Sprintf("Syncs take %g ms longer on %s", e.FsyncMs, target)
	}
}
