# Riders on HTTP/2 in the lab

Every comparison had been over shared, warm, plain HTTP/1.1 connections, which no phone has. `--riders h2` gives each client
its own, by TLS 1.3 and HTTP/2. [The reference](../docs/reference/riders.md) says what it does.

## Choices

These were reasoned about, and not measured against each other.

- **Cookies alone keep a rider from going backwards.** Had it also sent `Tidewater-Min-Version`, a cookie that failed would never
  show. Its puts therefore go on its own connection too, so that it gets their cookies.
- **nginx before Varnish, and not hitch.** hitch passes HTTP/2 through, and Varnish keeps a thread for each such connection. A box
  here has at most 1,000 threads, and may have several thousand riders. The price is a second parse of each request.
- **One ticket key for all of a peer's boxes,** as an operator would have. That is better than Tidewater has.
- **X25519 alone.** Browsers also offer ML-KEM. Tidewater would take it and Debian's nginx can't, so they would do different work.
- **net/http's client, one `ClientConn` for each rider,** and not a client on bare frames. It adds hand-offs between goroutines
  that the player's lateness doesn't see, so the lab now also reports a long wait for its own threads.
- **A jar of the lab's own,** which is one string for each rider. `net/http/cookiejar` has no limit, where browsers keep 180.

conda-forge's nginx 1.31.1 was tried as the cache, for its faster AES. It has no `slice` module, and refused the configuration.
