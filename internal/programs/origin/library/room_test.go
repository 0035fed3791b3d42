package library

import (
	"testing"

	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/origin/settings"
)

func TestAChannelsExportLeavesRoomForTheOthers(t *testing.T) {
	origin := settings.Default()
	origin.Data = t.TempDir()
	south, _ := origin.Channel("south") // whose folder is not on this disk
	before, _ := store.Free(origin.Data)
	room, err := RoomIn(origin.Data, south)
	after, _ := store.Free(origin.Data)
	if err != nil || room > max(before, after)-spareDisk/2 {
		t.Errorf("of %v free bytes it may take %v: %v", after, room, err)
	}
}
