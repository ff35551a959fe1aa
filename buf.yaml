version: v2
modules:
  - path: proto
  - path: lanternfeed/proto
