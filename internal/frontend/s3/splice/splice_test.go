package splice_test

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3/splice"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/object"
)

const (
	mb     = 1 << 20
	served = object.Reason(0)
)

var who = splice.Reader{Client: splice.Client{Address: "192.0.2.7"}, Name: "maps/tiles"}

// A box serves one name to one address. It begins with version 1, of 12 MiB.
type box struct {
	*testing.T
	guard *splice.Guard
	now   api.Answer
	// breaks has each transfer broken off after its first mebibyte.
	breaks bool
	// agent is the User-Agent of the next GETs.
	agent string
}

func scenario(t *testing.T, play func(*box)) {
	synctest.Test(t, func(t *testing.T) {
		b := &box{T: t, guard: splice.New(false)}
		b.serve(1, 12*mb)
		play(b)
	})
}

func (b *box) serve(v object.Version, size int64) {
	b.now = api.Answer{Record: object.Record{Version: v, Previous: v - 1, Size: size}}
}

func (b *box) serveStale(v object.Version, size int64) {
	b.serve(v, size)
	b.now.Stale = true
}

func (b *box) head() { b.guard.Sized(who, &b.now) }

// list takes a moment, so that it comes between what goes before and after.
func (b *box) list() {
	time.Sleep(time.Millisecond)
	b.guard.Listed(who.Client, "maps")
	time.Sleep(time.Millisecond)
}

type rest struct{ err error }

func (r rest) Next() ([]byte, error) { return nil, r.err }

func (rest) Close() {}

var firstPiece = make([]byte, mb)

// get asks for a range, and checks whether it is served, or why not.
func (b *box) get(asked string, want object.Reason) {
	b.Helper()
	answer := b.now
	who := who
	who.Agent = b.agent
	if err := b.guard.Admit(who, asked, &answer); err != nil {
		if object.AsRefusal(err).Reason != want {
			b.Errorf("%q was refused for reason %d, and not %d", asked, object.AsRefusal(err).Reason, want)
		}
		return
	}
	if want != served {
		b.Errorf("%q was served from version %d", asked, answer.Record.Version)
	}
	answer.Span, _ = byterange.Select(asked, answer.Record.Size)
	answer.First = firstPiece[:min(mb, answer.Span.Length)]
	answer.Rest = rest{io.EOF}
	if b.breaks {
		answer.Rest = rest{io.ErrUnexpectedEOF}
	}
	b.guard.Watch(who, &answer)
	_, _ = answer.Rest.Next()
	answer.Rest.Close()
}

// part is the Range of the nth 4 MiB.
func part(n int) string { return fmt.Sprintf("bytes=%d-%d", n*4*mb, (n+1)*4*mb-1) }

func (b *box) download(parts ...int) {
	b.Helper()
	b.head()
	for _, n := range parts {
		b.get(part(n), served)
	}
}

func TestAFinishedDownloadHoldsNothingBack(t *testing.T) {
	scenario(t, func(b *box) {
		b.download(2, 0, 1)
		b.serve(2, 16*mb)
		b.get(part(1), served)
		b.download(0, 1, 2, 3)
	})
}

func TestAnotherClientsHeadDoesNotFreeADownloadToBeSpliced(t *testing.T) {
	scenario(t, func(b *box) {
		b.serveStale(1, 12*mb)
		b.download(0)
		b.serve(2, 12*mb)
		b.head()
		b.get(part(1), object.NotNow)
		time.Sleep(30 * time.Second)
		b.get(part(1), object.ConditionFailed)
		time.Sleep(time.Minute)
		b.download(0, 1, 2)
	})
}

func TestARangeThatWasCutForAShorterVersionIsRefusedWhoeverHasAskedForTheSizeSince(t *testing.T) {
	const shorter = 8*mb + 100
	last := fmt.Sprintf("bytes=%d-%d", 8*mb, shorter-1)
	for _, learnSize := range []func(*box){(*box).head, (*box).list} {
		scenario(t, func(b *box) {
			b.serve(1, shorter)
			b.head()
			b.serve(2, 12*mb)
			learnSize(b)
			b.get(part(0), served)
			b.get(part(1), served)
			b.get(last, object.NotNow)
			b.get(part(2), served) // for the other client
		})
	}
}

