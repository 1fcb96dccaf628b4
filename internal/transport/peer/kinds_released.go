package peer

// KindLedgerErased asks which of some versions have been erased, for a box that has no room to follow the ledger.
const KindLedgerErased Kind = 131
