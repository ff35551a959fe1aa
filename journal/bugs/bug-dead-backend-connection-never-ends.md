# After the backend died, the front kept a gRPC connection open for ever

- **Found by:** a tester, which is a model.
- **How it showed:** Under load, at about one restart of the backend in 15, one of 12 channels stayed `READY` and none of its calls was answered again.
- **Cause:** `finish` took the lock twice, and refused new streams only if some were left. A stream that opened between the two was waited for, and so was each later one.
- **Fix:** The first thing that `finish` does is to refuse new streams, always. It then ends the holds, so that the connection closes as soon as the backend's did.
- **Test:** `TestTheBackendsEndReachesACallerThatKeepsOpeningStreams` in `internal/client/front`.
- **Cost:** none.
- **Later runs:** On two or three cores of a busy machine, the script reported a silent channel in 4 of 8 runs. Where that was looked into, the channel had recovered within 17 s, and answers lay unread in the sockets of the script's own caller.
  With no front, that caller was once silent for 22 s. With three runs on three cores it did so in 6 of 8 runs through the front, and in 3 of 4 with no front. Two runs alone passed. Each channel recovered within 7 s more. Only once was a connection from before the kill still open, and its caller had 56 KB unread.
  So the script needs more idle cores than that for its 24,000 calls a second.
