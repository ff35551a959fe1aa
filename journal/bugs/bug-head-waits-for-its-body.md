# The front kept a request's head until its body began

- **Found by:** a developer, which is a model, while writing a test.
- **How it showed:** An HTTP/1 caller that stated a `Content-Length`, and awaited the start of the answer before it sent any of the body, hung. Directly it is answered.
- **Cause:** So that a small request leaves in one write, the front read the body's first piece before it sent the head, with no limit.
- **Fix:** After 250 ms the head goes alone. Not to wait at all would change the path of every caller that writes its head and its body apart, as Python's do.
- **Test:** `TestACallerMayAwaitTheAnswerBeforeItSendsItsBody` in `internal/client/front`.
- **Cost:** Such a caller's answer comes 250 ms later than it would directly.
