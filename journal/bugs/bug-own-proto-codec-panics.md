# A program's own codec for protobuf crashed a lane

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With a codec of the older interface registered as `proto`, the first call ended the caller or the server.

**Cause:** The name `proto` was never looked up in both of grpc-go's interfaces.

**Fix:** Every name is looked up as grpc-go does. The shortcut past the codec is taken only if the codec is grpc-go's own. Gates and plans share this code.

**Test:** `TestAProgramsOwnCodecForProtobufIsUsed` in internal/wire/lanewire.

**Cost:** None that shows. `go test -bench Call ./lane` on four shared cores: 101 to 112 µs before and 90 to 94 µs after, with 24 allocations in both.
