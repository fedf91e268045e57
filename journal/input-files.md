# Input files as people save them

Do the server's file, the host list and the drive statistics work as people save them, or name the cause? A language model tried
120 generated variants of one sample each (encodings, line endings, separators, date forms, pasted markup), and some typed mistakes.

| File | Variants | Same result | Refused, with the cause | Misread |
|---|---|---|---|---|
| Server's file | 29 | 16 | 13 | 0 |
| Host list | 23 | 21 | 2 | 0 |
| Drive statistics | 68 | 46 | 16 | 6 |

| Input | Before | Now |
|---|---|---|
| A model followed by NUL | The row was dropped as another model's | Read |
| A model with markup or other added text (5 variants) | The same | Still dropped, with a warning that names it. Guessing could merge two real models |
| `disks="/a,/b"`, `/mnt/{a,b}`, `/mnt/*`, `/a;/b`, `~/a` | Directories with those literal names, outside the intended disks | Refused |
| `rack=R1` and `rack=r1` | Two racks, so one real rack could hold 6 chunks of a stripe | Refused by `deploy`. Files that are written by other means are not compared |
| A host list in UTF-16 | "invalid host" | Read |
| `directory: ~/a` or `$DISK` | A directory of that name beside the file | Refused |
| A gzip file or a workbook | "the header lacks the columns" | Says that the file is not text |

The typed mistakes found more than the generated variants, which know nothing of a field's meaning.

## Real rows

Rows of Backblaze's public Drive Stats, from copies in public repositories, went through `restripe cohort import`. None needed a change.

| Year | Form | Rows | Disk-days and failures of one model | Compared with |
|---|---|---|---|---|
| 2013 | 12 original daily files, 85 columns | 257,531 | 54,310 and 3 | awk: equal |
| 2019 | An extract of one model, with fewer columns, which marks a failed drive's last 10 days | 5,335 | 5,335 and 79 | awk: 776 marked rows of 79 drives |
| 2024 | Two pandas extracts with an unnamed index column | 15 | 15 and 10 | |

No complete daily file of a later year was found, so the wider layouts have been tried only with synthetic rows.

## Second pass: typed values and large files

| Input | Before | Now |
|---|---|---|
| `link_bandwidth: 10Gb/s` | 86 Gbit/s, because the text was lower-cased and then read as a size | Bits. Flags refuse the forms that people use for both bits and bytes, because a guess of bytes voids the caps. A file keeps their former meaning, or an upgraded node would not start |
| `disks=/mnt/d#1,/mnt/d#2` | One disk, `/mnt/d` | Two. A comment starts only at a field, as in a shell |
| A model in full-width letters | Dropped without a warning | Read |
| 1 and 4 million drives of a model on one day | 0.32 and 4.0 s in the bit set, since `big.Int` grows by a constant | 0.02 and 0.07 s (one run each, on a busy machine) |
| An unclosed quote in a 630 MB file | 2.6 GB of memory, as reported | Refused with its line, in 39 MiB |
| `dev up` after `restripe settings` | Reverted the settings to the copy in `cluster.json` | Applies only the passed flags. Comparing the options with that copy would miss a flag that equals it |

## S3 input without effect

Refusing everything unknown broke `mc mirror --preserve`. Ignoring everything unknown, as S3 does, would store an object without the encryption
that its client asked for. The rule therefore differs by method: a read ignores input unless it is known to matter, and a write refuses
input unless it is known not to. `mc mirror --preserve` now copies a directory to a bucket, between buckets and back, with file modes.

CreateBucket scanned up to 10,000 index records of its owner. It now reads a stored count, which the first creation after the index is complete
derives from one scan. Building the index therefore needs no exact counter, which had been the reason for the scan.
