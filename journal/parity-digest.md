# Verifying parity without its data

## Problem

A parity block that is wrong before its checksum is computed (a memory fault in the gateway's encoder, say) passed every
check but a scrub. The tag of a data block was 8 bytes of XXH3, and the tag of a parity block the parity of those tags. That
verifies a decoded data block, but says nothing about a parity block alone. One flipped bit, rewritten with valid checksums,
went into the new parity of a `separate` merge, of a `separate` split and of a copy: all cases of
`internal/storage/parity_test.go` failed. After a merge the good half was then retired.

The first guess was that a `nested` split has the same flaw. It has not: it computes its new shard from data alone.

## Options

| Option | Verdict |
|---|---|
| Compare the three parities with each other in a merge | Impossible: they are independent until the data is read |
| Scrub the new shards before retiring the old ones | Reads 15 chunks per row, where a merge reads 6 or 0. Breaks the stated bound |
| Return a signature from each write, and check the equations in the gateway | Adds 4 KiB per shard and write, and does not cover a later derivation |
| Make the whole tag linear | A decoded block would no longer be checked by any real hash |
| Half hash, half linear digest | Chosen |

Only the last one was built. A digest that is linear over GF(256) commutes with encoding, so the existing coding of the tags
gives each parity block its own digest, at no cost in space or traffic. A `nested` merge reads nothing and so can check nothing.
It is covered because a node refuses wrong parity at the first write.

A plain XOR of all words is linear too, but a stuck bit cancels in every second cache line. Horner's rule with the factor 2 gives each
line its own coefficient.

## Cost

`go test -run '^$' -bench Tags ./internal/shard`, two runs on one core of a shared AMD EPYC virtual machine: the digest runs at
25.7 and 26.1 GB/s, and both halves of the data tags at 15.8 and 15.9 GB/s. The hash in a tag shrinks from 64 to 32 bits. Random garbage in a
decoded block must still match both halves, and each node still has its 64-bit checksum.

Errors in the digest's kernel remain for the scrub. The tests of the slower defences (`falsifyParity`) now inject exactly those.
