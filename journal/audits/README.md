# Audits

Independent checks of the promises, and of changes to the tests. Each describes the commit that it names, failures included. How the checks
were designed is in [the journal](../README.md#checking-the-promises).

- [closing-check](closing-check.md): the last check of format 6, with large versions, expectations, HTTP/3 and an upgrade; the promises that became weaker
- [outside-check](outside-check.md): the runs of [lab/promises](../../lab/promises/README.md), and what they found
- [judges-excuses](judges-excuses.md): what both judges excused, what they still do, and runs with data format 5
- [doors-with-real-tools](doors-with-real-tools.md): Chromium, ffmpeg and S3 tools at the HTTP and S3 ports, by HTTP/1.1 and 2
- [closing-audit](closing-audit.md): an earlier independent check of every promise
- [earlier-audits](earlier-audits.md): the checks before it, their failures, and what became of those bugs
- [changed-tests](changed-tests.md): whether tests that were changed are as strict as before
- [changed-tests-format-4](changed-tests-format-4.md): the same, for the tests that were replaced with data format 4
- [changed-tests-doors-and-copysets](changed-tests-doors-and-copysets.md): the same, for the new ports, copysets, the store and expiry by tick
- [changed-tests-venues](changed-tests-venues.md): the same, for venues, NAT and grouped writes
- the same for [the bugs' fixes](../bugs/README.md), by area: [the catalogue](changed-tests-catalogue.md), [histories](changed-tests-histories.md),
  [the voters](changed-tests-voters.md), [freshness](changed-tests-freshness.md), [repair](changed-tests-repair.md),
  [the ports](changed-tests-doors.md) and [the tools](changed-tests-tools.md)
- [outside-check-streams](outside-check-streams.md): its runs with live streams, HTTP/2, graceful stops and slow boxes
- [outside-check-venues](outside-check-venues.md): its runs with half of the sites behind NAT, and with lines of writes
- [services-that-remember](services-that-remember.md): five bugs, and a check that transactions are serialisable under faults
- [changed-tests-restored](changed-tests-restored.md): which of the tests that format 5 had weakened are restored
- [changed-tests-format-6](changed-tests-format-6.md): whether the tests and the lab that changed with format 6 are as strict
- [undo-origins-trash-and-floods](undo-origins-trash-and-floods.md): those mechanisms, and retries across deploys, on real boxes
- [late-boxes](late-boxes.md): real boxes that are far behind, by every door, in mid-upgrade, in a crowd and in a second cut
- [stewards-beats-and-format-6](stewards-beats-and-format-6.md): real boxes whose stewards fail, in an upgrade, a recovery and with no leader
- [the-labs-judges](the-labs-judges.md): whether each judge is as strict as at `3984dbec`, and the looser tests that were restored
- [late-boxes-limits-and-changed-tests](late-boxes-limits-and-changed-tests.md): what a late box remembers, the last two limits, and the tests that changed since `ba784d13`
- [expect-packs-and-write-offs](expect-packs-and-write-offs.md): expected content through rot, redeploys and sick disks; packs that shrink; undo in mid-upgrade
- [small-copies-snapshots-and-parking](small-copies-snapshots-and-parking.md): power cuts in mid-upgrade, syncs that fail, write-offs during a snapshot, and the order of writes in a long line
- [stagings-and-large-versions](stagings-and-large-versions.md): parts whose holders die before the commit, origins that never end, and random histories of releases
- [http3-late-boxes-and-rations](http3-late-boxes-and-rations.md): early data, slow riders at a stop, crowded late boxes, real loans, and the tests that changed since `321bb46c`
- [the-fleet](the-fleet.md): upgrades that crash late or wait for ever, expiry with wrong clocks, a clean stop at a floating address, and four changed tests
- [the-last-mends](the-last-mends.md): a download that joined two large versions, two mends that undid each other, and the tests that changed since `c1f9dc90`
- [changed-tests-format-7](changed-tests-format-7.md): whether the tests, judges and promises that changed with format 7 are as strict
