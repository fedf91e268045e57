# The speed of `gc`

## At the site

`gc --wait` took 194 s, where its bytes and the caps allowed 76. [The breakdown](time-breakdown.md) blamed large tablets whose passes run one after another, and proposed overlapping them.

The bytes said otherwise. It moved 37 GiB, which needs 83 GiB or 45 s, and sent 140 GiB. The site run lowers the pack delay a few seconds before the command, so every tablet had begun a background pass.
The request sealed the destinations of those moves. They ran to their end, failed, and only then did the requested pass move the same rows ([F1110](bugs/f1110-doomed-moves-delay-gc.md)).
That cause is inferred for the site, from the order of its steps and its bytes. The simulator shows the same excess once `site-gc` has that order.

A move is now cancelled within a second of the seal.
