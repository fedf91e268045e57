# F773: the pause of a volume's former cohort stalled its conversion

- **Found by** a model-run test that confirmed a new cohort for nodes during a split, and paused the old one.
- **How it showed.** No batch started for 90 s without a cap, until the old cohort was resumed.
- **Cause.** A job carries its volume's cohorts, so that the nodes can hold it without a leader. They were set once per step, and an adopted job kept them too.
- **Fix.** The cohorts belong to the layout and its digest. The next poll therefore ends a job with other cohorts, and the driver submits its blocks again.
- **Test.** `TestJobsFollowTheCohortsWhosePauseHoldsTheirVolume`.
- **Cost.** The digest of a conversion differs from that of the fourth release, so a change of leader between the releases interrupts the running batches once. Their nodes keep the inputs.
