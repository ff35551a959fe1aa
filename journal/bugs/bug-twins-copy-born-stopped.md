# A twin's copy never came up

**Seen** once in CI, with over half of the time stolen: the copy refused connections for 90 s, and never ended.

**Cause.** The copy is frozen until its first lease, which comes within milliseconds. If its shell is forking through both the SIGSTOP and the SIGCONT, the child keeps the first and misses the second. A loop that stopped and continued a forking shell's group left a child stopped in 10 tries of 10. That this was what CI met is inferred.

**Fix.** A copy that is not frozen and does not listen yet is continued again at each review, twice a second. `TestACopyWhoseServerIsBornStoppedComesUp` has a server stop itself.

**Left:** a worker that is forked later can be born stopped too. A call that reaches it hangs, and the copy is then replaced.
