package peer

// KindLedgerReleased asks which of some versions have been released, for a box that has no room to follow the ledger.
const KindLedgerReleased Kind = 131
