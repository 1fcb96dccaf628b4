package fixedkey

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
)

const testContext = "foo"

var options = &ed25519.Options{Context: testContext}

// order is that of the base point.
var order, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

func unhex(text string) []byte {
	data, _ := hex.DecodeString(text)
	return data
}

func littleEndian(n *big.Int) []byte {
	data := n.FillBytes(make([]byte, pointBytes))
	slices.Reverse(data)
	return data
}

func verifierOf(t testing.TB, key ed25519.PublicKey) *Verifier {
	t.Helper()
	v, err := New(key, testContext)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// verdict is the Verifier's, and fails the test unless it is the standard library's too.
func verdict(t *testing.T, v *Verifier, message, signature []byte) bool {
	t.Helper()
	got := v.Verify(message, signature)
	if want := ed25519.VerifyWithOptions(v.key, message, signature, options) == nil; got != want {
		t.Fatalf("key %x, message %x, signature %x: got %t, want %t", v.key, message, signature, got, want)
	}
	return got
}

func signer(seed byte) (ed25519.PublicKey, func(message []byte) []byte) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return key.Public().(ed25519.PublicKey), func(message []byte) []byte {
		signature, _ := key.Sign(nil, message, options)
		return signature
	}
}

func TestEverySignatureByTheKeyIsAcceptedAndNoneByAnother(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	_, signAsAnother := signer(99)
	for seed := range byte(4) {
		key, sign := signer(seed)
		v := verifierOf(t, key)
		for length := range 50 {
			message := make([]byte, length*7)
			_, _ = random.Read(message)
			if !verdict(t, v, message, sign(message)) || verdict(t, v, message, signAsAnother(message)) {
				t.Fatalf("key %d, a message of %d bytes: the wrong verdict", seed, len(message))
			}
		}
	}
}

func TestASignatureThatIsChangedInAnyWayIsRefused(t *testing.T) {
	key, sign := signer(1)
	v := verifierOf(t, key)
	message := []byte("the head of the ledger")
	good := sign(message)
	bad := [][]byte{nil, good[:len(good)-1], append(slices.Clone(good), 0), sign(message[1:])}
	for bit := range 8 * len(good) {
		flipped := slices.Clone(good)
		flipped[bit/8] ^= 1 << (bit % 8)
		bad = append(bad, flipped)
	}
	s := slices.Clone(good[pointBytes:])
	slices.Reverse(s)
	unreduced := new(big.Int).Add(new(big.Int).SetBytes(s), order)
	bad = append(bad, slices.Concat(good[:pointBytes], littleEndian(unreduced)))
	private := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	inOtherContext, _ := private.Sign(nil, message, &ed25519.Options{Context: "bar"})
	bad = append(bad, inOtherContext, ed25519.Sign(private, message))
	for _, signature := range bad {
		if verdict(t, v, message, signature) {
			t.Errorf("%x was accepted", signature)
		}
	}
}

// Implementations differ over points of small order, and over encodings that are not canonical.
func TestPointsOfSmallOrderGetTheStandardLibrarysVerdict(t *testing.T) {
	points := [][]byte{
		unhex("01" + strings.Repeat("00", 31)),
		unhex("01" + strings.Repeat("00", 30) + "80"),
		unhex(strings.Repeat("00", 32)),
		unhex("ec" + strings.Repeat("ff", 30) + "7f"),
		unhex("ee" + strings.Repeat("ff", 30) + "7f"),
		unhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
		unhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
	}
	verdicts := map[bool]int{}
	for _, key := range points {
		v := verifierOf(t, key)
		for _, r := range points {
			for message := range byte(8) {
				verdicts[verdict(t, v, []byte{message}, slices.Concat(r, make([]byte, pointBytes)))]++
			}
		}
	}
	if verdicts[true] == 0 || verdicts[false] == 0 {
		t.Errorf("the cases all had one verdict: %v", verdicts)
	}
}

func TestScalarsWithEveryDigitAndCarryAreMultipliedRight(t *testing.T) {
	last := new(big.Int).Sub(order, big.NewInt(1))
	scalars := []*big.Int{last, new(big.Int).Lsh(big.NewInt(1), 252)}
	for digit := range int64(radix) {
		repeated := new(big.Int)
		for range digits - 1 {
			repeated.Lsh(repeated, digitBits).Add(repeated, big.NewInt(digit))
		}
		scalars = append(scalars, repeated)
	}
	for _, n := range scalars {
		scalar, err := edwards25519.NewScalar().SetCanonicalBytes(littleEndian(n))
		if err != nil {
			t.Fatal(err)
		}
		sum := edwards25519.NewIdentityPoint()
		baseMultiples().addTo(sum, scalar)
		if sum.Equal(new(edwards25519.Point).ScalarBaseMult(scalar)) != 1 {
			t.Errorf("the base point times %x is wrong", n)
		}
	}
}

func TestAKeyThatIsNoPointAndAContextThatDoesNotFitAreRefused(t *testing.T) {
	key, _ := signer(1)
	for _, c := range []struct {
		key     ed25519.PublicKey
		context string
	}{
		{key: nil, context: testContext},
		{key: unhex("02" + strings.Repeat("00", 31)), context: testContext},
		{key: key, context: ""},
		{key: key, context: strings.Repeat("x", 256)},
	} {
		if _, err := New(c.key, c.context); err == nil {
			t.Errorf("key %x was taken, with a context of %d bytes", c.key, len(c.context))
		}
	}
}

func FuzzTheVerdictIsTheStandardLibrarys(f *testing.F) {
	key, sign := signer(1)
	v := verifierOf(f, key)
	f.Add([]byte("head"), sign([]byte("head")))
	f.Fuzz(func(t *testing.T, message, signature []byte) {
		verdict(t, v, message, signature)
		verdict(t, v, message, sign(message))
	})
}

func BenchmarkVerify(b *testing.B) {
	key, sign := signer(1)
	message := make([]byte, 70)
	signature := sign(message)
	b.Run("fixed key", func(b *testing.B) {
		v := verifierOf(b, key)
		for b.Loop() {
			v.Verify(message, signature)
		}
	})
	b.Run("standard library", func(b *testing.B) {
		for b.Loop() {
			_ = ed25519.VerifyWithOptions(key, message, signature, options)
		}
	})
	b.Run("the multiples of a key", func(b *testing.B) {
		for b.Loop() {
			multiplesOf(edwards25519.NewGeneratorPoint())
		}
	})
}
