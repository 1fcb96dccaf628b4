# 150 real boxes, half of the sites behind NAT

One run at `cbf2ab1d`, on 32 cores, with five trusted boxes:

    tidewater-lab generate target --boxes 150 --publishers 5 --objects 3000 --rate 900 --publishes 5 --shrink 8 \
      --warmup 40s --ramp 30s --duration 150s --seed 20272 --out w
    tidewater-lab run w --links packets --nat 0.5 --out out

That kills 21 boxes, wipes one, and cuts three sites off for 33 s. Two minutes of its peak's load were added by hand. In 45 s of those, riders read
one missing name 3,000 times a second. In another 30 s, a box behind 12.5 Mbit/s was sent 750 publishes of 250 kB.

**The lab found no promise broken.** Of 265,643 reads, 2,783 failed at sites with no running box, 2 with no copy in reach, and 12 with both, which were not traced.
None failed in the flood or the overload. The buckets had `--allow-unkept`.

**The overloaded publisher did badly.** It acknowledged 13, where its link has room for 60 or more. It refused 662, and 75 had no answer in 30 s. That was [traced and mended among 22 boxes](bugs/overload-waits-in-two-lines.md).

## The start collapses on shared cores

On 15 to 25 cores that other work was also using, none of seven starts had settled when it was stopped, most within a minute. The lab's links ran about 100 ms late, and about a third of a voter's segments were sent again.
Links of 1 Gbit/s made no difference. A voter then opened 1,272 connections in 40 s, and 264 in a build with no lanes, so lanes make it worse.
With three first dials at once in place of 32 as well, it lost its leader once and not five times. Each is one run, and neither change was kept. With the machine to itself, the start took 10 s.
[The fix](bugs/cold-start-collapses.md) was made with 72 boxes on three cores.
