# Where the time goes

## The question for real machines

Four hundred boxes show an ordinary box's messages, but not its handshakes, the busiest publisher's work, the depth of the ledger's tree or the preload.
4,000 had collapsed three times, and the cures had been tried only among 400 real boxes and 1,000 simulated ones. So: **do 4,000 stay up, and where does their time go?**
The smallest cluster that holds them is 100 machines of eight cores, with a tenth of the reads. A tenth more are rented, and the most robbed given back.
