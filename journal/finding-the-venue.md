# Sending a rider to its venue from outside

A phone with encrypted DNS never asks the venue's resolver. A central box answered it with the central site's addresses, private or not.

| question | chosen | the rival |
| --- | --- | --- |
| Does a client subnet that contains a venue's address match it? | No: it must lie wholly in the venue's range. The scope is then 32, to say that more bits would have mattered. | To match the /24 would steer phones with no setting. It would also give up to 253 neighbours addresses that they can't reach. |
| How does a central box know which of a venue's boxes are ready? | It asks two of them for their own list, at most twice a second, and only while riders ask. | To ask each box is 4,000 questions a second for a box that answers for all venues. The price is that a stolen informant can misname its site-mates. |
| Whose word gives an address to a site? | An operator's or the leader's, before a box's own, which counts only for a public address. | With private ones, a thief could name another venue's resolver, and be sent all of its riders. |
| How long is a negative answer kept? | Not at all, if another rider or moment could get a different one. | Resolvers share negative answers among all subnets. |

Putting the venue first in `/-/boxes` changed nothing at first, since both clients kept to the box that they were given until it failed. They now move on `Tidewater-Nearer`.

`lab/e2e/delegation` has unbound follow a delegation from behind a real NAT, with strict name minimisation, and checks EDNS, truncation and TCP with dig. No public resolver or phone was tried.
