# Where a site's paths lead

A path was taken for exactly one key, so a static export's `/about` got the home page. And each path had four positions in the cookie, for its
host name, its rule, the fallback and the index. Finding the rule's meant parsing up to 32 earlier `_redirects`, and dead links filled the cookie.
`internal/frontend/web/site` now resolves a path as a pure function, and a site has one number.

## The number

| option | |
| --- | --- |
| A position for each path | The fewest refusals, until 1,000 dead links raised every cell. |
| The release's number, for every answer | Each deploy would change the `ETag` of files that it left alone. |
| The last change of host name, rules, index or fallback, holding back every path | Built first. One 404 then had a cut-off box refuse the site's unchanged files. |
| **The same, but a file at its own path is not held back** | Chosen. Whatever can take such a file's place is noted by its name, its release or the host name. |

It costs refusals: a box that has missed a change refuses that client all the site's folders, fallbacks and 404s. And a change of the fallback or the index changes every older file's tag, once.

## Clean URLs

They follow Netlify and Cloudflare Pages, as their users report them; neither was tried. We differ in not redirecting `/about.html`, which must stay that key.

- Asking the leader whether `about` exists, as a fallback does, would put a round trip on every page. A page goes by the catalogue, like any other read.
- A dropped `help.html` can be read for a day, and would have hidden a new `help/index.html`. Taking the newer version would flip a site that has both whenever one changed. So the box looks at the release's list of files.
- A rule such as `/help/ /help 301` would loop with our own redirect, so the page is then served in place.
- A box that is catching up borrows a record for each name that a path passes over, and no longer for just one.

## Clients

Our clients send their last `ETag` beside the number, which an earlier box still needs. They take a lower version only with a later site's number, from a box that
was in touch or had been sent that tag. Anything else may be an old version in a cut.

`Tidewater-Rerouted` stays for clients that have only a number, but no longer covers an old fallback that is served in a cut: such a client is refused there.
