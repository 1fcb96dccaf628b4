# Watching every box through one

**The problem.** The guide said to scrape every admin port, which NAT prevents. An independent check scraped only the trusted boxes, and cut a
venue off for three minutes. `status` said critical, and no alert was even pending. Logs could be read only with a shell on the box.

## How a scrape travels

| option | result |
| --- | --- |
| The trusted box dials each box | Not built. It keeps about 270 connections, so among 4,000 every scrape is a handshake: 67 a second there, and one a minute at every box, by way of a NAT relay for half. |
| One box of each site gathers its mates' pages | Not built. It still needs 500 connections, and a cache whose age Prometheus can't see. |
| Boxes push, by remote write or PushProx | Not built. It needs a second way through NAT, and a credential on every box. |
| **A relayed call, signed both ways** | Chosen. Far reads already cross one shared connection between two sites. |

A relay may be stolen. So the authority signs the question, which names its box and has a nonce, and the box signs the answer with the question.
A relay can then only drop a scrape, or repeat a question, which a box answers five times a second at most.

Prometheus knows one address, and the ledger knows no admin port, so discovery can't send it past a voter. Instead a trusted box that has no connection to the
target hands the scrape to the site's steward, and passes the compressed result on unread. In a simulation of 2,000 boxes, the voter asked only its 7 site-mates.

**The budget.** Time gives a box 20 messages a second for background work, and a fleet's scrapes are 67. So a scrape is paid for when it begins, and earns the usual price back when it ends.
On time that is free. At 1 s of lateness over three quarters are shed, and the last 100 messages stay for probes.

## What it costs

30 real boxes with `--warm-peers 6`, 1,000 scrapes through the leader, less the same time idle: twice on crowded cores, and twice on four of their own. The scrapes came one at a time, so each paid for its own wake-ups.

| | a scrape | 4,000 a minute |
| --- | --- | --- |
| the box, and its relays | 1.9 to 2.6 ms of CPU, and 7.5 KB for a page of 30 KB | the same, once a minute |
| the stewards together | 0.7 to 1.1 ms | 5 to 7% of a core |
| the voter that Prometheus asks | 0.6 to 1.1 ms | 4 to 8% of a core |
| handshakes | 5 to 20 more than idle, in 1,000 | |

## A thief's page

The library's parser builds a whole page in memory, and so does protobuf, where two bytes make a struct of over a hundred. So `metrics.Vet` reads one line at a time, and
keeps only the small grammar that an honest box writes. A real box's 510 lines all pass. The first design only kept a thief from naming another box. But one `NaN`
makes `sum(...) > 0` false for the whole fleet, and a negative number cancels others, so those go too. A huge denominator can still hide a ratio, which SECURITY.md says.

## Findings

A site that is cut off can't be scraped, so the trusted boxes must say it. The console's survey would have cost each of them 500 connections, and takes a site's word from one of its boxes.
So one steward asks every box for its signed `Health`, by the same route: every 10 s, or 30 s among 4,000. The other trusted boxes ask it.

A scrape never waits for that, since a survey that meets a silent box takes 8 s. Had each scrape only started the next survey, a scrape each minute would show a cut up to two minutes late.
So surveys go on while scrapes recur, and a single scrape causes just one.

With the shipped settings, a real Prometheus, three trusted boxes and three venues behind NAT, the alert fired 59 s after a cut (`go test ./lab/e2e/nat -run Prometheus -as-shipped`).

## What went wrong

- Debian's Prometheus 2.42 got 401 from discovery. Its `http_sd_configs` leaves out the default `type: Bearer`, so the shipped settings spell it out.
- A target label `site` would have Prometheus rename the findings' own to `exported_site`. It is `box_site`.

**Not measured:** any of this on thousands of real boxes. A steward in a site of one or two boxes can't keep a way to its share of 500 sites, and will then dial.
