# A flood of publishes

## The problem

A box that took 300 small publishes a second was sent 2,400 more for 15 s, by clients that wait 10 s. An independent check found that it acknowledged nothing for the 37 to 55 s watched afterwards,
and reached 1.1 to 1.9 GB. The gate's line was bounded only by the port's memory, and kept uploads whose clients had left. Each arrival and departure walked all of it under one lock, which each waiter took every second.

## The design

- **Queues, of which only the heads are looked at.** There is one for each token, size class and bucket, and they take turns. A waiter takes no lock.
- **A burst waits, and an overload is refused.** Length can't tell them apart: an import that is 3,000 wide has a long line for as long as it runs, and must not be refused. But its line is long from the start.
  So a line is overloaded once it holds over 3 s of work and has grown by a tenth in four reviews, a second apart, or 32 clients have given up in it.
- **In an overload** the line holds 1.5 s of work, by its measured rate, shared equally among its queues. A slow line may hold 15 s of work, up to 256 uploads. The rest get 503 at once, and retries at half that length.
  Uploads whose clients have left are dropped only then, since an encoder sends a whole request and leaves.
- **Refusals are paced.** Past 2,000 a second, each waits a second. Clients that retry at once would otherwise spend the box's CPU on being refused.
- **The port turns a flood's late writes away.** Refused clients connect again, and the port begins newcomers only as fast as its rounds allow.

## What each part gains

Five real boxes and the client shared three cores of a machine with a load of 200 to 400, so the rates are low. Each row is one run of the flood above.

| | saved a second in the flood | median answer in its last second | usual answers again after | peak memory |
| --- | --: | --: | --: | --: |
| the gate alone | 500 to 860 | 5.6 s, and then 8.4 | 12 s | 279 MB |
| with the port | 550 to 800 | 1.0 s | 3 s | 237 MB |

The first guess was that the gate would be enough. In simulation it was. On real boxes its line stayed short, and a second one grew in the port, where writes were never turned away.
In two more runs of the gate alone, nothing was acknowledged in time for 15 s. In the one that was timed, the client had itself stalled.

The independent check's own measure sends the flood to two other buckets, over connections that it keeps. It asks for six cores, and had five crowded ones, of which the box had two. One run each:

| queues | more a second | committed a second | usual publishes saved in each 5 s of the flood, and the next two, of 1,500 | hits' worst p99 in 5 s | peak memory |
| --- | --: | --: | --- | --: | --: |
| hashed | 2,400 | 507 to 1,116 | 709, 585, 190; 1,497, 1,500 | 0.3 s | 283 MB |
| hashed | 6,000 | 397 to 506 | 166, 108, 131; 1,470, 1,500 | 3.7 s | 361 MB |
| by bucket | 2,400 | 432 to 792 | 1,463, 737, 694; 1,489, 1,500 | 1.6 s | 396 MB |
| by bucket | 6,000 | 150 to 405 | 638, 214, 220; 1,204, 1,500 | 9.9 s, and 13 timed out | 302 MB |

Buckets were first hashed into 64 queues. The port was blamed for the usual bucket's poor share, but its name and one of the flood's had the same hash. Now 64 buckets have their own, and the rest share one.
The machine was more crowded in the last two runs, and in the last the box got only one core. They need repeating on a quiet one.

## Options that were set aside

- **A fixed cap of 512,** which the independent check tried, recovered within 5 s. It would refuse wide imports that are taken today.
- **Serving the newest first** would be prompt sooner, but a playlist waits for the segments that came before it. Only the cut at an overload's start drops the oldest.
- **Refusing by the wait alone** can't be told from a slow machine under a wide import.

## Limits

A flood is let in for its first four seconds. An import whose width grows for that long is taken for one, and is refused in part.
The port knows nothing of buckets, so there a flood also costs other publishers that open new connections.
All tokens share the verdict, so during one token's flood another's wide import is cut to its share too.
