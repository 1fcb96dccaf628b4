# The riders' certificate by ACME

## The problem

The steering guide needs a wildcard, a wildcard needs a DNS challenge, and the same guide delegates the zone to boxes that denied every TXT record.
certbot against Pebble failed. A box also could not speak HTTPS until someone had put a certificate on it.

## Choices

The alternatives were set aside by reasoning, and not built.

| question | chosen | not chosen |
| --- | --- | --- |
| library | acmez, whose only new dependency is x/crypto, and which calls back just before it asks for issuance | lego and certmagic bring DNS providers or storage of their own |
| who orders | any trusted box, in a turn claimed by compare-and-swap | the leader: a new one would know nothing of the last one's tries, and one with no route to the authority would fail for ever |
| challenge | DNS only. Every challenge name gives all pending records, so a name in another zone needs just a CNAME | HTTP as well: the library picks a type at random and orders again on failure, which spends validations that nobody has counted |
| when DNS has it | after 10 s, since by then a box has the entry or knows that it may be behind, and says SERVFAIL | asking the DNS boxes: nothing lists those that the Internet reaches |
| when to renew | after two thirds of its life | ARI, which would also bring news of an early revocation. It is not done |

## Staying within rate limits

A box can die at any step, so each step that an authority counts is recorded before it is taken, and counts as lost until shown otherwise.

- A try counts as failed from its claim. Four may fail in an hour, where Let's Encrypt allows five. Pauses grow from 10 s to 6 h.
- Asking for issuance spends one of three spare certificates, of which one comes back every 36 h. Let's Encrypt allows five, and one every 34 h.
  A certificate that was due and is installed gets its spare back. So a loop of lost certificates, or of `--renew`, stops short of the limit.
- A try that could not even sign in costs nothing, so it is not counted, and is repeated within 10 minutes, by another box first.
- Repeating the order ends the pause and keeps the counts, which are per authority and, for spares, per set of names.

Those limits are as we recall them. No real authority was contacted.

Success is not a second write. The entry that installs the certificate names its order, and the state is settled from that whenever it is read.

## A wrong first draft

A claim whose answer was lost was left to lapse, and so counted as a failed try. With one write in eight lost, as in the simulation, a few of
those in a row would have used up the hour's four. The box now looks whether the claim is its own.
