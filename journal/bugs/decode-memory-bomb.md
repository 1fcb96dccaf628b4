# decode-memory-bomb: 31 MB from a stolen box took a voter to 2.8 GB

**Found by** the independent reviews of `903b918`.

**Showed.** A stolen box sent lists of 131,072 empty elements, of `KindNamings` or `KindHave`. Three voters ran out of memory, so it could
not be revoked.

**Cause.** An empty element is one byte of CBOR and up to hundreds in memory, and admission counted only the bytes on the wire. Nine places
called the CBOR library themselves.

**Fix.** Package `wire` alone decodes what another box sends, and prices it first: it walks the message beside the Go type, allocating
nothing. A message or an answer whose lists and maps would take over 256 KiB and 8 times its own size is refused. What a question does grow
to is added to its sender's 32 MiB until its handler returns. No kind has a setting, so a new kind is safe as it stands. What a box has
stored, or the ledger has committed, is decoded without the bound, since to refuse it would split the ledger. The hand-written formats
(gossip, handovers, runs of chunks) already bound their counts.

**Test.** `TestAMessageThatWouldSwellIsRefusedBeforeItDoes` and `TestWhatAQuestionGrowsToCountsAgainstItsSender` in
`internal/transport/peer/wire`, and `TestABoxsMessagesAreCountedAtTheSizeThatTheyGrowTo` in `internal/transport/mesh`, which fail without
the fix. `TestWhatOtherBoxesSendIsDecodedOnlyWithinBounds` in `lab/layers` fails for any code that goes round it. The leader's peak in the case is 66 MB, and 64 MB with `VIA=have`.

**Cost.** One more pass over each message, which skips its strings. Tags and open-ended lengths, which no box sends, are now refused.

**Attack.** An independent check listed every type that `wire` decodes, answers too, and set each list's price against its shortest honest
element. It then decoded the densest: a deploy of 20,000 files, 4,000 announcements, a full listing, and maps and a report of 4,000 boxes.
None was refused. The first test fails with the bound taken out. Raft's messages are not priced, but only a trusted box's are decoded.
