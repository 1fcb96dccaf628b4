package catalog

import (
	"bytes"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// What an entry does can change only with the ledger's format, since every box replays it. These reasons to refuse a request are
// the leader's to test instead. It takes rival requests one at a time, and puts in the place of one that fails an entry which is always refused.

// A Premise is what a request's proposer saw, and relies on. The zero Premise always holds.
type Premise struct {
	// Release, unless zero, is the present release of the bucket named by the command's Key.
	Release object.Version `cbor:"1,keyasint,omitempty"`
	// Setting, unless empty, has Value, or is absent if that is empty.
	Setting string `cbor:"2,keyasint,omitempty"`
	Value   []byte `cbor:"3,keyasint,omitempty"`
	// Revocations, unless nil, is how many boxes have been revoked.
	Revocations *int `cbor:"4,keyasint,omitempty"`
}

// Subject names what Vet reads for a request, or is empty if the leader need not pass it through Vet.
// Requests of one subject must be vetted in turn.
func (c Command) Subject() string {
	switch {
	case c.Premise.Setting != "":
		return "settings"
	case c.Premise.Revocations != nil:
		return "revocations"
	case c.isRelease() || c.Op == OpConfigure && c.Bucket.ExpireAfterMs != nil:
		return "bucket " + c.Key
	case c.usesToken():
		return "token " + c.Admission.Token
	case c.Op == OpUninvite: // so that no box joins once this has been acknowledged
		return "token " + c.Key
	}
	return ""
}

// usesToken reports whether a command admits a box by a join token.
func (c Command) usesToken() bool { return c.Op == OpEnrol && c.Admission.Token != "" }

// isRelease reports whether a command is a deploy or a rollback.
func (c Command) isRelease() bool { return c.Op == OpDeploy || c.Op == OpRollback || c.Op == OpRelease }

// Vet gives the entry that is to stand for a request. The catalogue must have every earlier request of its subject.
func (c *Catalog) Vet(request Command) Command {
	var veto object.Reason
	c.store.View(func(v *tables.View) { veto = vetoOf(v, mirrorOf(v).bucket(request.Key), request) })
	if seen := request.Premise.Revocations; seen != nil && *seen != c.Revocations() {
		veto = object.ConditionFailed
	}
	if veto == 0 {
		request.Premise = Premise{}
		return request
	}
	return request.Vetoed(veto)
}

// Vetoed gives the entry that stands for a request which the leader refuses.
// It has the request's identity, so if an earlier try is in the log, that one stands, and no later one can.
func (c Command) Vetoed(reason object.Reason) Command {
	return Command{Op: OpPublish, ID: c.ID, Until: c.Until, Record: object.Record{Name: "-"}, Condition: object.Never(), Veto: reason}
}

// CalledOff gives what a box proposes in place of a request that it has given up on. It is as Vetoed, but passes every build's Check.
func (c Command) CalledOff() Command {
	nothing := object.Record{Name: "ledger/called-off", Upload: object.UploadID(c.Request())}
	return Command{Op: OpPublish, Until: c.Until, Record: nothing, Condition: object.Never()}
}

// VetTogether is Vet for the first of some requests, and for as many more as have a verdict that no order among them would change.
// Those are joins, which come by the thousand.
func (c *Catalog) VetTogether(requests []Command) (entries []Command) {
	for earlier, request := range requests {
		if earlier > 0 && !(requests[0].usesToken() && c.canJoinBeside(request, earlier)) {
			break
		}
		entries = append(entries, c.Vet(request))
	}
	return entries
}

// canJoinBeside reports whether a request is a join whose token is spent already, or has room for it after some others.
func (c *Catalog) canJoinBeside(request Command, others int) bool {
	if !request.usesToken() {
		return false
	}
	var use tokenUse
	c.store.View(func(v *tables.View) { use, _ = get[tokenUse](v, joinTokens, request.Admission.Token) })
	limit := request.Admission.Boxes
	isSpent := use.Ended || limit > 0 && use.Admitted >= limit
	return isSpent || limit == 0 || use.Admitted+others < limit
}

func vetoOf(v *tables.View, bucket object.Bucket, c Command) object.Reason {
	if p := c.Premise; p.Setting != "" && !bytes.Equal(v.Get(settings, p.Setting), p.Value) {
		return object.ConditionFailed
	}
	if c.usesToken() && isUninvited(v, c) {
		return object.Unauthenticated
	}
	if !c.isRelease() {
		return 0
	}
	was, _ := get[history](v, releases, c.Key)
	if _, repeat := was.releaseOf(string(c.Value)); repeat {
		return 0
	}
	if c.Premise.Release != 0 && c.Premise.Release != bucket.Release {
		return object.NotNow
	}
	if outgrowsQuota(v, bucket, c) {
		return object.NoRoom
	}
	return 0
}

// outgrowsQuota reports whether a release would leave its bucket more links than its quota has room for records.
// A link has no bytes, but every box keeps it. They are counted apart, so that a bucket which is full can still be rolled back.
func outgrowsQuota(v *tables.View, bucket object.Bucket, c Command) bool {
	quota := bucket.Quota(c.DefaultQuota)
	if quota == 0 {
		return false
	}
	added := linksOf(v, &bucket, &c)
	u, _ := get[Usage](v, usages, c.Key)
	return added > 0 && u.Links+added > quota/leastBytes
}
