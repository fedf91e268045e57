# F805: a repeated completion got `NoSuchUpload` after its key had moved

- **Found by** a model-run check of a history, `repeated_completion_fails_after_key_moves.py`.
- **Symptom.** A completion had taken effect, and its repetition got 404 before the data was freed, if the key was on another tablet than the parts and the version was gone or had 256 newer ones.
- **Cause.** The receipt is on the home of the parts, and only the version named that home. A release that overtook the commit on the way to the home also left no receipt.
- **Fix.** An upload ID contains its home, in 4 of its 10 random bytes. If the owner has neither the upload nor its version, the gateway asks that home (`RepeatDecidedCompletion`, level 5). A prepared completion whose commit or abort is still in an outbox makes it wait. A release stores the receipt too.
- **Rejected.** Asking every tablet costs up to 4,096 calls per unknown ID, and fails if any is down. A receipt that moves with its key needs a message from the home to the owner, which a home cannot find.
- **Cost.** A completion of an unknown upload makes up to two more calls. A repetition can wait a second for the outbox, and gets 503 after 20 s while a backup suspends it. Uploads that an earlier release has created keep the former behaviour.
- **Tests.** `TestRanges/EqualAnswers` sends one history of S3 requests for plain and encrypted, written and imported uploads, with and without versioning, and requires the same answers under four schedules of transfers. `TestForeignContentRaces` has the two orders of messages. Its case "release before commit" had added a delete marker by chance, and now releases the version.
