# Reports from hourly tallies
