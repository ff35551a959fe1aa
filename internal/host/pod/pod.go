// Package pod works out a process's own part of a machine that it may share. The kernel's counts
// of cores are those of the whole node, even in a container. It does no I/O.
package pod

const (
	// Neighbors compete with a process while its cores are idle for under fullBelow of the time, and
	// it waits for them for contendedFrom of the time that it runs.
	fullBelow, contendedFrom = 0.1, 0.2
	// rounding is well under the kernel's tick.
	rounding = 1e-6
)

// Time is what became of some cores during an interval, in seconds.
type Time struct{ All, Idle, Interrupts, Stolen float64 }

// Add returns t plus u times weight.
func (t Time) Add(u Time, weight float64) Time {
	return Time{t.All + weight*u.All, t.Idle + weight*u.Idle, t.Interrupts + weight*u.Interrupts, t.Stolen + weight*u.Stolen}
}

// StolenShare is the part of the time that a hypervisor took, or 0 if that is not known. Counts can go back when a VM is moved.
func (t Time) StolenShare() float64 {
	if t.All <= 0 {
		return 0
	}
	return min(max(t.Stolen/t.All, 0), 1)
}

// Core is one core that the process may run on.
type Core struct {
	Time
	// Ours is how long the process ran there.
	Ours float64
}

// Interval is what the kernel counted between two readings, in seconds.
type Interval struct {
	Cores []Core
	// Process is the process's CPU time, and Waited is how long its threads were ready and had no core.
	Process, Waited float64
}

func (iv Interval) sum() (t Time) {
	for _, c := range iv.Cores {
		t = t.Add(c.Time, 1)
	}
	return t
}

// waitedForOthers leaves out the waits that can only have been for the process's own threads.
func (iv Interval) waitedForOthers(all Time) float64 {
	return max(min(iv.Waited, all.All-all.Idle-all.Stolen-iv.Process), 0)
}

// Own returns the interval as a machine with only the process's cores would have counted it. Such a process
// meets a core's interrupts and stolen time as far as it runs there, and loses to its neighbors the time that it waits for them.
func (iv Interval) Own(cores int) Time {
	all := iv.sum()
	if cores >= len(iv.Cores) {
		return all
	}
	var own Time
	for _, c := range iv.Cores {
		if c.Ours > 0 {
			own = own.Add(c.Time, c.Ours/max(c.All-c.Idle-c.Stolen, c.Ours))
		}
	}
	own.All = all.All * float64(cores) / float64(len(iv.Cores))
	own.Idle = max(own.All-iv.Process-own.Stolen-iv.waitedForOthers(all), 0)
	return own
}

// Contended reports whether the CPU that the process takes is CPU that its neighbors want.
func (iv Interval) Contended() bool {
	all := iv.sum()
	return all.Idle < fullBelow*all.All && iv.waitedForOthers(all) > contendedFrom*iv.Process
}

// OfView mends an interval of so many seconds that was read from a container's own view of the machine. Its cores are
// made up, so the process is taken to have run on each as far as that was busy. Its idle time may stand still or
// go back, so all the time that is not accounted for is idle. If its other counts go back, nothing is known.
func (iv Interval) OfView(seconds float64) Interval {
	cores, busy := make([]Core, len(iv.Cores)), 0.0
	for i, c := range iv.Cores {
		used := c.All - c.Idle
		if min(used, c.Stolen, c.Interrupts) < -rounding {
			return Interval{Process: iv.Process}
		}
		c.Idle = max(c.Idle, seconds-used, 0)
		c.All, c.Ours = used+c.Idle, used-c.Stolen
		cores[i], busy = c, busy+c.Ours
	}
	for i := range cores {
		cores[i].Ours *= iv.Process / max(busy, rounding)
	}
	iv.Cores = cores
	return iv
}
