# js-watches-fill-the-browsers-connections: a page with many watches heard of versions late, and its reads waited

**Found by** an independent tester of the clients and connectors.

**Showed.** Without HTTPS, a page that watched 12 to 60 names heard of a version after up to 10 s, and each `get` took 4 to 5 s.

**Cause.** Each watch had a request held for 4 s, and a browser opens six connections to a host.

**Fix.** There, three of a client's watches are held at once. The rest look once a second.

**Test.** "a page's watches leave it connections for its reads" in `client/js` fails without the fix. In the case, news now comes in under a second, and a `get` takes 10 ms.

**Cost.** Those other watches hear up to a second later, and make a request each second. Several clients or tabs still share the six.

**Attack.** An independent check watched 60 names in Chromium, at real boxes. News came within a second, for names that didn't exist yet, and with the first box paused. The test fails with the fix undone.
It found a bug that the fix had caused, `js-fourth-watch-stays-at-a-cut-off-box`: a watch that was not held never left a box that was cut off.
