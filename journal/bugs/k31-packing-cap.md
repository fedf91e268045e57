# K31: packing has a second cap

Not a bug in the product. A model-run measurement saw a link carry 18.7% in a wave, because packing and compaction have their own cap of `--conversion-cap`.

The promised 10% is for conversion, and packing is the second half of a client's write. One limiter for both would let a wave of several days hold back packing, and staged objects take up to 4 times their size. It was not built.

The architecture and compaction pages stated the second cap. The tables of settings and of frames did not, and now do.
`TestPackingHasItsOwnCapBesideConversion` checks that each class keeps its cap beside the other, and that no second has more than both caps.
