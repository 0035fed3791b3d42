package origin

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/lab/script"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

// An operator works a group with channels as the manual says. After each action, the group must be as a simple model of it is.

// modelChannel is what the operator has been told of one.
type modelChannel struct {
	name                   string
	off, removed, unlisted bool
	broadcast              string
	recordings             []recording
}

type recording struct {
	broadcast, title string
	first, last      uint32
}

func (c *modelChannel) runs() bool { return !c.off && !c.removed }

// operator has the model, and the members that it is of.
type operator struct {
	*testing.T
	rng      *rand.Rand
	channels []*modelChannel
	relays   []string
	names    int // that have been used, of anything

	base    settings.Config
	cfgs    []settings.Config
	members []running
	backups map[string]string // of data folders, by their members
}

func newOperator(t *testing.T, rng *rand.Rand) *operator {
	o := &operator{T: t, rng: rng, base: testConfig(t), backups: map[string]string{}, members: make([]running, 3)}
	o.channels = []*modelChannel{{name: lineup.Main, unlisted: true}, {name: "south"}}
	o.relays = []string{newTenant(t).URL, newTenant(t).URL}
	o.base.SegmentMs, o.base.Relays = 1000, slices.Clone(o.relays)
	for range o.members {
		o.base.Members = append(o.base.Members, ports.Loopback())
	}
	for _, address := range o.base.Members {
		o.cfgs = append(o.cfgs, o.machine(address))
	}
	o.edit()
	for _, c := range o.channels {
		o.begin(c)
	}
	o.startAll()
	o.check()
	return o
}

func (o *operator) machine(address string) settings.Config {
	cfg := o.base
	cfg.Data, cfg.Member, cfg.Listen, cfg.Admin, cfg.UDP = o.TempDir(), address, ports.Loopback(), ports.Loopback(), "127.0.0.1:0"
	return cfg
}

// edit gives every member's settings the model's tables.
func (o *operator) edit() {
	o.base.Tables = nil
	for _, c := range o.channels {
		if !c.removed {
			o.base.Tables = append(o.base.Tables, table{"name": c.name, "off": c.off, "unlisted": c.unlisted})
		}
	}
	for i := range o.cfgs {
		o.cfgs[i].Tables, o.cfgs[i].Members = o.base.Tables, o.base.Members
	}
}

func (o *operator) share(from, to settings.Config, channels ...string) {
	var secrets bytes.Buffer
	must(0, folder.Export(from, &secrets, channels...))
	must(folder.Import(to, &secrets))
}

func (o *operator) begin(c *modelChannel) {
	c.broadcast = must(folder.NewGroup(o.cfgs[0], c.name))
	for _, cfg := range o.cfgs[1:] {
		o.share(o.cfgs[0], cfg, c.name)
	}
}

func (o *operator) launch(cfg settings.Config) running { return startAny(o.T, cfg, Options{}) }

func (o *operator) startAll() {
	for i, cfg := range o.cfgs {
		o.members[i] = o.launch(cfg)
	}
}

func (o *operator) stopAll() {
	for _, m := range o.members {
		m.stop()
	}
}

// restartEach waits, between members, for the channels that run both before and after.
func (o *operator) restartEach(except *modelChannel) {
	o.edit()
	for _, i := range o.rng.Perm(len(o.members)) {
		o.members[i].stop()
		o.members[i] = o.launch(o.cfgs[i])
		for _, c := range o.those((*modelChannel).runs) {
			if c != except {
				o.awaitWell(i, c)
			}
		}
	}
}

func (o *operator) awaitWell(i int, c *modelChannel) {
	o.Helper()
	var said string
	defer func() {
		if o.Failed() {
			o.Log(said)
		}
	}()
	await(o.T, fmt.Sprint(c.name, " is well at member ", i), func() bool {
		status, _ := o.members[i].ask(lineup.Path(c.name) + "/healthz")
		_, said = o.members[i].ask(lineup.Path(c.name) + control.GroupPath)
		return status == http.StatusOK
	})
}

func (o *operator) those(are func(*modelChannel) bool) []*modelChannel {
	return slices.DeleteFunc(slices.Clone(o.channels), func(c *modelChannel) bool { return !are(c) })
}

// pick returns one of those, or nil.
func (o *operator) pick(are func(*modelChannel) bool) *modelChannel {
	if all := o.those(are); len(all) > 0 {
		return all[o.rng.IntN(len(all))]
	}
	return nil
}

func (o *operator) fresh(stem string) string {
	o.names++
	return fmt.Sprint(stem, o.names)
}

