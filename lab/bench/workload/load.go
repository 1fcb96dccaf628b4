package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Load reads and checks the workload in dir. An error names the file and the line.
func Load(dir string) (*Workload, error) { return LoadShare(dir, dir) }

// LoadShare is Load with the events from another folder, such as one that WriteShares made.
func LoadShare(dir, eventsDir string) (*Workload, error) {
	l := &loader{dir: dir, eventsDir: eventsDir, sites: map[string]bool{}, boxes: map[string]bool{}}
	for _, step := range []func() error{l.loadSites, l.loadRTTs, l.loadObjects, l.loadCompression, l.checkEvents} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	l.Events = func(yield func(Event, error) bool) {
		_, err := eventsTable().read(eventsDir, func(row []string) error {
			event, err := l.parseEvent(row)
			if err == nil && !yield(event, nil) {
				return errStop
			}
			return err
		})
		if err != nil {
			yield(Event{}, err)
		}
	}
	return &l.Workload, nil
}

// LoadSites reads only a workload's sites, which is all that the checks need of it.
func LoadSites(dir string) ([]Site, error) {
	l := &loader{dir: dir, sites: map[string]bool{}, boxes: map[string]bool{}}
	err := l.loadSites()
	return l.Sites, err
}

type loader struct {
	Workload
	dir, eventsDir string
	sites, boxes   map[string]bool
}

// mostBoxes in one site is far beyond any stadium, and keeps a typing slip from exhausting memory.
const mostBoxes = 100_000

func (l *loader) loadSites() error {
	lines, err := sitesTable().read(l.dir, func(row []string) error {
		name := row[0]
		if name == "" || strings.ContainsAny(name, "+*/") {
			return fmt.Errorf("a site needs a name without '+', '*' or '/', not %q", name)
		} else if l.sites[name] {
			return fmt.Errorf("site %q is listed twice", name)
		}
		boxes, errBoxes := parseCount("boxes", row[1], 1)
		uplink, errUplink := parsePositive("uplink_mbit", row[2])
		boxLink, errBoxLink := parsePositive("box_mbit", row[3])
		disk, errDisk := parsePositive("disk_mb", row[4])
		if err := cmp.Or(errBoxes, errUplink, errBoxLink, errDisk); err != nil {
			return err
		} else if boxes > mostBoxes {
			return fmt.Errorf("a site may have at most %d boxes", mostBoxes)
		}
		site := Site{Name: name, Boxes: int(boxes), UplinkMbit: uplink, BoxMbit: boxLink, DiskMB: disk}
		if err := site.parseHardships(row[5:]); err != nil {
			return err
		}
		l.Sites = append(l.Sites, site)
		l.sites[name] = true
		for _, box := range site.BoxNames() {
			l.boxes[box] = true
		}
		return nil
	})
	if err == nil && len(l.Sites) == 0 {
		return lineError(sitesTable().path(l.dir), lines, fmt.Errorf("there are no sites"))
	}
	return err
}

// mostRivalFlows is more than a link of any speed can share out, and keeps a typing slip from exhausting files.
const mostRivalFlows = 1000

// parseHardships reads the optional columns, in which nothing stands for zero.
func (s *Site) parseHardships(columns []string) error {
	var text [3]string
	copy(text[:], columns)
	loss, err := strconv.ParseFloat(cmp.Or(text[0], "0"), 64)
	if err != nil || !(loss >= 0 && loss <= 100) {
		return fmt.Errorf("loss_pct must be a number from 0 to 100, not %q", text[0])
	}
	jitter, errJitter := parseMs("jitter_ms", cmp.Or(text[1], "0"))
	flows, errFlows := parseCount("rival_flows", cmp.Or(text[2], "0"), 0)
	if flows > mostRivalFlows {
		return fmt.Errorf("a site may have at most %d rival flows", mostRivalFlows)
	}
	s.LossPct = loss
	s.Jitter = jitter
	s.RivalFlows = int(flows)
	return cmp.Or(errJitter, errFlows)
}

func (l *loader) loadRTTs() error {
	seen := map[[2]string]bool{}
	lines, err := rttTable().read(l.dir, func(row []string) error {
		rtt, err := parseMs("rtt_ms", row[2])
		if err := cmp.Or(l.checkSite(row[0]), l.checkSite(row[1]), err); err != nil {
			return err
		} else if seen[pair(row[0], row[1])] {
			return fmt.Errorf("the pair %s,%s is listed twice", row[0], row[1])
		}
		seen[pair(row[0], row[1])] = true
		l.RTTs = append(l.RTTs, RTT{A: row[0], B: row[1], Time: rtt})
		return nil
	})
	if err != nil {
		return err
	}
	for i, a := range l.Sites {
		for _, b := range l.Sites[i:] {
			if !seen[pair(a.Name, b.Name)] {
				return lineError(rttTable().path(l.dir), lines, fmt.Errorf("the file ends with no row for %s,%s", a.Name, b.Name))
			}
		}
	}
	return nil
}

