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

hls.js 1 in Chromium, by HTTP/1.1, with its box unplugged five times and plugged in five times. The longest that the picture stood still:

| stream | unplugged | plugged in |
| --- | --- | --- |
| ffmpeg, 1 s segments | 0, 0, 0, 0, 0 | 0 in all |
| low latency, 200 ms parts | 1.25, 0.35, 1.46, 0.30, 0.66 s | 0.36 s at most, as with no fault |

The first row is `go test ./lab/e2e/nat -run HLSJS -v -hls-js PATH`. The second is the same with the encoder of `lab/e2e/live`.

## What it doesn't do

A request that the dead box had acknowledged and not answered hangs until the client's own timeout: the client sends nothing more, so the new
holder has nothing to reset. Ending that would need each box's list of connections on its successor.
