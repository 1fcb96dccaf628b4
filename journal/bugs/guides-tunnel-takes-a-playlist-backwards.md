# guides-tunnel-takes-a-playlist-backwards: the live guide's tunnel published old playlists over new ones

**Found by** an independent tester who followed the guides.

**Showed.** After 9 s of lost packets the playlist went back 6 to 8 times, and a stream's last one lost its `ENDLIST` for good.

**Cause.** socat accepted each of ffmpeg's connections at once, and dialled for each apart. The oldest dial had backed off furthest, so it opened last, and a box orders unanswered writes by their opening.

**Fix.** The guide gives each rendition one connection, by `-http_persistent 1`. socat discards the answers, and waits for the box to close. Otherwise an answer to ffmpeg's closed socket ends socat, and what it has yet to send.
ffmpeg 5.1 ends if a persistent connection fails twice running, even with `-ignore_io_errors`. So socat dials `forever`, and the option is only for the tunnel.

| tunnel, with four renditions of 1.2 Mbit/s for 40 s | round trip, and fault | segments of 80 | `ENDLIST` came after |
| --- | --- | --: | --: |
| the earlier guide's | 30 ms, two restarts | 64 | 0.8 s |
| `max-children=1` | 30 ms, two restarts | 80 | 24 s |
| `max-children=1` | 80 ms, none | 58 | over 35 s |
| one connection each | 30 ms, two restarts | 67 | 0.9 s |
| one connection each | 80 ms, none | 80 | 1.0 s |
| one connection each | 30 ms, two outages of 9 s, one over the end | 80 | 11 s |

Each is one run, on four busy cores. A box that dropped a playlist which ends before the present one was not tried: it would also drop those of an encoder that restarts at 0.

**Test.** `TestTheGuidesEncoderKeepsItsOrderAndItsEndThroughAnOutage` in `lab/e2e/tools`.

**Cost.** The tunnel is of no use to anything that needs answers. An encoder that was set up by the earlier guide must be changed.
