# Compression

**The problem.** Nothing was compressed, so a React app's script crossed every link at 259 KB where 77 KB would do.

**What was chosen.** The box that takes a publish compresses it, checks that both forms decode to the plain bytes, and
publishes each as a [staged version](releases.md) to which the plain record refers. A form is then fetched, verified,
placed and repaired by the code that does so for any version, and is released with the record.

Weighed and not built:

| option | why not |
| --- | --- |
| Compress at the edge, and keep the result | The uplink and the disk would carry the plain bytes, every box would repeat the work, and no hash in the ledger would cover what is sent. |
| Keep only the compressed form | A floor file must be the version's bytes, and a `Range` is of those. |
| Make forms after the acknowledgement | Records would change, and a job would have to outlive its box. |
| Forms with no floor, made again when lost | The compressor would have to give the same bytes in every later release of the program. |

**Which quality.** That script, the best of three runs of each, on one core of a busy machine:

| | bytes | ms | MB allocated |
| --- | --: | --: | --: |
| gzip, default | 81,747 | 10 | 1 |
| brotli 4 | 82,001 | 7 | 10 |
| brotli 5 | 77,413 | 7 | 10 |
| **brotli 6** | 76,740 | 11 | 11 |
| brotli 9 | 75,845 | 22 | 36 |
| brotli 11 | 70,464 | 215 | 43 |

A publish waits for this, on a box with two cores that is also serving. Quality 11 would save another 8% for twenty
times the work.

**The cost.** That script's floor is 61% larger, and a compressible publish takes two rounds where others take one.
On `tidewater dev`, fifteen `curl -T` of it took 270 to 459 ms (median 405) as `.js`, and 117 to 192 ms (median 190) as
`.bin`. Other types, and text that doesn't shrink, have no forms and no second round.
