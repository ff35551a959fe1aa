package owncpu

import "os"

// Kernel is the root under which the kernel's counts of CPU time are read. The lab
// replaces it as a process starts, to show its own pauses as stolen time.
var Kernel = os.DirFS("/")