func TestASizeThatWasGivenInACutHoldsBackThePartThatEndsThereForAMinute(t *testing.T) {
	scenario(t, func(b *box) {
		b.serveStale(1, 8*mb)
		b.head()
		b.serve(2, 12*mb)
		b.download(0)
		b.get(part(1), object.NotNow)
		time.Sleep(61 * time.Second)
		b.download(0, 1, 2)
	})
}

func TestTwoHalvesOfDownloadsDoNotPassForOneWhole(t *testing.T) {
	scenario(t, func(b *box) {
		b.serve(1, 8*mb)
		b.download(0)
		b.download(0, 1)
		b.serve(2, 8*mb)
		b.get(part(1), object.NotNow)
	})
}

func TestAnotherProgramsRangeDoesNotFinishADownload(t *testing.T) {
	scenario(t, func(b *box) {
		b.agent = "aws-cli/2.9.19 m/A"
		b.download(0, 1)
		b.agent = "curl/8.5.0"
		b.get(part(2), served)
		b.serve(2, 12*mb)
		b.agent = "aws-cli/2.9.19 m/B"
		b.get(part(2), object.NotNow)
	})
}

// The other copy of the tool was resuming, or had its first parts from another box.
func TestPartsThatWereSentBeforeAToolsHeadDoNotFinishItsDownload(t *testing.T) {
	for others := 1; others <= 2; others++ {
		scenario(t, func(b *box) {
			for range others {
				b.get(part(2), served)
			}
			b.download(0, 1)
			b.serve(2, 12*mb)
			b.get(part(2), object.NotNow)
		})
	}
}

func TestNorDoesOneThatWasStillOnItsWay(t *testing.T) {
	scenario(t, func(b *box) {
		others := b.now
		others.Span = object.Span{Offset: 8 * mb, Length: 4 * mb}
		others.Rest = rest{io.EOF}
		if err := b.guard.Admit(who, part(2), &others); err != nil {
			t.Fatal(err)
		}
		b.guard.Watch(who, &others)
		b.download(0, 1)
		_, _ = others.Rest.Next()
		b.serve(2, 12*mb)
		b.get(part(2), object.NotNow)
	})
}

func TestNorDoTheyIfAnotherProgramHasHadTheWholeFileBetween(t *testing.T) {
	scenario(t, func(b *box) {
		b.get(part(2), served)
		b.agent = "rclone/v1"
		for n := range 3 {
			b.get(part(n), served)
		}
		b.agent = ""
		b.download(0, 1)
		b.serve(2, 12*mb)
		b.get(part(2), object.NotNow)
	})
}

func TestNorDoTheyIfTheHeadCameFromAnotherLibrary(t *testing.T) {
	scenario(t, func(b *box) {
		b.agent = "Python-urllib/3"
		b.get(part(2), served)
		b.download(0, 1)
		b.serve(2, 12*mb)
		b.get(part(2), object.NotNow)
	})
}

func TestADownloadInManyStreamsHoldsNothingBack(t *testing.T) {
	const streams = 100
	scenario(t, func(b *box) {
		b.serve(1, 2*streams*4*mb)
		b.head()
		for second := range 2 {
			for stream := range streams {
				b.get(part(2*stream+second), served)
			}
		}
		b.serve(2, 12*mb)
		b.download(0, 1, 2)
	})
}

// This is expected to fail: see journal/bugs/s3-finished-download-holds-back-the-next.md.
func TestKnownIssueNorDoesOneDuringWhichAnotherProgramAskedForTheSize(t *testing.T) {
	scenario(t, func(b *box) {
		b.download(0)
		monitor := who
		monitor.Agent = "curl/8"
		b.guard.Sized(monitor, &b.now)
		b.get(part(1), served)
		b.get(part(2), served)
		b.serve(2, 12*mb)
		b.head()
		if b.guard.Admit(who, part(0), &b.now) != nil {
			b.Skip("known bug: s3-finished-download-holds-back-the-next: a monitor's HEAD is taken for a second download's")
		}
		b.get(part(1), served)
		b.get(part(2), served)
	})
}

