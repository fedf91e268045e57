# F117: a blocked split finished with nothing converted

- **Found by** a model-run test of F77's fix, which had caused it.
- **Symptom.** After three rounds of deletions and `gc`, `convert status` said `finished`, and all bytes were still 12+3.
- **Cause.** A move keeps the wide profile while a split does not fit. Its destination is younger than the wave, so the wave took it for a late write, and stopped waiting after two passes.
- **Fix.** No write creates a volume below its policy, so such a volume counts as older than the wave.
- **Test.** `TestWaveAwaitsCopyThatKeptTheWiderProfile`, which failed before.
