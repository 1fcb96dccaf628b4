package service

import "harborline.example/tidewater/internal/object"

// Once a call has sent a request that may have had an effect, such as a payment, it is not run again, and its writes are the only record of that.
// So it no longer rests on how it came: its host name, its site's rules, its link's expiry, or its bucket's being public.
// Only its token must last, since nothing takes effect after that has ended.

var errSentInDoubt = object.Refuse(object.NotNow, "the service sent a request that may have had an effect, and what it wrote was saved whole or not at all; "+
	"a retry may send that request again, unless it has the same Idempotency-Key and the writes were saved")

// noteSent comes before a run's request that may have an effect.
func (f *files) noteSent() {
	f.call.hasSent = true
	if f.transaction != nil {
		f.transaction.NoteSent()
	}
}

// afterSending gives the refusal of a call that has sent a request. Neither its status nor its words say that the call had no effect.
func afterSending(err error) error {
	refusal := object.AsRefusal(err)
	switch refusal.Reason {
	case object.Conflict, object.NoRoom, object.ServiceFailed, object.ServiceTimedOut: // these speak only of its writes
		return object.Refuse(refusal.Reason, "the service sent a request that may have had an effect, and then: %s", refusal.Detail)
	}
	return errSentInDoubt
}

// withheld gives what is said in place of a result that the client's box can't pass on.
func (r result) withheld(why error) error {
	if r.HasSent {
		return afterSending(why)
	}
	return why
}
