# F816: `convert --wait` failed after its wave had finished

- **Found by** a model-run test that suspended the command while another cohort's wave started.
- **How it showed.** "wave 2 has superseded the conversion", although `convert history` listed wave 1 as finished.
- **Cause.** The client read only the latest wave.
- **Fix.** It follows the history from its own wave to the first that has ended or finished its cohorts. So it also reports a cancellation that a later wave has hidden.
- **Test.** `TestWaitForAWaveReportsItsOwnEnd`.
- **Cost.** One read of the history when the client finds a later wave.
