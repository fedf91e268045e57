# F768: one broken link kept a node from joining

- **Found by** a model-run test of placement.
- **Symptom.** A node with a replaced disk did not register while its link to the root's leader dropped all packets.
- **Cause.** A registration had one prober, and no witness.
- **Fix.** Once a probe of the node has failed, each attempt also uses a random other server. The detector then keeps that witness ([F535](f535-two-broken-links-in-a-scrub-test.md)).
- **Test.** `TestApplicantGetsAWitnessAfterAFailedProbe`.
- **Cost.** One further probe per repeated attempt.