// command gives a change to every channel that is running, as `layermesh group` does.
func (o *operator) command(at int, change control.Change) error {
	for _, name := range must(must(control.NewClient(o.cfgs[at], "")).Channels(o.Context())) {
		if _, err := must(control.NewClient(must(o.cfgs[at].ByName().Channel(name)), "")).Change(o.Context(), change); err != nil {
			return err
		}
	}
	return nil
}

func (o *operator) record() { o.recordOn(o.pick((*modelChannel).runs)) }

func (o *operator) recordOn(c *modelChannel) {
	r, at := recording{broadcast: c.broadcast, title: o.fresh("Match ")}, o.cfgs[o.rng.IntN(len(o.cfgs))].ByName()
	order(o.T, at, c.name, control.Order{Action: programme.Start, Title: r.title})
	e := feed(o.T, c.name, o.cfgs...)
	e.more(o.T, 2)
	for _, m := range o.members {
		second, own := wire.Experience{Number: 1, Kind: diary.Kind("phone", "wifi", "mesh"), Span: time.Second}, m.on(o.T, c.name)
		second.Watched[0] = time.Second
		own.tally.Hear(tracker.Testimony{Experience: second, Until: own.seat.Status().Time, Viewers: 3})
	}
	e.stop()
	order(o.T, at, c.name, control.Order{Action: programme.End})
	acks := e.acked()
	r.first, r.last = acks[0].Seq, acks[len(acks)-1].Seq
	c.recordings = append(c.recordings, r)
}

func (o *operator) addChannel() {
	const most = 4
	if len(o.channels) < most {
		c := &modelChannel{name: o.fresh("added"), unlisted: o.rng.IntN(2) == 0}
		o.channels = append(o.channels, c)
		o.restartEach(c)
		o.begin(c)
	}
}

func (o *operator) rest(how func(*modelChannel)) {
	if len(o.those((*modelChannel).runs)) > 1 {
		how(o.pick((*modelChannel).runs))
		o.restartEach(nil)
	}
}

func (o *operator) bringBack() {
	if c := o.pick(func(c *modelChannel) bool { return !c.runs() }); c != nil {
		c.off, c.removed = false, false
		o.restartEach(c)
	}
}

func (o *operator) hide() {
	o.pick((*modelChannel).runs).unlisted = true
	o.restartEach(nil)
}

func (o *operator) rename() {
	c := o.pick(func(c *modelChannel) bool { return c.name != lineup.Main })
	was := c.name
	c.name = o.fresh("renamed")
	o.stopAll()
	folders := slices.Collect(maps.Values(o.backups))
	for _, cfg := range o.cfgs {
		folders = append(folders, cfg.Data)
	}
	for _, data := range folders {
		os.Rename(filepath.Join(data, lineup.Folder, was), filepath.Join(data, lineup.Folder, c.name)) // a backup may be older than the channel
	}
	o.edit()
	o.startAll()
}

func (o *operator) beginAnother() {
	o.stopAll()
	o.begin(o.pick((*modelChannel).runs))
	o.startAll()
}

// changeRelay may find one member down.
func (o *operator) changeRelay() {
	at, change := o.rng.IntN(len(o.members)), control.Change{Role: control.RoleRelay, Whole: true}
	if down := o.rng.IntN(len(o.members)); down != at {
		o.members[down].stop()
		defer func() { o.members[down] = o.launch(o.cfgs[down]) }()
	}
	if len(o.relays) > 0 && o.rng.IntN(3) > 0 {
		change.Retire, o.relays = o.relays[0], o.relays[1:]
	}
	if change.Retire == "" || o.rng.IntN(2) == 0 {
		change.Add = newTenant(o.T).URL
		o.relays = append(o.relays, change.Add)
	}
	must(0, o.command(at, change))
}

// editRelays takes one out of one member's settings. The others', and those of new machines, still have it.
func (o *operator) editRelays() {
	i := o.rng.IntN(len(o.members))
	k := slices.IndexFunc(o.cfgs[i].Relays, func(relay string) bool { return slices.Contains(o.relays, relay) })
	if k < 0 {
		return
	}
	gone := o.cfgs[i].Relays[k]
	isGone := func(relay string) bool { return relay == gone }
	o.relays, o.cfgs[i].Relays = slices.DeleteFunc(o.relays, isGone), slices.DeleteFunc(slices.Clone(o.cfgs[i].Relays), isGone)
	o.members[i].stop()
	o.members[i] = o.launch(o.cfgs[i])
}

