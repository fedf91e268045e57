# F3: after a full cluster grew by one rack, all writes went to that rack

- **Found by** a model-run test of operators' procedures.
- **Symptom.** 60 of 60 acknowledged objects were unreadable without the new rack.
- **Cause.** The allocator accepted any 9 nodes with free space.
- **Fix.** Full nodes count in the rule of F1, so such writes get 507, with the racks that have space.
- **Cost.** A full cluster must grow by at least two racks, or in the existing ones.
- **Test.** `TestWriteWithoutRackTolerantPlacementIsRefused`.
