# F112: rejected uploads closed the connections of clients with valid keys

**Found by** a model-run test of the fix of [F29](f29-anonymous-headers.md), which caused it.

**Symptom.** One client with a wrong secret key sent 64 PUTs of 250 KiB at a time. A valid HTTPS client with a round trip of 600 ms lost 6 to 13 of 25 GETs.

**Cause.** The listener charged each anonymous byte as 20 bytes of parsed header, also the body that net/http discards after a 403. It then closed
the oldest anonymous connection, however little that held, and a client between its handshake and its first request is one.

**Fix.**
- After the end of a header, at most 20 KiB more are charged. That covers read-ahead and the fields of a form.
- Charges of up to 128 KiB and larger ones have separate queues, and the queue with the higher sum loses its oldest connection. The first change alone
  would leave the bug at 620 connections: an idle one is charged 400 KiB for read-ahead that the listener cannot see.
- A request stops being anonymous when its signature is verified, even if its key lacks the right.

Closing the largest charge first was rejected: connections that send nothing would then displace every TLS handshake.

**Cost.** None measured. Thousands of anonymous connections within one round trip of a client still close its connection.

**Tests.** `TestDiscardedBodiesCloseNoConnection`, `TestLargeChargesCloseNoConnectionWithSmallCharge`.
