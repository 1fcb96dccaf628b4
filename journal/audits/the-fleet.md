# The fleet's tools, on real boxes

An independent check of watching, the audit trail, expiry, upgrades by one command, floating addresses and ACME, on crowded cores.

## Bugs, all mended

| what happened | the mending |
| --- | --- |
| **A program that crashed 25 s after each start went to 4 boxes of 6,** and none went back. Its trial had ended after 5 s. | For ten minutes after its trial a crash still takes the box back. Any box that has gone back stops the order, and `status` says so even after the last wave. The same program then stopped the order at its first crash, in wave 4, and all six boxes ended well. |
| **A clean stop reset the answers at its floating addresses:** 6 downloads of 6, each with a second to go. | A stopping box takes a last lease of 3 s. All 6 then ended whole, and a restart moves no address. A stop for good was taken over in 3.5 s, and not 2.1. |
| An admin's token for an hour made one that never expires. | A token ends no later than its maker's. |
| With one box of 0.3.0, the waves stood at 1 of 6 for as long as the run lasted. That box gives no `Health`, so it seemed dead, and its copies were never replaced. | The order is refused until the upgrade from 0.3.0 is over. |
| By reading, then in simulation: a box that answered but was never ready held its site, and one short copy held the order, for ever. | The first is left out after a minute, unless it runs the new program. Half an hour with no wave stops the order. |
| By reading, then in simulation: the ledger could take up a new format on the word of a box on trial, which a power cut would then take back to a program that is shut out. | A box that may go back answers for the former format. |
| By reading, with no test: a voter restarted for its wave though another had just died. | It waits, as it does for a site-mate. |
| One stolen box could silence `TidewaterTooFewVoters` by claiming five. That finding, and `two-ledgers`, raised no alert of their own. | Both alerts also fire on the trusted boxes' findings. |

## What held

- **A newcomer's network,** with Debian's `minisign`. Each box ran as a plain user with the unit's three capabilities, no new privileges, and only its two directories writable.
  All four upgraded in 32 s. The floating address came back under the new program, as a child and after a restart. This stood in for systemd, which was not run.
- **Thirty boxes under load,** after these changes: none of 43,654 reads failed, and 318 went on to a site-mate.
- **Twelve boxes, half of them behind NAT,** on packet links: none of 8,797 reads failed.
- **hls.js 1.7.5** stood still for 0.9 s at most in five unpluggings, and 1.2 s when its box came back.
- **A downgrade** to a signed 0.3.0, with and without the flag that it lacks, and **a kill in mid-trial** with a start in another boot: each stopped at wave 1, and the box came back.
- **A dead ordinary box, and a dead voter of five:** the others were upgraded in under three minutes, and the dead one was named.
- **Expiry,** with clocks a day ahead, a day behind and in 1970, in a cut, and after a reboot in that cut. A second after the end, a write, a private read, a link, a presigned S3 URL and the admin port were all refused.
  Services and the console were only read: they pass the same checks.
- **Prometheus,** as shipped, had every box behind NAT, and named a cut venue after 46 s. `Vet` dropped no line of an honest page.
- **Pebble** gave a wildcard, and renewed it with the leader killed. By reading: the account's key is sealed with the trusted boxes' secret, and no message gives it out.
- **Logs,** by reading every call that has a name: each gives it as `BUCKET/KEY`, which is what an observer's filter cuts. A service's own output is not logged.

## Left as it is

- Any box in the roster can get the riders' key, as the guide says. Nothing refuses a wildcard that covers the publishers' name.
- A relay that drops or refuses a box's answers can have it called silent, or left out of an upgrade. That was read, and not run.
- A program that hangs after its trial does not go back, and one that crashes after ten minutes does not either.
- With 200 ms of queue at a stopping box's own port, its kernel's answer to a probe came too late, and a site-mate took the address 2 s early.
- Not tried: HTTPS and HTTP/3 through a takeover, flapping links, several subnets, and a slow or lying authority.

## A test that failed 7 runs of 24

The real-box test of floating addresses cuts a site, unplugs a box, and reads at its successor. It had read the object once at each box, which often leaves one copy in the site.
With that on the unplugged box, 503 is right. It now first reads until each box has a copy, with the same faults, limits and checks, and passed 24 runs of 24.
Its last step follows the heal of the uplink, and took 14 and 30 s of its 60 in two of them. That was not traced.

## The changed tests

| test | as strict? |
| --- | --- |
| `deploy/alerts_test.yml` | Yes. Each old case gains one input, a trusted box that is being watched, and keeps every expectation. Without it the new `TidewaterUnwatched` would rightly fire. |
| the dashboard's | Yes. It has the same queries, legends and 30 s, now by the shipped settings and through `Vet`, with a dead box. It no longer scrapes a box directly by HTTPS. |
| the reference lists exactly the metrics | Yes. It still compares both ways, on a page that has one more family. |
| Prometheus accepts the metrics | Yes. The same checks, on a page with a finding. |
