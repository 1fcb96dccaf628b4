# get-replaces-a-link: `get` replaced a symbolic link, and left its file old

**Found by** an independent tester of the clients and connectors, by reading. It was then shown on real boxes.

**Showed.** After `get NAME LINK`, the link was a plain file, and the file that it had led to had its old bytes.

**Cause.** `Download` renamed a new file onto the path that it was given.

**Fix.** It follows links first, and refuses one that leads nowhere. The new file also gets the old one's permissions.

**Test.** `TestADownloadGoesThroughALinkAndKeepsPermissions` in `client`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester found chains of links, a link in a target folder and a link to nothing all right, on real
boxes. But the new file keeps the mode and not the owner, so `get` as root shuts the owner out of a file of mode 640. And
`get NAME /dev/stdout` replaces the file that standard output goes to.