func (o *operator) replaceMember() {
	i, address := o.rng.IntN(len(o.members)), ports.Loopback()
	staying, cfg := (i+1)%len(o.members), o.machine(address)
	cfg.Members = append(slices.Clone(cfg.Members), address)
	o.share(o.cfgs[staying], cfg)
	recruit := o.launch(cfg)
	err := o.command(staying, control.Change{Role: control.RoleMember, Retire: o.cfgs[i].Member, Add: address})
	if c := o.pick(func(c *modelChannel) bool { return !c.runs() }); c != nil && strings.Contains(fmt.Sprint(err), c.name) {
		recruit.stop()
		return
	}
	must(0, err)
	o.members[i].stop()
	o.base.Members = slices.Clone(o.base.Members)
	o.base.Members[i], o.cfgs[i], o.members[i] = address, cfg, recruit
	o.edit()
}

// backUp copies a member's folder.
func (o *operator) backUp() {
	i := o.rng.IntN(len(o.members))
	o.members[i].stop()
	o.backups[o.cfgs[i].Member] = o.TempDir()
	must(0, os.CopyFS(o.backups[o.cfgs[i].Member], os.DirFS(o.cfgs[i].Data)))
	o.members[i] = o.launch(o.cfgs[i])
}

// rebuild gives a member another disk, with its backup if it has one.
func (o *operator) rebuild(i int) {
	o.members[i].stop()
	o.cfgs[i].Data = o.TempDir()
	if backup := o.backups[o.cfgs[i].Member]; backup != "" {
		must(0, os.CopyFS(o.cfgs[i].Data, os.DirFS(backup)))
	}
	o.share(o.cfgs[(i+1)%len(o.cfgs)], o.cfgs[i])
	o.members[i] = o.launch(o.cfgs[i])
}

func (o *operator) rebuildOne() { o.rebuild(o.rng.IntN(len(o.members))) }

func (o *operator) check() {
	o.Helper()
	for i := range o.members {
		for _, c := range o.those((*modelChannel).runs) {
			o.awaitWell(i, c)
			o.checkServers(i, c)
		}
	}
	for i := range o.members {
		for _, c := range o.channels {
			o.checkSecrecy(i, c)
			o.checkRecordings(i, c)
		}
	}
}

func (o *operator) checkServers(i int, c *modelChannel) {
	o.Helper()
	m := o.members[i].on(o.T, c.name)
	var relays []string
	for _, relay := range o.relays {
		relays = append(relays, lineup.Address(relay, c.name))
	}
	sorted := func(all []string) string { return fmt.Sprint(slices.Sorted(slices.Values(all))) }
	want, got := fmt.Sprint(c.broadcast, sorted(o.base.Members), sorted(relays)), ""
	defer func() {
		if got != want {
			o.Logf("it has %s\nand not %s", got, want)
		}
	}()
	await(o.T, fmt.Sprint(c.name, " has the present servers at member ", i), func() bool {
		got = fmt.Sprint(m.broadcast.Name, sorted(seat.Addresses(m.seat.Status())), sorted(m.tender.Link().Relays))
		return got == want
	})
}

func (o *operator) checkSecrecy(i int, c *modelChannel) {
	o.Helper()
	for _, under := range []string{"", lineup.Path(c.name)} {
		_, told := get(http.DefaultClient, o.members[i].public.URL+under+streamlink.LinkPath)
		isTold, isPublic := strings.Contains(told, c.broadcast), c.runs() && !c.unlisted
		if isTold && !isPublic || under != "" && isPublic && !isTold {
			o.Fatalf("of %+v, member %d tells a stranger %q", *c, i, told)
		}
	}
}

// checkRecordings wants each on every member's own disk.
func (o *operator) checkRecordings(i int, c *modelChannel) {
	o.Helper()
	for _, r := range c.recordings {
		await(o.T, fmt.Sprintf("member %d has %+v of %s", i, r, c.name), func() bool {
			kept, err := library.OpenFolder(o.Context(), must(o.cfgs[i].Channel(c.name)), r.broadcast)
			isListed := slices.ContainsFunc(kept.Matches, func(m programme.Match) bool { return m.Title == r.title })
			return err == nil && isListed && len(archive.Spans{{First: r.first, Last: r.last}}.Without(kept.Held)) == 0
		})
	}
}

