# Generating workloads that are not kind

A placement rule that is tuned on a friendly workload learns the workload. These are the choices that keep the generator
from being one.

**One-hit objects are explicit.** In published CDN traces 56-77% of objects are read once. A Zipf law alone doesn't give
that at our scale: with 480,000 reads over 20,000 objects at an exponent of 0.9, even the last expects about four reads
(computed). So 60% of the catalogue is set aside and read exactly once, in place of other reads.
`tidewater-lab generate rush` then reports 59%. They are 2.5% of all reads, so the p99 falls among reads that nothing
can predict. That makes this much harder than a pure Zipf law, where copies sent ahead can bring the share of remote
reads under 1%. `--one-hit -1` gives the pure law, and both should be reported.

**The mean read is calibrated, not fixed by shares.** With an exponent of 1.36, the size of the one most popular bundle
would decide the whole run's bytes. The generator samples each kind's mean read and solves for the mix. The five
scenarios gave 58-68 KB for a target of 60 (the match's clip comes on top).

**Riders move in parties.** Independent riders would average out, and leave nothing for a site to learn from its
neighbours. One rigid train of readers would make that too easy. Parties of 75 share a topic and a timetable, and only a
third of their reads depend on who they are; the rest depend on the place, or on nothing. (Reasoned, not measured.)

**Names tell the audience but not the popularity.** Numbers are shuffled, and one-hit objects share folders with popular
ones, so learning from siblings gets no more than it would in life.

**The storm harms disks in one site only.** Wiping, rolling back and corrupting disks in two sites at once can destroy
all three copies of an object. The run would then report a broken promise that no system could keep.

**Cuts spare the stadiums,** where the caches have their origin. Cutting it off fails every miss in the network, which
would give Tidewater an infinite ratio and say nothing about speed.

**The catalogue is 2.3 GB.** Three floor copies and three times that in disks must fit one machine. The price is that
two minutes of reads hardly fill the caches' disks: use `--disk-factor 1.8` to test eviction. `generate target` keeps
the real proportions (450 GB, 8.3 million reads in 20 s; it took 44 s and 1.5 GB of memory), but came out with 761
sites, not 500, until [it was played](scale.md).
