# F1694: a refused first attempt had an audit event of its own

- **Found by** a CI run: `TestNewMethodGetsOneEventPerSuccessfulCall` saw two events for one call to a tablet other than the root. That repeated twice in thousands of runs on overloaded cores.
- **Cause.** Such a call's event precedes its handler. A router that has no cluster time sends no deadline, so the handler's update was refused and the call repeated. In the test, the host got its time just after the router's last reply.
- **Fix.** An attempt without a deadline is refused before its event. A repetition after a failover can still add one, as the manual now says.
- **Test.** That test has a further call through a new router, and failed 5 of 5 runs without the fix. With it, 24 processes repeated it for up to 25 s on 8 cores without a failure.
- **Cost.** One more round trip for such an attempt, if its handler has no update.
