# F1581: a gateway that stops without the root loses its last requests (open)

- **Found by** a model-run test of clients and imports: SIGTERM of all nodes at once lost 56 requests.
- **Symptom.** The requests since the last report are not billed. The gateway's log has a warning.
- **Cause.** They are only in memory, and the last report waits 1 s for the root.
- **Why it is open.** A longer wait does not help if the root has stopped. A report in a file would need a new format, and the root forgets a former process's reports after an hour, so an old disk could bill it twice. No fix was attempted.
- **Test.** `f1581_stop_without_the_root_drops_requests.py` in `test/openbugs`, an expected failure.
