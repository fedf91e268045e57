# F27: anonymous form POSTs without a body blocked all writes of a gateway

**Found by** a model-run test of access guards.

**Symptom.** 400 such requests per second, without credentials, made signed PUTs time out on an idle gateway.

**Cause.** A request took its slot before it was authenticated, and a form has its signature in the body. It held the slot for 2 s.
Signed uploads that withheld their body did the same.

**Fix.** Every request is authenticated before it enters a queue. A request that is found waiting for its body after 100 ms frees its slot,
unless the gateway is saturated. Freeing it in any case was rejected: distant clients would then bypass the [protection from overload](../gateway-overload.md).

**Cost.** An overloaded gateway verifies the signatures of requests that it then refuses. Two tests of the queue used unsigned requests, and now sign them.

**Test.** `TestRequestsThatWithholdTheirBodyDelayNoOtherWrite`: a PUT waited 13 s of simulated time before.
