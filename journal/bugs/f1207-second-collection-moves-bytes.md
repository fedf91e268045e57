# F1207: a second collection moved bytes in a test (open)

- **Found by** repeated runs on busy cores: `TestCollectionPacksSmallObjectsAndRemovesDeletedBytes` failed in 1 of 57 with "a second collection has moved bytes". The first collection had packed 2,024,383 bytes, and the second compacted 399,600. The objects were verified between the two.
- **Suspected cause,** from the code alone. `GetOpenTarget` spreads these moves over two packed volumes of four rows. If both are replaced near the end of the pass, two sparse volumes remain, which the next collection merges.
- **Not known.** Whether the failure precedes 211a35c4 and 784dd256, which changed how moves get and lose their destinations.
- **Fix.** None yet. The test is unchanged, and no script reproduces the failure.
