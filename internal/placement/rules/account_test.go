package rules

import (
	"math"
	"math/rand/v2"
	"testing"
)

func isFinite(x float64) bool { return !math.IsNaN(x) && !math.IsInf(x, 0) }

// Gossip may bring any figures from 0 to 1e18, in any relation to each other.
func TestNoAccountMakesAFigureThatIsNotFinite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	figures := []float32{0, 1e-45, 1, 1000, 0.999e17, 1e17, 1.001e17, 1e18}
	l := newLead(10)
	l.browse(random, 1, 100)
	for range 10_000 {
		var claimed Account
		for _, field := range claimed.Fields() {
			*field = figures[random.IntN(len(figures))]
		}
		l.Pool(claimed)
		l.browse(random, 1, 1)
		slow, price := l.Terms()
		if slow < firstWait || !isFinite(price) || !isFinite(float64(l.tail.costOf(slow))) || !isFinite(float64(l.rent)) {
			t.Fatalf("after %+v a wait of %v is slow, the price is %v and the rent is %v", claimed, slow, price, l.rent)
		}
	}
}

// Otherwise a gateway would pass on a sum that its site-mates refuse, and all its news with it.
func TestASumOfAccountsIsOneThatGossipCarries(t *testing.T) {
	sum := Account{Needed: 1e18}
	sum.Add(sum, 1)
	if sum.Needed > 1e18 {
		t.Errorf("the sum is %v", sum.Needed)
	}
}

func TestARentThatWasSavedAsNoNumberIsForgotten(t *testing.T) {
	before := newLead(10)
	before.rent = Worth(math.NaN())
	after := newLead(10)
	if !after.Restore(before.Save(0).Encode(), 0) || after.rent != 0 {
		t.Errorf("the rent is %v", after.rent)
	}
}
