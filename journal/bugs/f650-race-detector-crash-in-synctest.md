# F650: the race detector crashed in the tests of `linkshare`

One run with `-race` ended after 0.3 s with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`.

**Probable cause.** In Go 1.26.8, a goroutine that receives from an expired timer runs that timer itself (`maybeRunChan` in `runtime/time.go`).
In a synctest bubble it uses the bubble's only race context, so two threads can use that context at once. golang/go issue 78156 reports a similar crash.
The crash was not reproduced.

**Fix.** With `-race`, the package runs on one processor. Its tests and limits are unchanged.
