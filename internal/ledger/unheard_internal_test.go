package ledger

// AskErased is what a box whose disk is full asks the leader.
var AskErased = (*Ledger).askErased
