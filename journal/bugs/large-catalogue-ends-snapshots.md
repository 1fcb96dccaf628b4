# large-catalogue-ends-snapshots: at about 4 GB no box could join or refill its disk

**Found by** the independent reviews of `903b918`.

**Showed.** With pages shrunk so that a small catalogue had 34,000, a wiped box was never sent one.

**Cause.** The manifest named every page, and was one message of at most 1 MiB.

**Fix.** Beyond 16,384 pages their hashes go into lists, which are pages themselves, and the signed manifest names the
lists. A box fetches them before it offers the manifest to others. The next wall is at 15 TB.

**Test.** Since [the store became its own snapshot](../catalogue-store.md) every manifest names lists, so every test of snapshots goes through them. The case prints that the wiped box has had 17,846 of 34,113 pages, as its control does.

**Cost.** One more field in the manifest. A box of an earlier build can't take or pass on a snapshot of over 2 GB from
an upgraded one: it finds the signature wrong.

**Attack.** An independent check read for a way to forge a manifest's pages or lists, and found none. Snapshots of a few pages passed both
ways between real boxes of this build and an earlier one. The test fails with the fix taken out. The case passes, but doesn't wait for the
last page.
