package origin

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/viewer"
)

type unwatched struct{}

func (unwatched) Play(mesh.Time, peer.Play)       {}
func (unwatched) Status(mesh.Time, status.Reason) {}

func TestARestoreUndoesNoRetireThatAViewerRemembers(t *testing.T) {
	t.Run("though the relay shows the old list", func(t *testing.T) { restoreBeforeAViewer(t, false) })
	t.Run("nor an add, after a lost disk", func(t *testing.T) { restoreBeforeAViewer(t, true) })
}

func restoreBeforeAViewer(t *testing.T, blank bool) {
	cfg, retired, staying, backup := testConfig(t), newTenant(t), newTenant(t), t.TempDir()
	cfg.Listen, cfg.Synthetic, cfg.Relays = ports.Loopback(), true, []string{retired.URL, staying.URL}
	ledgers := filepath.Join(cfg.Data, broadcastsDir)
	o := start(t, cfg, true)
	await(t, "the settings are noted", o.hasNotedSettings)
	await(t, "the relays are listed", func() bool { return len(o.access().Relays) == 2 })
	had := o.access()
	await(t, "the relay has the list", func() bool {
		code, body := get(http.DefaultClient, o.public.url+o.objects.Folder()+objects.NowName)
		retired.now.Store(body)
		return code == http.StatusOK
	})
	if o.stop(); !blank {
		must(0, os.CopyFS(backup, os.DirFS(ledgers)))
	}

	o = start(t, cfg, false)
	stack := must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
	defer stack.Close()
	v := viewer.Join(stack, o.Link(), peer.Config{}, unwatched{})
	defer v.Leave()
	o.changeRelays(t, retired.URL, "")
	await(t, "the viewer hears of it", func() bool {
		return v.Stats().Played > 0 && slices.Equal(v.Servers().Addresses(servers.Relay), []string{staying.URL})
	})
	o.stop()
	must(0, errors.Join(os.RemoveAll(ledgers), os.RemoveAll(filepath.Join(cfg.Data, commandedFile)), os.CopyFS(ledgers, os.DirFS(backup))))
	if blank {
		cfg.Relays = nil
	}
	o = start(t, cfg, false)
	await(t, "the relay is shut out again", func() bool {
		a := o.access()
		return slices.Equal(a.Relays, []string{staying.URL}) && a.Pull != had.Pull
	})
}

func TestACommandOutranksAListThatIsShownAfterIt(t *testing.T) {
	cfg, dead, lost, added := testConfig(t), newTenant(t).URL, newTenant(t).URL, newTenant(t).URL
	cfg.Relays = []string{dead}
	o := start(t, cfg, true)
	await(t, "the settings are noted", o.hasNotedSettings)
	found := o.roster.draft()
	list := must(found.list.Revise(with(found.list, servers.Server{Role: servers.Relay, Address: lost})))
	shown := stream.Bulletin{Version: found.from.Version + 1, Body: list.Encode()}
	o.changeRelays(t, dead, added)
	o.roster.hearsay.hear(shown, nil)
	o.roster.adopt(shown, found, quiet)
	if got := o.roster.draft().list.Addresses(servers.Relay); !slices.Equal(got, []string{added, lost}) {
		t.Errorf("it lists %v, want %s and %s", got, added, lost)
	}
}

func TestAViewerCannotReplayAListToChangeTheRelays(t *testing.T) {
	listOf := func(relays string) (l servers.List) {
		for address := range strings.SplitSeq(relays, "") {
			l = with(l, servers.Server{Role: servers.Relay, Address: address})
		}
		return l
	}
	var h hearsay
	d := draft{list: listOf("ab")}
	h.doubt([]string{"a", "b"}, 10)
	h.hear(stream.Bulletin{}, []stream.Bulletin{{Version: 20}})
	for _, step := range []struct {
		what               string
		version            uint64
		shown, added, want string
	}{
		{"one from before the backup", 9, "", "", "ab"},
		{"one from after the restore", 20, "", "", "ab"},
		{"a forgotten one, beside a new relay", 11, "bx", "n", "bn"},
		{"a later one", 12, "a", "", "na"},
		{"the same, after the operator has overruled it", 12, "a", "b", "nab"},
	} {
		d.list.Servers = append(d.list.Servers, listOf(step.added).Servers...)
		h.hear(stream.Bulletin{Version: step.version, Body: must(servers.List{}.Revise(listOf(step.shown))).Encode()}, nil)
		h.amend(&d, ledger.Status{})
		if got := strings.Join(d.list.Addresses(servers.Relay), ""); got != step.want {
			t.Fatalf("after %s, it lists %s", step.what, got)
		}
	}
}
