# prometheus-sends-its-token-in-the-clear-behind-a-proxy: boxes that were found by HTTPS were scraped by HTTP

**Found by** an independent review of the design.

**Showed.** Behind a proxy that ends TLS, every scrape failed, and carried the observer's token unencrypted.

**Cause.** The job named no scheme, and a box names one only for its own TLS.

**Fix.** `deploy/prometheus.yml` says `scheme: https`.

**Test.** `TestPrometheusScrapesByTheSchemeThatItDiscoversBy`.

**Cost.** Settings that were copied from 0.4.0 need the line.
