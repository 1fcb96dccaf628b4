package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func found(t testing.TB) *Credentials { return must(Init(t.TempDir(), "depot-1", "depot", "")) }

func admit(t *testing.T, authority *Credentials, m roster.Member) *Credentials {
	dir := t.TempDir()
	key := must(BoxKey(dir)).Public().(ed25519.PublicKey)
	return must(Accept(dir, must(authority.Grant(m, key, time.Now())), Notes{}))
}

func TestAnOrdinaryBoxHoldsNothingButItsOwnKey(t *testing.T) {
	founder := found(t)
	box := admit(t, founder, roster.Member{Box: "quay-1", Site: "quay"})
	for _, file := range []string{authorityKeyFile, secretFile} {
		if _, err := os.Stat(filepath.Join(box.dir, file)); err == nil {
			t.Errorf("it has %s", file)
		}
	}
	_, signing := box.Sign([]byte("head"))
	_, inviting := box.Invite(Invitation{Expires: time.Now()})
	_, issuing := box.Issue(box.Self(), box.PublicKey(), time.Now(), 0)
	if signing == nil || inviting == nil || issuing == nil || box.Secret() != nil {
		t.Errorf("signing: %v, inviting: %v, issuing: %v, secret: %x", signing, inviting, issuing, box.Secret())
	}
}

func TestAnOrdinaryBoxCannotForgeASignatureOrACertificate(t *testing.T) {
	founder := found(t)
	box := admit(t, founder, roster.Member{Box: "quay-1", Site: "quay"})
	// The thief runs our own code, with the box's key in the place of the authority's.
	pretended := *box.authority
	pretended.PublicKey = box.PublicKey()
	thief := &Credentials{authority: &pretended, authorityKey: box.key}
	if founder.Verify([]byte("head"), must(thief.Sign([]byte("head")))) {
		t.Error("its signature counts")
	}
	forged := must(thief.Issue(roster.Member{Box: "quay-1", Site: "quay", Trusted: true}, box.PublicKey(), time.Now(), 0))
	if _, err := founder.Identify(must(x509.ParseCertificate(forged)), time.Now()); err == nil {
		t.Error("its certificate counts")
	}
}

func TestEveryTrustedBoxCanSignForTheNetwork(t *testing.T) {
	founder := found(t)
	second := must(Load(admit(t, founder, roster.Member{Box: "depot-2", Site: "depot", Trusted: true}).dir))
	ordinary := admit(t, second, roster.Member{Box: "quay-1", Site: "quay"})
	signature := must(second.Sign([]byte("head")))
	if !ordinary.Verify([]byte("head"), signature) || ordinary.Verify([]byte("tail"), signature) || found(t).Verify([]byte("head"), signature) {
		t.Error("the signature should hold for that message in that network, and no other")
	}
	if !bytes.Equal(second.Secret(), founder.Secret()) || ordinary.NetworkID() != founder.NetworkID() {
		t.Error("they disagree about the network")
	}
}

func TestInitNeverOverwritesANetwork(t *testing.T) {
	if _, err := Init(found(t).dir, "depot-1", "depot", ""); err == nil {
		t.Error("it did")
	}
}

func TestARenewalMustExtendTheBoxsOwnCertificate(t *testing.T) {
	founder := found(t)
	box := admit(t, founder, roster.Member{Box: "quay-1", Site: "quay"})
	later := time.Now().Add(Lifetime / 2)
	if box.RenewalDue(time.Now()) || !box.RenewalDue(later) {
		t.Error("renewal should be due later, and not now")
	}
	if box.Renew(must(founder.Issue(box.Self(), founder.PublicKey(), later, 0)), later) == nil {
		t.Error("it took a certificate for another key")
	}
	old := box.Certificate().Leaf
	if err := box.Renew(must(founder.Issue(box.Self(), box.PublicKey(), later, 0)), later); err != nil || must(Load(box.dir)).RenewalDue(later) {
		t.Errorf("the renewal did not last: %v", err)
	}
	if _, err := founder.Identify(old, later.Add(Lifetime*2/3)); !errors.Is(err, ErrExpired) {
		t.Errorf("the old certificate gives %v", err)
	}
}

func TestNoDateShutsATrustedBoxOut(t *testing.T) {
	founder := found(t)
	box := admit(t, founder, roster.Member{Box: "quay-1", Site: "quay", Trusted: true})
	if got, err := founder.Identify(box.Certificate().Leaf, time.Now().Add(10*Lifetime)); err != nil || got != box.Self() {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestNoBitOfAJoinTokenCanBeChanged(t *testing.T) {
	founder := found(t)
	token := must(founder.Invite(Invitation{Site: "quay", Expires: time.Now().Add(time.Hour)}))
	if got, err := founder.Redeem(token); err != nil || got.Site != "quay" || got.Trusted {
		t.Fatalf("got %+v, %v", got, err)
	}
	for bit := range 8 * (len(token) - 1) { // base64's last character has bits to spare
		changed := []byte(token)
		changed[bit/8] ^= 1 << (bit % 8)
		if _, err := founder.Redeem(string(changed)); err == nil {
			t.Errorf("%s was taken", changed)
		}
	}
}

func TestAJoinTokenThatNoRevocationCouldEndIsRefused(t *testing.T) {
	founder := found(t)
	ofAnEarlierBuild := must(founder.sign(Invitation{Made: time.Now(), Expires: time.Now().Add(time.Hour)}))
	if _, err := founder.Redeem(ofAnEarlierBuild); err == nil {
		t.Error("it was taken")
	}
}

func FuzzRedeem(f *testing.F) {
	founder := found(f)
	f.Add(must(found(f).Invite(Invitation{Trusted: true, Box: "b", Site: "s", Expires: time.Now()})))
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := founder.Redeem(token); err == nil {
			t.Error("it was taken")
		}
	})
}

func TestNoFlippedBitChangesOrLosesTheNotes(t *testing.T) {
	c := must(Init(t.TempDir(), "depot-1", "depot", "10.1.0.5:7400"))
	path := filepath.Join(c.dir, notesFile)
	sound := must(os.ReadFile(path))
	for at := range sound {
		rotten := slices.Clone(sound)
		rotten[at] ^= 1
		if err := os.WriteFile(path, rotten, 0o600); err != nil {
			t.Fatal(err)
		}
		if notes, err := c.Notes(); err != nil || !notes.MustFound || notes.Advertise != "10.1.0.5:7400" {
			t.Fatalf("%s was read as %+v, %v", rotten, notes, err)
		}
	}
}

func TestABoxSignsOnlyForItself(t *testing.T) {
	founder := found(t)
	box := admit(t, founder, roster.Member{Box: "quay-1", Site: "quay"})
	thief := admit(t, founder, roster.Member{Box: "quay-2", Site: "quay"})
	message := []byte("I resign")
	signature := box.SignAsBox(message)
	if !founder.VerifyBox(box.Self(), message, signature) {
		t.Error("a box's own signature was refused")
	}
	withOwnersKey := append(box.PublicKey(), thief.SignAsBox(message)[ed25519.PublicKeySize:]...)
	for name, forged := range map[string][]byte{
		"another box's":                     thief.SignAsBox(message),
		"another box's, with the right key": withOwnersKey,
		"one for another message":           box.SignAsBox([]byte("I stay")),
		"one that is cut short":             signature[:10],
	} {
		if founder.VerifyBox(box.Self(), message, forged) {
			t.Errorf("%s passed", name)
		}
	}
}
