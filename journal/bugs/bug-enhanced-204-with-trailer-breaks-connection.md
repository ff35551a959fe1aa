# An enhanced 204 with a trailer failed its request

**Found by** a tester, which is a model.

**How it showed.** A handler behind `ebbhttp.Register` adds a trailer to every answer, and sometimes answers 204. Through the front, Node's client failed on each such enhanced answer: 123 of 2,000 requests.

**Cause.** net/http drops the trailers of an answer that has no body, and `ebbhttp` kept them. The front then sent them in chunks, after a head that ends the answer.

**Fix.** `ebbhttp` drops them too, for 204, 304 and HEAD. The front sends nothing after the head of a 204, whatever a gate gave it, since gates may be older.

**Tests.** `TestNothingFollowsTheHeadOfAnEnhanced204` in `internal/client/front`, and `TestHandlersAndClientsActAsUnderNetHTTP` in `ebbhttp`.

**Cost.** None.
