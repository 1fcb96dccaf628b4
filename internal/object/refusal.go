package object

import (
	"errors"
	"fmt"
)

// A Reason is why a request was refused. Each frontend maps it to its own protocol, once.
type Reason uint8

// Every reason up to Unsatisfiable, and NoRoom, also promises that a write had no effect.
const (
	Malformed       Reason = iota + 1 // the request makes no sense
	Unauthenticated                   // no valid credentials
	Forbidden                         // valid credentials, but not for this
	NotFound                          // no such name or version
	ConditionFailed                   // a Condition did not hold
	TooLarge                          // over a size limit
	Unsatisfiable                     // a range outside the object
	NotNow                            // try again; a write may or may not have happened
	NoRoom                            // no three disks can take it, or its bucket's quota can't
	ServiceFailed                     // a service trapped or passed a limit, or an origin answered badly
	ServiceTimedOut                   // a service or an origin ran out of time
	Conflict                          // what a service read kept changing, so nothing was written
	KeyReused                         // an Idempotency-Key has been used for another request
)

// A Refusal is the explicit "no" that a client gets in place of bytes.
type Refusal struct {
	Reason Reason
	// Detail is for the person who reads it, and says what to do next where it can.
	Detail string
	// Version is the deletion's, when the name was deleted and Reason is NotFound or there is a Redirect.
	Version Version
	// Stale is set if the name may have been published since, for all that the box can tell.
	Stale bool
	// Later is set on a NotNow if the box's site-mates would do no better, so that the client waits
	// before it asks any. It is this box's own judgement, and does not travel between boxes.
	Later bool
	// Redirect is where the bucket's origin sends readers of the name. A frontend that can't pass it on goes by Reason.
	Redirect *Redirect
}

// A Redirect is an origin's answer that a name is somewhere else.
type Redirect struct {
	Status int `cbor:"1,keyasint"`
	// Location is as it goes in the header. If InBucket, it is relative to the top of the bucket, wherever that is served.
	Location string `cbor:"2,keyasint"`
	InBucket bool   `cbor:"3,keyasint,omitempty"`
}

func (r *Refusal) Error() string { return r.Detail }

// Refuse makes a Refusal.
func Refuse(reason Reason, format string, args ...any) error {
	return &Refusal{Reason: reason, Detail: fmt.Sprintf(format, args...)}
}

// RefuseUntilLater makes a NotNow that is Later.
func RefuseUntilLater(format string, args ...any) error {
	return &Refusal{Reason: NotNow, Detail: fmt.Sprintf(format, args...), Later: true}
}

// AsRefusal finds the Refusal in err. Any other failure is NotNow, which promises nothing.
func AsRefusal(err error) *Refusal {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal
	}
	return &Refusal{Reason: NotNow, Detail: err.Error()}
}
