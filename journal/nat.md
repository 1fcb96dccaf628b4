# Boxes behind NAT

With seven venues behind NAT a third of reads failed, and `status` said that nothing was wrong. A box that DHCP moved went on
giving riders its dead address. [The design](../docs/design/nat.md) says what is done now.

## What relaying costs

`tidewater-lab generate weekday --seed S --boxes 24 --duration 60s`, then `run --links packets --real-time --nat N`: three networks
at once, on 10 cores each of a quiet machine. A cell is one run for each of seeds 5211, 5212 and 5213. No read or publish failed.

| behind NAT | none | half the sites | every site with no trusted box |
| --- | --- | --- | --- |
| sites, of 10, 12, 12 | 0 | 5, 6, 6 | 5, 7, 7 |
| p99 wait, ms | 26.1, 61.8, 30.6 | 28.6, 58.2, 37.0 | 27.8, 65.2, 34.7 |
| over the routed one's | | 1.10, 0.94, 1.21 | 1.07, 1.06, 1.13 |
| bytes between sites, over the routed one's | | 1.06, 1.09, 1.11 | 1.10, 1.12, 1.15 |
| a publish's p99, s | 1.7, 1.1, 1.6 | 1.7, 1.1, 1.7 | 3.5, 2.6, 5.1 |
| the wait's ratio, with each splice left at the nearest home | | 1.16, 0.96, 1.25 | 1.00, 0.95, 1.22 |

The lab gives five sites a trusted box, so the last column is little more than half, and for the first seed the same network. That pair shows the noise: up to 16%.
A publish's p99 is the slowest of about 70.

To put **every reading site** behind NAT, three smaller weekdays (`--boxes 16 --rate 400`, seeds 5221 to 5223) were edited to publish only through five far sites,
which were then the only homes. The p99 wait was 64.6, 49.8 and 49.6 ms, against 40.3, 31.5 and 27.1 routed: 1.60, 1.58 and 1.83 times. No read failed.
These ran on four shared cores, with the links 2 to 3 ms late at p99.

## When homes die together

Real meshes on simulated links, with every second site behind NAT and 32 warm peers. Half of the boxes that can be dialled go dark at once.

| boxes | entries at the start | after the deaths | then, a second, at most | slowest first call of a hidden box |
| --- | --- | --- | --- | --- |
| 100 | 48 | none for 45 s | 0.6 | 3.6 s |
| 400 | 200 | none for 45 s | 1.2 | 3.6 s |

## Choices

- **No hole punching.** The aim was 1.3 times the routed p99, and relaying meets it. That p99 is a far miss, and a home near either
  end adds little to one. Punching would need the relay as its fallback. It is what to try if a whole region is behind NAT, and no venue there can forward a port.
- **A splice is two TCP connections,** not a stream inside the home's own. The kernel then does the flow control, one pair's loss holds up
  no other, and a dial back is the same code. `splice(2)` would hold two pipes for each idle pair, so bytes are copied through pooled buffers.
- **The best of a pair's four homes.** Its gain in the table is inside the noise. It stays for the case that these towns lack, a site whose homes
  both lie behind it (`TestAPairOfHiddenBoxesEndsUpOnTheBestOfTheirFourNATRelays`), and since it is also what moves a pair off a slow or metered home.
- **No lanes through a home.** It could drop one lane's bytes, and pass the pings.
- **Spare homes by hashing.** With listed homes alone, a cut that hid half of them would need an entry from a quarter of all hidden boxes, at once.
  With hashed ones alone, homes would be far.
- **No test at joining.** It would cost every routed box a handshake, and go stale. The dials that arrive anyway are the proof.
- **The leader lists the public address.** Riders are steered by it, so a stolen box could otherwise claim another venue's.
- **One string in the roster.** Separate fields would have nearly doubled every member, in routed networks too.
- **The address is polled,** which works on any system. In `lab/e2e/nat` riders had a box's new address after 3.2 s, and other sites a
  venue's new public one after 1.6 s. A dead holder, killed together with a home, was repaired in 38 and 41 s.

## What went wrong

- A box that had been cut off blamed its homes, and listed new ones at the heal. Their silence now counts only while it has news from the ledger.
- A live stream's orders went on missing for over a minute in `TestALiveStreamOutlivesItsPublisherAndEachRelay`. The longer path was not the cause: a box that
  had shunned its site's lead got nothing from its site's holders, nor from its parent. The parent now feeds it.
- An independent check cut off two sites of homes, and three reads took the hidden holders for out of reach. A splice is now closed once its home is silent too, and a read waits for the next.
- That wait was a rule in the search: 5 s more while a home was a suspect. Reads ran out of their 8 s, and got an older version than one in reach. Dating the 5 s from
  each home's first silence left the same fault for a read that met two lost homes in turn. The cause was that the mesh took 3 to 5 s, in ticks, to replace a splice.
  It now probes the home as soon as an answer is late, and dials beside the old splice. With a path of 180 ms, and one to four homes lost at once, an answer comes in under 2 s
  (`TestAHiddenBoxIsReachedInAQuestionsTimeJustAsSeveralOfItsNATRelaysAreCutOff`). So the rule and its memory are gone, and a hidden box gets [the 2.5 s that any far box does](bugs/k22-lost-packets-give-an-old-version.md).
- The same weekday on four shared cores was slow when routed, and with half behind NAT it collapsed, and did not recover: the lab's links ran 0.4 s late.
  On ten cores the boxes took at most 2% more CPU with NAT, and the lab 15%.

## The details, as built in 0.4.0

Without `--advertise`, a box uses the address from which it reaches a trusted box.
It leaves the one that was given to `init` once the host has lost that.

A box looks every 2 s, and lists a change in the roster. DNS and `/-/boxes` follow, unless `--public-ip` or `--public-url` overrules them.
A port that is bound to one address, as by `--peer-listen 10.0.0.2:7400`, can't follow.

### When something fails

- A splice whose NAT relay falls silent is made again through another, within 2 s. A box that loses both of its own needs no ledger to find spares.
- A NAT relay that drops or delays what it carries is shunned for five minutes.
- Two hidden sites can't reach each other if a cut leaves them no box that can be dialled.

A NAT relay takes at most 2,048 hidden boxes and 4,096 splices. Spliced bytes cross the NAT relay's uplink twice.

A box asks other sites to dial it. If two fail, it lists itself as **hidden**. It then stays connected to two **NAT relays**: the nearest boxes that can be dialled, in two sites, and last of all those on thin or metered uplinks.

Another site asks a NAT relay, which summons the box to dial the asker. If the asker is hidden too, the box dials the NAT relay, which **splices** the two sockets. A splice has no [lanes](../docs/design/mesh.md#lanes).
