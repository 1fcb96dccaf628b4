# S3

## Which library

We wanted a maintained library for the protocol, and found none that fits. None was benchmarked.

| | |
| --- | --- |
| gofakes3 v1.2.0 | Its source checks no signature and reads no trailer, and its own README says that it is not for production. Those are the parts that we most wanted from a library. |
| versitygw | A whole gateway, with its own HTTP server and accounts. Not tried: every box would carry it, and few ever see an S3 request. |
| awsig | Only verifies signatures, which is the right shape. We could not obtain it. |
| The AWS SDK's signer, signing again and comparing | It leaves some headers out of a signature whatever the client did, and its S3 client doesn't sign chunks. Reasoned, not tried. |

So the door is our own, over the standard library's HMAC, hashes and XML. It adds 0.18 MB of symbols to the binary, XML
included. Because we wrote it, the tests use other people's signers: the AWS SDK for Go, the AWS CLI (1.45 and 2.9 both
passed), rclone 1.60, and Amazon's published examples of signed chunks and trailers, which none of those sends. The CLI
and rclone were also tried by hand over TLS.

## A wrong checksum stores nothing, without buffering

The checksum may come after the last byte, and an upload is streamed to three disks as it arrives. The publisher commits
only when the body has given a clean end-of-file. So every check lives in the body's reader, which gives an error in
place of that end, and the staged bytes are collected like those of any cut-off upload. One trap: `io.ReadFull` drops an
error that comes with a full buffer, so the reader's errors come with no bytes, and stick.

## Unknown means refused

S3 puts the operation in the query. `PUT /b/k?acl` is not a publish, and `DELETE /b/k?tagging` is not a deletion, but a
router that overlooks what it doesn't know takes them for exactly those. A list of the known-bad parameters goes out of
date, so each operation lists the ones that it understands, and any other gets 501.

## Where parts live

Parts could be published as hidden objects. They would survive a restart and could go to any box, but every byte would
cross the network twice, and every box would hear of every part. They could be joined as they arrive, but tools send
them out of order and again. So they are plain files on the box that took them, charged to its disk budget before they
are written, and hashed again when they are joined. The price is that an upload is tied to one box and dies with it.
With objects of at most 256 MiB, starting again is cheap.

## Tools assume that they read what they wrote

rclone asks for an object's size and MD5 straight after it uploads. A box may serve a name's old version for a moment
while the new one's bytes arrive, which rclone would take for corruption. So a signed read first insists on a version
published in the last 10 s, and falls back only if that fails.

`If-Match` names an MD5, but the ledger tests versions, and the box that translates may not yet have heard of the
version meant. It would answer 412 wrongly. It therefore first makes an empty write to the ledger, which costs one more
commit on conditional writes only.

## What the tools did not catch

All four tools passed at the first attempt, which made me look at the bytes instead.

- Go's XML encoder wrote `<Contents xmlns="">`. None of the tools minds namespaces, but a parser that does would have
  seen every bucket as empty. `TestAListingIsAllInS3sNamespace` now minds.
- Our region was `us-east-1`, and my test had quietly told the AWS CLI to presign with V4, because for Amazon's older
  regions Python's tools default to V2. A user would not have known to. The region is now `tidewater`, and the test has
  no configuration.

## Settings, tags and repeated completions

**Settings are views.** Lifecycle, website and CORS documents are translated to the bucket's settings and back, and not
stored. A stored document could say one thing while `tidewater bucket` had set another. The price is that most
lifecycles are refused, since a bucket has one expiry. Taking a rule with a prefix for the whole bucket would delete
what it was meant to spare.

**Tags change, and records don't.** A version keeps the tags that it was published with in its record, so that the
publish is still one step. Later ones are a setting, which the ledger deletes with the version. To publish again would
be simpler, but would copy the bytes, give a new version ID and restart the expiry.

**A repeated completion** is recognised by the upload's ID in the record. A list of finished uploads in the box's memory
would be lost in just the case that makes a tool retry: the box died after the commit. Matching by ETag alone needs no
state, but would report success for an aborted upload of the same bytes. A retry that overtakes a first try whose
outcome was unknown can still publish the same bytes twice.

## An empty file, and then a hang

`aws s3 sync` once timed out on a part of a large file. It had just sent an empty file on that connection, with
`Expect: 100-continue`. net/http answers such a request without a 100, and botocore then keeps that answer's status line
for the next upload's. boto3 showed it at the first try: an empty `put_object`, and then any other. A box now always
says 100.

## Undo

At Amazon, deleting a key's newest version uncovers the one before, and `mc undo` relies on it. Here it left a deletion.

| option | result |
| --- | --- |
| Refuse it while an older version is kept | A tool empties a bucket with the very same requests, newest first, one at a time or in pages. It would fail too. |
| Uncover the old version in the ledger | A name's version would go back, which every client's guard forbids. |
| Publish the old bytes again | The tool that is emptying the bucket has never listed that version, and leaves it behind. |
| **That, and the repeat names its original** | Taken. Deleting either ID erases both. Only the repeat is listed, or `mc rm --non-current` would erase the live object. |

The name is kept in the record's `Multipart`, so no entry changes. A link in the ledger would spare the copy, and was not built.
One request's deletions go newest last, and so copy nothing that they erase. One at a time and newest first, emptying a key copies each version once.

Erasing what covers a marker leaves two markers, where Amazon has one. I first told the extra one by its erased predecessor, but
`mc undo --last 2` makes a real marker look the same, and a withdrawn file would have come back. I then erased the covered marker instead, but a request that named it
next did nothing, and said that it had. Now the new marker is tagged as a repeat of the old, by a second entry.
