package origin

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/core/servers"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

func wantRefusal(t *testing.T, c *control.Client, change control.Change, want string) {
	t.Helper()
	if _, err := c.Change(t.Context(), change); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%+v got %v, not a refusal that says %q", change, err, want)
	}
}

// awaitListed waits until the signed list, as a viewer with the link gets it, has just these servers in a role.
func awaitListed(t *testing.T, link streamlink.Link, role servers.Role, want ...string) {
	t.Helper()
	await(t, "the list has "+strings.Join(want, " "), func() bool {
		list, err := rtc.FetchServers(t.Context(), link)
		return err == nil && slices.Equal(slices.Sorted(slices.Values(list.Addresses(role))), slices.Sorted(slices.Values(want)))
	})
}

// In the end, no server that the viewers' link names is left.
func TestEveryMemberCanBeReplacedUnderTheSameLink(t *testing.T) {
	memnet.Test(t, testEveryMemberCanBeReplacedUnderTheSameLink)
}

func testEveryMemberCanBeReplacedUnderTheSameLink(t *testing.T) {
	g := newTeam(t, 3)
	spares := []int{g.recruit(), g.recruit(), g.recruit()}
	await(t, "a spare says what it needs", func() bool { return strings.Contains(g.members[3].judge.Now().Problem, "group add member") })
	e := g.encoder()
	viewers := watching(t, g.members[0].Link())

	g.crash(0)
	must(g.client(1).Change(t.Context(), control.Change{Role: control.RoleMember, Retire: g.cfgs[0].Member, Add: g.cfgs[spares[0]].Member}))
	e.more(t, 5)
	must(g.client(spares[0]).Change(t.Context(), control.Change{Role: control.RoleMember, Retire: g.cfgs[1].Member, Add: g.cfgs[spares[1]].Member}))
	await(t, "a retired member says so", func() bool { _, body := g.members[1].healthz(); return strings.Contains(body, "not_a_member") })
	e.more(t, 5)
	must(g.client(2).Change(t.Context(), control.Change{Role: control.RoleMember, Add: g.cfgs[spares[2]].Member}))
	e.more(t, 5)
	must(g.client(2).Change(t.Context(), control.Change{Role: control.RoleMember, Retire: g.cfgs[2].Member}))
	g.members[1].stop()
	g.members[2].stop()

	var urls []string
	for _, i := range spares {
		urls = append(urls, g.members[i].public.URL)
	}
	awaitListed(t, g.members[spares[0]].Link(), servers.Member, urls...)
	viewers.wantNoSkip(t, e)
	g.wantUnbroken(e)
}

func TestALoneOriginGrowsIntoAGroup(t *testing.T) {
	memnet.Test(t, testALoneOriginGrowsIntoAGroup)
}

func testALoneOriginGrowsIntoAGroup(t *testing.T) {
	cfg := testConfig(t)
	cfg.Listen, cfg.Admin, cfg.UDP = ports.Loopback(), ports.Loopback(), "127.0.0.1:0"
	g := &team{T: t, cfgs: []settings.Config{cfg}, members: []running{start(t, cfg, false)}}
	link := g.members[0].Link()
	handInRun(t, g.members[0], "a", 0, 3)
	wantRefusal(t, g.client(0), control.Change{Role: control.RoleMember, Add: ports.Loopback()}, "set member")
	g.members[0].stop()
	folder, backup := g.members[0].saved.Path, filepath.Join(t.TempDir(), "backup")
	must(0, os.CopyFS(backup, os.DirFS(folder)))
	g.cfgs[0].Member = ports.Loopback()
	g.start(0)
	for range 2 {
		must(g.client(0).Change(t.Context(), control.Change{Role: control.RoleMember, Add: g.cfgs[g.recruit()].Member}))
	}
	awaitListed(t, link, servers.Member, g.members[0].public.URL, g.members[1].public.URL, g.members[2].public.URL)
	// The first machine's settings still list no members. Neither a blank disk, nor one from before, must leave it on its own.
	for i, restore := range []func() error{func() error { return nil }, func() error { return os.CopyFS(folder, os.DirFS(backup)) }} {
		g.crash(0)
		handInRun(t, g.members[1], "a", 3+2*i, 1)
		must(0, errors.Join(os.RemoveAll(folder), restore()))
		g.start(0)
		if got := handInRun(t, g.members[0], "a", 4+2*i, 1)[0].Seq; got != uint32(5+2*i) || len(g.members[0].desk.Describe().Members) != 3 {
			t.Fatalf("it gave number %d, as one of %v", got, g.members[0].desk.Describe().Members)
		}
	}
}

