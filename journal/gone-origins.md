# What a bucket answers once its origin is gone

Taking the origin away is an entry, and it reroutes every URL to its key. An answer that rests on that has the entry's position: a 404 as its version, and an older
file or fallback as `Tidewater-Rerouted`, just as when a site's rules change. Tags and cookies keep it, so no box that still has the origin takes a client back. An answer to a query
outlasts the origin only while it updates its key's own fetched file (`Record.Updates`). Readers and the ledger's sweep go by that one test, so what is never served takes no room,
and whatever ends the listed file ends its answers. Aliases are hidden by the same code with an origin and without.

| option | verdict |
| --- | --- |
| Release every answer, as format 4 does. | `app.js?v=2` goes back to the build that was last fetched with no query. |
| Go on serving every answer. | No listing shows them, and [they hid later pages](bugs/gone-origins-query-hides-a-deployed-page.md). |
| Keep them all, and serve some. | It took a purge, a deletion and a rule for forgetting of their own. All three are gone. |
| Make the latest answer the key's version. | `times?stop=2` is not `times`. |
