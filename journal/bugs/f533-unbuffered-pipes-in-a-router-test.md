# F533: unbuffered pipes in a test of the router

`TestOverloadCausesFewProbesAndDelaysNoLaterFailover` failed 19 of 300 runs: 3 to 6 followers got a probe instead of 7.
The missing probes ended after 10 s with "request not delivered". They were sent 63 s into the test, when the followers' connections had been idle for about a minute.

The test's connections were single `net.Pipe`s, on which a write waits for the peer's read. Probably both ends wrote at once; which writes was not traced.
With a buffer in each direction, as a socket has, 250 of 250 runs passed. The assertions are unchanged.
