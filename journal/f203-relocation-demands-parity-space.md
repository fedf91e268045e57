# F203: a relocation demanded room for a parity slot

- **Found by** a model's reading of the code, and shown by a test of the state machine.
- **Symptom.** A 6+3 volume stayed without rack tolerance, although a node of another rack had room for the data slot that had to move.
- **Cause.** The placement was offered only nodes with room for a parity slot, which is up to twice as large. Repairs and drains already had a second attempt.
- **Fix.** A sealed volume's relocation tries again with the size of its largest data slot, and begins only if each target has room for its actual shards.
- **Cost.** A second placement for each volume that cannot be relocated. A conversion's placement and a move between cohorts still demand the larger size.
- **Test.** `TestRelocationUsesANodeWithoutRoomForAParitySlot`.
