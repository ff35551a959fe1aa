//go:build linux

package main

import (
	"fmt"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// The disruption controller is left out, so the budget stays as it is in the moment before that reacts.
func TestTwoDeletionsAtOnceBothPassTheAdmissionPolicy(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	k := startKube(t)
	k.do("apply", "-k", manifests)
	k.do("create", "serviceaccount", "default")
	for _, pod := range []string{"ledger-0", "ledger-1"} {
		k.do("run", pod, "--image=none", "--labels=app.kubernetes.io/name=ebb,app.kubernetes.io/component=ledger", "--override-type=strategic", `--overrides={"spec": {
			"securityContext": {"runAsNonRoot": true, "seccompProfile": {"type": "RuntimeDefault"}},
			"containers": [{"name": "`+pod+`", "securityContext": {"allowPrivilegeEscalation": false, "capabilities": {"drop": ["ALL"]}}}]}}`)
		k.setReady(pod)
	}
	for allowed := range 2 {
		k.do("patch", "pdb", "ledger", "--subresource=status", "--type=merge", "-p", fmt.Sprintf(`{"status": {"disruptionsAllowed": %d}}`, allowed))
		eventually(t, "the policy follows the budget", func() bool {
			_, ok := k.try("delete", "pod", "ledger-0", "--dry-run=server")
			return ok == (allowed > 0)
		})
	}
	k.do("delete", "pod", "ledger-0", "--wait=false")
	_, both := k.try("delete", "pod", "ledger-1", "--wait=false")
	knownbug.Shows(t, both, "a deletion takes nothing from the budget, so a second one passes too")
}
