package origin

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/lab/script"
	"layermesh/internal/ledger/archive"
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
	for name, secrets := range map[string][]string{"off": {lineup.Main, "south"}, "removed, and unknown to its secrets": {lineup.Main}} {
		memnet.Run(t, name, func(t *testing.T) {
			o := newOperator(t, script.Rand(7, 3))
			south := o.channels[1]
			o.recordOn(south)
			o.check()
			south.off, south.removed = true, len(secrets) == 1
			o.edit()
			o.members[0].stop()
			o.cfgs[0].Data = t.TempDir()
			o.share(o.cfgs[1], o.cfgs[0], secrets...)
			for start := range 2 {
				o.members[0].stop()
				o.members[0] = o.launch(o.cfgs[0])
				time.Sleep(20 * time.Second)
				if now := o.members[0].on(t, lineup.Main).condition(); !strings.Contains(now.Problem, "still runs") {
					t.Fatalf("at start %d, with none of the channel on its disk, it says %+v", start, now)
				}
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

func TestAChannelThatHasHadNothingHoldsUpNoMemberWhereItIsOff(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		o.channels[1].off = true
		o.edit()
		o.rebuild(0)
		o.awaitWell(0, o.channels[0])
	})
}

func TestARestoredMemberIsNotWellUntilItHasAChannelThatItsBackupIsOlderThan(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		south, backup := o.channels[1], t.TempDir()
		o.recordOn(south)
		o.check()
		south.removed = true
		o.restartEach(nil)
		o.members[0].stop()
		must(0, os.CopyFS(backup, os.DirFS(o.cfgs[0].Data)))
		o.cfgs[0].Data = backup
		must(0, errors.Join(os.RemoveAll(folderOf(o.cfgs[0], "south")), os.Remove(filepath.Join(backup, folder.SeenFile))))
		if newResting(o.cfgs[0], quiet).lacks() == nil {
			t.Error("it lacks nothing, before it has asked")
		}
		o.members[0] = o.launch(o.cfgs[0])
		o.awaitWell(0, o.channels[0])
		o.wantRecording(0, south)
	})
}

// Members of 0.5 cannot give a resting channel, so only this tells a rebuilt member from one that was upgraded in place.
func TestAMemberRemembersThatItBeganBlank(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		o.recordOn(o.channels[1])
		o.check()
		o.members[0].stop()
		if !newResting(o.cfgs[0], quiet).blank {
			t.Error("it has forgotten, once a channel has run")
		}
		must(0, os.Remove(filepath.Join(o.cfgs[0].Data, folder.BlankFile)))
		if newResting(o.cfgs[0], quiet).blank {
			t.Error("a folder of 0.5 is taken for one")
		}
		for _, c := range o.channels {
			must(0, os.RemoveAll(filepath.Join(must(o.cfgs[0].Channel(c.name)).Data, folder.BroadcastsDir)))
		}
		if !newResting(o.cfgs[0], quiet).blank {
			t.Error("an archive that has survived hides it")
		}
	})
}

// standIn answers for a member whenever the others ask it about channels. A pattern with a host outranks its own.
func (o *operator) standIn(i int, answer http.HandlerFunc) {
	host, _, _ := net.SplitHostPort(o.cfgs[i].Member)
	for _, path := range []string{usedPath, restingPath, restingPath + "/"} {
		o.members[i].on(o.T, lineup.Main).seat.Handle(host+path, answer)
	}
}

func TestOneMembersHungDiskKeepsNoRestartedOneWaitingForARestingChannel(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		o.recordOn(o.channels[1])
		o.check()
		o.channels[1].off = true
		o.restartEach(nil)
		o.standIn(2, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		o.members[0].stop()
		o.members[0] = o.launch(o.cfgs[0])
		o.awaitWell(0, o.channels[0])
	})
}

// Known issue rebuild-among-05 (origin): Upgrading from 0.5 by rebuilding members, from secrets older than a removed
// channel, loses that channel while each says 200.
func TestAMemberRebuiltAmongThoseOf05IsNotWellWithoutARemovedChannel(t *testing.T) {
	if known.Bug(t, "rebuild-among-05", `it is well, with none of the channel`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		south := o.channels[1]
		o.recordOn(south)
		o.check()
		south.removed = true
		o.restartEach(nil)
		o.standIn(1, http.NotFound) // as 0.5 answers
		o.standIn(2, http.NotFound)
		o.rebuild(0, lineup.Main)
		time.Sleep(time.Minute)
		if status, _ := o.members[0].ask(lineup.Path(lineup.Main) + "/healthz"); status != http.StatusOK {
			return
		}
		if !folder.Peek(folderOf(o.cfgs[0], south.name)).Has(folder.BroadcastsDir) {
			t.Error("it is well, with none of the channel on its disk")
		}
	})
}

