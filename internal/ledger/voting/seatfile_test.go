package voting

import (
	"encoding/hex"
	"os"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
)

// formerBytes is sampleFrame as data format 3 wrote it.
const formerBytes = "a4624944076442617365a36a636f6e665f7374617465a366766f74657273820708686c6561726e65727381066a6175746f5f6c65617665f465696e64" +
	"657814647465726d03655374617465a3647465726d0464766f74650866636f6d6d69741567456e747269657382a4645465726d0465496e6465781564" +
	"54797065006444617461477075626c697368a4645465726d0465496e6465781664547970650164446174614c080010031809220473656174"

func sampleFrame(change raftpb.ConfChangeType) seatFrame {
	data, err := (&raftpb.ConfChange{Type: change, NodeID: 9, Context: []byte("seat")}).Marshal()
	must(err)
	return seatFrame{
		ID:      7,
		Base:    &raftpb.SnapshotMetadata{Index: 20, Term: 3, ConfState: raftpb.ConfState{Voters: []uint64{7, 8}, Learners: []uint64{6}}},
		State:   raftpb.HardState{Term: 4, Vote: 8, Commit: 21},
		Entries: []raftpb.Entry{{Term: 4, Index: 21, Data: []byte("publish")}, {Term: 4, Index: 22, Type: raftpb.EntryConfChange, Data: data}},
	}
}

func TestASeatsFrameOfAnEarlierDataFormatIsRead(t *testing.T) {
	data, err := hex.DecodeString(formerBytes)
	must(err)
	if got, err := decodeFrame(data); err != nil || !reflect.DeepEqual(got, sampleFrame(raftpb.ConfChangeAddLearnerNode)) {
		t.Errorf("it reads as %+v, %v", got, err)
	}
}

func TestASeatsFrameIsReadAsItWasWritten(t *testing.T) {
	frames := []seatFrame{{}, {Edition: 5}}
	for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode} {
		frames = append(frames, sampleFrame(change))
	}
	for _, want := range frames {
		data, err := want.encode()
		must(err)
		if got, err := decodeFrame(data); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v reads as %+v, %v", want, got, err)
		}
	}
}

func TestOnlyAFileThatHasAllThatWasSyncedMatchesItsNote(t *testing.T) {
	dir := t.TempDir()
	notes := t.TempDir()
	disk, err := createSeat(dir, 7, catalog.Summary{Mark: chain.Mark{Position: 20, Term: 3}})
	must(err)
	defer disk.close()
	disk.noteDir = notes
	image := func() []byte {
		data, err := os.ReadFile(seatPath(dir))
		must(err)
		return data
	}
	matches := func(image []byte) bool {
		elsewhere := t.TempDir()
		must(os.WriteFile(seatPath(elsewhere), image, 0o600))
		d, err := openSeat(elsewhere)
		must(err)
		defer d.close()
		return d.matchesNote(notes)
	}
	beforeVote := image()
	if matches(beforeVote) {
		t.Error("it matches, with no note")
	}
	must(disk.save(seatFrame{State: raftpb.HardState{Term: 4, Vote: 8, Commit: 20}}))
	must(disk.sync())
	must(disk.save(seatFrame{Entries: []raftpb.Entry{{Term: 4, Index: 21, Data: make([]byte, 1000)}}}))
	longer := image()
	if matches(beforeVote) || !matches(longer) {
		t.Errorf("without its vote it matches: %v; with an entry more than it had synced: %v", matches(beforeVote), matches(longer))
	}
	must(disk.absorb(seatFrame{Entries: []raftpb.Entry{{Term: 4, Index: 21}}}))
	must(disk.rewrite())
	if matches(longer) || !matches(image()) {
		t.Errorf("a longer file from before it was written afresh matches: %v; the new one: %v", matches(longer), matches(image()))
	}
}
