# The proxy never holds a baseline call

This replaces [the holds](servers-that-refuse-when-full.md) of 0.4 and 0.5.
