package gate

import (
	"cmp"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sort"

	"github.com/lanternfeed/ebb/internal/base/owncpu"
)

// The kubelet gives a container sharesPerCPU for each CPU that it requests, and noShares if it requests none.
const sharesPerCPU, noShares, mostShares = 1024, 2, 1 << 18

// usualStep is the finest step in which requests are commonly made, in thousandths of a CPU.
const usualStep = 50

// cpuRequest returns how many CPUs a container of Kubernetes requests, or infinity if it requests none. Its quota may be infinite.
//
// Of the requests that it may have made, this is the one that equals its limit, or else the roundest that allows
// extra work, or else the roundest. Where that may be too much, see mayRequestLess.
func cpuRequest(root fs.FS, quota float64) float64 {
	possible := possibleShares(root, quota)
	if len(possible) == 0 {
		return math.Inf(1)
	}
	if limit := math.Floor(quota * sharesPerCPU); slices.Contains(possible, limit) {
		return limit / sharesPerCPU
	}
	usual := multiplesOf(usualStep, possible)
	enough, _ := slices.BinarySearch(usual, sharesPerCPU)
	for _, among := range [][]float64{usual[enough:], usual} {
		for _, millis := range []int{1000, 500, 250, 100, usualStep} {
			if round := multiplesOf(millis, among); len(round) > 0 {
				return round[0] / sharesPerCPU
			}
		}
	}
	return possible[0] / sharesPerCPU
}

// mayRequestLess reports whether a request of fewer whole CPUs would look the same. The gate then gives way to neighbors, as it does with no request.
func mayRequestLess(root fs.FS, quota float64) bool {
	request, usual := cpuRequest(root, quota), multiplesOf(usualStep, possibleShares(root, quota))
	if !math.IsInf(quota, 1) { // It has the cores of its limit, unless it requests under one.
		request = min(request, 1)
	}
	return len(usual) > 0 && usual[0]/sharesPerCPU < math.Floor(request)
}

// multiplesOf keeps the shares that a multiple of so many thousandths of a CPU gets.
func multiplesOf(millis int, possible []float64) []float64 {
	return slices.DeleteFunc(slices.Clone(possible), func(shares float64) bool {
		request := int(math.Ceil(shares * 1000 / sharesPerCPU))
		return request%millis != 0 || request*sharesPerCPU/1000 != int(shares)
	})
}

// possibleShares lists, least first, the shares that the container may have been given for a request.
func possibleShares(root fs.FS, quota float64) []float64 {
	for dir := range owncpu.Cgroups(root) {
		var n float64
		if _, err := fmt.Sscan(owncpu.ReadFile(root, dir, "cpu.weight"), &n); err == nil {
			return sharesOf(n, quota)
		}
		if _, err := fmt.Sscan(owncpu.ReadFile(root, dir, "cpu.shares"), &n); err == nil {
			return slices.DeleteFunc([]float64{n}, func(shares float64) bool { return shares <= noShares })
		}
	}
	return nil
}

// sharesOf undoes a container runtime's conversion of shares to a weight of cgroup v2. Older runtimes convert
// along a line, and newer ones along a curve. Nothing in a container says which, so 1500m by one is 500m by the other.
func sharesOf(weight, quota float64) (possible []float64) {
	if weight <= 1 {
		return nil
	}
	line := func(shares float64) float64 { return math.Floor(1 + (shares-noShares)*9999/(mostShares-noShares)) }
	curve := func(shares float64) float64 {
		l := math.Log2(shares)
		return math.Ceil(math.Pow(10, (l*l+125*l)/612-7.0/34) - 1e-9)
	}
	for _, convert := range []func(float64) float64{line, curve} {
		first := noShares + sort.Search(mostShares-noShares, func(i int) bool { return convert(float64(noShares+i)) >= weight })
		for shares := float64(first); shares <= mostShares && convert(shares) == weight; shares++ {
			possible = append(possible, shares)
		}
	}
	slices.Sort(possible)
	// No request is over its limit, but a parent's quota may be lower still.
	within, _ := slices.BinarySearch(possible, quota*sharesPerCPU+1)
	return possible[:cmp.Or(within, len(possible))]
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
