//go:build browser && season

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	server "layermesh/internal/programs/origin"
)

// channelNames are those of the two settings files, and of their data folders.
var channelNames = [2]string{"first", "second"}

// machine runs two channels in one `layermesh origin`.
type machine struct {
	dir      string
	listen   [2]string
	channels [2]*origin
	cmd      *exec.Cmd
}

// newMachine writes the settings of two channels that share 6 Mbps, each with any more that are given.
func newMachine(t *testing.T, more [2]string) *machine {
	m := &machine{dir: t.TempDir()}
	more[0] += "\nupload_mbps = 6\nother_channels = ['second.toml']"
	for i, name := range channelNames {
		admin := newAddress()
		m.listen[i] = newAddress()
		m.channels[i] = &origin{t: t, admin: "http://" + admin, token: filepath.Join(m.dir, name, "ingest.token")}
		must(0, os.WriteFile(filepath.Join(m.dir, name+".toml"), fmt.Appendf(nil, "data = %q\nlisten = %q\nadmin = %q\nlayers_kbps = [200, 300, 500]\n%s", name, m.listen[i], admin, more[i]), 0o600))
	}
	return m
}

func (m *machine) command(channel int, args ...string) *exec.Cmd {
	cmd := exec.Command(layermesh, append(args, "--config", channelNames[channel]+".toml")...)
	cmd.Dir = m.dir
	return cmd
}

// startChannels starts the machines, and gives each channel a scheduled match, an encoder, and three viewers who share nothing.
func startChannels(t *testing.T, machines ...*machine) (both [2]*season) {
	for _, m := range machines {
		m.cmd = m.command(0, "origin")
		start(t, m.cmd)
	}
	for i, name := range channelNames {
		s := &season{T: t, tabs: map[string]tab{}, fed: map[uint32][][]byte{}}
		for _, m := range machines {
			s.members = append(s.members, m.channels[i])
		}
		eventually(t, "a link", func() bool {
			link, err := server.ReadLink(filepath.Join(machines[0].dir, name))
			s.link = link
			return err == nil
		})
		s.members[0].match("schedule", name, "--in", "1m")
		s.feed(small)
		for range 3 {
			s.addWatcher(s.link.String(), "--no-upload")
		}
		s.awaitAll("scheduled", name)
		both[i] = s
	}
	return both
}

// played returns a digit for each segment: how many layers the watcher had of it.
func (w *watcher) played() (digits string) {
	for _, line := range w.lines() {
		if line.Play != nil {
			digits += fmt.Sprint(line.Play.Layers)
		}
	}
	return digits
}

// wantNoSkips checks that every viewer has played so many segments, and skipped none.
func (s *season) wantNoSkips(least int) {
	s.Helper()
	for _, w := range s.watchers {
		played := w.played()
		if s.Log(played); len(played) < least || strings.Contains(played, "0") {
			s.Errorf("that viewer did not play %d segments with no skip", least)
		}
	}
	for _, b := range s.tabs {
		v := b.look()
		if s.Log(v.Layers); !v.lately(max(least, len(v.Layers)), 1, len(small)) || v.Frames < 15*least || len(v.Errors) > 0 {
			s.Errorf("that tab did not play %d segments with no skip: %+v", least, v)
		}
	}
}

// tally is the kernel's count of the bytes that have left each channel's public ports.
type tally struct {
	at    time.Time
	bytes [2]float64
}

// count has the kernel keep that.
func (m *machine) count() (read func() tally) {
	rules := "add table ip matches; add chain ip matches out { type filter hook output priority 0; }; flush chain ip matches out"
	for _, address := range m.listen {
		_, port, _ := strings.Cut(address, ":")
		rules += "; add rule ip matches out meta l4proto { tcp, udp } th sport " + port + " counter"
	}
	must(exec.Command("nft", rules).Output())
	return func() tally {
		out := must(exec.Command("nft", "list table ip matches").Output())
		now := tally{at: time.Now()}
		for i, found := range regexp.MustCompile(`bytes (\d+)`).FindAllSubmatch(out, -1) {
			now.bytes[i] = must(strconv.ParseFloat(string(found[1]), 64))
		}
		return now
	}
}

