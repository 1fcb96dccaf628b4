# Making sure of all of a large version

## The problem

Promise 2 says that a box which suspects a cut, or has had no sign of the holders for 8 s, makes sure of the rest before it begins. A large read made one search
for each of its next 32 parts, so it could break off at the 33rd. Reading the code showed a second gap: for later parts, having no sign was not counted as doubt.
S3's ranges could not fall back, since nothing could vouch for a whole large version. And an excerpt had only a version's last 64 parts, so a later box could not serve it.

## Finding the parts

| option | verdict |
| --- | --- |
| a search for each part | At least one question a part, so thousands for each seek. Not built. |
| asking only whether each copyset's boxes answer | A box that came back empty answers too. Not built. |
| **one search that needs all of its wants** | A box is asked once about all that it may have. A test allows 12 questions for 1,045 parts on six boxes. |

It asks the site, then one holder of each part, preferring those it has chosen already, and only then everyone. What is left is sought singly, by the usual rules, so
only those conclude that a part is out of reach. All this runs beside the first fetch. A part that was found counts as a sign for 8 s.

The cost was not measured. Each read now looks up every part that it needs.
A box with no sign of the holders waits for its slowest question before the first byte, and in a large network may dial one box for each part.

## A late box

A version's part records can pass a message's megabyte, and an excerpt is renewed every 3.5 s over a link that is probably thin. So sending them all was ruled out.
An excerpt now has none. A read asks for the pages of 256 that it lacks, which costs it a round trip for each. They are shared down the tree, and synced and forgotten
as other news is, so a cut and a restart take none back. A page carries its version's root and list, since voters that are put back give numbers again.

## Tests that changed

Two were about the 64 parts.

## What was undone

For a time S3's ranges fell back to an older version unless every part was in reach. [An independent check](audits/the-last-mends.md) then saw an unsigned download get the new version's bytes before a cut, and the
older one's after it, all with 206. Such a tool checks nothing, and a large download lasts minutes. A refusal is better, so those ranges again get no stand-in, and each makes sure only of its own parts.
