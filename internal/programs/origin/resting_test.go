package origin

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/lab/script"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
)

// wantRecording requires a member's own disk to have a channel's first.
func (o *operator) wantRecording(i int, c *modelChannel) {
	o.Helper()
	kept, err := library.OpenFolder(o.Context(), must(o.cfgs[i].Channel(c.name)), "")
	if err != nil {
		o.Fatalf("member %d: %v", i, err)
	}
	wantEvery(o.T, kept, c.recordings[0].last)
}

func TestARebuiltMemberIsNotWellWhileAChannelThatItHasOffRunsAtTheOthers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		south := o.channels[1]
		o.recordOn(south)
		o.check()
		south.off = true
		o.edit()
		o.members[0].stop()
		o.cfgs[0].Data = t.TempDir()
		o.share(o.cfgs[1], o.cfgs[0])
		o.members[0] = o.launch(o.cfgs[0])
		time.Sleep(20 * time.Second)
		if now := o.members[0].on(t, lineup.Main).condition(); !strings.Contains(now.Problem, "still runs") {
			t.Fatalf("with none of the channel on its disk, it says %+v", now)
		}
		for _, i := range []int{1, 2} {
			o.members[i].stop()
			o.members[i] = o.launch(o.cfgs[i])
			o.awaitWell(i, o.channels[0])
		}
		o.awaitWell(0, o.channels[0])
		o.wantRecording(0, south)
	})
}

func TestARestingChannelOutlivesRebuildsFromOlderSecretsUntilItIsDeleted(t *testing.T) {
	for name, removed := range map[string]bool{"off": false, "removed": true} {
		memnet.Run(t, name, func(t *testing.T) {
			o := newOperator(t, script.Rand(7, 3))
			south := o.channels[1]
			var older bytes.Buffer
			must(0, folder.Export(o.cfgs[0], &older, lineup.Main))
			o.recordOn(south)
			o.check()
			south.off, south.removed = !removed, removed
			o.restartEach(nil)
			for i := range o.members {
				o.members[i].stop()
				o.cfgs[i].Data = t.TempDir()
				must(folder.Import(o.cfgs[i], bytes.NewReader(older.Bytes())))
				o.members[i] = o.launch(o.cfgs[i])
				o.awaitWell(i, o.channels[0])
				o.wantRecording(i, south)
			}
			if !removed {
				o.do("bring a channel back")
				return
			}
			must(0, os.RemoveAll(folderOf(o.cfgs[0], "south")))
			o.restartEach(nil)
			if time.Sleep(2 * mirrorAgainAfter); folder.Peek(folderOf(o.cfgs[0], "south")).Has(".") {
				t.Error("its folder was deleted, and has come back")
			}
		})
	}
}
