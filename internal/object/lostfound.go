package object

import "fmt"

// LostFound is the private bucket that has the uploads of unknown fate. Only the ledger puts anything in it.
// No other bucket can have its name, since a '+' is not allowed there.
const LostFound = "lost+found"

// AnswersKey is the key of the staged versions that have a bucket's saved answers to calls. Nothing can be read there.
// Their receipts refer to them, so they wait for no release, and are never put in LostFound for that.
const AnswersKey = ".answers"

// AnswersPastQuota is how far those may take a bucket past its quota, from the ledger's format 6,
// so that a call which only removes files is not refused. It is 4,096 small ones in their hour.
const AnswersPastQuota = 1 << 20

// lostFoundKeyBytes has room for any name, and for what an adoption adds to it.
const lostFoundKeyBytes = 2 * MaxKeyBytes

// CheckOwnBucket refuses to add to LostFound, to change its settings, or to let others read it.
func CheckOwnBucket(bucket string) error {
	if bucket == LostFound {
		return Refuse(Forbidden, "%s is the network's own: a publisher can only list, read and erase what is in it", LostFound)
	}
	return nil
}

// LostFoundName is "lost+found/PATH@POSITION-ID": what an upload was meant for, how far its
// publisher's ledger had got, and the end of its id. The position does not order a name's uploads.
// A part's ends in ".of-STAGING" if that is known, so that no two uploads' parts are joined.
func LostFoundName(path string, position Version, upload UploadID, partOf StagingID) Name {
	const idBytes = 4
	name := fmt.Sprintf("%s/%s@%d-%x", LostFound, path, position, upload[len(upload)-idBytes:])
	if partOf != "" {
		name += ".of-" + string(partOf[:min(len(partOf), 2*idBytes)])
	}
	if upload.IsEncoded() {
		name += ".compressed"
	}
	return Name(name)
}
