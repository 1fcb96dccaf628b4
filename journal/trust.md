# Trust, and joining

The problem: most boxes can be carried off, and yet a new box should join through any other with one address and one
token. [docs/SECURITY.md](../docs/SECURITY.md) is the result. The choices below were reasoned about, and then attacked
in tests.

## Where the authority's key lives

| option | for | against |
| --- | --- | --- |
| offline, with the operator | a stolen trusted box can't certify | nothing joins or renews without a person, for 4,000 boxes |
| an intermediate for each trusted box | one can be revoked alone | a longer chain in every handshake; revoking it orphans the boxes that it certified |
| **on every trusted box** | any of them admits and renews; a seal on the ledger is 64 bytes, with no certificate to pass around | a stolen trusted box is fatal |

A trusted box can already sign the ledger, and holds the secret behind every S3 key, so its theft was fatal under the
other options too. We did write the ledger's seals both ways. With a key for each box, the ledger needed a store of
signers' certificates and a way to fetch unknown ones, and that was deleted. Changing a running network's authority is
the largest thing missing.

## Joining through a box that may be stolen

The obvious way is for the first box to forward the request. But then it sees the token, and for a trusted newcomer the
authority's key. So it only refers. The token carries the hash of the authority's certificate, and the newcomer shows it
only to a box whose certificate says "trusted". The price is that a newcomer must be able to reach a trusted box itself.

Tokens are checked by an HMAC and stored nowhere, so they can be made while the network is down, and 500 boxes can share
one. They can't be revoked, so they last an hour by default.

Working through what a token's bearer could do turned up two holes before there was code to test:

- It could ask for an existing box's name. So the ledger ties each name to one key. The box saves its key before it
  asks, so a lost answer can still be asked for again.
- It could then quote that box's *public* key, and rewrite the box's address. So an application is signed, over a value
  that only this TLS connection has.

## The first box, with an empty disk

The first box must found the ledger once, and never again, or version numbers would be given twice. An empty data
directory can't tell the two cases apart. The mark is therefore among the credentials, and is cleared after the founding
is on disk but before the ledger runs.

## The siege

`TIDEWATER_SIEGE=40s go test -run Stolen -v ./internal/box` runs whole boxes, lets an ordinary one take its share of
floor copies, and then hands its key to a thief. Random bytes would die in the decoders. So the thief passes each
request that it gets to an honest box, changes one field of the real answer, and also sends spoilt copies of the
requests that it has overheard. It finds the kinds of message by asking, so a new kind is covered without anyone
remembering to. Lying *answers* matter most: a panic in a handler is caught, but a panic in a caller is not.

One run: 147,729 messages of 35 kinds, and 4,582 lies. No panic, and no wrong byte in 3,880 reads. 106 of them were
404s, which is allowed: the test reads at every box the instant that a publish is acknowledged. Two more runs of 45 s,
one with the race detector, were also clean.

A test that finds nothing has to be shown able to. I broke the product four ways:

| sabotage | caught? |
| --- | --- |
| chunks are not hashed | yes: wrong bytes were served |
| the ledger ignores the proposer's role | yes |
| a request for chunks is not checked for length | yes: a handler panicked |
| signatures on the ledger are not checked | **no** |

My first test for the fourth renamed an object in the ledger that the thief passed on, and it also passed with
signatures off: the hash chain rejected the change before the signature was looked at. A real thief would mend the
hashes. Now ours does, and with signatures off the victim serves the forged name.

The thief is random and unseeded, and it overhears only the kinds that are sent to an ordinary box. For the rest it
sends invented CBOR, which reaches less far.

## Strangers on the peer port

At first, unfinished handshakes and joining boxes shared 256 places, and a full house stopped accepting. So 256 silent
connections could keep every real box out. Worse, joining boxes wait on the ledger, so a crowd of them could keep out
the voter that the ledger was waiting for. Now they are counted apart, and a handshake that has had a second gives way.
`TestConnectionsLeftHangingDoNotKeepABoxOut` fails without that.

## Setting up by hand

Following our own messages as a new operator would found three faults. The `serve` command that `init` suggested failed,
for want of `--advertise`. A `--join` with no port was retried for five minutes instead of being refused. And a revoked
box made a whole handshake with every other box each second, for ever; it now waits 15 s after a refusal.