// replaceDisks replaces each member's in turn, while the last says that it is well. Some member must then still have a channel's last match.
func (o *operator) replaceDisks(c *modelChannel, fill func(i int)) {
	o.Helper()
	for i := range o.members {
		o.members[i].stop()
		o.cfgs[i].Data = o.TempDir()
		fill(i)
		o.members[i] = o.launch(o.cfgs[i])
		time.Sleep(20 * time.Second)
		if status, _ := o.members[i].ask(lineup.Path(lineup.Main) + "/healthz"); status != http.StatusOK {
			return
		}
	}
	last := c.recordings[len(c.recordings)-1]
	for _, cfg := range o.cfgs {
		cfg, _ = cfg.Channel(c.name) // only its folder matters
		kept, err := library.OpenFolder(o.Context(), cfg, last.broadcast)
		if err == nil && len(archive.Spans{{First: last.first, Last: last.last}}.Without(kept.Held)) == 0 {
			return
		}
	}
	o.Error("each was well, and the match is on no disk")
}

// Known issue resting-stale (origin): Replacing every member's disk loses a removed channel that was renamed since the secrets
// were saved, or the newer matches of one that the restored settings turn off.
func TestARenamedChannelOutlivesRebuildsFromSecretsWithItsOldName(t *testing.T) {
	if known.Bug(t, "resting-stale", `the match is on no disk`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		renamed := o.channels[1]
		var older bytes.Buffer
		must(0, folder.Export(o.cfgs[0], &older))
		o.rename()
		o.check()
		o.recordOn(renamed)
		o.check()
		renamed.removed = true
		o.restartEach(nil)
		o.replaceDisks(renamed, func(i int) { must(folder.Import(o.cfgs[i], bytes.NewReader(older.Bytes()))) })
	})
}

func TestALaterMatchOutlivesRestoresThatTurnItsChannelOff(t *testing.T) {
	if known.Bug(t, "resting-stale", `the match is on no disk`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		south, backups := o.channels[1], []string{t.TempDir(), t.TempDir(), t.TempDir()}
		o.recordOn(south)
		o.check()
		o.stopAll()
		for i, backup := range backups {
			must(0, os.CopyFS(backup, os.DirFS(o.cfgs[i].Data)))
		}
		o.startAll()
		o.check()
		o.recordOn(south)
		o.check()
		south.off = true
		o.edit()
		o.replaceDisks(south, func(i int) { must(0, os.CopyFS(o.cfgs[i].Data, os.DirFS(backups[i]))) })
	})
}

func TestAChannelThatHasNeverRunMakesNoMemberUnwellBesideAHungOne(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		o.channels = append(o.channels, &modelChannel{name: "spare", off: true})
		o.restartEach(nil)
		time.Sleep(10 * time.Second)
		o.standIn(2, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		time.Sleep(20 * time.Second)
		if err := o.members[0].on(t, lineup.Main).lacksVideo(); err != nil {
			t.Errorf("when it next catches up, it will wait, since %v", err)
		}
	})
}

// Known issue resting-unused (origin): A channel that has secrets, but never ran, keeps a restarted member at 503
// while another's disk hangs.
func TestAChannelThatHasOnlySecretsMakesNoMemberUnwellBesideAHungOne(t *testing.T) {
	if known.Bug(t, "resting-unused", `a sound member says 503`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		spare := &modelChannel{name: "spare"}
		o.stopAll()
		o.channels = append(o.channels, spare)
		o.edit()
		o.begin(spare)
		spare.off = true
		o.edit()
		o.startAll()
		o.awaitWell(2, o.channels[0])
		o.standIn(2, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		o.members[0].stop()
		o.members[0] = o.launch(o.cfgs[0])
		time.Sleep(time.Minute)
		if status, _ := o.members[0].ask(lineup.Path(lineup.Main) + "/healthz"); status != http.StatusOK {
			t.Errorf("a sound member says %d", status)
		}
	})
}
