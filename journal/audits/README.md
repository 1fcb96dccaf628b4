# Audits

Independent checks of the promises, and of changes to the tests. Each describes the commit that it names, failures included. How the checks
were designed is in [the journal](../README.md#checking-the-promises).

- [outside-check](outside-check.md): the runs of [lab/promises](../../lab/promises/README.md), and what they found
- [closing-audit](closing-audit.md): an earlier independent check of every promise
- [earlier-audits](earlier-audits.md): the checks before it, their failures, and what became of those bugs
- [changed-tests](changed-tests.md): whether tests that were changed are as strict as before
- [changed-tests-histories](changed-tests-histories.md): the same, for histories, the store and join tokens
- [changed-tests-catalogue](changed-tests-catalogue.md): the same for the catalogue's
