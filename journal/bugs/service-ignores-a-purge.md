# service-ignores-a-purge: a service went on reading an origin's old bytes, unmarked

**Found by** an independent tester of the clients and connectors.

**Showed.** An origin changed a fare. 12 s after a purge, and 10 s past another key's `max-age`, a service gave the old fare at every box, until someone read the key directly.

**Cause.** Services read from below the layer that knows of origins.

**Fix.** They read through it, for every name that has been fetched. They still have nothing fetched for the first time.

**Test.** "is seen by a service, though nobody reads the name itself" in `TestAPurge`, in `lab/e2e/buckets`, which fails without the fix. The tester's script passes.

**Cost.** A service that opens an overdue file waits up to a second for its origin, as a reader does.

**Attack.** An independent tester found that the fix made a service depend on its origin's speed, since the waits add up and count against its 5 s. One that opened 40
overdue files got 504 from an origin that took 0.2 s, and one that opened 12 from an origin that hung. The build before answered both in 0.02 s.
