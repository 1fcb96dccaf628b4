# The doors, with real tools

An independent check of the HTTP and S3 ports, after the write fence, confirmed reads, the bounded cookie and an origin's queries had landed.
It began at `fe25d5fc`. The S3 tools and ffmpeg were run again after the mends below, but for the one about listings.

The tools met `tidewater dev` with four sites, each of one trusted and one ordinary box. For HTTP/2 the boxes had `--tls-cert`. Chromium and rclone spoke it
themselves, and the others through nghttpx 1.52.0 on loopback. The boxes' access logs, or the browser's timing entries, confirmed each protocol.

## Runs

| tool | what it did | HTTP/1.1 | HTTP/2 |
| --- | --- | --- | --- |
| aws 2.9.19, rclone 1.60.1, s3cmd 2.3.0 | Synced up and down, mirrored and moved 35 files, with odd keys and one of 20 MiB. The bytes were compared. | pass | pass |
| the same | Read at an ordinary box, where `aws` was refused a write and a private read. | pass | pass |
| the same | Downloaded across an overwrite. `aws` got 412, and succeeded afterwards. The others got the old version whole. | pass | pass |
| the same | At a box that was cut off, `aws s3 mv`, `sync --delete`, `rclone moveto` and `s3cmd get` failed, and rclone kept its source. An unsigned read was served. | pass | pass |
| aws | With `--pinned-ranges`, got a name's only version, and 412 across an overwrite. | pass | pass |
| s3cmd | `modify` in a private bucket kept the type and `Cache-Control`, as did copies out of it. | pass | pass |
| AWS SDK for JavaScript 3.1203.0, with its defaults | Presigned PUT, parts, GET, HEAD, copy, listing and DELETE; a wrong checksum; streams; `Upload`. | pass | pass |
| ffmpeg 5.1.9 | Published HLS, live and at full speed, with and without `-http_persistent`. | pass, with TLS too | **fails** |
| ffmpeg | Played the stream at an ordinary box. | pass | pass |
| Chromium 156 | Loaded 300 modules, clean URLs and redirects through a balancer, across a redeploy in a cut, the heal and a rollback. It never mixed releases. The box that was cut off gave it 503, and served a browser that had seen only the first release. | pass | pass |

Origins were nginx 1.22.1 and scripted servers. Ten queries at eight boxes made ten fetches, and stayed apart when compressed or in ranges.
A deletion, a write and a purge covered them. No client with a cookie, a tag or a number went back from a deletion or a write in a cut, nor one with a cookie at a box that had been paused.
Of 1,500 new queries in 18 s at one box, 540 reached the origin, and a plain key was still fetched.

## Mended

| what happened | test |
| --- | --- |
| With no `index.html` at an object store that may be listed, a site's `/` gave the listing. | `TestAnObjectStoresListingIsNoHomePage` |
| `deploy` published `netlify.toml` and `web.config`, which may hold secrets. | `TestADeployDoesNotPublishAnotherHostsSettings` |
| `_headers` for `/*.html` did not hold at `/`, at a folder, or where a rule served the page. | `TestAFilesHeadersHoldAtItsFolderAndWhereARuleServesIt` |
| A redirect's splat turned `%2B` into `+`, and `%2F` into `/`. | `TestARedirectKeepsTheReadersSpellingOfWhatItsWildcardsMatch` |
| An origin's `CDN-Cache-Control` set no lifetime, and its `private` or `no-store` was missed on a second line or in a vendor's header. | `TestWhatAnOriginTellsCDNsCanShortenALifetimeOrForbidSharing` |
| `stale-if-error=0` allowed stale answers. | `TestWhichAnswersMayNotBeServedStale` |
| `logo.png?v=3` got 501 at the S3 port. | `TestAReadIgnoresOnlyParametersThatMeanNothingToS3` |

## Left as it is

- **ffmpeg behind an HTTP/2 proxy publishes nothing, and exits 0.** The proxy resets each stream when ffmpeg closes, and an abandoned stream is
  refused [by design](../write-fence.md). It got 0 of 6 segments in, where `1134512f` took all 6. With `-http_persistent` both builds lose the stream's end.
- When the box that fetches for a bucket was cut off, purged answers were served, marked stale, for up to 8 s.
- A query's version can't be released by `DELETE ?version=N`. Deleting its key hides it.
- An origin's answer that sets a cookie is shared if it has any `max-age`, even 0.
- A positive `stale-if-error` sets no limit on how long a stale answer is served.
- An origin's 422, 429 and 503 become 502. So does an object with a header in Latin-1, or a policy of over 4 KiB.
- `GetObjectAcl`, and a read with `partNumber`, get 501.
- A rule for `/blog/*` doesn't match `/blog`, nor one for `/old` match `/old/`.
- `deploy` publishes Cloudflare's `functions/`, but for its middleware, since a site may have pages there.

Two failures were not the box's. `rclone touch` sends no `Cache-Control` back, so it loses it. `s3cmd modify` got 403 through nghttpx until that was told to add no `Via`.
