# Lateness stays where it is

**Problem.** Among 4,000 boxes, those that were short of CPU took their sites and the leader with them. Seven scripts then showed the ways on one machine.
Each figure here is one run of such a script, on three cores of a machine whose other cores were busy.

## Far reads

Thirteen sites of 30 have 40% of their CPU. The figures are the share of reads that took over 1 s, of those whose whole floor is there.
"Small" is up to 150 KB. In "large", a quarter of the names have 600 KB.

| variant | small | large | |
| --- | --: | --: | --- |
| before | 76% | | |
| Hedge to a trusted holder once all three have been asked. | 9% | | A read of 6 MB from mute holders took up to 75 s, and not 2: the hedge hid the failure from the search, so each chunk found out again. |
| Only for versions of four chunks, or after a holder has turned the request back. | | 24% | |
| For all, and at once if the best holder left has been overtaken. | | 20% | The 6 MB still took 17 s at a box whose lead had made the hedge. |
| And the version's other chunks give up those holders, and all hedges of a job that wins are given back. | | 32% | A wrong guess: the budget was never spent. |
| And a hedge that is turned back is followed by the next at once, and no guess insists. | | 8% | A trace showed both. Reads had joined guesses that were pressed on a late box, and hedges were a second apart. |
| **The same, but silence counts only for a version of one piece.** | SMALL | LARGE | Telling the trusted holder's own readers had only moved the 6 MB's wait to its site-mate. |

A search for each such read was not built. It asks twelve trusted boxes, which among 4,000 would be about 50,000 questions a second.
