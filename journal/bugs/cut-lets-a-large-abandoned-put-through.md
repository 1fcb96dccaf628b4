# cut-lets-a-large-abandoned-put-through: a large put that was abandoned in a cut undid a later one

**Found by** an independent check of the fixes.

**Mended** in the mechanism of [k18-abandoned-put-undoes-a-later-one](k18-abandoned-put-undoes-a-later-one.md).