func (o *operator) actions() map[string]func() {
	return map[string]func(){
		"record a match":          o.record,
		"add a channel":           o.addChannel,
		"remove a channel":        func() { o.rest(func(c *modelChannel) { c.removed = true }) },
		"switch a channel off":    func() { o.rest(func(c *modelChannel) { c.off = true }) },
		"bring a channel back":    o.bringBack,
		"make a channel unlisted": o.hide,
		"rename a channel":        o.rename,
		"begin another broadcast": o.beginAnother,
		"change a relay":          o.changeRelay,
		"edit the relays":         o.editRelays,
		"replace a member":        o.replaceMember,
		"back a member up":        o.backUp,
		"rebuild a member":        o.rebuildOne,
	}
}

func (o *operator) do(action string) {
	o.Log(action)
	o.actions()[action]()
	o.check()
}

func TestNothingConfirmedIsLostUndoneOrPublishedWhateverTheOperatorDoes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const steps = 16
		o := newOperator(t, script.Rand(7, 2))
		for _, c := range o.channels {
			o.recordOn(c)
		}
		actions := slices.Sorted(maps.Keys(o.actions()))
		for range steps {
			o.do(actions[o.rng.IntN(len(actions))])
		}
		for range o.channels {
			o.do("bring a channel back")
		}
	})
}

func TestAChannelThatIsOffKeepsItsRecordingsWhileEveryMemberIsRebuilt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 3))
		south := o.channels[1]
		o.do("back a member up")
		o.recordOn(south)
		o.check()
		south.off = true
		o.restartEach(nil)
		counts := func(i int) []string {
			return must(fs.Glob(os.DirFS(folderOf(o.cfgs[i], "south")), "summaries/*/*/*"))
		}
		counted := counts(0)
		for i := range o.members {
			o.rebuild(i)
			o.awaitWell(i, o.channels[0])
			kept := must(library.OpenFolder(t.Context(), must(o.cfgs[i].Channel("south")), ""))
			wantEvery(t, kept, south.recordings[0].last)
			if got := counts(i); !slices.Contains(got, counted[0]) {
				t.Errorf("member %d has the counts %v, of %v", i, got, counted)
			}
		}
		o.do("bring a channel back")
		wantEvery(t, awaitWhole(t, must(o.cfgs[0].Channel("south")), ""), south.recordings[0].last)
		o.recordOn(south)
		if st := o.members[0].on(t, "south").seat.Status(); st.Doubts > 0 || south.recordings[1].first != south.recordings[0].last+1 {
			t.Errorf("it has been in doubt %d times, and has recorded %+v", st.Doubts, south.recordings)
		}
	})
}

func TestAChannelThatReturnsTakesTheRelaysAsTheyAreNow(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 4))
		o.do("switch a channel off")
		o.do("edit the relays")
		edited := slices.IndexFunc(o.cfgs, func(cfg settings.Config) bool { return len(cfg.Relays) == 1 })
		o.rebuild(edited)
		o.check()
		for _, action := range []string{"change a relay", "bring a channel back", "add a channel"} {
			o.do(action)
		}
	})
}

func TestNoChannelGoesOnAloneBesideAMemberWhereItIsOff(t *testing.T) {
	for _, name := range []string{lineup.Main, "south"} {
		memnet.Run(t, name, func(t *testing.T) {
			o := newOperator(t, script.Rand(7, 5))
			o.members[1].stop()
			o.members[2].stop()
			o.pick(func(c *modelChannel) bool { return c.name == name }).off = true
			o.edit()
			o.launch(o.cfgs[1])
			client := must(control.NewClient(must(o.cfgs[0].ByName().Channel(name)), ""))
			_, err := client.Change(t.Context(), control.Change{Alone: o.base.Members[1:]})
			if err == nil || !strings.Contains(err.Error(), "though this channel is not") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestARestingChannelsBadDiskMakesNoOtherUnwell(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 6))
		south := o.channels[1]
		o.recordOn(south)
		o.check()
		o.stopAll()
		root := must(o.cfgs[2].Channel(south.name)).ArchiveRoot()
		must(0, errors.Join(os.RemoveAll(root), os.WriteFile(root, nil, 0o600)))
		south.off = true
		o.edit()
		o.startAll()
		for i := range o.members {
			o.awaitWell(i, o.channels[0])
		}
	})
}

func TestARemovedChannelIsCopiedThoughTheOthersKeepNoArchive(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 7))
		o.recordOn(o.channels[1])
		o.check()
		for i := range o.cfgs {
			o.cfgs[i].ArchiveGB = 0
		}
		o.channels[1].removed = true
		o.restartEach(nil)
		o.do("rebuild a member")
	})
}
