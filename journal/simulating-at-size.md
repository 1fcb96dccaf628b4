# Simulating 4,000 boxes

Each run on 4,000 real boxes found a new storm, and cost hundreds of machines to find it. [The seeded simulation](simulation.md)
has at most nine boxes and no mesh, so it could show none. [lab/scale](../lab/scale) runs the production mesh, ledger, custody,
placement and read path of up to 4,000 boxes in one process, in simulated time.

    go run ./lab/scale -boxes 100 -fault 20s -after 20s      a cut and its heal, in a few seconds
    go run ./lab/scale -boxes 4000 -against 500              the same at full size, and whether a box's work grew
    go run ./lab/scale -help
