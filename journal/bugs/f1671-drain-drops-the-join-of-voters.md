# F1671: a drain cancelled the join of two racks, and left most voters in one

- **Found by** a model-run test of unconfirmed racks, after the fix of [F1590](f1590-drain-beside-moved-servers.md).
- **Symptom.** Of 12 metadata servers in 4 racks, two had moved from r0 to r1 without a confirmation. The drain of the 3 servers of r3 was accepted. r1 then had 5 of 9 voters, and its loss took every quorum.
- **Cause.** The join of two racks is ignored if no tablet could survive its result. The drain itself made that true, and its check then used the recorded racks.
- **Fix.** A drain is refused if the unconfirmed racks count before it and would be ignored after it.
- **Cost.** Such a drain needs `node confirm` or a corrected file first.
- **Open.** `node remove --dead` of the same servers is accepted, and ends with the same 9 voters. `status` is degraded and names `node confirm`. A refusal would keep no tolerance, because the loss of r1 already takes the quorum once those servers are dead. It is listed with [F1220](f1220-one-name-for-all-racks.md).
- **Test.** `TestDrainKeepsToleranceOfUnconfirmedRacks`. The script passes, and so does that of F1590.
