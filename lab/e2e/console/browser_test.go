// Package console_test drives the console in a real browser.
// With -pictures DIR, each test leaves a picture of the page as it ends.
package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/lab/harness"
)

var pictures = flag.String("pictures", "", "`folder` for pictures of the page")

func TestMain(m *testing.M) { harness.MainWithClocks(m) }

const patience = 90 * time.Second

type browser struct {
	t   *testing.T
	ctx context.Context
}

// open shows a page until the end of the test, which fails if a script throws or the page breaks its own security policy.
func open(t *testing.T, url string) *browser {
	ctx, stop := chromedp.NewExecAllocator(context.Background(),
		append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(harness.Chromium(t)), chromedp.NoSandbox, chromedp.WSURLReadTimeout(patience))...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	heard := make(chan struct{})
	go func() {
		defer close(heard)
		for m, err := range messages {
			if err != nil {
				return
			} else if m.IsException() || m.Source == "security" {
				t.Errorf("the browser says: %v", m)
			}
		}
	}()
	b := &browser{t, ctx}
	t.Cleanup(func() {
		defer func() {
			stop()
			<-heard
		}()
		if *pictures != "" {
			b.save(filepath.Join(*pictures, t.Name()+".png"))
		}
	})
	b.do(chromedp.EmulateViewport(1440, 860, chromedp.EmulateScale(1.5)), chromedp.Navigate(url))
	return b
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	harness.Must(b.t, chromedp.Do(ctx, steps...))
}

func (b *browser) click(selector string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

// until waits for some JavaScript to be true. It may use $, count and text, which take selectors.
func (b *browser) until(what, condition string) {
	b.t.Helper()
	const helpers = `const $ = s => document.querySelector(s), count = s => document.querySelectorAll(s).length, text = s => $(s)?.textContent ?? '';`
	harness.Within(b.t, patience, what, func() error {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("{"+helpers+condition+"}"))
		if err == nil && !holds {
			page, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.body.innerText`))
			err = fmt.Errorf("the page says: %.1000q", page)
		}
		return err
	})
}

func (b *browser) save(file string) {
	png, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	harness.Must(b.t, err)
	harness.Must(b.t, os.WriteFile(file, png, 0o644))
}
