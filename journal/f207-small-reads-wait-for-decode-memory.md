# F207: small degraded reads wait behind large ones (open)

- **Found by** a model-run test of the clients.
- **Symptom.** With 3 storage nodes down and 60 large downloads on a link of 100 Mbit/s, 13 of 60 GETs of 4 KiB took over 10 s, and up to 28 s. With all nodes up, the slowest took 6 s. None failed.
- **Cause.** Reads of all sizes wait in one queue for `decodeMemory`.
- **No fix has been tried,** and no test shows it yet.