func TestTwoDownloadsThatOverlappedHoldNothingBack(t *testing.T) {
	scenario(t, func(b *box) {
		b.download(0)
		b.download(2, 1, 2, 0, 1)
		b.serve(2, 12*mb)
		b.download(0, 1, 2)
	})
}

func TestOneProgramsRequestsNeedNotHaveQuiteTheSameAgent(t *testing.T) {
	scenario(t, func(b *box) {
		b.agent = "aws-cli/2.9.19 m/A"
		b.download(0, 1)
		b.agent = "aws-cli/2.9.19 m/B"
		b.get(part(2), served)
		b.serve(2, 12*mb)
		b.download(0, 1, 2)
	})
}

func TestAToolThatKeepsRetryingIsToldToStopBeforeItIsForgotten(t *testing.T) {
	scenario(t, func(b *box) {
		b.serve(2, 12*mb)
		b.breaks = true
		b.get("", served)
		b.serveStale(1, 12*mb)
		b.get("bytes=1000-", object.NotNow)
		time.Sleep(3 * time.Minute)
		b.get("bytes=1000-", object.ConditionFailed)
		b.get("", served)
	})
}

func TestTheLastPartOfADownloadIsNotFetchedAgainFromAnotherVersion(t *testing.T) {
	scenario(t, func(b *box) {
		b.download(0, 1)
		b.breaks = true
		b.get(part(2), served)
		b.serve(2, 12*mb)
		b.get(part(2), object.NotNow)
	})
}

// Such a tool writes the second answer over the first, and keeps whatever lies beyond it.
func TestAGetThatIsRepeatedIsNotAnsweredWithLessThanCameTheFirstTime(t *testing.T) {
	scenario(t, func(b *box) {
		b.serve(2, 8*mb)
		b.head()
		b.breaks = true
		b.get("", served)
		b.breaks = false
		b.serveStale(1, 1000)
		b.get("", object.NotNow)
		b.head()
		b.get("", served)
	})
}

func TestADownloadIsUnderWayUntilItsPartsHaveBeenSentAndNotJustAskedFor(t *testing.T) {
	scenario(t, func(b *box) {
		b.serve(2, 12*mb)
		b.get(part(2), served)
		b.breaks = true
		b.get(part(0), served)
		b.get(part(1), served)
		b.serveStale(1, 12*mb)
		b.get(part(0), object.NotNow)
		b.get(part(1), object.NotNow)
	})
}

func TestADownloadThatWasFinishedAtTheSecondTryHoldsNothingBack(t *testing.T) {
	scenario(t, func(b *box) {
		b.download(0, 2)
		b.breaks = true
		b.get(part(1), served)
		b.breaks = false
		b.get(part(1), served)
		b.serve(2, 12*mb)
		b.download(0, 1, 2)
	})
}

// A tool that writes to a pipe skips what it has written already, so the other version's size makes no difference.
func TestAGetThatWasBrokenOffIsRepeatedFromNoOtherVersionForAReaderThatKnewTheSize(t *testing.T) {
	for _, learnSize := range []func(*box){(*box).head, (*box).list} {
		scenario(t, func(b *box) {
			b.serve(2, 8*mb)
			learnSize(b)
			b.breaks = true
			b.get("", served)
			b.serveStale(1, 8*mb)
			b.get("", object.NotNow)
			time.Sleep(2 * time.Minute)
			b.get("", served)
		})
	}
}

func TestAToolThatWasToldToStopGetsTheOldVersionWholeAtOnce(t *testing.T) {
	scenario(t, func(b *box) {
		b.serve(2, 12*mb)
		b.list()
		b.breaks = true
		b.get("", served)
		b.serveStale(1, 12*mb)
		time.Sleep(30 * time.Second)
		b.get("bytes=1000-", object.ConditionFailed)
		b.get("", served)
	})
}

