# revocation-takes-the-last-kept-copy: an unforced revocation took a version's last kept copy

**Found by** an independent tester of the core.

**Mended** in the mechanism of [revoke-takes-the-last-kept-copies](revoke-takes-the-last-kept-copies.md).
