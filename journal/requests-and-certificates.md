# Counting requests, and sharing a certificate

## Labels that clients can't choose

Operators wanted errors by bucket, but a client chooses the name that it asks for, so a scan would add a series for
each guess. Naming a bucket at its first success is not enough: a preflight succeeds for any name, and a bucket that
only fails would never be named. So the catalogue is asked whether the bucket exists, until 200 have names. The cost is
that a busy bucket which comes after those is counted under `_other` until the box restarts.

An answer is counted after it has been sent, with one lookup in a map that is never modified, and two atomic additions:
19 ns and no allocation (`go test -bench . ./internal/observe/tally`). A whole hit over loopback, with its client on
the same core of a busy machine, made 6 allocations before and after. In ten alternating runs it took 15.0 to 17.6 µs
before, and 15.2 to 17.6 µs after.

The access log opens its file anew for each write, ten times a second, so rotation needs no signal. It keeps only the
parameters that it knows, since a list of secret ones could not cover services' own.

## Where the riders' key goes

- **In the ledger, as it is.** Simple, but every data disk and snapshot would have it, also on boxes that never use it.
- **Sealed for each box, in the ledger.** That is an entry for each of thousands of boxes, and more at every join.
- **Pushed to each box by the command.** Boxes that are down would miss it.
- **Sealed in the ledger for the trusted boxes, and asked for by the others.** This is the choice. The log's order does
  the rest: a box that can give the key has already heard of every earlier revocation.

A certificate is chosen by the name that the client asks for, because trusted boxes must keep another for publishers.
