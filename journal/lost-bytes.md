# Acknowledging bytes that are already there

**The problem.** An independent check destroyed all three copies of a deployed file, and deployed the same folder. It
was acknowledged, uploaded nothing, and the file stayed unreadable however often it was repeated. The box had compared
the folder with the catalogue, and a record shows only that its bytes were saved once.

**Where else.** We looked for everything that answers "saved" without having bytes in hand.

| | before | now |
| --- | --- | --- |
| deploy of an unchanged file | linked to the record | uploaded again unless three boxes in two sites vouch for it |
| that file's compressed forms | linked with it | the same test, for each form |
| rollback | linked to the records | 503 unless some box vouches for each file |
| an origin's 304, or its same bytes again | kept the record | fetched whole and published if no box vouches |
| S3's copy | reads the source, and publishes afresh | unchanged |
| a repeat of a deploy's, a rollback's or a multipart upload's last request | repeats the first answer | unchanged: it promises nothing new |

**Ask the holders.** The catalogue can't know of a disk that was emptied a second ago, and reading each file would move
the whole site. So `custody/census` sends each holder one list of versions, and the holder looks at each file's size and
time. It doesn't hash them: a disk that decays silently is the scrub's to find.

**Three copies for a deploy, one for a rollback.** A deploy has the bytes, so in doubt it uploads. The price is that,
while a holder is down, its unchanged files are uploaded and get new ETags. A rollback has no bytes, and demanding three
would refuse it whenever one holder was down, which is when it is most wanted. With one copy left, repair is already
under way and the rollback makes nothing worse.

`go test ./lab/e2e/sites -run AreLost` has the cases; all four failed before.

**Since then,** holders hash for a release, and a rollback is held to three copies: see [rollback-below-floor](bugs/rollback-below-floor.md).
