# F1581: a gateway that stops without the root loses its last requests (open)

- **Found by** a model-run test of clients and imports: SIGTERM of all nodes at once lost 56 requests.
- **Symptom.** The requests since the last report are not billed. The gateway's log has a warning.
- **Cause.** They are only in memory, and the last report waits 1 s for the root.
- **Why it is open.** A longer wait does not help if the root has stopped. Nor does a report in a file suffice, as the attempt shows.
- **Attempt.** A prototype saved the unacknowledged reports with their IDs at the stop, and sent them at the next start. The script passed, with 31 of 31 requests.
  But the root forgets a former process's reports after an hour. With that shortened to a second, and the file brought back as on an old disk, 13 requests were billed as 23. That breaks "never counted twice", so it was not kept.
- **Left to try.** Dating each report, so that the root refuses one that is older than its memory. That changes a call and adds a file, both of a new level, and still loses the requests after a stop of over an hour.
- **Test.** `f1581_stop_without_the_root_drops_requests.py` in `test/openbugs`, an expected failure.