func (l *loader) loadObjects() error {
	seen := map[string]bool{}
	_, err := objectsTable().read(l.dir, func(row []string) error {
		size, err := parseCount("bytes", row[1], 0)
		if err := cmp.Or(checkName(row[0]), err, l.checkSite(row[2])); err != nil {
			return err
		} else if seen[row[0]] {
			return fmt.Errorf("object %q is listed twice", row[0])
		}
		seen[row[0]] = true
		l.Objects = append(l.Objects, Object{Name: row[0], Bytes: size, Site: row[2]})
		return nil
	})
	return err
}

// checkEvents reads the events once without keeping them, so that a run never meets a bad row.
func (l *loader) checkEvents() error {
	var last time.Duration
	killed := map[string]bool{}
	backedUp := map[string]bool{}
	putThrough := map[string]bool{}
	everKilled := map[string]bool{}
	_, err := eventsTable().read(l.eventsDir, func(row []string) error {
		event, err := l.parseEvent(row)
		if err != nil {
			return err
		} else if event.At < last {
			return fmt.Errorf("events must be sorted by ms, but %s comes after %s", row[0], formatMs(last))
		}
		last = event.At
		if bucket, _, _ := strings.Cut(event.Object, "/"); event.Op == Call && !slices.Contains(l.Called, bucket) {
			l.Called = append(l.Called, bucket)
		}
		if event.Op == Put {
			putThrough[event.Box] = true
		}
		if !event.Op.OnBox() {
			return nil
		}
		for _, box := range l.Targets(event.Box) {
			switch event.Op {
			case Kill, Start:
				killed[box] = event.Op == Kill
				everKilled[box] = everKilled[box] || event.Op == Kill
			case Wipe, Backup, Restore:
				if !killed[box] {
					return fmt.Errorf("%s needs a killed box, and %s is running", event.Op, box)
				} else if event.Op == Restore && !backedUp[box] {
					return fmt.Errorf("%s has no backup to restore", box)
				}
				backedUp[box] = backedUp[box] || event.Op == Backup
			}
		}
		return nil
	})
	l.Trusted = l.chooseTrusted(putThrough, everKilled)
	return err
}

func (l *loader) parseEvent(row []string) (Event, error) {
	at, err := parseMs("ms", row[0])
	if err != nil {
		return Event{}, err
	}
	e := Event{At: at, Op: Op(row[1]), Box: row[3], Object: row[4], Arg: row[5]}
	if e.Op.ByClient() {
		e.Client, err = strconv.ParseInt(row[2], 10, 64)
		if err != nil {
			return e, fmt.Errorf("client must be an integer, not %q", row[2])
		} else if err := cmp.Or(l.checkBox(e.Box), checkName(e.Object)); err != nil {
			return e, err
		}
	} else if site, all := strings.CutSuffix(e.Box, "-*"); e.Op.OnBox() && !(all && l.sites[site]) {
		if err := l.checkBox(e.Box); err != nil {
			return e, err
		}
	}
	return e, l.checkArg(e)
}

func (l *loader) checkArg(e Event) (err error) {
	switch e.Op {
	case Get:
		if _, ok := e.Range(); !ok && e.Arg != "" {
			err = fmt.Errorf("a get's arg must be empty or a range first-last, not %q", e.Arg)
		}
	case Put, Corrupt:
		_, err = parseCount("a "+string(e.Op)+"'s arg", e.Arg, 0)
	case Phase:
		if e.Arg == "" {
			err = fmt.Errorf("a phase needs a name in arg")
		}
	case Cut:
		for _, site := range e.Sites() {
			err = cmp.Or(err, l.checkSite(site))
		}
	case SlowLink, SlowDisk, SlowCPU:
		_, err = e.Slowdown()
	case Call, Kill, Start, Pause, Resume, Wipe, Backup, Restore, Heal, Recover:
	default:
		err = fmt.Errorf("unknown op %q", e.Op)
	}
	return err
}

func (l *loader) checkSite(site string) error {
	if !l.sites[site] {
		return fmt.Errorf("site %q is not in sites.csv", site)
	}
	return nil
}

func (l *loader) checkBox(box string) error {
	if !l.boxes[box] {
		return fmt.Errorf("no site in sites.csv has a box %q", box)
	}
	return nil
}

func checkName(name string) error {
	if bucket, key, _ := strings.Cut(name, "/"); bucket == "" || key == "" {
		return fmt.Errorf("an object's name looks like bucket/key, not %q", name)
	}
	return nil
}
