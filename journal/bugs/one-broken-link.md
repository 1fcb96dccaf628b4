# one-broken-link: two sites that could not reach each other had the same versions copied and deleted for ever

**Found by** the independent reviews of `903b918`.

**Showed.** With one link down among five sites, 24 idle versions caused some 70 copies and as many deletions in every 35 s.

**Cause.** A could not hear C, and recruited D. D heard all four, was the newest, and let its copy go. So A recruited again. The copy was made on one
box's view, and let go on another's.

**Fix.** Both now go by the same view: [a recruit asks the holders first](thief-fills-every-floor.md), and refuses a copy that it would let go. The
asker adds any unnamed holders that it can't hear, so this holds with no leader too. It stops after two refusals, and gets back what it had charged to
its pace. A recruit that is behind the same broken link makes the copy, and keeps it. No step of letting go has changed, so the Spin models stand.

**Test.** `TestOneBrokenLinkCopiesNothingAndHidesNoDeath` and the two after it in `internal/custody/repair`, which fail without the fix. The case
prints "it came to rest".

**Cost.** While the link is down, each end asks two boxes about each shared version every 30 s or so, within its pace, and shows those versions as
short. One more field in a request for a copy.

**Attack.** An independent check wiped a box, and killed one, beside a broken link. 300 versions were whole again within 60 s both times. With no leader
it found [broken-link-beside-a-death](broken-link-beside-a-death.md), which is fixed.
