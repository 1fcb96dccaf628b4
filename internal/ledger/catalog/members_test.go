package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// applyOne vets and applies one request, and returns why it was refused, or zero.
func applyOne(c *Catalog, command Command) object.Reason {
	command.ID = NewRequestID()
	c.Apply([]chain.Entry{{Position: c.Position() + 1, Command: wire.Encode(c.Vet(command))}}, func(Change) {})
	result, _ := c.Result(0, command.Request())
	return result.Refused
}

func TestAJoinTokenIsCountedAndCanBeEnded(t *testing.T) {
	c := open(t)
	join := func(box roster.Box, a roster.Admission) Command {
		return Command{Op: OpEnrol, Member: roster.Member{Box: box}, Admission: a}
	}
	pair := roster.Admission{Token: "pair", Boxes: 2}
	site := roster.Admission{Token: "site"}
	mislaid := roster.Admission{Token: "mislaid"}
	for _, step := range []struct {
		what    string
		command Command
		want    object.Reason
	}{
		{what: "the first of two", command: join("a", pair), want: 0},
		{what: "the same again, as after a lost answer", command: join("a", pair), want: 0},
		{what: "the second", command: join("b", pair), want: 0},
		{what: "the second again", command: join("b", pair), want: 0},
		{what: "a third", command: join("c", pair), want: object.Unauthenticated},
		{what: "one leaves", command: Command{Op: OpRemove, Member: roster.Member{Box: "b"}}, want: 0},
		{what: "and would be a third", command: join("b", pair), want: object.Unauthenticated},

		{what: "a box that will be stolen", command: join("stolen", site), want: 0},
		{what: "it announces itself", command: Command{Op: OpAnnounce, Member: roster.Member{Box: "stolen"}, Admission: pair}, want: 0},
		{what: "it is revoked", command: Command{Op: OpRevoke, Member: roster.Member{Box: "stolen"}}, want: 0},
		{what: "the token that was left on it", command: join("clone", site), want: object.Unauthenticated},

		{what: "another token", command: join("d", mislaid), want: 0},
		{what: "it is ended", command: Command{Op: OpUninvite, Key: mislaid.Token}, want: 0},
		{what: "and admits no more", command: join("e", mislaid), want: object.Unauthenticated},
	} {
		if got := applyOne(c, step.command); got != step.want {
			t.Errorf("%s: refused for %v, not %v", step.what, got, step.want)
		}
	}
	if members := c.Roster().Members(); len(members) != 2 {
		t.Errorf("the members are %v, not a and d", members)
	}
}

func TestRevokingABoxWhoseJoinWasGivenUpEndsEveryTokenThatItCouldHaveComeBy(t *testing.T) {
	const revokedAt = 1000
	c := open(t)
	join := func(box roster.Box, madeUnix int64) Command {
		return Command{Op: OpEnrol, Member: roster.Member{Box: box}, Admission: roster.Admission{Token: string(box), AnyName: true, MadeUnix: madeUnix}}
	}
	revoke := func(box roster.Box) Command {
		return Command{Op: OpRevoke, Member: roster.Member{Box: box}, Record: object.Record{PublishedUnixMs: revokedAt * 1000}}
	}
	for _, step := range []struct {
		what    string
		command Command
		want    object.Reason
	}{
		{what: "the first box needs no token", command: Command{Op: OpAnnounce, Member: roster.Member{Box: "first"}}},
		{what: "a recovery", command: Command{Op: OpFound}},
		{what: "the first box is revoked", command: revoke("first")},
		{what: "which ends no token", command: join("a", revokedAt-1)},
		{what: "a box whose join was given up comes back", command: Command{Op: OpAnnounce, Member: roster.Member{Box: "stolen"}}},
		{what: "and restarts", command: Command{Op: OpAnnounce, Member: roster.Member{Box: "stolen", Addr: "elsewhere:1"}}},
		{what: "it is revoked", command: revoke("stolen")},
		{what: "the token that was left on it", command: join("clone", revokedAt-1), want: object.Unauthenticated},
		{what: "one that has been made since", command: join("b", revokedAt)},
	} {
		if got := applyOne(c, step.command); got != step.want {
			t.Errorf("%s: refused for %v, not %v", step.what, got, step.want)
		}
	}
}

