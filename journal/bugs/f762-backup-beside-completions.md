# F762: a backup failed while clients kept completing moved uploads

- **Found by** a model-run test of backups, `backup_fails_while_moved_uploads_complete.py`.
- **How it showed.** With 100 such completions a second, `metadata backup` gave up after 20 rounds.
- **Cause.** A home whose snapshot precedes a completion is exported again. Its new snapshot has later completions, whose homes are then stale in turn.
- **Fix.** From the third round on, the backup pauses the commits of foreign contents in all tablets (level 5), starts all exports at once, and resumes the commits when each has sent its first bytes. Every commit in a snapshot then precedes all snapshots. A paused commit waits in its leader. The pause ends by itself after 5 s, and the comparison of the snapshots still decides.
- **Rejected.** A pause for the whole backup blocks those clients for minutes. An export whose snapshot outlasts its call is not needed: a running stream holds one. Exporting together in every backup would pin all snapshots and load all servers, mostly without need.
- **What failed.** The first version refused a paused commit with an error that has a kind. The tablet stored that as the request's outcome, so the commit waited a minute.
- **Tests.** `TestBackupEndsWhileCompletionsContinue`, `TestPausedCompletionWaitsForItsResumption`. The script passes with 17 backups.
- **Cost.** Such a backup exports everything again, with one stream per tablet. Each commit of a foreign content reads the table of suspensions.
- **Limit.** Below level 5 the exports only start together, which narrows the window. A round is also repeated if a leader changes in it while such completions continue.
