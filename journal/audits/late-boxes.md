# Late boxes, on real processes

An independent check of [one resolution](../one-resolution.md), from `e65f55ba`, on crowded cores. Each scene ran once.
A site missed 5 to 6 MB of the log and some changes, healed at 0.5 Mbit/s, and was asked from 11 s later.

## What broke
[A late box that gets no excerpt](../bugs/late-box-is-not-told.md) served what had been closed. An ordinary box was asked 13 questions, of which 12 were for closed things:

| scene | `3984dbec` alone | as found | mended |
| --- | --- | --- | --- |
| the venue has this build, and the rest the last | served two, by number | served them | 503 to all 13 |
| the venue has the last build, and the rest this | the same | served them | 503, but for those two, which that build never asks about |
| a second cut | served nine | served the URLs that it had not been asked for before | served none, and the unchanged file |
| 300 readers of made-up names | not run | served most | serves the deleted name and the erased version |

## What held
With those fixes, a trusted box with no vote was asked 114 questions: plain, `HEAD`, numbered, ranges, conditional, compressed, watches, S3, signed paths, held playlists, listings, a service, origins, and sites' pages and rules.
Meanwhile buckets had been made private, a token revoked, a prefix made writable, origins added and removed, a host name moved, a site deployed with new rules, another rolled back, and names deleted and erased.

| when | as the leader answered | 503 | as before the changes | neither |
| --- | --: | --: | --: | --: |
| as it lagged | 86 | 27 | 0 | 1 |
| in a second cut | 95 | 17 | 1, marked stale | 1 |
| after a restart in that | 23 | 21 | 68 | 2 |

- The one in each row is `/-/sign/`: a late box signs a link for a token that has been revoked. The link names its signer, so it is refused wherever the token is. The other is a listing of a position in between.
- The 503s as it lagged were for [origins and services under new settings](../bugs/heal-refuses-everything.md), for names that were never published, and for a listing of all buckets.
- A client with cookies never went backwards, and got 503 after the restart.
- Writes by the revoked token, at the moved host name and to the closed service got 503, and changed nothing that they should not have.

## Not tried
NAT, HTTP/2, chains of late boxes with both builds, a forced recovery, and a stolen parent.
