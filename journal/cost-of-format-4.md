# What format 4 cost, all together

Each change's cost alone is in its own entry: [the acknowledgement](signed-acknowledgement.md), [intents](delete-only-on-proof.md), [keepers](keepers.md) and [the fence](write-fence.md).
These are `1134512f` and `c92dba40`, alternately, three times each, on an otherwise idle machine of 32 cores.

```sh
tidewater-lab generate rush --boxes 24 --seed 80417 --warmup 10s --duration 30s --publishes 15 --objects 1500 --out w
tidewater-lab run w --system tidewater --out run
```

| | `1134512f` | `c92dba40` |
| --- | --- | --- |
| a publish's p50, ms | 74, 76, 79 | 90, 88, 88 |
| its p99, ms | 255, 250, 250 | 270, 284, 253 |
| the slowest, ms | 655, 749, 729 | 941, 721, 823 |
| a read's p99, ms | 28.1, 27.8, 27.8 | 27.9, 27.0, 27.6 |
| MB between sites | 793, 775, 780 | 777, 786, 787 |
| CPU, s | 45.4, 42.9, 45.4 | 43.9, 42.9, 45.2 |

So the median publish is about 12 ms slower, and reads are as they were. No request failed, no promise was broken, and the lab kept time.
It is one seed, by HTTP/1.1 with no cookies.

The code grew, where it was meant to shrink: `internal/` went from 86,417 lines to 94,710, without tests. Keepers, backups and the voters' rules are most of that.
The three mechanisms at the doors that guessed went from 2,945 lines to 1,372.
