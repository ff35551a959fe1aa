package gate

import (
	"fmt"
	"io/fs"
	"math"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
)

// The kubelet gives a container sharesPerCPU for each CPU that it requests, and noShares if it requests none.
const sharesPerCPU, noShares, mostShares = 1024, 2, 1 << 18

// cpuRequest returns how many CPUs a container of Kubernetes requests, or infinity if it requests none. Its quota may be infinite.
func cpuRequest(root fs.FS, quota float64) float64 {
	for dir := range owncpu.Cgroups(root) {
		var shares, weight float64
		if _, err := fmt.Sscan(owncpu.ReadFile(root, dir, "cpu.weight"), &weight); err == nil {
			shares = sharesOf(weight, math.Floor(quota*sharesPerCPU))
		} else if _, err := fmt.Sscan(owncpu.ReadFile(root, dir, "cpu.shares"), &shares); err != nil {
			continue
		}
		if shares > noShares {
			return shares / sharesPerCPU
		}
		break
	}
	return math.Inf(1)
}

// sharesOf undoes a container runtime's conversion of shares to a weight of cgroup v2. Older runtimes convert
// along a line, and newer ones along a curve. Nothing says which, so this takes a request that gives the weight by either:
// the likely one, or else the roundest.
func sharesOf(weight, likely float64) float64 {
	if weight <= 1 {
		return noShares
	}
	const slope = 9999.0 / (mostShares - noShares)
	curve := func(shares float64) float64 {
		l := math.Log2(shares)
		return math.Ceil(math.Pow(10, (l*l+125*l)/612-7.0/34) - 1e-9)
	}
	line := func(shares float64) float64 { return math.Floor(1 + (shares-noShares)*slope) }
	fits := func(shares float64) bool { return line(shares) == weight || curve(shares) == weight }
	if fits(likely) {
		return likely
	}
	for _, millis := range []int{1000, 500, 100, 50, 1} {
		for request := millis; ; request += millis {
			shares := float64(request * sharesPerCPU / 1000)
			if fits(shares) {
				return shares
			} else if line(shares) > weight {
				break
			}
		}
	}
	return mostShares
}

// cpusGiven returns the process's CPU quota or, in a pod that has none or requests under one CPU, its request. It is infinity if the process has neither.
func cpusGiven(root fs.FS, inKubernetes bool) float64 {
	quota := owncpu.Quota(root)
	if !inKubernetes {
		return quota
	}
	switch request := cpuRequest(root, quota); {
	case request < 1:
		return min(request, quota)
	case math.IsInf(quota, 1):
		return max(request, leastQuota) // Nothing throttles baseline's bursts, so one CPU is enough.
	default:
		return quota
	}
}
