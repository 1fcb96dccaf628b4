# Retiring format 4

## The problem

0.3.0 ran beside 0.2.0. So custody, placement, origins and services each asked for the ledger's format, and three known issues lived in that mid-upgrade.
Their cause was one: format 4 has no entry that says which catalogue is the right one, and networks that began before it may have several.

## Options

| option | outcome |
| --- | --- |
| Migrate each disk offline | Not built. Disks stop at different positions, and the entries between need their old rules. |
| Hold every write until the newest format | Not built. It is one gate, but stops publishing for the whole of a rolling upgrade, which may take days. |
| Hold writes until format 5, and run only beside 0.3.0 | Chosen. Only the ledger knows of earlier formats, and the catalogue keeps their rules to replay old logs. |

The comparison with the voters in mid-upgrade went, with its note on disk, and so did the watch for boxes that an upgrade had shut out.

## What failed

The first version left attestation alone. A leader that heard no other voter's checkpoint for 5 s attested its own, which the comparison had hidden.
In simulation an odd leader then acknowledged a publish that both other voters' catalogues refused.

So a migration's first attestation now waits for a checkpoint that a majority of the voters have. If there is none, it waits until every voter has shown its own of one position,
and takes the commonest. The positions must match, or two equal catalogues that are a checkpoint apart could lose a tie to an odd one. Later attestations still stop
waiting after 5 s: catalogues are equal by then, and two voters that had come to differ would otherwise stay so for as long as the third was away.

## What it did not end

It was expected to end [a joined S3 download](bugs/end-of-upgrade-lets-an-s3-range-join-two-versions.md) too. That comes from what format 4 never stored, so a migration has it as well.
