package doors

import (
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"os"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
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
