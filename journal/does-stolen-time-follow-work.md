# Does stolen time follow work, and how soon?

## The question

A trial that switches extra work by a coin sees only harm that follows the coin within a slice. Runs of the demo suggested that a hypervisor takes more time from a guest that does more work, but the treated half always ran first.
If the loss follows within half a second, short slices can replace the cuts for stolen time. If it takes many seconds, they cannot.

One 32-core VM cannot answer this for small VMs that share a host with other tenants, which is where harvest collapses. So the same tool also runs on eight small ones at once.
