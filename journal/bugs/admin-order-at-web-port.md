# admin-order-at-web-port: at the wrong port, `revoke` revoked nothing, and `certificate` published the private key

**Found by** the independent reviews of `903b918`.

**Showed.** With the HTTP port as the admin URL, `revoke` and `token revoke` said "revoked", and `certificate` made the
riders' key a public object.

**Cause.** `v1` is a good name for a bucket, so the orders were good writes, and the commands took any 2xx for done.

**Fix.** A command sends no order until the URL has answered `/healthz` as an admin port does, and takes no object for an
answer. For curl, the HTTP port refuses an admin token's write that is an order to the letter, unless it deletes an object
that exists.

**Test.** `TestNoOrderIsSentToThePortForObjects` in `internal/cli` and
`TestAnOrderAtThePortForObjectsIsRefusedAndPublishesNothing` in `internal/frontend/web`, which fail without the fix. The
case prints "each order was carried out, or refused".

**Cost.** A round trip for each order. Objects called `v1/certificate` and `v1/retention/X` take a publisher's token, or S3.

**Attack.** An independent check compared the HTTP port's list of orders with the admin port's, and found two newer ones
missing: by curl, the ending of a join token got 204 and ended nothing, and a box's disk allowance became an object. Both are
now refused, and the test has them.
