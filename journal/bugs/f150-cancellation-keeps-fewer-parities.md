# F150: a cancellation kept a profile with fewer parities

- **Found by** a model-run test of F120's fix.
- **Symptom.** At 12+3 on 4 racks, `convert --to 6+2` and `convert cancel` left the policy at 6+2. Three lost nodes then took later writes.
- **Cause.** The wave's profile stayed whenever it survived a larger failure domain, even if the earlier one never had, and whatever its parity count.
- **Fix.** A wave records the domain that the earlier profile had (`Wave.PreviousDomains`, records format 3). A cancellation restores that profile unless it has lost the domain since.
  It then takes one that is as durable as both profiles. A wave without the record assumes the domain of its target.
- **Cost.** None.
- **Test.** `TestCancellationKeepsTheRackToleranceOfWrites`, which failed before. It had required 6+3 on a cluster that always had 4 racks, and now takes a rack away during the wave.
- **Limit.** Cancelling such an older wave from 12+3 on 4 racks leaves 6+3. No record tells whether a fifth rack left during it, so rack tolerance takes precedence over space.
