package store_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
)

func plant(t *testing.T, disk store.Disk, path string, content []byte) {
	t.Helper()
	file, err := disk.Create(path)
	if err == nil {
		_, err = file.WriteAt(content, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestOfTwoFilesForOneUploadTheGoodOneStays(t *testing.T) {
	rec, content := version(1, 1000)
	paths := []string{
		"floor/" + store.Label{Upload: rec.Upload, Version: rec.Version}.String(),
		"floor/" + store.Label{Upload: rec.Upload, Since: 3, Until: 9, Tenure: 0xabc}.String(),
	}
	for i := range 40 { // a folder is listed in no order
		disk := storetest.New(1 << 20)
		mount := disk.Mount()
		plant(t, mount, paths[0], content)
		plant(t, mount, paths[1], content)
		disk.Rot(paths[i%2], 7)

		floor := open(t, mount, 1<<20)
		for _, label := range floor.Aside() {
			if err := floor.Reinstate(label, label, rec); err != nil {
				t.Fatal(err)
			}
		}
		if err := floor.Verify(rec); err != nil {
			t.Fatalf("the good file was lost: %v", err)
		}
		if len(disk.Paths()) != 1 || floor.Usage().Floor != rec.Size {
			t.Fatalf("the disk has %v, and is charged %d bytes", disk.Paths(), floor.Usage().Floor)
		}
	}
}

func TestAFileThatIsSetAsideKeepsItsNameAndItsRoomUntilItIsRemoved(t *testing.T) {
	disk := storetest.New(1 << 20)
	floor := open(t, disk.Mount(), 1<<20)
	rec, content := mustSave(t, floor, 14, 1000)
	rec.Name = "maps/line"
	label, _ := floor.Label(rec.Upload)
	if err := floor.SetAside(rec); err != nil || floor.Has(rec) {
		t.Fatalf("it is still a floor copy: %v", err)
	}

	disk.LosePower(false)
	mount := disk.Mount()
	floor = open(t, mount, 1<<20)
	path := "set-aside/" + label.String()
	want := map[string][]byte{path: content, path + ".name": []byte("14 maps/line\n")}
	if got := disk.Files("set-aside/"); !maps.EqualFunc(got, want, bytes.Equal) || !slices.Equal(floor.Aside(), []store.Label{label}) {
		t.Fatalf("the disk has %v, and the floor knows of %v", disk.Paths(), floor.Aside())
	}

	charged := floor.Usage().Floor
	if err := mount.Remove(path); err != nil {
		t.Fatal(err)
	}
	floor.Tidy()
	if floor.CountAside() != 0 || charged-floor.Usage().Floor != rec.Size+int64(len(want[path+".name"])) {
		t.Errorf("%d bytes were charged, and after the operator removed it, %d", charged, floor.Usage().Floor)
	}
}
