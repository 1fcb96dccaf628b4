# Floating addresses

## The problem

With its box unplugged, Chromium failed for 22 s and hls.js gave up, though DNS had dropped the box within 5 s. A browser keeps the
address that it has. Moving that address to a site-mate by hand let it play on.

## Options

Only the last was built. The others were set aside by reasoning.

| option | why not |
| --- | --- |
| keepalived | `tidewater site --float` would have to write and reload a root daemon's settings on every box. VRRP has 255 routers to a link, sends one multicast a second for each, and version 3 has no authentication. It is no less code, and a second thing to install. |
| The ledger names each holder | A site that is cut off could not fail over. |
| Every box hears from every site-mate | 600 calls a second for each box of a stadium. |
| ARP alone: take whatever nobody answers for | Safe, but a box that returns gets nothing back, and an unready box's share has no successor. |
| **A ring decides who should; ARP decides who may; the kernel's lease ends it** | chosen |

## How it works

- Each address has a home among the site's boxes, in order of name, and belongs to the first able box from there on. So a box asks only
  the box before it, four times a second. When that has been silent for 1 s it asks the whole site at once, so thirty dead boxes take no longer than one.
- A wrong suspicion is harmless, since a box probes before it takes an address, and a living holder's kernel answers. That also keeps a mistyped
  address, such as the router's, from being taken.
- The kernel has the address for 2 s at a time. Otherwise a killed or hung box's kernel would go on answering for it, and nobody could take it.
- A holder probes and announces every 2 s, and a stand-in that is answered yields. That settles a healed switch without waiting for the boxes' TCP connections to recover.
- The address is a /32 or /128, and deprecated, so the box's own connections never come from it.

Adding an address needs `CAP_NET_ADMIN`. Probing and announcing need `CAP_NET_RAW`: the kernel has no call that does either for one address.
Ambient capabilities pass to child processes, so service workers had been inheriting `CAP_NET_BIND_SERVICE` all along. They now get none.

## Measured

On network namespaces, on a shared machine whose load was over 100. The venue was behind NAT, and for the first table cut off from the ledger.
The rider's neighbour cache was kept from asking again, so only an announcement could move it. One run, until all six addresses (IPv4 and IPv6) served again:

| event | time |
| --- | --- |
| unplugged, with its carrier up | 1.9 s |
| plugged in again, holding every address | 2.7 s |
| SIGSTOP | 2.5 s |
| SIGKILL | 2.6 s |

Twenty more runs took 1.4 to 1.9 s, 1.9 to 3.0 s, 2.3 to 3.3 s and 2.2 to 2.8 s.

hls.js in Chromium, by HTTP/1.1, with its box unplugged five times and plugged in five times. The longest that the picture stood still:

| stream | unplugged | plugged in |
| --- | --- | --- |
| ffmpeg, 1 s segments | 0, 0, 0, 0, 0 | 0 in all |
| low latency, 200 ms parts | 1.25, 0.35, 1.46, 0.30, 0.66 s | 0.36 s at most, as with no fault |

Those looked like success, and were not: on a link with no limit, the player is hardly ever in the middle of an answer.

## Riders who only wait

A rider in the middle of an answer sends nothing, so the new holder has nothing to reset. With a 1 Mbit/s stream on a 1.6 Mbit/s link, that is the usual case.
So each holder lists its connections, every second, to the box that watches it. On taking over, that box sends each rider an acknowledgement
that is out of its window, the rider answers with its true numbers, and the kernel resets it. CTDB does much the same, as we recall.

A box that gave an address back at first only listed its connections to the next holder. Just after a heal the mesh may not reach that box,
and the simulation shows a rider left waiting then. Resetting them before letting go was no cure: nothing repeats a reset that is lost,
and a rider can connect again in between. The box now prompts them itself, from the address that it has given up, for four seconds.

`go test ./lab/e2e/nat -run HLSJS -v -hls-js PATH`, in seconds of still picture:

| | unplugged | plugged in |
| --- | --- | --- |
| no prompts | 17.7, 16.6, 17.0, 17.1, 16.7 | 3.4, 17.0, 1.0, 1.1, 1.6 |
| prompts | 1.2, 0.6, 0.3, 0, 0 | 0, 0, 0, 1.0, 7.7 |
| and a reset before giving back; 15 of each | 2.7 at most | 16.7, 17.0, 17.0, and 0 in the rest |
| prompts from both boxes; 25 of each | 1.5 at most, median 0.4 | 0 in all |

## What it doesn't do

A dead box's connection is not prompted if it is newer than the last list, or if the box that had the list died too. Nor is one by QUIC.
A box that stops cleanly keeps its floating addresses for 3 s more, and then the answers that are still moving are reset. To keep them for the 25 s that
it gives at its own address would refuse every new connection for as long. [An independent check](audits/the-fleet.md) has the runs.
