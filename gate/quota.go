package gate

import (
	"fmt"
	"io/fs"
	"math"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
)

// The kubelet gives a container sharesPerCPU for each CPU that it requests, and noShares if it requests none.
const sharesPerCPU, noShares, mostShares = 1024, 2, 1 << 18

// cpuRequest returns how many CPUs a container of Kubernetes requests, or infinity if it requests none.
func cpuRequest(root fs.FS) float64 {
	for dir := range owncpu.Cgroups(root) {
		var shares, weight float64
		if _, err := fmt.Sscan(owncpu.ReadFile(root, dir, "cpu.weight"), &weight); err == nil {
			shares = sharesOf(weight)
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
// along a line, and newer ones along a curve. Nothing says which, so this takes the roundest request that gives the weight by either.
func sharesOf(weight float64) float64 {
	if weight <= 1 {
		return noShares
	}
	const slope = 9999.0 / (mostShares - noShares)
	curve := func(shares float64) float64 {
		l := math.Log2(shares)
		return math.Ceil(math.Pow(10, (l*l+125*l)/612-7.0/34) - 1e-9)
	}
	for _, millis := range []int{1000, 500, 100, 50, 1} {
		for request := millis; ; request += millis {
			shares := float64(request * sharesPerCPU / 1000)
			line := math.Floor(1 + (shares-noShares)*slope)
			if line == weight || curve(shares) == weight {
				return shares
			} else if line > weight {
				break
			}
		}
	}
	return mostShares
}

// cpusGiven returns the process's CPU quota or, in a pod that has none, its request. It is infinity if the process has neither.
func cpusGiven(root fs.FS, inKubernetes bool) float64 {
	quota := owncpu.Quota(root)
	if !math.IsInf(quota, 1) || !inKubernetes {
		return quota
	}
	request := cpuRequest(root)
	if request >= 1 {
		return max(request, leastQuota) // Nothing throttles baseline's bursts, so one CPU is enough.
	}
	return request
}
