package sites

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/internal/devnet/demo"
	"harborline.example/tidewater/lab/harness"
)

func TestTheDemoIsAPageThatWorksAtBothOfItsAddresses(t *testing.T) {
	tab := openBrowser(t)
	n := harness.StartDev(t)
	network{n, t}.settle()
	far := n.Boxes[len(n.Boxes)-1].URL
	for _, url := range []string{strings.Replace(far, "127.0.0.1", demo.Host, 1), far + "/" + demo.FrontPage} {
		tab.open(url, "The kiosk at")
		tab.click("#greet button", "Hello, rider")
		tab.do(chromedp.Click(chromedp.CSS("#boxes button")), []string{" ms"})
	}
}
