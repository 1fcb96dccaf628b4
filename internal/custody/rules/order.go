package rules

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// creditShare is the part of a disk, as one in so many, that copies made on any one box's word alone may take.
const creditShare = 10

// An Order is one box's request that another make a floor copy, and what that other has found out for itself.
type Order struct {
	Asker, Recruit roster.Box
	Names          []roster.Box
	Lineages       object.Lineages
	// Reports are the answers of the asker, the named, and any others that the asker counts on.
	Reports []Report
}

// A Verdict says on what terms an Order is carried out.
type Verdict uint8

const (
	// Needed: the floor is short, and the ledger names the asker or the recruit for it.
	Needed Verdict = iota
	// OnCredit: only the asker's word says that the copy will stay. It is a move, or a repair among boxes that have no name.
	OnCredit
	// Needless: the recruit hears a whole floor, so it would only let the copy go again.
	// The asker is lying, or can't reach a holder that others can.
	Needless
)

// Verdict judges an order. A named asker is taken to have its copy whatever it says, or it could make any of its versions seem short.
func (o Order) Verdict() Verdict {
	askerNamed := slices.Contains(o.Names, o.Asker)
	recruitNamed := slices.Contains(o.Names, o.Recruit)
	var holders []roster.Member
	askerLeaving := false
	counted, _ := OnePerBranch(o.Reports, o.Names, o.Lineages, o.Asker)
	for _, r := range counted {
		if r.CopyState.Has() || r.Box == o.Asker && askerNamed {
			holders = append(holders, r.Member)
		}
		if r.Box == o.Asker {
			askerLeaving = r.CopyState == Leaving
		}
	}
	// A move's destination is named first, but may not have heard that yet.
	isMove := askerNamed && (recruitNamed || askerLeaving)
	switch whole := Whole(holders); {
	case whole && !isMove:
		return Needless
	case whole || !askerNamed && !recruitNamed:
		return OnCredit
	}
	return Needed
}

// HasCredit reports whether a box that has so many bytes on credit with another may have one more copy made there. The first always fits.
func HasCredit(owedBytes, bytes, limitBytes int64) bool {
	return owedBytes == 0 || owedBytes+bytes <= limitBytes/creditShare
}
