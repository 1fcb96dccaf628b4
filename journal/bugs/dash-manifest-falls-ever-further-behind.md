# dash-manifest-falls-ever-further-behind: a live manifest lost a second in every two

**Found by** an independent check.

**Showed.** With ffmpeg's `-streaming 1 -http_persistent 1`, the manifest was 28 s old after 36 s.

**Cause.** It waited for segments that were still being encoded, and the next on its connection then waited for later ones.

**Fix.** A playlist is read, and waits for an unfinished upload only if it may list it. An upload that has outlasted one wait gets no other.

**Test.** `TestWhichNamesAPlaylistMayList`, `TestAManifestWaitsOnlyForAnUploadThatItListsAndForThatOnlyOnce`.

**Cost.** A playlist that is compressed, or over 256 KiB, still waits for every upload.
