# partial-instead-of-refusal: a cut-off box said 200, and sent only the start

**Found by** the independent reviews of `903b918`.

**Showed.** Twelve seconds into a cut, a box that had the start of a clip answered 200 and sent 256 KB of 8 MB, at every try. Five more bugs
had the same root, and have files that point here.

**Cause.** The choice of what to serve knew less than the fetch, and was made in three places. One made sure of the last bytes, but only if
there was an older version. One tried two encodings. One searched older versions. None asked every box that the fetch could have used, and
none told the fetch what it had found.

**Fix.** A read has one list of choices (`internal/read/choices.go`): each version that its client may have, in each encoding, decoded if
need be. It tries the first, and a box that is not fresh, or suspects all the holders, first makes sure that all of it is in reach. If it is
not, one search covers the rest of the list, and the fetch is given the boxes that it found. The search adds up parts from any box, hears of
the neighbours' copies from each piece's lead, and asks the rest of its site before it gives up.

**Test.** `TestACutOffBoxWithOnlyTheStartOfAClipRefusesIt` in `internal/read/delivery`, which fails without the fix. The case prints
"refused".

**Cost.** While a box is not fresh, a miss of over 64 KB takes a second round trip. A player in a cut gets 503 for a whole clip whose start
is there, and must ask for a range. An answer to a search has one more field. A cut that the box has yet to notice can still break a
transfer off, as the contract allows.

**Attack.** An independent tester cut off a site of three real boxes that held 36 names in up to three versions, whole, in part, or in one encoding
only, and restarted it in the cut. Of 1,296 reads (whole, ranges, `HEAD`, compressed and plain), none was refused, broken off, or older than the
newest that was whole in the site.