func TestAMemberWithOtherSettingsAndAnEmptyDiskSaysSo(t *testing.T) {
	memnet.Test(t, testAMemberWithOtherSettingsAndAnEmptyDiskSaysSo)
}

func testAMemberWithOtherSettingsAndAnEmptyDiskSaysSo(t *testing.T) {
	g := newTeam(t, 3)
	g.encoder().more(t, 2)
	g.crash(2)
	os.RemoveAll(g.members[2].saved.Path)
	g.cfgs[2].DelayMs, g.cfgs[2].Relays = 6000, []string{"http://127.0.0.1:1"}
	g.start(2)
	await(t, "it names the setting", func() bool {
		return strings.Contains(g.members[2].judge.Now().Problem, "delay_ms is 6000, and must be 4000")
	})
	g.members[2].stop()
	g.cfgs[2].DelayMs = 4000
	g.start(2)
	await(t, "it has noted its settings", g.members[2].roster.IsSettled)
	if relays := g.members[g.leader()].desk.Describe().Relays; len(relays) > 0 {
		t.Errorf("its old settings have brought back %v", relays)
	}
}

func TestAChangeThatWouldStopTheGroupIsRefused(t *testing.T) {
	memnet.Test(t, testAChangeThatWouldStopTheGroupIsRefused)
}

func testAChangeThatWouldStopTheGroupIsRefused(t *testing.T) {
	g := newTeam(t, 3)
	stranger := g.cfgs[0]
	stranger.Data, stranger.Members, stranger.Member, stranger.Listen, stranger.Admin = t.TempDir(), nil, ports.Loopback(), "127.0.0.1:0", "127.0.0.1:0"
	start(t, stranger, false)
	g.crash(2)
	await(t, "the loss is known", func() bool {
		return slices.ContainsFunc(g.members[g.leader()].desk.Describe().Members, func(m control.Member) bool { return m.State == "unreachable" })
	})
	for want, change := range map[string]control.Change{
		"cannot reach":           {Role: control.RoleMember, Retire: g.cfgs[2].Member, Add: ports.Loopback()},
		"broadcaster's key":      {Role: control.RoleMember, Add: stranger.Member},
		"would be running":       {Role: control.RoleMember, Retire: g.cfgs[1].Member},
		"not one of the members": {Role: control.RoleMember, Retire: "b.example.org:8084"},
		"a host and port":        {Role: control.RoleMember, Add: "https://b.example.org"},
		"needs no command":       {Role: control.RoleMember, Retire: g.cfgs[2].Member, Add: g.cfgs[2].Member},
		"is not a relay":         {Role: control.RoleRelay, Retire: "http://127.0.0.1:1"},
		"is not an address":      {Role: control.RoleTracker, Add: "tracker.example.org"},
		"name a member":          {Role: "encoder", Add: "http://127.0.0.1:1"},
	} {
		wantRefusal(t, g.client(0), change, want)
	}
	if members := must(g.client(0).Group(t.Context())).Members; len(members) != 3 {
		t.Errorf("the members are now %v", members)
	}
}

func TestCommandsAndSettingsBothChangeTheServersAndNeitherUndoesTheOther(t *testing.T) {
	memnet.Test(t, testCommandsAndSettingsBothChangeTheServersAndNeitherUndoesTheOther)
}

