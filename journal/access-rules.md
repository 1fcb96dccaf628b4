# Access rules in a deployed folder, and removed names in a rollback

**Problem.** A folder made for another host may hold a rule that keeps readers out. Netlify's `Basic-Auth` deployed with no warning: the
pages were public, and every reader was sent the password.

| option | verdict |
| --- | --- |
| Enforce it. | Rules hold only at host names, and the same files are at `/bucket/key` and in S3. Every box, a stolen one too, would have the password. |
| Warn, and go on. | Nobody reads a build server's warnings. |
| Leave the guarded files out. | A condition on a country or a cookie names no files. |
| **Fail the deploy, and point to private buckets.** | Chosen. The message never shows the rule's value. |

The command also reads other servers' files, such as `netlify.toml` and `.htaccess`. A search for known guards missed new forms four times,
so it [passes only what it knows to be harmless](bugs/deploy-publishes-what-an-unknown-guard-covers.md).

A release that an earlier build stored is read without the lines that are now refused. Dropping all its rules would have lost its security headers.

UTF-16 is refused with its file and line. Decoding it would have taken a new dependency.

## Rollback

A rollback brought back a file that `rm` had taken down. It could refuse until told what to do, but it is wanted in a hurry. So it goes on without
those names, and lists them. A deletion that only ends a dropped name's day is no takedown: it is a link, and a publisher's has an entry of its own.
