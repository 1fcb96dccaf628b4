# Writes that their clients mark

## The problem

A proxy does two things that a box can't see. It repeats a write whose answer was lost: behind nginx, 2 of 511 writes under random faults were saved and called refused.
And it passes on a write whose client has left, which then [undoes a later one](bugs/proxy-hides-an-abandoned-write.md). The box gets the bytes that a waiting rival would send, so only the client can say more.

## What was built

Each write has a random ID, and names the client's earlier writes of that name that ended in doubt. The ledger's gate refuses an ID that has an outcome.
An entry that takes effect, or records a box's refusal, leaves its own outcome, and a refusal for each write that it names. The rows share the table and the lapse of services' receipts.

- **A repeat is found among the refusals.** It runs like any write, the ledger or an early test refuses it, and the frontend then looks for the first outcome. So a first try pays for no look of its own.
- **An early refusal is recorded too.** Otherwise one try gets 412, the name changes, and the try that the proxy had held takes effect.
- **The outcome has the reason.** At first it had only a position, and the repeat of a write that had got 412 got 409.
- **Only a box's last word is a refusal.** At first the ledger's own was too. But the deletion of an origin's file that is kept only by its queries is proposed again after a 412, and was then refused as a repeat.
- **A repeat waits for a trusted copy.** At first it was answered from the outcome alone, though the first try makes that copy after its commit, and may have died. An independent tester found both.
- **The commands note a write in a locked file.** Each is a process of its own, and may be killed. A note that is not locked is of a write that was given up.
- **An order for many names first has each write in doubt refused,** by `POST /-/give-up/`. So a note has its write's name, box and token's hash: one folder serves every network, and no network is told another's names.

## Rivals, weighed and not built

| design | why not |
| --- | --- |
| A writer's ID and a count; a lower count never follows a higher. | A `Client` may have 256 writes of one name in line, all awaited. Any that is overtaken must be sent again, and then overtakes the others. |
| The client sends a fence, and sends its write again if that is too old. | It would guard against any later writer. But it needs a round trip before the first write, and a long upload never wins against frequent short ones. |
| An S3 write is fenced by its signed date. | That is the client's clock, to the second, and may be 15 minutes slow. Such a client could never replace a name that is written more often. To compare only one key's dates is no better, since machines share keys. A fast clock fences nothing. |
| A write is given up by a `DELETE` with its ID and an `If-Match` that can't hold. | It needs no new path. But behind a proxy that drops `If-Match` it deletes the name. |
| A deploy lists the IDs that it gives up. | One entry would have to hold any number, and `rm --prefix` may have nothing to write. |
| The ID is kept in the record. | It would last for good, and go with an erased version. A refusal has no record. |

## What is left

A write that a proxy holds can still undo *another* client's later write, unless it has `If-Match`. So can a deploy's last step, which has no mark, even its own user's. S3 tools and curl send no mark.
The AWS SDKs send one `amz-sdk-invocation-id` with all tries of an operation, which could serve as the ID. That was not tried.
