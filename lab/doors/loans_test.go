package doors

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// noteLoan leaves a box's progress as 0.3.0 does once it has answered from beyond its catalogue.
func (s *scene) noteLoan(asOf object.Version) {
	const loanOffset = 76
	loan := binary.BigEndian.AppendUint64(nil, 1)
	loan = binary.BigEndian.AppendUint64(loan, uint64(asOf))
	loan = binary.BigEndian.AppendUint32(loan, crc32.ChecksumIEEE(loan))
	file, err := os.OpenFile(s.pathOf(s.late, "credentials/progress"), os.O_WRONLY, 0)
	s.must(err)
	defer file.Close()
	_, err = file.WriteAt(loan, loanOffset)
	s.must(err)
}

func TestABoxThatIsUpgradedWhileItHasLoansDoesNotGoBackFromThem(t *testing.T) {
	playScene(t, func(s *scene) {
		const path = "/blue/terms.txt"
		s.expect(address, path, http.StatusOK)
		s.world.IsolateSites(s.late.Site)
		s.remove("blue/terms.txt")
		s.cutPower(s.late)
		s.noteLoan(s.at.ledger.Position())
		s.start(s.late)
		s.inSecondCut(func() { s.expect(address, path, http.StatusServiceUnavailable) })
		s.world.Heal()
		time.Sleep(3 * version.VisibleIn)
		s.expect(address, path, http.StatusNotFound)
		s.expect(address, "/blue/help.html", http.StatusOK)
		s.inSecondCut(func() { s.expect(address, "/blue/help.html", http.StatusOK) })
	})
}

// lend leaves the file that 0.3.0 keeps of a loan, and gives its path.
func (s *scene) lend(name object.Name, serial uint64) (path string) {
	newest, _ := s.at.ledger.Newest(name)
	loan := map[int]any{1: s.at.ledger.Position(), 2: newest, 5: object.Hash{}}
	body := wire.Encode(map[int]any{1: name, 2: []any{loan}, 3: serial})
	sum := object.Sum(body)
	nameSum := object.Sum([]byte(name))
	path = s.pathOf(s.late, "ledger/loans/"+hex.EncodeToString(nameSum[:]))
	s.must(os.MkdirAll(filepath.Dir(path), 0o700))
	s.must(os.WriteFile(path, append(sum[:], body...), 0o600))
	return path
}

func TestABoxThatIsUpgradedWithItsLoansRefusesOnlyTheirNames(t *testing.T) {
	playScene(t, func(s *scene) {
		for _, path := range []string{"/blue/terms.txt", "/blue/index.html", "/blue/help.html"} {
			s.expect(address, path, http.StatusOK)
		}
		s.world.IsolateSites(s.late.Site)
		s.remove("blue/terms.txt")
		changed := s.publish("blue/index.html", false)
		s.cutPower(s.late)
		s.lend("blue/terms.txt", 0)
		last := s.lend(changed.Name, 1)
		s.noteLoan(s.at.ledger.Position())
		s.start(s.late)
		s.inSecondCut(func() {
			s.expect(address, "/blue/help.html", http.StatusOK)
			s.expect(address, "/blue/terms.txt", http.StatusServiceUnavailable)
			s.expect(hosts[0], "/", http.StatusServiceUnavailable)
		})
		s.starve(s.laggards())
		s.world.Heal()
		time.Sleep(3 * version.VisibleIn)
		s.expect(address, "/blue/terms.txt", http.StatusNotFound)
		s.expectVersion(address, "/blue/index.html", changed)
		s.Log("a loan rots")
		s.must(os.Truncate(last, 40))
		s.cutPower(s.late)
		s.start(s.late)
		s.expect(address, "/blue/help.html", http.StatusServiceUnavailable)
	})
}
