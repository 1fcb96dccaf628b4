# Upgrading a running network

## The problem

Nobody had put the build of 5201550 and a later one in the same network. The advice was to upgrade every box before
using a new feature, and nothing enforced it. `go test ./lab/e2e/upgrade`, run against the build before this change,
failed in all five of its scenarios. With a reading of every message and row that had changed, that gave:

| fault | how we knew |
| --- | --- |
| A bucket could be made private while an old box, which ignores that entry, went on serving. | The test. |
| One version had two ETags, and neither build could read the other's. A revalidating client went backwards. | The test: "with If-None-Match, version 36 came after 62". |
| The cookie had a new name and format, so each build took the other's clients for newcomers. | Reading. |
| What a client has seen had a new type in calls to services, which neither build could decode from the other. | Reading. |
| A ledger's origin came from the first election that a box applied under the new build. Boxes upgraded at different times could take each other for rival ledgers. | Reading. |
| Every compressible publish put staged versions in the log, which old boxes skip. They also drop a record's new fields, and the time that ticks carry. Their catalogues would have stayed different for good. | Reading. |

The shims for chunks, for locating copies and for the mesh's frames had never met a real old box. They needed no change.

## Options

- **Let old boxes skip, and fetch a snapshot once upgraded.** That mends the catalogue, but not what the old box served
  meanwhile, and the snapshot may come from a box that skipped too.
- **Have each box announce its version in the roster.** An old leader decodes and re-encodes each proposal, and an old
  box each row, so the field would be lost on the way.
- **One entry that says that no old box is left,** as etcd's cluster version does. This is the choice.

## How it works

Until that entry, the log gets only what both builds apply alike: `Command.NewFeature` is refused where it is proposed,
and ticks carry no elapsed time. The leader asks each box a question that old builds don't know, and proposes the entry
when all have answered in one pass. A new network is founded as upgraded.

After it, a box drops the old protocol and relabels its disk, so an old build can neither follow the ledger nor start on
a catalogue that it would misread. One gap is left: a box that is taken back between its answer and the entry can go
past the entry before it is cut off. Every later tick says that the upgrade is past, so when that box is upgraded again
it finds that it missed it, stops serving, and fetches the catalogue anew.

An ETag has the network's mark only if its version is later than the entry, so no ETag ever changes. Until the entry
new boxes write the old cookie, with only its highest position, and they always read both.

## Results

Eight boxes in four sites, in two orders: 7,091 and 7,210 reads with none wrong, backwards or turned away, and 142 and
153 publishes with none refused or lost. Clients are steered away from the box that is being replaced. It also passes
with `TIDEWATER_WARM_PEERS=2`, which makes the new boxes use relays.

One run had the test changed to 21 boxes in seven sites, SIGKILL for SIGTERM, 7 s at each step and six warm peers:
42,010 and 42,152 reads, and 1,104 and 1,259 publishes, again with none refused, wrong or lost. Nothing larger has been
upgraded. Waits in a mixed network have not been measured, and no snapshot has passed between the two builds.

## Removed

All of the above is history. No build before 0.1.0 was ever released, so the compatibility served nobody, while every
change to the mesh, the ledger, cookies or fetching had to keep a second protocol working. It is gone: `tidewater/1`,
the old cookie and ETags, the entry that ended an upgrade, and the features that waited for it. eae78ba is the last
commit that has it, and is the pattern to follow when a released protocol first has to change.

What stays is what a first release needs: the protocol's version in the handshake, the format in the disk's label, and
each box's version in `status`. The test now builds two releases from the same source. Those of its scenarios that were
about two protocols went with the second protocol.
