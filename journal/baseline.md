# The baseline

Commit `86112b7d70a0409f991b307b59800dc037d02228`, tagged `baseline`, is the first that does the main job from
start to finish: `go run ./cmd/restripe demo` merges and splits on 18 processes under verified S3 traffic, kills
3 nodes and reads everything back. Later versions are measured against it. Nothing in it has been tuned.

Its first run, on 32 shared vCPUs and one virtual disk, with 510 MiB in the page cache and the cap at 10% of 10 Gbit/s:

| | Duration | Disk read, disk write, network per 12 chunks |
|---|---|---|
| Merge, `nested` | 0.13 s | 0, 0, 0 |
| Split, `nested` | 0.47 s | 6.06, 3.02, 8.09 |

The read p99 of that run was 94 ms over 206 reads, on a machine that was also compiling. The demo's load is
closed-loop and is no measure of the 50 ms target.
