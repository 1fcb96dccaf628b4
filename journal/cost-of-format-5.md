# What the fixes of format 5 cost

`d7303520` and `3ea3184e` ran in turn, three times each, on an idle machine with 32 cores:

    tidewater-lab generate match-night --seed 9109 --boxes 24 --objects 500 --warmup 20s --duration 30s --out night
    tidewater-lab run night --system tidewater --riders h2 --out out

| | before | after |
| --- | --- | --- |
| a read's p99, ms | 6.5, 6.0, 6.4 | 6.0, 6.2, 6.7 |
| a publish's p50, ms | 91.6, 90.9, 91.2 | 92.4, 91.8, 93.3 |
| a publish's p99, ms | 272, 404, 258 | 261, 286, 339 |
| all the boxes' CPU, s | 62.7, 59.4, 62.2 | 66.3, 69.9, 69.5 |

No read or publish failed, and no promise was broken. CPU rose by about a tenth. The fixes were not timed one by one. Every box now syncs twice for each
batch of entries, syncs its demand copies, and tests each entry's token and room. The run has no services, origins or S3, and its buckets have `--allow-unkept`.

[The changelog](../CHANGELOG.md) says what is now refused, and [each bug's file](bugs/README.md) its own cost.