func TestAnOrdinaryBoxIsBelievedAboutItsDiskOnlyAsFarAsItWasAllowed(t *testing.T) {
	c := open(t)
	says := func(op Op, box roster.Box, bytes int64) Command {
		return Command{Op: op, Member: roster.Member{Box: box, DiskBytes: bytes, Trusted: box == "trusted"}}
	}
	bounded := says(OpEnrol, "clone", 9000)
	bounded.Admission.DiskBytes = 30
	successor := says(OpEnrol, "kiosk", 500)
	successor.Admission.Token = "another"
	for _, step := range []struct {
		what    string
		command Command
		want    int64
	}{
		{what: "a large depot joins", command: says(OpEnrol, "depot", 2000), want: 2000},
		{what: "a kiosk joins", command: says(OpEnrol, "kiosk", 20), want: 20},
		{what: "it claims more", command: says(OpAnnounce, "kiosk", 9000), want: 20},
		{what: "or no size at all", command: says(OpAnnounce, "kiosk", 0), want: 20},
		{what: "less", command: says(OpAnnounce, "kiosk", 10), want: 10},
		{what: "and what it had", command: says(OpAnnounce, "kiosk", 20), want: 20},
		{what: "it leaves", command: says(OpRemove, "kiosk", 0), want: 0},
		{what: "and joins again with more", command: says(OpEnrol, "kiosk", 50), want: 20},
		{what: "which the operator allows", command: says(OpAllow, "kiosk", 100), want: 50},
		{what: "it leaves for good", command: says(OpRemove, "kiosk", 0), want: 0},
		{what: "and a new machine is invited in its place", command: successor, want: 500},
		{what: "a token bounds a newcomer", command: bounded, want: 30},
		{what: "a trusted box joins", command: says(OpEnrol, "trusted", 20), want: 20},
		{what: "and grows", command: says(OpAnnounce, "trusted", 9000), want: 9000},
	} {
		refused := applyOne(c, step.command)
		if got, _ := c.Roster().Lookup(step.command.Member.Box); got.DiskBytes != step.want || refused != 0 {
			t.Errorf("%s: it has %d, not %d, or was refused for %v", step.what, got.DiskBytes, step.want, refused)
		}
	}
}

// An earlier build passes over an entry that ends a token, so a box that was upgraded late has no row for it.
func TestBoxesThatDifferOnAJoinTokenKeepOneRoster(t *testing.T) {
	early := open(t)
	late := open(t)
	applyOne(early, Command{Op: OpUninvite, Key: "mislaid"})
	applyOne(late, Command{})
	for box, leader := range map[roster.Box]*Catalog{"refused": early, "admitted": late} {
		entry := leader.Vet(Command{Op: OpEnrol, ID: NewRequestID(), Member: roster.Member{Box: box}, Admission: roster.Admission{Token: "mislaid"}})
		for _, c := range []*Catalog{early, late} {
			c.Apply([]chain.Entry{{Position: c.Position() + 1, Command: wire.Encode(entry)}}, func(Change) {})
		}
	}
	same(t, "the roster", early.Roster().Members(), late.Roster().Members())
}

func TestARecoveryEndsTheJoinTokensWhoseUsesItMayHaveGivenUp(t *testing.T) {
	const recoveredAt = 1000
	c := open(t)
	join := func(box roster.Box, a roster.Admission) Command {
		a.Token = string(box)
		return Command{Op: OpEnrol, Member: roster.Member{Box: box}, Admission: a}
	}
	date := func(unix int64) Command { return Command{Op: OpDate, Time: Time{UnixMs: unix * 1000}} }
	single := roster.Admission{Boxes: 1, AnyName: true, MadeUnix: recoveredAt - 1}
	for _, step := range []struct {
		what    string
		command Command
		want    object.Reason
	}{
		{what: "a join that is kept", command: join("kept", single)},
		{what: "a recovery", command: Command{Op: OpFound}},
		{what: "it salvages an old date", command: date(recoveredAt / 2)},
		{what: "its box leads", command: Command{Op: OpLead}},
		{what: "with a fast clock", command: date(2 * recoveredAt)},
		{what: "which is mended", command: date(recoveredAt)},
		{what: "time passes", command: date(recoveredAt + 10)},
		{what: "a counted token from before", command: join("counted", single), want: object.Unauthenticated},
		{what: "one for a name, or any that an earlier build passes on", command: join("named", roster.Admission{MadeUnix: single.MadeUnix}), want: object.Unauthenticated},
		{what: "the box that was kept asks again", command: join("kept", single)},
		{what: "one for any number", command: join("fleet", roster.Admission{AnyName: true, MadeUnix: single.MadeUnix})},
		{what: "one that was made since", command: join("later", roster.Admission{Boxes: 1, MadeUnix: recoveredAt})},
	} {
		if got := applyOne(c, step.command); got != step.want {
			t.Errorf("%s: refused for %v, not %v", step.what, got, step.want)
		}
	}
}
