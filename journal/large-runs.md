# Making a large run dependable

[The third run of 4,000](scale.md#the-third-run-of-4000) lost its time to copying and preparing, and its verdict to
three unfinished records. At 400 boxes the records were 1.9 GB, and after a heal the lab had no connections to spare.
Every figure here is from a single run, on virtual machines whose speeds differ by up to a factor of two.

## Judging reads that can't be collected

A read's verdict depends on other machines' publishes, faults and floor copies. There were two ways to do without the
reads themselves.

- **Keep witnesses:** each machine keeps its failed reads, and the first and last read of each version. That needs no
  second step. But whether an old version broke `visible` depends on the box and the moment, so the last read doesn't
  stand for the others, and the check would have been weaker. I didn't build it.
- **Send the small tables to every machine,** and run the unchanged check there. This is `sum`. It took 1 to 2 s for
  200,000 reads, and left 24 to 40 KB. `TestFourMachinesPlayOneRun` holds its report against the one from all the reads.

Waits are kept to seven significant bits and rounded up, so that summing can't flatter a figure.

## Starting and stopping together

Agreeing on a start by hand took 40 s at 400 boxes. The machines now meet at a port, and start 14 s after the last comes.

I first thought that a fixed `--linger` would do for the end. In a rehearsal on 80 machines I had narrowed the links to
2 Mbit/s by mistake, so reads were still under way 30 s after the last event. Most machines stopped their boxes after
15 s. The slow ones then read back their publishes from a network that had gone, took 80 s more to give up, and the lab
reported 52 violations of `saved`. One held read near the end of a good run could have done the same. So they now meet
again at the end.

One machine of those 80 was destroyed in mid-run. A copy of its small tables, taken every 15 s, was enough to merge.

## Making a share

At 4,000 boxes, two machines' shares took 46 and 40 s, here and not on those machines. Each drew and sorted all the reads
of every site in which it had a box. Dropping the others' reads as they are drawn, and drawing on eight cores, gave 12
and 14 s. The one share that I compared was the same, byte for byte.

## Time

| step, in seconds | 128 boxes on 8 machines | 160 boxes on 80 small ones |
| --- | --: | --: |
| starting the machines | 37 | 181 |
| copying the programs, 11 MB with xz, and 3 MB of source | under 10 | 21 |
| making the share | 1 | 1 |
| joining | 4, and 12 in a second run straight after | 4 |
| the preload, on the slowest machine | 19 to 26, for 29,000 objects | 21, for 32,000 tiny ones |
| closing | 7 | spoiled, as above |
| exchanging tables, and summing up | 5 | spoiled |

## Held reads

The lab had 128 connections for each box and 4,000 to spare, and a held read asked one more box each second. Now an
interim answer stops that, the rations follow the limit on open files, and tries beside an open one may take only a
third. Nothing waits over 1 s for a connection. With `eae78ba`, which sends no interim answers, 17 boxes of 128 were cut
off for 35 s and no live read lacked a connection.

## The lab's own CPU: mostly a miss

On 128 boxes the mean machine's player took 0.44 of a core and its links 0.55, beside 1.7 for the boxes. The median
machine was 57% busy at most, and the lab didn't call itself a bottleneck.

- **The links** spent 44% in `sendto`, two fifths of that where the kernel releases a lock after waking the receiver.
  Waiting and timers were 21%, and the relay's own code 17%. I saw nothing large to remove without making the links
  coarser, and changed nothing.
- **The player** spent over a quarter on auditing the disks, which I left, since less would judge less. Reusing
  goroutines removed the 6% that went to growing stacks, but the total didn't measurably fall. With three threads and not
  eight, two machines' players took 0.35 of a core against two others' 0.44, so a machine of several now plays on three.
  They were different machines, so that is weak evidence.

## The fourth attempt at 4,000, which never started

`c7788ee` had passed 400 real boxes, and the cut and the restart in simulation. It was started as 4,000 processes on 250
virtual machines. All joined, and 249 machines published their shares of the 200,000 objects. **No read was ever played.**
One machine stayed in its start, the others waited for it, and there was then too little paid time left to reach the heal.

| step | seconds |
| --- | --: |
| starting the machines | 558 |
| making the share, joining, and the preload, on the first machine | 10, 40 and 97 |
| waiting for the one machine, until the attempt was given up | the rest of about 1,150 in all |

That machine was several times slower than the rest. Its boxes were still joining when the others began to publish, so they fell
behind the log, and each took a snapshot. By the end they were ready and fresh. But the lab ends a start by asking one box
for `status`, and that decodes the whole catalogue to forecast the disks. The lab gave it 2 s and asked again, and the box went on with each
abandoned question. One box there had used 188 s of CPU, and two others 32. That this was the whole cause is from reading the code: the
machine's own files were not collected. It doesn't explain why that box had also dialled 6,300 times, where ten others had dialled 230 to 1,900.

Every rehearsal had passed because all its machines asked while the catalogue was still empty. Three things changed:

- No machine publishes until all have started.
- The lab waits 30 s for an answer.
- A `status` that nobody is waiting for stops reading.

I had also given the start 330 s before looking at it, when it should have taken 200. Look at each machine's last line after the
expected time, not after a generous one. Starting the machines took half of what the attempt cost, so another needs a budget of about
900 core-hours, with nothing else taken from it.

## What is left

Demand copies grew by about 30 MB a second on each machine for the 114 s played, with little slowing. In the run
of 1,000 boxes three disks of 24 GB were nearly full after eight minutes, and the lab said so. A longer run needs a smaller `--disk-factor`.
