# What a token leaves behind

**The problem.** Three independent checks each found something that outlived a revocation: a token, a staged file's
headers, and an abort that a box went on asking for as itself.

## Tokens that it made

| option | result |
| --- | --- |
| Revoke each, one entry at a time. | A thief's tokens can make others as fast as they are ended, and a box that dies leaves the rest. |
| Have the revocation's entry mark them all. | Unbounded work in one entry, and no help in format 6. |
| **A grant names its maker, and is revoked if any behind it is.** | Chosen. One entry ends them all, and doors honour it in format 6. A request reads one more setting for each maker, and a line has at most 16. |

The first guess was to end every one. That ends the new admin token in the usual way of replacing an old one. So the
token that gives the order is first moved into its maker's place. A token that would end the last lasting admin with
itself is refused. Exempting the first token was refused too: it is the likeliest to leak.

A thief's token can be spared in the same way, by revoking the leaked one first. Ending it at the operator's own
revocation would also end a true successor whenever an order is given again, as after a recovery. So that order fails, and names it.

The first build forgot 0.4.0, whose revocation spares nobody, and [locked an operator out](bugs/replacing-the-admin-token-in-an-upgrade-ends-both.md).

## Files and uploads

Naming every header in a manifest would change what 0.4.0's clients send. So a staged file says whose it is, and is
passed over once that token has ended. One that readers already have is not, or each deploy by a new token would send
the whole site. A multipart upload's plan had its token already.

A revocation that commits between a deploy's check and its entry is not seen. That is as if the deploy had come first.
