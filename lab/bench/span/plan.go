// Package span divides a run among machines. Each is given the same plan, agrees on a
// start time, plays its share, and leaves a record to be merged.
package span

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/lab/bench/generate"
	"harborline.example/tidewater/lab/bench/workload"
)

// A plan is a folder with these in it.
const (
	inventoryFile   = "inventory.csv"
	inventoryHeader = "box,host,port"
	trustedFile     = "trusted.txt"
	authorityDir    = "credentials"
	sharesDir       = "shares"
)

// boxesPerPortRange have ports of their own before the numbers come round again,
// so a plan for up to this many boxes can be tried with every host on one machine.
const boxesPerPortRange = 1000

// Hosts are the machines of a plan.
type Hosts struct {
	Machines  []Machine
	FirstPort int
	// DiskGB, unless zero, is the room that each has for its boxes' object bytes.
	DiskGB float64
}

// mostBoxes is how many each host has room for, if all have the largest disk.
func (h Hosts) mostBoxes(sites []workload.Site) (int, error) {
	boxes := 0
	largestMB := 0.0
	for _, site := range sites {
		boxes += site.Boxes
		largestMB = max(largestMB, site.DiskMB)
	}
	if h.DiskGB == 0 {
		return boxes, nil
	}
	most := int(min(float64(boxes), 1000*h.DiskGB/largestMB))
	if most*len(h.Machines) < boxes {
		return 0, fmt.Errorf("%d hosts of %g GB have no room for %d boxes of %g MB", len(h.Machines), h.DiskGB, boxes, largestMB)
	}
	return most, nil
}

// WritePlan deals the workload's boxes out to the hosts, and makes the network's credentials.
// The workload has one read in sample.
func WritePlan(dir string, w *workload.Workload, sample int, on Hosts) (Forecast, error) {
	var hosts []string
	cores := believedCores(on.Machines)
	for _, m := range on.Machines {
		hosts = append(hosts, m.Name)
	}
	if len(hosts) == 0 || len(slices.Compact(slices.Sorted(slices.Values(hosts)))) != len(hosts) {
		return Forecast{}, errors.New("a plan needs one or more hosts, all different")
	}
	mostBoxes, err := on.mostBoxes(w.Sites)
	if err != nil {
		return Forecast{}, err
	}
	expected, err := expect(w, sample)
	if err != nil {
		return Forecast{}, err
	}
	hands := deal(w.Sites, expected, cores, mostBoxes)
	rows := [][]string{strings.Split(inventoryHeader, ",")}
	places := map[string]devnet.Place{}
	hostOf := map[string]string{}
	for i, hand := range hands {
		if len(hand.boxes) == 0 {
			return Forecast{}, fmt.Errorf("there are too few boxes for %d hosts", len(hosts))
		}
		for _, box := range hand.boxes {
			places[box] = devnet.Place{Host: hosts[i], Port: on.FirstPort + len(places)%boxesPerPortRange*devnet.PortsPerBox}
			hostOf[box] = hosts[i]
			rows = append(rows, []string{box, hosts[i], strconv.Itoa(places[box].Port)})
		}
	}
	var text strings.Builder
	csv.NewWriter(&text).WriteAll(rows)
	first := w.Sites[0]
	credentials := filepath.Join(dir, authorityDir)
	err = cmp.Or(os.RemoveAll(credentials), os.RemoveAll(filepath.Join(dir, sharesDir)), os.MkdirAll(dir, 0o755))
	if sample == 1 {
		err = cmp.Or(err, w.WriteShares(filepath.Join(dir, sharesDir), hostOf))
	}
	return forecast(hands, cores), cmp.Or(err,
		os.WriteFile(filepath.Join(dir, inventoryFile), []byte(text.String()), 0o644),
		os.WriteFile(filepath.Join(dir, trustedFile), []byte(strings.Join(w.Trusted, "\n")+"\n"), 0o644),
		devnet.Found(credentials, first.Box(0), first.Name, places[first.Box(0)]))
}

// LoadShare loads a workload with one host's share of the events, or with all of them if the plan has no such share.
// If the workload has only a sample of its reads, the share is made first.
func LoadShare(workloadDir, planDir, host string) (*workload.Workload, error) {
	share := filepath.Join(planDir, sharesDir, host)
	recipe, err := generate.ReadRecipe(workloadDir)
	if err == nil && recipe.Sample > 1 {
		err = makeShare(share, recipe, planDir, host)
	}
	if err != nil {
		return nil, err
	} else if _, err := os.Stat(share); err != nil || planDir == "" {
		return workload.Load(workloadDir)
	}
	return workload.LoadShare(workloadDir, share)
}

func makeShare(dir string, recipe generate.Options, planDir, host string) error {
	if planDir == "" {
		return errors.New("the workload has only a sample of its reads, so it needs a plan")
	}
	places, err := readInventory(filepath.Join(planDir, inventoryFile))
	if err != nil {
		return err
	}
	maps.DeleteFunc(places, func(_ string, place devnet.Place) bool { return place.Host != host })
	w, err := recipe.Share(slices.Collect(maps.Keys(places)))
	if err != nil {
		return err
	}
	return w.WriteEvents(dir)
}

// ReadPlan returns one host's share of the plan in dir.
func ReadPlan(dir string, w *workload.Workload, host string) (*devnet.Share, error) {
	path := filepath.Join(dir, inventoryFile)
	places, err := readInventory(path)
	if err != nil {
		return nil, err
	}
	share := &devnet.Share{Host: host, Places: places, Authority: filepath.Join(dir, authorityDir)}
	here := 0
	for _, site := range w.Sites {
		for _, box := range site.BoxNames() {
			if place, ok := share.Places[box]; !ok {
				return nil, fmt.Errorf("%s has no row for %s", path, box)
			} else if place.Host == host {
				here++
			}
		}
	}
	if here == 0 {
		return nil, fmt.Errorf("%s puts no box on %q", path, host)
	}
	return share, nil
}

func readInventory(path string) (map[string]devnet.Place, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if len(rows) == 0 || strings.Join(rows[0], ",") != inventoryHeader {
		return nil, fmt.Errorf("%s:1: the header must be %q", path, inventoryHeader)
	}
	places := map[string]devnet.Place{}
	for i, row := range rows[1:] {
		port, err := strconv.ParseUint(row[2], 10, 16)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %q is not a port", path, i+2, row[2])
		}
		places[row[0]] = devnet.Place{Host: row[1], Port: int(port)}
	}
	return places, nil
}