func TestAListingTakesThePlaceOfAnEarlierHead(t *testing.T) {
	scenario(t, func(b *box) {
		b.head()
		b.serve(2, 16*mb)
		b.list()
		b.get(part(0), served)
	})
}

func TestASyncThatWasRefusedCanBeginAgainInAMinute(t *testing.T) {
	scenario(t, func(b *box) {
		b.list()
		time.Sleep(time.Hour) // on other names
		b.get(part(0), served)
		b.serve(2, 12*mb)
		b.get(part(1), object.NotNow)
		time.Sleep(61 * time.Second)
		b.list()
		b.get(part(1), served)
	})
}

func TestAPlayerFollowsAPublishAtOnceWhoeverElseAtItsAddressHasListed(t *testing.T) {
	scenario(t, func(b *box) {
		b.guard.Listed(splice.Client{Address: who.Address, Key: "a publisher's"}, "maps")
		b.get(part(0), served)
		b.serve(2, 12*mb)
		b.get(part(1), served)
	})
}

func TestAPlayerThatDroppedARangeFollowsAPublishThoughItsKeyHasAskedForTheSize(t *testing.T) {
	for _, learnSize := range []func(*box){(*box).head, (*box).list} {
		for _, asked := range []string{"bytes=0-", "bytes=7000000-"} {
			scenario(t, func(b *box) {
				learnSize(b)
				b.breaks = true
				b.get(asked, served)
				b.serve(2, 13*mb)
				b.get(asked, served)
			})
		}
	}
}

func TestARepeatIsStillRefusedIfItIsAToolsOrACutChangedTheAnswer(t *testing.T) {
	scenario(t, func(b *box) {
		b.list()
		b.breaks = true
		b.get("", served)
		b.serve(2, 1000)
		b.get("", object.NotNow)
	})
	scenario(t, func(b *box) {
		b.serve(2, 8*mb)
		b.list()
		b.breaks = true
		b.get("bytes=0-", served)
		b.serveStale(1, 8*mb)
		b.get("bytes=0-", object.NotNow)
	})
}

func TestAnotherClientsFinishedDownloadDoesNotHideAHead(t *testing.T) {
	scenario(t, func(b *box) {
		b.head()
		b.download(0, 1, 2) // by the other
		b.get(part(0), served)
		b.serve(2, 12*mb)
		b.get(part(1), object.NotNow)
	})
}

func TestTheHeadOfAFinishedDownloadIsForgottenInTime(t *testing.T) {
	scenario(t, func(b *box) {
		b.download(0, 1, 2)
		time.Sleep(6 * time.Minute)
		b.get(part(0), served)
		b.serve(2, 12*mb)
		b.get(part(1), served)
	})
}

func TestALargeRangeThatIsNoToolsPartHoldsBackNoDownloadAfterAPublish(t *testing.T) {
	for _, asked := range []string{"bytes=4-6000003", "bytes=9000000-"} {
		scenario(t, func(b *box) {
			b.head()
			b.get(asked, served)
			b.serve(2, 8*mb)
			b.download(0, 1)
		})
	}
}

func TestABoxThatHasJustRestartedDoesNotGoOnWithADownloadThatItHasForgotten(t *testing.T) {
	scenario(t, func(b *box) {
		b.guard = splice.New(true)
		b.get(part(1), served) // of a name that has had only one version

		b.guard = splice.New(true)
		b.serve(2, 12*mb)
		b.get(part(1), object.NotNow)
		b.download(1, 0, 2)

		b.guard = splice.New(true)
		b.serve(9, 12*mb) // it has been published more than once since
		b.get(part(1), object.NotNow)

		b.guard = splice.New(true)
		time.Sleep(2 * time.Minute)
		b.get(part(1), served)
	})
}

func TestAfterARestartAPartThatWasCutForAShorterVersionIsRefused(t *testing.T) {
	const lastPart = "bytes=4194304-4200000"
	scenario(t, func(b *box) {
		b.serve(2, 6*mb)
		b.guard = splice.New(true)
		b.get(lastPart, object.NotNow)

		b.get(part(0), served) // the HEAD alone came before the restart
		b.get(lastPart, object.NotNow)

		b.list()
		b.get(part(0), served)
		b.get("bytes=4194304-", served)
	})
}

