# F39: `status` was silent about a quorum in one rack

- **Found by** a model-run test of operators' procedures.
- **Symptom.** With 5 of 8 metadata servers in one rack, `status` had no warning. Without that rack, all reads failed.
- **Cause.** The only check counted the root's voters.
- **Fix.** `status` warns of every tablet whose voters would have no quorum without some rack. A metric and an alert carry the count. It is no problem, because `wait healthy` would then never return on one or two racks.
- **Cost.** None.
- **Test.** `TestStatusWarnsOfTabletThatOneRackCanStop`.
