# download-opens-a-file-with-an-acl-to-its-group: `get` opened a file to its whole group

**Found by** an independent tester of the clients.

**Showed.** A file of mode 0600 with an ACL lost it, and its mask became the group's permission.

**Cause.** The download copied only the mode.

**Fix.** On Linux it copies the list too, or fails. The new file is its owner's alone until then.

**Test.** `TestADownloadKeepsItsFilesAccessControlList` in `client`.

**Cost.** None.
