// Package oldguards switches the guards that the trial replaces back on, so that they can be raced. It goes when they do.
package oldguards

import (
	"os"
	"slices"
	"strings"
)

var on = strings.Split(os.Getenv("EBB_OLD_GUARDS"), ",")

// On reports whether EBB_OLD_GUARDS lists a name: probes, noprobes, nofleet or hosts. With "none", there is no trial either.
// "nogatecut" switches off the gate's cut for stolen time, which otherwise stays.
func On(name string) bool { return slices.Contains(on, name) }
