package object

// LostFound is the private bucket that has the uploads of unknown fate. Only the ledger puts anything in it.
// No other bucket can have its name, since a '+' is not allowed there.
const LostFound = "lost+found"

// lostFoundKeyBytes has room for any name, and for what an adoption adds to it.
const lostFoundKeyBytes = 2 * MaxKeyBytes

// CheckOwnBucket refuses to add to LostFound, to change its settings, or to let others read it.
func CheckOwnBucket(bucket string) error {
	if bucket == LostFound {
		return Refuse(Forbidden, "%s is the network's own: a publisher can only list, read and release what is in it", LostFound)
	}
	return nil
}
