# Private buckets and signed links

**The problem.** Any name could be read by anyone, and a deleted one by counting down version numbers. S3's `private`
ACL was accepted and ignored. A box that checks links stands in a public place, and must work in a cut.

## The signature

| option | why not |
| --- | --- |
| An HMAC, as CDNs use | Whoever can check one can make one, so a stolen box would sell tickets for ever. |
| Ask a trusted box | Puts a far box on the read path. |
| **Ed25519, by the authority's key** | Chosen. Every box already verifies the ledger with it, so there is no new key to hand out. |

A box remembers the links that it has verified. `go test ./internal/auth/private -bench .`, three runs on a busy machine,
gave 52 to 55 ns and no allocation for a public read's check, and 303 to 357 ns for a signed one. `tidewater-lab hit
--flood 2s --trickle 1s`, twice each way, could not tell that from its noise: 13.6 and 20.8 µs of CPU for a 1 KB hit
before, 18.1 and 18.4 after. It did show an idle box waking more often, because every box looked for a tick to
apply expiry each second. Now only the leader does.

## One check, made twice

The check wraps the Reader that every front end is given, so one that forgets about privacy is refused. Checking before
the read is not enough. A box that is behind takes the bucket for public, catches up *during* the read, and finds the
secret. The setting precedes the secret in the ledger, so looking again afterwards closes that.

## Getting the signature to the segments

Rewriting playlists would break the promise of exact bytes. A redirect to a signed path would cost a round trip, and
surprise every client that is not a player. A cookie needs nothing from ffmpeg, but browsers don't send it across
origins. So a playlist sets a cookie, and a signed path is there for those who ask for it.

## What we gave up

- Refusing a false `private` ACL breaks rclone 1.60, which sends it unasked, until it is given `--s3-acl public-read`.
  Honouring it for each object would have been a second kind of privacy, with a look-up before every refusal.
- Bytes are not encrypted. Any box may have to serve any object, so it would hold the keys too.
