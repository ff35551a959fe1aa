package twin

import "golang.org/x/sys/unix"

// steer moves the copy's threads that wait for a core to those that nobody has. The kernel wakes
// baseline on the copy's core though another is idle, and leaves the copy waiting there for about 2.5 ms.
func steer(copy, baseline []*thread, cores unix.CPUSet) {
	waiting := stranded(copy, baseline, &cores)
	for core := 0; len(waiting) > 0 && cores.Count() > 0; core++ {
		if cores.IsSet(core) {
			cores.Clear(core)
			waiting[0].moveTo(core)
			waiting = waiting[1:]
		}
	}
}

// stranded takes out of free the cores that runnable threads have, and returns those of the copy that share theirs.
func stranded(copy, baseline []*thread, free *unix.CPUSet) (waiting []*thread) {
	for _, t := range baseline {
		free.Clear(t.core)
	}
	for _, t := range copy {
		if !free.IsSet(t.core) {
			waiting = append(waiting, t)
		}
		free.Clear(t.core)
	}
	return waiting
}

// moveTo leaves the thread's affinity as it was, and does nothing that this forbids.
func (t *thread) moveTo(core int) {
	var allowed, only unix.CPUSet
	if only.Set(core); unix.SchedGetaffinity(t.id, &allowed) == nil && allowed.IsSet(core) {
		_, _ = unix.SchedSetaffinity(t.id, &only), unix.SchedSetaffinity(t.id, &allowed) // It may have ended.
	}
}
