# Keeping the riders' certificate off the publishers' name

## The problem

Any box can get the riders' key. Nothing refused a wildcard that also covered the name to which publishers send their tokens, so a stolen box could pose as a trusted one.
The boxes had no notion of that name.

## Options

These were compared by reasoning, and only the last two were built.

| the publishers' names are | why not |
| --- | --- |
| what a new setting says | It is empty by default, and so is no fix. |
| those at which a token has been taken | The first certificate is given before any token is sent. |
| those in the ordering box's own `--tls-cert` | Another trusted box may have others, and may be down. |
| those of trusted boxes that the riders' certificate does not spell out | It lets an exact name through, and the publishers' own certificate too. |
| **all those in any trusted box's `--tls-cert`,** listed in the ledger | It misses a trusted box that has only `--https`, and is reached by the wildcard. |
| **so, also, none that the riders' certificate covers** | Chosen with the one above. |

When the certificate comes first, its key can't be called back. Three answers were weighed:

- Refusing to start would stop the voters in an upgrade, and with them the command that mends it.
- Refusing the handshake would lock riders out of a name that is theirs too, and can give no reason.
- Refusing the token, with 403 and the reason, makes publishers leave the name. That was chosen. It is done in the exchange, which every port and protocol passes.

## What it costs, and leaves

A trusted box may no longer have a riders' name in its own files beside a network's certificate for it. One test did that, and now gives it a certificate of its own.
A network of trusted boxes only is exempt, so its first ordinary box can end publishing at a shared name.
A token that is refused has been sent already. The boxes can't know the names of a proxy in front of them, nor whether a replaced certificate was revoked.
