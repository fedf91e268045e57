# F809, F1311: bytes that were not sent, and failed copies, were billed

- **Found by** a model-run test of bills (`head_errors_are_billed_as_egress.py`), and a model-run review (F1311).
- **Symptom.** F809: each failed HEAD added about 210 bytes of egress. F1311: a copy or completion that failed after 20 s was billed, and counted as 200 in the metrics.
- **Cause.** net/http discards the body of a response to HEAD, but reports it as written. A long operation sends 200 before its outcome.
- **Fix.** No document is written for HEAD. The recorded status is that of the error.
- **Cost.** For such a failure, the access log has another status than the one that was sent.
- **Test.** `TestOutcomeCountsOnlyTheBodyThatIsSent`, `TestOutcomeHasTheStatusOfALateFailure`.
