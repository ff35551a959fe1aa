"""Watches a timer for some seconds, and succeeds if the machine made it late enough for Ebb to hold plans back."""

import sys
import time

seconds, lost = float(sys.argv[1]), 0
until = time.monotonic() + seconds
while (due := time.monotonic() + 0.01) < until:
    time.sleep(0.01)
    if (late := time.monotonic() - due) >= 0.004:
        lost += late
sys.exit(lost <= 0.002 * seconds)
