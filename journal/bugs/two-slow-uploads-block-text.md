# two-slow-uploads-block-text: two slow uploads made every other bucket's large text 503

**Found by** the independent reviews of `903b918`.

**Showed.** Two uploads of text with no length passed 1 MB and trickled. Another bucket's script of 1.6 MB got 503, and
still did a minute after their token was revoked.

**Cause.** Each took 64 of the compressor's 128 MiB at once, for as long as its client liked, and whoever found none was
refused.

**Fix.** Memory is taken as the bytes come. A declared length is set aside for 10 s only. An upload that finds no memory
is published plain, and frees what it held as that goes. Variants are counted too, and nothing is kept in a buffer
that doubles.

**Test.** `TestSlowUploadsHoldUpNoOther` in `internal/api/compress`, which fails without the fix. The case prints "the other
bucket could publish".

**Cost.** Under such load a version of over 1 MiB may have no variants. Nor has one whose variant would be over 24 MiB.

**Attack.** An independent check imported text at five widths and sizes on real boxes, and found
[import-loses-variants](import-loses-variants.md).
