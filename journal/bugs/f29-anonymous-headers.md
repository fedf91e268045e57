# F29: anonymous requests held 1 MiB of parsed headers each, without a bound on their sum

**Found by** a model-run test of access guards.

**Symptom.** 2,000 requests with 13,000 empty header fields each raised a gateway's memory by 2 GiB.

**Cause.** Only the bytes of a header were limited, and a parsed field takes 16 times its shortest text.

**Fix.** More than 1,000 fields get 431. That alone is not enough, because net/http also holds the fields of a header that never ends, and
no handler sees those. The listener therefore charges each connection for what it has sent until a signature is verified, and closes
the oldest such connections above 256 MiB or a quarter of the descriptors. Making new connections wait instead would let anonymous clients block all others.

**Cost.** Under such a flood, a client that is very slow to send its headers loses its connection.

**Tests.** `TestAnonymousHeadersStayWithinTheirBudget`, `TestHeaderFieldLimitAdmitsAllUserMetadata`.
