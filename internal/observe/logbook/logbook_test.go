package logbook

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func newBook() (*Book, *slog.Logger) { return Beside(slog.New(slog.NewTextHandler(io.Discard, nil))) }

func TestNoSecretIsLogged(t *testing.T) {
	const secret = "abc123abc123"
	for _, text := range []string{
		"TWROOT_" + secret, "twjoin1_" + secret, "/-/signed/sig=cGFpZC8.1799000000000.TWROOT." + secret + "/paid/a", "Bearer " + secret,
		"X-Amz-Signature=" + secret, `Get "https://origin.example/a?key=` + secret + `": EOF`, "https://user:" + secret + "@origin.example/",
	} {
		book, log := newBook()
		log.Warn("can't", "err", text, "version", 7)
		kept := book.since(time.Time{})
		if strings.Contains(kept, secret) || !strings.Contains(kept, "[hidden]") || !strings.HasSuffix(kept, "version=7\n") {
			t.Errorf("%q was logged as %q", text, kept)
		}
	}
}

func TestTheEndOfALogOutlastsARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "log")
		book, log := newBook()
		book.Keep(path)
		for i := range keptBytes / 16 {
			log.Info("early", "i", i)
		}
		log.Debug("unwanted")
		time.Sleep(time.Hour)
		log.Info("last")
		stopped, stop := context.WithCancel(t.Context())
		stop()
		book.Run(stopped)

		book, log = newBook()
		log.Info("again")
		book.Keep(path)
		all := book.since(time.Time{})
		recent := book.since(time.Now().Add(-time.Minute))
		if len(all) > keptBytes || len(all) < keptBytes/2 || !strings.HasPrefix(all, "time=") || strings.Contains(all, "unwanted") {
			t.Errorf("it kept %d bytes, from %.50q", len(all), all)
		}
		if strings.Count(recent, "\n") != 2 || !strings.HasSuffix(recent, "msg=again\n") {
			t.Errorf("the last minute is %.200q", recent)
		}
	})
}

func TestALogIsNotSavedInAFolderThatStandsInForItsVolume(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	book, log := newBook()
	book.Keep(filepath.Join(dir, "log"))
	if err := errors.Join(os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	log.Warn("away")
	book.save()
	if err := errors.Join(os.Remove(dir), os.Rename(dir+".away", dir)); err != nil {
		t.Fatalf("the stand-in is not empty: %v", err)
	}
	book.save()
	if text, err := os.ReadFile(filepath.Join(dir, "log")); !strings.HasSuffix(string(text), "msg=away\n") {
		t.Errorf("once the volume was back it saved %q: %v", text, err)
	}
}

func TestAThiefReadsNoLogAndSendsOnlyBoundedPlainText(t *testing.T) {
	world := peertest.New(1)
	defer world.Close()
	book, _ := newBook()
	depot := NewReader(book, world.Add(roster.Member{Box: "depot", Site: "a", Trusted: true}), world.Roster)
	thief := world.Add(roster.Member{Box: "thief", Site: "b"})
	thief.Handle(peer.KindLog, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
		return wire.Encode([]byte("a\x1b[2J\r\u202e\u009bb\n" + strings.Repeat("x", 2*maxLineBytes) + strings.Repeat("\n", keptBytes))), nil
	})
	log, err := depot.Read(t.Context(), "thief", 0)
	if err != nil || len(log.Lines) != maxLines || log.Lines[0] != "a[2Jb" || len(log.Lines[1]) != maxLineBytes {
		t.Errorf("got %d lines, %v", len(log.Lines), err)
	}
	_, err = wire.Ask[[]byte](t.Context(), thief, "depot", peer.KindLog, peer.Bulk, time.Hour)
	if err == nil {
		t.Error("an ordinary box read another's log")
	}
}