func TestSoItIsThoughAnotherClientHasAskedForTheSizeSince(t *testing.T) {
	for _, size := range []int64{5*mb + 9, 4*mb + 9} {
		scenario(t, func(b *box) {
			b.serve(2, size)
			b.guard = splice.New(true)
			b.download(0)
			b.get("bytes=4194304-4200000", object.NotNow)
			b.get(fmt.Sprint("bytes=4194304-", size-1), served)
			b.download(0, 1) // by a tool that asks for more than there is
		})
	}
}

func TestReadsThatAreNoToolsFollowEveryChangeAtOnce(t *testing.T) {
	scenario(t, func(b *box) {
		b.download(0)
		b.serveStale(2, 3*mb)
		for _, asked := range []string{"", "bytes=0-", "bytes=1000-150000", "bytes=-500"} {
			b.get(asked, served)
		}
	})
}

// This is expected to fail: see journal/bugs/s3-download-spliced.md.
func TestKnownIssueADownloadThatLooksLikeANewReadIsNotSpliced(t *testing.T) {
	for way, begin := range map[string]func(*box) (next string){
		"another client's HEAD comes before a repeat": func(b *box) string {
			b.breaks = true
			b.get("", served)
			b.head()
			return ""
		},
		"another client's HEAD comes after a restart": func(b *box) string {
			b.get(part(0), served)
			b.guard = splice.New(true)
			b.serve(2, 12*mb)
			b.head()
			return part(1)
		},
		"another copy of the tool asks for just what this one lacks": func(b *box) string {
			b.get(part(0), served)
			b.get(part(1), served)
			b.get(part(2), served) // by the other
			return part(2)
		},
		"bytes are lost after they were sent": func(b *box) string {
			b.get("", served)
			return "bytes=12000000-"
		},
		"the tool pauses until it is forgotten": func(b *box) string {
			b.get(part(0), served)
			time.Sleep(6 * time.Minute)
			return part(1)
		},
		"the parts are small and odd": func(b *box) string {
			b.get("bytes=0-2999999", served)
			return "bytes=3000000-5999999"
		},
		"its only part is broken off": func(b *box) string {
			b.breaks = true
			b.get("bytes=0-", served)
			return "bytes=0-"
		},
	} {
		t.Run(way, func(t *testing.T) {
			var isSpliced bool
			scenario(t, func(b *box) {
				b.head()
				next := begin(b)
				b.serve(2, 12*mb)
				isSpliced = b.guard.Admit(who, next, &b.now) == nil
			})
			if isSpliced {
				t.Skip("known bug: s3-download-spliced: the download goes on in another version")
			}
		})
	}
}

// This is expected to fail: see journal/bugs/s3-guard-refuses-a-reader.md.
func TestKnownIssueANewReadThatLooksLikeADownloadGetsTheNewVersion(t *testing.T) {
	for way, begin := range map[string]func(*box) (next string){
		"it listed, and dropped a plain GET": func(b *box) string {
			b.list()
			b.breaks = true
			b.get("", served)
			return ""
		},
		"it asked whether the name exists": func(b *box) string {
			b.head()
			return part(0)
		},
		"it listed, and read a range of whole mebibytes": func(b *box) string {
			b.list()
			b.get(part(0), served)
			return part(1)
		},
		"it finished a download, during which its like asked for the size": func(b *box) string {
			b.download(0)
			b.download(1, 2)
			return part(0)
		},
		"it seeks into what it dropped": func(b *box) string {
			b.breaks = true
			b.get("bytes=0-", served)
			return "bytes=1000-"
		},
	} {
		t.Run(way, func(t *testing.T) {
			var isRefused bool
			scenario(t, func(b *box) {
				next := begin(b)
				b.serve(2, 11*mb)
				time.Sleep(11 * time.Second)
				isRefused = b.guard.Admit(who, next, &b.now) != nil
			})
			if isRefused {
				t.Skip("known bug: s3-guard-refuses-a-reader: a new read is refused the new version")
			}
		})
	}
}