// mbpsSince returns each channel's rate.
func (now tally) mbpsSince(was tally) (first, second float64) {
	perMbps := 125_000 * now.at.Sub(was.at).Seconds()
	return (now.bytes[0] - was.bytes[0]) / perMbps, (now.bytes[1] - was.bytes[1]) / perMbps
}

// Run these with `make test-two-matches`. Each channel's four viewers want 4.5 Mbps of the 6.
func TestTwoMatchesShareOneUpload(t *testing.T) {
	m := newMachine(t, [2]string{})
	read := m.count()
	both := startChannels(t, m)
	for i, s := range both {
		b := newVisitor(t) // who has not agreed to share
		b.do(chromedp.Navigate(s.link.String()))
		s.tabs["fan"] = b
		s.awaitAll("scheduled", channelNames[i])
	}

	// pass lets seconds pass, holds every ten of them to the upload, and returns the rates of the last ten.
	tallies, peak := []tally{read()}, 0.0
	pass := func(seconds int, when string) (first, second float64) {
		for range seconds {
			time.Sleep(time.Second)
			tallies = append(tallies, read())
			if n := len(tallies); n > 10 {
				first, second = tallies[n-1].mbpsSince(tallies[n-11])
				peak = max(peak, first+second)
			}
		}
		if t.Logf("%s, they sent %.2f and %.2f Mbps; the most in any 10 s so far is %.2f", when, first, second, peak); peak > 6 {
			t.Error("that is more than upload_mbps")
		}
		return first, second
	}
	m.channels[0].match("start")
	if first, _ := pass(20, "with the first alone"); first < 4 {
		t.Error("the first was not lent the upload")
	}
	m.channels[1].match("start")
	if first, second := pass(25, "with both live"); min(first, second) < 2 {
		t.Error("one has too little")
	}

	// crowd has fans open a channel's page for 20 s, as fast as it comes.
	crowd := func(channel int) {
		for range 4 {
			go func() {
				for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
					fetchText("http://" + m.listen[channel])
				}
			}()
		}
	}
	crowd(0)
	crowd(1)
	if first, second := pass(20, "with a crowd at each page"); min(first, second) < 2.5 {
		t.Error("the upload was not filled, so its limit was not tried")
	}
	m.channels[0].match("end")
	crowd(0)
	if first, second := pass(20, "with a crowd at the page of the one that has ended"); first < 1 || second < 2 {
		t.Error("the page or the other match has too little")
	}
	both[0].awaitAll("ended", channelNames[0])
	if _, second := pass(40, "with the second alone"); second < 4 {
		t.Error("the second was not given the upload")
	}
	both[0].wantNoSkips(63)
	both[1].wantNoSkips(90)
	if slices.ContainsFunc(both[1].watchers, func(w *watcher) bool { return !strings.HasSuffix(w.played(), "333") }) {
		t.Error("the second's viewers do not all have every layer")
	}
}

func TestTwoMatchesOnOneGroupOutliveAMachine(t *testing.T) {
	members := [2][]string{{newAddress(), newAddress(), newAddress()}, {newAddress(), newAddress(), newAddress()}}
	var machines []*machine
	for n := range 3 {
		var settings [2]string
		for i, all := range members {
			settings[i] = fmt.Sprintf("member = '%s'\nmembers = ['%s']", all[n], strings.Join(all, "', '"))
		}
		machines = append(machines, newMachine(t, settings))
	}
	for i := range channelNames {
		must(machines[0].command(i, "group", "new").Output())
		for _, m := range machines[1:] {
			cmd := m.command(i, "group", "import")
			cmd.Stdin = bytes.NewReader(must(machines[0].command(i, "group", "export").Output()))
			must(cmd.Output())
		}
	}
	both := startChannels(t, machines...)
	awaitPlayed := func(segments int) {
		for _, w := range slices.Concat(both[0].watchers, both[1].watchers) {
			eventually(t, "more of both matches", func() bool { return len(w.played()) >= segments })
		}
	}
	for _, s := range both {
		s.leader().match("start")
	}
	awaitPlayed(3)
	machines[slices.Index(both[0].members, both[0].leader())].cmd.Process.Kill()
	awaitPlayed(25)
	for _, s := range both {
		s.wantNoSkips(25)
	}
}
