# F154: a merge finished with nothing merged

- **Found by** a model-run test of F117's fix.
- **Symptom.** With one of 15 nodes in maintenance, repeated `gc` moved old objects into narrowed volumes, and `convert --to 12+3 --wait` exited with 0.
- **Cause.** A wave waits for only two generations of new volumes, and a packed volume counted as new unless it was below its policy.
- **Fix.** It waits for every packed volume, because each may hold data from before the command.
- **Cost.** A wave also waits for packed volumes that hold only later data.
- **Test.** `TestWaveAwaitsCopyThatKeptTheWiderProfile`, whose new assertion failed before.
