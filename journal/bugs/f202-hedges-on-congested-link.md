# F202: hedges doubled the bytes on a congested link

- **Found by** model-run repetitions of the test of [F61](f61-saturated-link.md).
- **Symptom.** Its 120 GETs of 1.0 GB in all took 317 s, in which the link was always full and carried 2.0 GB.
- **Cause.** An input was overdue after five times a mean whose samples are limited to 1 s. Where every input took over 5 s, reads decoded a stripe instead of waiting.
- **Fix.** While any size class has a congestion limit, the delay follows the mean of the actual latencies. The GETs took 221 s, of which the link needs 161.
- **Failed.** A comparison with the other inputs of the same read gave 253 s. A read of one chunk has none.
- **Cost.** On a congested link, a read waits longer for a stalled node that answers probes. Hedges still run before the first limit, and for nodes whose probes are lost: about 0.3 GB in that run.
- **Test.** `TestInputOfUsualLatencyIsNotOverdueOnCongestedLink`.