func testCommandsAndSettingsBothChangeTheServersAndNeitherUndoesTheOther(t *testing.T) {
	cfg := testConfig(t)
	var url [4]string
	for i := range url {
		front := memnet.NewServer(t, http.NotFoundHandler())
		t.Cleanup(front.Close)
		url[i] = front.URL
	}
	cfg.Admin, cfg.Relays = ports.Loopback(), url[:2]
	s := start(t, cfg, false)
	c := must(control.NewClient(cfg, ""))
	if got := must(c.Change(t.Context(), control.Change{Role: control.RoleRelay, Retire: url[0] + "/", Add: url[2]})).Relays; !slices.Equal(got, url[1:3]) {
		t.Errorf("the relays are %v", got)
	}
	if link := must(c.Change(t.Context(), control.Change{Role: control.RoleTracker, Add: url[0]})).Link; !strings.Contains(link, "tracker="+url[0]) {
		t.Errorf("the command gave the link %s", link)
	}
	awaitListed(t, s.Link(), servers.Relay, url[1], url[2])
	await(t, "the settings are noted", s.roster.IsSettled)

	s.stop()
	cfg.Relays = []string{url[0], url[3]}
	s = start(t, cfg, false)
	if link := s.Link(); !slices.Equal(link.Relays, url[2:]) || !slices.Equal(link.Trackers, []string{s.public.URL, url[0]}) {
		t.Errorf("the link is %v", link)
	}
	awaitListed(t, s.Link(), servers.Relay, url[2], url[3])
}

func TestNoOtherSiteCanPressAControl(t *testing.T) {
	memnet.Test(t, testNoOtherSiteCanPressAControl)
}

func testNoOtherSiteCanPressAControl(t *testing.T) {
	s := start(t, testConfig(t), false)
	token := must(s.folder.Token(folder.AdminTokenFile))
	for _, c := range []struct {
		method, password, header, value string
		want                            int
	}{
		{"PATCH", "guess", "Accept", "*/*", 401},
		{"PATCH", token, "Sec-Fetch-Site", "cross-site", 403},
		{"PATCH", token, "Sec-Fetch-Site", "same-site", 403},
		{"PATCH", token, "Origin", "https://other.example", 403},
		{"POST", token, "Content-Type", "text/plain", 405},
		{"GET", token, "Accept", "*/*", 200},
	} {
		r := must(http.NewRequest(c.method, s.admin.URL+control.GroupPath, strings.NewReader(`{"role": "relay", "add": "http://127.0.0.1:1"}`)))
		r.SetBasicAuth("any", c.password)
		r.Header.Set(c.header, c.value)
		resp := must(http.DefaultClient.Do(r))
		if resp.Body.Close(); resp.StatusCode != c.want || len(s.desk.Describe().Relays) > 0 {
			t.Errorf("%+v got %d, and the relays are %v", c, resp.StatusCode, s.desk.Describe().Relays)
		}
	}
}

func TestSecretsAreImportedWholeOrNotAtAll(t *testing.T) {
	memnet.Test(t, testSecretsAreImportedWholeOrNotAtAll)
}

func testSecretsAreImportedWholeOrNotAtAll(t *testing.T) {
	from := testConfig(t)
	s := start(t, from, false)
	var export bytes.Buffer
	must(0, folder.Export(from, &export))
	text, other := export.String(), from
	other.Data = t.TempDir()
	start(t, other, false).stop()
	for want, c := range map[string]struct{ data, input string }{
		"stop it first":             {from.Data, text},
		"is another key":            {other.Data, text},
		"not a broadcast's secrets": {t.TempDir(), text[:len(text)-40]},
		"all that":                  {t.TempDir(), ""},
	} {
		to := from
		to.Data = c.data
		before, _ := os.ReadFile(filepath.Join(c.data, folder.AdminTokenFile))
		_, err := folder.Import(to, strings.NewReader(c.input))
		if after, _ := os.ReadFile(filepath.Join(c.data, folder.AdminTokenFile)); err == nil || !strings.Contains(err.Error(), want) || !bytes.Equal(before, after) {
			t.Errorf("got %v, want a refusal that says %q, and no change", err, want)
		}
	}
	other.Data = filepath.Join(t.TempDir(), "new")
	if name, err := folder.Import(other, strings.NewReader("\ufeff"+strings.ReplaceAll(text, "\n", "\r\n"))); err != nil || !slices.Equal(name, []string{s.broadcast.Name}) {
		t.Fatalf("as Notepad saves them, they gave %q, %v", name, err)
	}
	for _, file := range []string{folder.KeyFile, folder.IngestTokenFile, folder.AdminTokenFile, folder.CurrentFile} {
		path := filepath.Join(other.Data, file)
		if !bytes.Equal(must(os.ReadFile(path)), must(s.folder.Read(file))) || must(os.Stat(path)).Mode()&0o077 != 0 {
			t.Errorf("%s differs, or others can read it", file)
		}
	}
}
