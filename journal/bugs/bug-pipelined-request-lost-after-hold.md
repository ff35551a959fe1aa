# A request that is pipelined just after a held answer is dropped (open)

- **Found by:** a tester, which is a model.
- **How it shows:** A caller sent a second request 60 ms after its first, and read only then. Up to 34 of 40 got no answer. The first answer says `Connection: close`, so a caller that sends unanswered requests again, as HTTP asks, loses only time.
- **Cause:** [A hold closes its connection](bug-grown-pool-keeps-workers.md), and the front cannot know that a request is about to follow.
- **Why it is open:** Three designs were weighed, and neither was built.
  - To serve the request all the same would run it twice, for a caller that keeps to HTTP.
  - To close only the backend's end, and dial again for the next request, lets the caller's pool grow for the holds. A pool that uses its connections in turn would then keep a worker for each, which timed baseline out before.
  - To keep such a connection, and dial for each of its requests, keeps no worker. But every later call would pay for a dial, and lose whatever a backend ties to a connection.
- **Test:** `TestARequestPipelinedBehindAnAnswerThatHasLeftIsServed` in `internal/client/front`, expected to fail.
