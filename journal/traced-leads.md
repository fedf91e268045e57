# Leads of possible losses that needed no code

Each was traced by reading the code and its tests. None was reproduced.

| Lead | Finding |
|---|---|
| `RewriteRow` writes deleted bytes back after a pause | That is [F136](bugs/f136-late-decode-rewrites-freed-row.md). A volume is flagged before any Decode step, so each later punch fences its blocks, and an audit or trim follows each restart. `TestLateDecodeCannotRewriteAFreedRow` covers both |
| A Decode step discards the journal's records of a missing file | A repair's write does create the file, and makes those records obsolete ([F291](bugs/f291-empty-mount-discards-journal.md)). That loses something only if the file exists on a disk that is not mounted. The cause is the write to an unmounted directory, [F308](bugs/f308-packing-onto-mount-points.md), and its fix covers this |
| [F289](bugs/f289-healthy-before-any-snapshot.md): the final checks of `gc --wait` use the last reply of a silent node | The promise covers nodes that are up, and the command awaits a sweep of each. No deletion or removal depends on those checks |
| [F305](bugs/f305-two-addresses-admit-a-removal-and-a-merge.md): a late node counts until it is marked down, and a host may have three addresses | Both come from taking an address for a host. A declared `host` ends them. Without one, a host counts twice while only some of its nodes have the new address |
| [F187](bugs/f187-other-stripe-is-not-repaired.md): a lost parity slot beside a blocked stripe | A stripe is blocked only after 4 faults. The other stripe's parity is rebuilt even then: `TestLostParityIsRebuiltBesideABlockedStripe` |
| [F113](bugs/f113-concurrent-long-copies.md): a change of versioning fails a long copy | The commit writes nothing, and the client gets a retryable error. It was fixed later |
